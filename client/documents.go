package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// Progress describes the transfer of a pending document.
type Progress struct {
	// SavedSize is the part of Size, in bytes, that is in blocks.
	SavedSize int64 `json:"saved_size"`
	Size      int64 `json:"size"`
	// RemainingSeconds is as in [Estimate].
	RemainingSeconds int64 `json:"remaining_seconds"`
}

// Estimate is the expected duration of a transfer.
type Estimate struct {
	// Size is that of the content, in bytes.
	Size int64 `json:"size"`
	// Seconds assumes that the member goes on posting at its recent rate, and sends no list.
	Seconds int64 `json:"seconds"`
}

// ShareResult is the result of [Client.ShareRecords].
type ShareResult struct {
	Estimate
	RecordCount int `json:"record_count"`
	// Omissions is empty if the share has every match.
	Omissions []Omission `json:"omissions,omitempty"`
	// Status is nil after a dry run.
	Status *EntryStatus `json:"status,omitempty"`
}

// FileHashRequest is the body of POST /v1/file-hashes.
type FileHashRequest struct {
	Size   int64       `json:"size"`
	SHA256 ledger.Hash `json:"sha256"`
}

// File is the argument of [Client.SubmitDocument].
type File struct {
	// Name has no directory. An empty MediaType follows from its extension.
	Name, MediaType string
	// Content is read once, to its end.
	Content io.Reader
}

func newFileRequest(path string, submission Submission, file File) (request, error) {
	r, err := newSubmissionRequest(path, submission)
	if err == nil && (submission.IsPublic || len(submission.Payload) > 0) {
		err = &Error{StatusCode: http.StatusBadRequest, Message: "the submission of a file has recipients, and no payload"}
	}
	setParameter(&r, "name", file.Name)
	setParameter(&r, "media_type", file.MediaType)
	return r, err
}

// SubmitDocument is [Client.Submit] for a file of up to [document.MaxSize] bytes, in place of submission.Payload.
// [EntryStatus.Progress] follows its transfer.
func (c *Client) SubmitDocument(ctx context.Context, submission Submission, file File) (EntryStatus, error) {
	r, err := newFileRequest("/v1/documents", submission, file)
	if err != nil {
		return EntryStatus{}, err
	}
	r.upload, r.wait = file.Content, MaxWait // A member with several machines answers once two have the content.
	return fetchJSON[EntryStatus](ctx, c, r)
}

// SubmitFileHash is [Client.SubmitDocument] for a file of any size, of which the record has only a salted hash. The
// node chooses the salt; [document.ComputeDigest] gives file.Size and file.SHA256. Sending the file itself by other
// means is observable.
func (c *Client) SubmitFileHash(ctx context.Context, submission Submission, file document.Manifest) (EntryStatus, error) {
	r, err := newFileRequest("/v1/file-hashes", submission, File{Name: file.Name, MediaType: file.MediaType})
	if err != nil {
		return EntryStatus{}, err
	}
	r.header.Set("Content-Type", "application/json")
	r.body, _ = json.Marshal(FileHashRequest{Size: file.Size, SHA256: file.SHA256}) // It always has an encoding.
	return fetchJSON[EntryStatus](ctx, c, r)
}

// EstimateDocument tells how long a new document of size bytes would take, if it does not compress.
func (c *Client) EstimateDocument(ctx context.Context, size int64) (Estimate, error) {
	r := request{path: "/v1/documents/estimate"}
	setParameter(&r, "size", size)
	return fetchJSON[Estimate](ctx, c, r)
}

// WriteContent writes the file of a saved document, and checks it against the record. Discard the output after an error.
func (c *Client) WriteContent(ctx context.Context, output io.Writer, record Record) error {
	r := c.newRead("/v1/records/"+record.ID.String()+"/content", 0)
	r.copyBody = func(output io.Writer, body timedReader) error {
		size, digest, err := document.ComputeDigest(io.TeeReader(body, output))
		if err == nil && (record.File == nil || !record.File.Matches(size, digest)) {
			err = fmt.Errorf("read %d bytes of record %s: %w", size, record.ID, document.ErrMismatch)
		}
		return err
	}
	return c.copyResponse(ctx, output, r)
}

// Share is the argument of [Client.ShareRecords].
type Share struct {
	// Filter selects the records as in [Client.DiscloseRecords].
	Filter     RecordFilter
	Recipients []string
	// IdempotencyKey is as in [Submission]. Without one, the node sends the same records to the same recipients once.
	IdempotencyKey string
	// IsDryRun only counts the records, and estimates the transfer.
	IsDryRun bool
}

// ShareRecords sends records with their proofs to other members, whose inboxes list them with [Record.SharedBy].
func (c *Client) ShareRecords(ctx context.Context, share Share) (ShareResult, error) {
	r, err := newSubmissionRequest("/v1/shares", Submission{Recipients: share.Recipients, IdempotencyKey: share.IdempotencyKey})
	if err != nil {
		return ShareResult{}, err
	}
	r.wait = MaxWait // as for a document
	share.Filter.setParameters(&r, "counterparty")
	setParameter(&r, "dry_run", share.IsDryRun)
	setParameter(&r, "stale", c.AllowsStaleReads)
	return fetchJSON[ShareResult](ctx, c, r)
}
