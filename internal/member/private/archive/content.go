package archive

// The content of a document is a sequence of blobs in the log. A blob's key covers the member that sent it, so
// nobody else can supply or replace it.

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

// The errors of OpenContent.
var (
	// ErrNoContent reports a record that is no document.
	ErrNoContent = errors.New("the record is no document")
	// ErrIncomplete reports a document of which the archive lacks a chunk, or has a wrong one.
	ErrIncomplete = errors.New("this node lacks the whole content of the document")
)

type storedBlob struct {
	_    struct{} `cbor:",toarray"`
	Key  ledger.Hash
	Data []byte
}

// sender is the member from which an item came, and which a purge names.
type sender struct {
	index uint32
	name  string
}

func computeBlobKey(senderName string, label ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("archive/blob", []byte(senderName), label[:])
}

// getSenderName returns the member whose entries brought r.
func (r *storedRecord) getSenderName() string {
	if r.Details.Shared != nil {
		return r.Details.Shared.By
	}
	return r.Author
}

// getImportOwner returns the sender name for the blobs that the archive has verified on behalf of the record id. No
// member has that name, so no chunk can take their keys.
func getImportOwner(senderName string, id ledger.Hash) string {
	return senderName + "\x00" + id.String()
}

// getContentOwner returns the sender name in the keys of the content of r.
func (r *storedRecord) getContentOwner() string {
	switch {
	case r.Details.Shared != nil:
		return getImportOwner(r.Details.Shared.By, r.Details.Shared.ShareID)
	case r.Details.HasImportedContent:
		return getImportOwner(r.Author, r.ID)
	}
	return r.Author
}

// addContent stores content as the chunks of contentID.
func (t *Transaction) addContent(owner sender, contentID ledger.Hash, manifest *document.Manifest, content io.Reader) (contentErr, storageErr error) {
	buffer := make([]byte, document.ChunkSize)
	for index := 0; index < manifest.CountChunks() && storageErr == nil; index++ {
		chunk := buffer[:min(document.ChunkSize, manifest.Size-int64(index)*document.ChunkSize)]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return err, nil
		}
		storageErr = t.addBlob(owner, seal.ComputeChunkLabel(contentID, index), chunk)
	}
	return nil, storageErr
}

// adoptSharedContent gives an incomplete record the content of the shared copy that it supersedes, if that has one.
func (t *Transaction) adoptSharedContent(stored *storedRecord, from sender) error {
	known, _, err := t.findItem(stored.ID)
	if err != nil || known.Record == nil || known.Record.Details.Shared == nil || known.Record.Details.IsIncomplete {
		return err
	}
	manifest, content, err := itemFinder(t.findItem).openContent(known.Record)
	if err != nil {
		return err
	}
	stored.Details.IsIncomplete, stored.Details.HasImportedContent = false, true
	return errors.Join(t.addContent(sender{from.index, stored.getContentOwner()}, stored.RequestID, manifest, content))
}

// addBlob keeps the first blob of a label, so that an author cannot change a delivered content.
func (t *Transaction) addBlob(from sender, label ledger.Hash, data []byte) error {
	key := computeBlobKey(from.name, label)
	isKnown, err := t.hasItem(key)
	if err == nil && !isKnown {
		_, err = t.appendItem(item{Blob: &storedBlob{Key: key, Data: data}, Part: &storedPart{Author: from.index}})
	}
	return err
}

// itemFinder is the findItem of a snapshot or a transaction.
type itemFinder func(key ledger.Hash) (*item, int64, error)

// readBlob returns chunk index of the content contentID, or ErrIncomplete.
func (find itemFinder) readBlob(senderName string, contentID ledger.Hash, index int) ([]byte, error) {
	gate.Wait()
	value, _, err := find(computeBlobKey(senderName, seal.ComputeChunkLabel(contentID, index)))
	if err != nil || value.Blob == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: chunk %d is missing", ErrIncomplete, index))
	}
	return value.Blob.Data, nil
}

func (find itemFinder) openContent(stored *storedRecord) (*document.Manifest, io.Reader, error) {
	if !stored.Details.Fields.Kind.HasContent() {
		return nil, nil, ErrNoContent
	}
	manifest, err := document.ParseManifest(stored.Details.Fields.Kind, stored.Body)
	if err != nil {
		return nil, nil, err
	}
	return manifest, manifest.NewContentReader(func(index int) ([]byte, error) {
		return find.readBlob(stored.getContentOwner(), stored.RequestID, index)
	}), nil
}

// addPackedRecord is appendRecord for a record of any kind. An author sends a document's record once its chunks
// are saved, so a content that is incomplete now stays so.
func (t *Transaction) addPackedRecord(stored *storedRecord, from sender, to *delivery) error {
	kind := stored.Details.Fields.Kind
	if kind == document.KindChunk {
		label := stored.Body[:seal.ChunkLabelSize]
		if err := t.addBlob(from, ledger.Hash(label), stored.Body[len(label):]); err != nil || !t.base.state.IsSent {
			return err
		}
		stored.Body, stored.Details.IsUnlisted = label, true // The writer looks up whether the chunk is saved.
	} else if kind.HasContent() {
		if err := t.examineContent(stored, from, to); err != nil {
			return err
		}
	}
	return t.appendRecord(stored)
}

// examineContent sets IsIncomplete, and imports a received share. A repeated record costs no read of the content.
func (t *Transaction) examineContent(stored *storedRecord, from sender, to *delivery) error {
	if isRepeated, err := t.hasItem(stored.RequestID); err != nil || isRepeated {
		return err
	}
	_, content, err := itemFinder(t.findItem).openContent(stored)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	if errors.Is(err, ErrIncomplete) || errors.Is(err, document.ErrMismatch) {
		stored.Details.IsIncomplete = true
		return t.adoptSharedContent(stored, from)
	} else if err != nil || stored.Details.Fields.Kind != document.KindShare || t.base.state.IsSent {
		return err
	}
	return t.importShare(stored, from, to)
}

// OpenContent returns the manifest and the content of the document id. The reader holds one chunk at a time.
func (r Reader) OpenContent(id ledger.Hash) (*document.Manifest, io.Reader, error) {
	source, stored, err := r.findRecord(id)
	if err != nil {
		return nil, nil, err
	}
	return source.openContent(stored)
}

func (s *snapshot) openContent(stored *storedRecord) (*document.Manifest, io.Reader, error) {
	if stored.Details.IsIncomplete {
		return nil, nil, ErrIncomplete
	}
	return itemFinder(s.findCheckedItem).openContent(stored)
}

func (s *snapshot) findCheckedItem(key ledger.Hash) (*item, int64, error) {
	value, offset, err := s.findItem(key)
	return value, offset, s.checkResult(err)
}
