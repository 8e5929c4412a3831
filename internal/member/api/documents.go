package api

// Files as records: documents, whose content travels through the ledger, and salted hashes.

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"mime"
	"net/http"
	"path"
	"strconv"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// documentHandler queues documents, file hashes and shares, and serves the content of documents.
type documentHandler struct {
	submissionHandler
	// directory holds the spool files.
	directory vfs.FS
}

// spool keeps a content in a file without a name, since its record needs the digest before any chunk is queued.
type spool struct {
	file          vfs.File
	hash          hash.Hash
	size, maxSize int64
}

var errSpoolFull = errors.New("the content exceeds its limit")

func (h documentHandler) openSpool(kind document.Kind) (*spool, error) {
	name := "upload-" + rand.Text() + vfs.TemporarySuffix
	file, err := h.directory.OpenOrCreate(name)
	if err != nil {
		return nil, fmt.Errorf("create a temporary file: %w", err)
	}
	if err := h.directory.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file, hash: sha256.New(), maxSize: kind.GetMaxSize()}, nil
}

// Write implements io.Writer.
func (s *spool) Write(data []byte) (int, error) {
	if s.size+int64(len(data)) > s.maxSize {
		return 0, errSpoolFull
	}
	s.hash.Write(data)
	count, err := s.file.WriteAt(data, s.size)
	s.size += int64(count)
	return count, err
}

// queueSpool queues the record of the spooled content, which manifest names.
func (h documentHandler) queueSpool(r *request, submission client.Submission, manifest document.Manifest, content *spool) (writer.Status, error) {
	manifest.Size, manifest.SHA256 = content.size, ledger.Hash(content.hash.Sum(nil))
	submission.Payload = manifest.Encode()
	statuses, err := h.queueSubmissions(r, []client.Submission{submission}, func(inputs []writer.SubmissionInput) ([]writer.Status, error) {
		status, err := h.node.Writer().SubmitDocument(inputs[0], io.NewSectionReader(content.file, 0, content.size))
		return []writer.Status{status}, err
	})
	if err != nil {
		return writer.Status{}, err
	}
	return statuses[0], nil
}

// parseFile returns a submission without a payload, and a manifest with only the name and the media type.
func (r *request) parseFile(kind document.Kind) (client.Submission, document.Manifest, error) {
	manifest := document.Manifest{Name: r.query.Get("name")}
	text := cmp.Or(r.query.Get("media_type"), mime.TypeByExtension(path.Ext(manifest.Name)), document.DefaultMediaType)
	mediaType, _, _ := mime.ParseMediaType(text) // The result is empty for a malformed type.
	manifest.MediaType = cmp.Or(mediaType, text)
	submission, err := r.parseSealedSubmission()
	if labelErr := manifest.ValidateLabels(); err == nil && labelErr != nil {
		err = newError(http.StatusBadRequest, "parameter %v", labelErr)
	}
	submission.Kind = kind
	return submission, manifest, err
}

func (h documentHandler) submitDocument(r *request) error {
	submission, manifest, err := r.parseFile(document.KindDocument)
	if mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); mediaType == "multipart/form-data" {
		err = newError(http.StatusBadRequest, "Content-Type is %s, expected the file's bytes as the body, as from curl --data-binary", mediaType)
	}
	if err != nil {
		_ = r.CopyBody(io.Discard, document.MaxSize) // Many clients read no response until they have sent the body.
		return err
	}
	content, err := h.openSpool(submission.Kind)
	if err != nil {
		return err
	}
	defer content.file.Close()
	if err := r.CopyBody(content, document.MaxSize); err != nil {
		return addHintIfTooLarge(err, "POST /v1/file-hashes records the hash of a larger file")
	}
	status, err := h.queueSpool(r, submission, manifest, content)
	if err != nil {
		return err
	}
	return r.writeAccepted(status)
}

func addHintIfTooLarge(err error, hint string) error {
	if code := convertError(err).StatusCode; code == http.StatusRequestEntityTooLarge {
		return newError(code, "%v; %s", err, hint)
	}
	return err
}

func (h documentHandler) submitFileHash(r *request) error {
	submission, manifest, err := r.parseFile(document.KindFileHash)
	if err != nil {
		return err
	}
	var body client.FileHashRequest
	if err := r.readJSON(&body); err != nil {
		return err
	} else if body.SHA256 == (ledger.Hash{}) {
		return newError(http.StatusBadRequest, "sha256 is missing, expected the file's SHA-256 digest as 64 hexadecimal digits")
	}
	salt, err := h.node.Writer().DeriveFileSalt(body.SHA256, submission.IdempotencyKey)
	if err != nil {
		return err
	}
	manifest.Size, manifest.SHA256 = body.Size, body.SHA256
	manifest.ApplySalt(salt)
	if err := manifest.Validate(submission.Kind); err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	submission.Payload = manifest.Encode()
	return h.queueSingle(r, submission)
}

func (h documentHandler) estimateDocument(r *request) error {
	size, err := strconv.ParseInt(r.query.Get("size"), 10, 64)
	r.checkValue(err == nil && size > 0 && size <= document.MaxSize, "size", r.query.Get("size"), fmt.Sprintf("1 to %d bytes", document.MaxSize))
	if r.parseErr != nil {
		return r.parseErr
	}
	return r.WriteJSON(http.StatusOK, h.estimateTransfer(size, size))
}

func (h documentHandler) estimateTransfer(size, compressedSize int64) client.Estimate {
	return client.Estimate{Size: size, Seconds: countSeconds(h.node.Writer().EstimateTransfer(size, compressedSize))}
}

func countSeconds(duration time.Duration) int64 { return int64(math.Ceil(duration.Seconds())) }

// getContent streams a document. The reader withholds the last chunk of a wrong content, so the response is then cut.
func (h documentHandler) getContent(r *request) error {
	id := r.parseID()
	var manifest *document.Manifest
	var content io.Reader
	_, err := h.readFresh(r, h.newRecordSource(componentsAll), func() (answer, error) {
		status, err := h.findStatus(id)
		if err == nil && status.State != writer.StateSaved && status.State != stateUnknown {
			err = newError(http.StatusConflict, "%s is %s, and only a saved document has a content to read", id, status.State)
		} else if err == nil {
			manifest, content, err = h.mergeArchives(componentsAll).OpenContent(status.RecordID)
		}
		return newFinalAnswer(nil, err)
	})
	if err != nil {
		return err
	}
	// The author chooses the media type, so the node never makes a browser interpret the content.
	r.GetResponseHeader().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": manifest.Name}))
	r.GetResponseHeader().Set("Content-Length", strconv.FormatInt(manifest.Size, 10))
	return r.WriteStream(http.StatusOK, document.DefaultMediaType, func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	})
}

// addFile sets record.File from its body.
func addFile(record *client.Record) {
	if record.Kind.HasManifest() {
		record.File, _ = document.ParseManifest(record.Kind, record.Body) // It fails only if the node has lost the body.
	}
}

func convertProgress(progress *writer.TransferProgress) *client.Progress {
	if progress == nil {
		return nil
	}
	return &client.Progress{SavedSize: progress.SavedSize, Size: progress.Size, RemainingSeconds: countSeconds(progress.RemainingTime)}
}
