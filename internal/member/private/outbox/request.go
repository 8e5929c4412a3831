package outbox

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

var (
	// ErrDuplicate reports a submission whose idempotency key the outbox already has.
	ErrDuplicate = errors.New("the outbox has a submission with the same idempotency key")
	// ErrFull reports that MaxQueuedEntries is reached (HTTP 429). Retry later.
	ErrFull = errors.New("outbox is full")
	// ErrNotFound reports an ID that was not submitted to this outbox (HTTP 404).
	ErrNotFound = errors.New("entry is not in this member's outbox")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("outbox is closed")
	// ErrDamaged reports that every copy of acknowledged data is unreadable.
	ErrDamaged = errors.New("outbox is damaged beyond repair; restore its directory from a backup of any age, or move it away")
)

// Kind tells what a request puts on the ledger.
type Kind uint8

// The kinds of requests.
const (
	KindPublic Kind = iota // the body as one entry
	KindSealed             // a record, which is sealed just before its round
	// KindMigrated is a record from format version 1, which stored its entries, but neither
	// recipients nor plaintext. The writer converts it to KindSealed before any attempt.
	KindMigrated
	KindTombstone // one entry that records a cancellation
	KindMarker    // one of the two entries that record the rotation of an entry secret
)

// IsSubmission reports whether a client made the request.
func (k Kind) IsSubmission() bool { return k < KindTombstone }

// Outcome is the stored state of a request. Its values are part of the history's index.
type Outcome uint8

// The outcomes. OutcomeAny occurs only in a Filter.
const (
	OutcomeAny Outcome = iota
	OutcomePending
	OutcomeCertified
	OutcomeCancelled
	OutcomeFailed
	OutcomeUnverifiable
)

// revisableOutcomes are the final outcomes that the ledger can contradict.
var revisableOutcomes = []Outcome{OutcomeCancelled, OutcomeUnverifiable}

// IsRevisable reports whether o is final, although another node may save the submission.
func (o Outcome) IsRevisable() bool { return slices.Contains(revisableOutcomes, o) }

// Request is a submission, a tombstone or an entry of a marker. Submission and IsCancelRequested are
// the clients' input. The other fields follow from that input and the chain.
type Request struct {
	// Number identifies the request in the log. The outbox assigns it.
	Number     uint64 `cbor:"1,keyasint"`
	Submission `cbor:"2,keyasint"`
	// IsCancelRequested is stored at once. It becomes OutcomeCancelled unless it comes too late.
	IsCancelRequested bool     `cbor:"3,keyasint,omitzero"`
	Progress          Progress `cbor:"4,keyasint"`
	// HasTombstone means that the tombstone was queued with that request, and not with the outcome.
	HasTombstone bool `cbor:"10,keyasint,omitzero"`
	// IsRepetition means that the archive had the record before this outbox had it as saved.
	IsRepetition bool `cbor:"11,keyasint,omitzero"`
	// RecordID is the ID in the ledger, and Aliases are further IDs that a client may have been given.
	RecordID ledger.Hash   `cbor:"5,keyasint,omitzero"`
	Aliases  []ledger.Hash `cbor:"6,keyasint,omitempty"`
	// Entries has one element unless the request is sealed. Of a sealed one, it has only those that a
	// format version before 7 stored, and only in the first request of a pack.
	Entries []Entry  `cbor:"7,keyasint,omitempty"`
	Failure *Failure `cbor:"8,keyasint,omitempty"`
	// Inclusion is nil, except for a repeated public entry that the archive lacks.
	Inclusion *Inclusion `cbor:"9,keyasint,omitempty"`
}

// Submission is what the node stores when it accepts a request.
type Submission struct {
	Kind Kind `cbor:"1,keyasint,omitzero"`
	// Sequence numbers the clients' requests from 1. The outbox assigns it.
	Sequence uint64 `cbor:"2,keyasint,omitzero"`
	// ID was returned to the client.
	ID ledger.Hash `cbor:"3,keyasint,omitzero"`
	// IdempotencyKey and OrderingKey are hashes, or zero if there is none.
	IdempotencyKey ledger.Hash `cbor:"4,keyasint,omitzero"`
	OrderingKey    ledger.Hash `cbor:"5,keyasint,omitzero"`
	// Fingerprint is a hash of the body and the recipients.
	Fingerprint ledger.Hash `cbor:"6,keyasint,omitzero"`
	IsBatch     bool        `cbor:"7,keyasint,omitzero"`
	// Recipients holds sorted member names.
	Recipients []string `cbor:"8,keyasint,omitempty"`
	// Round is the first round after the submission, and SubmittedAt its Unix time in milliseconds.
	Round       uint64 `cbor:"9,keyasint,omitzero"`
	SubmittedAt int64  `cbor:"10,keyasint,omitzero"`
	// UncheckedTime is the Unix millisecond from which another process may have saved or cancelled the
	// request, as far as the node knew when it accepted it; or UnstatedTime; or 0 for the time after SubmittedAt.
	UncheckedTime int64 `cbor:"11,keyasint,omitzero"`
	// Seeds holds the seeds of a public submission under each of the member's entry secrets, or the
	// one from which a record's tag derives.
	Seeds [][32]byte `cbor:"12,keyasint,omitempty"`
	// SeedInput yields the seed under a later secret. Only a pending or revisable public submission
	// with an idempotency key has it.
	SeedInput []byte `cbor:"13,keyasint,omitempty"`
	// Tag, unless zero, replaces that of the seed. Salt and Fields are those of seal.Record.
	Tag    seal.RequestTag `cbor:"14,keyasint,omitzero"`
	Salt   seal.IDSalt     `cbor:"15,keyasint,omitzero"`
	Fields seal.Fields     `cbor:"16,keyasint,omitzero"`
	// PredatesFields means that an earlier release may have accepted the record, so a repetition may add Fields.
	PredatesFields bool `cbor:"18,keyasint,omitzero"`
	// CompressedSize, unless 0, estimates the size of Body among the others of its batch. It only guides the packing.
	CompressedSize int `cbor:"19,keyasint,omitzero"`
	// Transfer is zero unless the submission belongs to a document.
	Transfer Transfer `cbor:"20,keyasint,omitzero"`
	// Body is absent from the history if the archive has it.
	Body []byte `cbor:"17,keyasint,omitempty"`
}

// UnstatedTime is the Submission.UncheckedTime of a possible repetition of unknown age.
const UnstatedTime = -1

// GetUncheckedTime returns UncheckedTime with its default applied.
func (s *Submission) GetUncheckedTime() int64 { return cmp.Or(s.UncheckedTime, s.SubmittedAt+1) }

// HasIdempotencyKey reports whether the client can repeat the submission.
func (s *Submission) HasIdempotencyKey() bool { return s.IdempotencyKey != ledger.Hash{} }

// GetRecord returns the plaintext of a submission of KindSealed that has its seed.
func (s *Submission) GetRecord() seal.Record {
	return seal.Record{Tag: cmp.Or(s.Tag, seal.ComputeRequestTag(s.Seeds[0])), Salt: s.Salt, Fields: s.Fields, Body: s.Body}
}

// HashOrderingKey returns the Submission.OrderingKey of a client's key.
func HashOrderingKey(key string) ledger.Hash { return ledger.ComputeHash("ordering-key", []byte(key)) }

// ComputePublicFingerprint returns the Submission.Fingerprint of a public body.
func ComputePublicFingerprint(body []byte) ledger.Hash {
	return ledger.ComputeHash("entry-request", body)
}

// Entry is one ledger entry before encryption.
type Entry struct {
	ID ledger.Hash `cbor:"1,keyasint"`
	// KeySeed is the seed of the one-time Ed25519 key, or zero if that is lost.
	KeySeed [32]byte `cbor:"2,keyasint,omitzero"`
	// Payload is absent from the history, unless it is all that remains of a body.
	Payload []byte `cbor:"3,keyasint,omitempty"`
	// Location is set only for KindMigrated.
	Location Location `cbor:"4,keyasint,omitzero"`
}

// Inclusion proves that an entry is in the block of its Location.
type Inclusion struct {
	_ struct{} `cbor:",toarray"`
	// Header is the binary encoding of a ledger.Checkpoint without transitions.
	Header []byte
	// Proof is the audit path of the entry.
	Proof []ledger.Hash
}

// Failure explains OutcomeFailed and OutcomeUnverifiable.
type Failure struct {
	_              struct{} `cbor:",toarray"`
	Reason, Detail string
}

// Progress is the part of a request that is logged without an fsync, in one transaction with the cursor.
type Progress struct {
	// EntryID, Location and Time describe the entry that completed a certified request. Time is
	// ledger time in Unix milliseconds.
	EntryID    ledger.Hash `cbor:"1,keyasint,omitzero"`
	Location   Location    `cbor:"2,keyasint,omitzero"`
	Time       int64       `cbor:"3,keyasint,omitzero"`
	Attempts   uint32      `cbor:"4,keyasint,omitzero"`
	Collisions uint32      `cbor:"5,keyasint,omitzero"`
	// CheckedSecretID, unless 0, identifies the newest entry secret with which the writer has found that no
	// block up to Cursor.RecoveryHeight saves or cancels the request.
	CheckedSecretID uint32  `cbor:"6,keyasint,omitzero"`
	Outcome         Outcome `cbor:"7,keyasint"`
	// SavedMask has bit i set once a complete pack has brought the record to Recipients[i].
	SavedMask uint8 `cbor:"8,keyasint,omitzero"`
	// IsPartlySaved means that a block has an entry of a pack with the record.
	IsPartlySaved bool `cbor:"9,keyasint,omitzero"`
	// MayBeSaved means that a block which the member cannot read may hold the request. MustNotBeSent is set with
	// it, except by the releases that went on to send such a record, since recipients drop a repetition.
	MayBeSaved    bool `cbor:"10,keyasint,omitzero"`
	MustNotBeSent bool `cbor:"11,keyasint,omitzero"`
	// MayBeExposed means that servers may have decrypted the request's entry in a round that is not in the chain.
	MayBeExposed bool `cbor:"12,keyasint,omitzero"`
}

// MarkCertified completes the request with the entry entryID.
func (p *Progress) MarkCertified(entryID ledger.Hash, location Location, unixMilliseconds int64) {
	*p = Progress{Outcome: OutcomeCertified, EntryID: entryID, Location: location, Time: unixMilliseconds, Attempts: p.Attempts, Collisions: p.Collisions}
}

// getTime returns the ledger time of a certified request, or else submittedAt.
func (p *Progress) getTime(submittedAt int64) int64 {
	if p.Outcome == OutcomeCertified {
		return p.Time
	}
	return submittedAt
}

// Location is the position of an entry in the chain.
type Location struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	Index         int
}

// Compare orders locations as the chain does.
func (l Location) Compare(other Location) int {
	return cmp.Or(cmp.Compare(l.Height, other.Height), cmp.Compare(l.Index, other.Index))
}

// GetTime returns, in Unix milliseconds, the ledger time of a certified request, or else the time at
// which it was submitted.
func (r *Request) GetTime() int64 { return r.Progress.getTime(r.SubmittedAt) }

// HasID reports whether id is the request's ID, its record ID or one of its aliases.
func (r *Request) HasID(id ledger.Hash) bool {
	return id == r.ID || id == r.RecordID || slices.Contains(r.Aliases, id)
}

// SetRecordID keeps the IDs that a client may have been given.
func (r *Request) SetRecordID(id ledger.Hash) {
	if r.RecordID != r.ID && r.RecordID != id {
		r.Aliases = append(slices.Clip(r.Aliases), r.RecordID)
	}
	r.ID, r.RecordID = cmp.Or(r.ID, id), id
}

// HasBody reports whether the outbox has the body, possibly as the payloads of a migrated record.
func (r *Request) HasBody() bool {
	return r.Body != nil || len(r.Entries) > 0 && r.Entries[0].Payload != nil
}

// ListEntryIDs returns the IDs of Entries or, without those, that of the entry that completed the request.
func (r *Request) ListEntryIDs() (ids []ledger.Hash) {
	for _, entry := range r.Entries {
		ids = append(ids, entry.ID)
	}
	if ids == nil && r.Progress.Outcome == OutcomeCertified {
		return []ledger.Hash{r.Progress.EntryID}
	}
	return ids
}

// listKeys returns the hashes by which a submission is found: its IDs, its idempotency key, and the IDs
// of the entries whose seeds it has. Their labels differ, so they share one key space.
func (r *Request) listKeys() []ledger.Hash {
	if !r.Kind.IsSubmission() {
		return nil
	}
	keys := append(slices.Clip(r.Aliases), r.ID)
	if r.RecordID != r.ID {
		keys = append(keys, r.RecordID)
	}
	if r.HasIdempotencyKey() {
		keys = append(keys, r.IdempotencyKey)
	}
	for _, entry := range r.Entries {
		if entry.KeySeed != [32]byte{} && entry.ID != r.RecordID {
			keys = append(keys, entry.ID)
		}
	}
	return keys
}

// Pending is a durable request that is not finished, without its body and its entries.
type Pending struct {
	Number, Sequence, Round uint64
	Kind                    Kind
	IsBatch, IsChunk        bool
	Transfer                Transfer
	IsCancelRequested       bool
	Recipients              []string
	OrderingKey             ledger.Hash
	// EntryID is zero for a record.
	EntryID                  ledger.Hash
	BodySize, CompressedSize int
	UncheckedTime            int64
	Progress                 Progress
	// Term is the argument of Append, and 0 for a loaded request.
	Term uint32
}
