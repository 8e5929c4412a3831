package archive

// A share is a document that holds a disclosure. Its recipient verifies that, and archives each record under its
// author and time, with the evidence for a further disclosure. The cursors follow that of the share.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// ErrShared reports the request for a receipt of a shared record.
var ErrShared = errors.New("another member has shared the record, so this node can prove it only by a disclosure")

// sharedOrigin is the evidence for a shared record. The record's MessageOffset is that of the share.
type sharedOrigin struct {
	_  struct{} `cbor:",toarray"`
	By string
	// ShareID is that of the share, under which its blobs are stored.
	ShareID ledger.Hash
	// MessageID labels MessageChunkCount blobs with the JSON of a disclosure.Message without records.
	MessageID         ledger.Hash
	MessageChunkCount int
	// RequestTag and the JSON of Pack are those of the disclosure.Claim.
	RequestTag, Pack []byte
}

// shareImport is the state of one importShare.
type shareImport struct {
	*Transaction
	share *storedRecord
	// importer is from with the name under which the imported blobs are stored.
	from, importer sender
	to             *delivery
	// storageErr is a failure of the archive. Any other error is the sharer's.
	storageErr error
	// origin describes the blobs of message.
	message *disclosure.Message
	origin  sharedOrigin
}

// importShare archives the records of a share with a complete content, up to the first that is not proved. The share
// itself is listed only if there is such a record, and then follows the others.
func (t *Transaction) importShare(share *storedRecord, from sender, to *delivery) error {
	i := &shareImport{Transaction: t, share: share, from: from, importer: sender{from.index, getImportOwner(from.name, share.ID)}, to: to}
	_, content, err := itemFinder(i.findContentItem).openContent(share)
	if err != nil {
		return err
	}
	err = disclosure.VerifyShare(t.base.archive.options.Genesis, t.History, content, i.addClaim)
	share.Cursor, share.Details.IsIncomplete, share.Details.IsUnlisted = to.takeCursor(), err != nil, err == nil
	return i.storageErr
}

func (i *shareImport) noteFailure(err error) error {
	i.storageErr = cmp.Or(i.storageErr, err)
	return err
}

func (i *shareImport) findContentItem(key ledger.Hash) (*item, int64, error) {
	value, offset, err := i.findItem(key)
	return value, offset, i.noteFailure(err)
}

// addClaim skips a record that the member has received or written, unless claim has the content that an earlier share lacked.
func (i *shareImport) addClaim(message *disclosure.Message, claim *disclosure.Claim) error {
	gate.Wait()
	if claim.Kind == document.KindChunk || claim.Kind == document.KindShare {
		return fmt.Errorf("record %s has the kind %s, which cannot be shared", claim.ID, claim.Kind)
	}
	known, _, err := i.findItem(claim.ID)
	if err != nil || claim.Author == i.OwnName {
		return i.noteFailure(err)
	}
	addsContent := claim.Content != nil && known.Record != nil && known.Record.Details.Shared != nil && known.Record.Details.IsIncomplete
	if len(known.listKeys()) > 0 && !addsContent {
		return nil
	}
	if err := i.storeContent(claim); err != nil {
		return err
	}
	if err := i.storeMessage(message); err != nil {
		return i.noteFailure(err)
	}
	origin, last := i.origin, message.GetLastEntry()
	origin.RequestTag, origin.Pack = claim.RequestTag, must.Get(json.Marshal(claim.Pack))
	i.holds.MaxDelay = max(i.holds.MaxDelay, i.to.time.Sub(claim.Time)+time.Nanosecond)
	return i.noteFailure(i.appendRecord(&storedRecord{
		ID: claim.ID, RequestID: claim.ID, Author: claim.Author, Cursor: i.to.takeCursor(), Round: claim.Round, UnixNanoseconds: claim.Time.UnixNano(),
		IsPacked: true, IsAuthorKeyRetired: claim.IsAuthorKeyRetired, MessageOffset: i.share.MessageOffset, Body: claim.Body,
		Details: recordDetails{
			Fields: seal.Fields(claim.Fields), Completion: Cursor{Height: last.Height, Index: uint32(last.Index)},
			Shared: &origin, IsIncomplete: claim.Kind.HasContent() && claim.Content == nil,
		},
	}))
}

func (i *shareImport) storeContent(claim *disclosure.Claim) error {
	if claim.Content == nil {
		return nil
	}
	contentErr, storageErr := i.addContent(i.importer, claim.ID, claim.GetManifest(), claim.Content)
	return cmp.Or(i.noteFailure(storageErr), contentErr)
}

// storeMessage sets origin, unless it is already that of message.
func (i *shareImport) storeMessage(message *disclosure.Message) error {
	if i.message == message {
		return nil
	}
	encoded := must.Get(json.Marshal(disclosure.Message{Version: message.Version, Inclusion: message.Inclusion, Keys: message.Keys}))
	i.message, i.origin = message, sharedOrigin{By: i.from.name, ShareID: i.share.ID, MessageID: ledger.ComputeHash("archive/shared-message", encoded)}
	for chunk := range slices.Chunk(encoded, document.ChunkSize) {
		if err := i.addBlob(i.importer, seal.ComputeChunkLabel(i.origin.MessageID, i.origin.MessageChunkCount), chunk); err != nil {
			return err
		}
		i.origin.MessageChunkCount++
	}
	return nil
}

// readSharedMessage returns the evidence for a shared record, without any claim.
func (s *snapshot) readSharedMessage(origin *sharedOrigin) (*disclosure.Message, error) {
	var encoded []byte
	for index := range origin.MessageChunkCount {
		chunk, err := itemFinder(s.findCheckedItem).readBlob(getImportOwner(origin.By, origin.ShareID), origin.MessageID, index)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, chunk...)
	}
	message := new(disclosure.Message)
	return message, json.Unmarshal(encoded, message)
}

// buildSharedClaim is buildClaim for a shared record.
func (r *storedRecord) buildSharedClaim() (disclosure.Claim, error) {
	claim := r.buildClaim()
	claim.RequestTag = r.Details.Shared.RequestTag
	err := json.Unmarshal(r.Details.Shared.Pack, &claim.Pack)
	return claim, err
}
