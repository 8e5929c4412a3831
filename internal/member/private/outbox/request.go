package outbox

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"meridian.example/meridian/ledger"
)

// The limits of one request.
const (
	MaxEntryCount      = 96
	MaxSubmissionCount = 1024
)

var (
	// ErrDuplicate reports a submission whose ID or idempotency key the outbox already has.
	ErrDuplicate = errors.New("the outbox has a submission with the same ID or idempotency key")
	// ErrFull reports that MaxQueuedEntries is reached (HTTP 429). Retry later.
	ErrFull = errors.New("outbox is full")
	// ErrNotFound reports an ID that was not submitted to this outbox (HTTP 404).
	ErrNotFound = errors.New("entry is not in this member's outbox")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("outbox is closed")
	// ErrDamaged reports that every copy of acknowledged data is unreadable.
	ErrDamaged = errors.New("outbox is damaged beyond repair; restore its directory from a backup of any age, or move it away")
)

// Kind tells what the entries of a request contain.
type Kind uint8

// The kinds of requests.
const (
	KindPublic Kind = iota // one submission's body as one entry
	KindRecord             // one sealed submission
	KindPack               // submissions that are sealed together
	// KindMigrated is one submission from format version 1, which stored neither
	// recipients nor plaintext. While it is pending, it is a sealed record.
	KindMigrated
	// KindTombstone is one entry without a submission. It records a cancellation on the ledger.
	// With two entries, it records the rotation of an entry secret.
	KindTombstone
)

// Outcome is the stored state of a submission.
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

// Request is a list of entries that may be sent in parallel, and the submissions that
// are saved once all of them are.
type Request struct {
	_ struct{} `cbor:",toarray"`
	// Number identifies the request. Order is the Number of the request that it replaces,
	// transitively, or else its own. The outbox assigns both.
	Number, Order uint64
	Kind          Kind
	IsBatch       bool
	// Recipients holds sorted member names.
	Recipients []string
	// KeysHash covers the public keys with which the entries were sealed.
	KeysHash ledger.Hash
	// Round is the first round after the submission, and SubmittedAt its Unix time in milliseconds.
	Round       uint64
	SubmittedAt int64
	// Entries is empty if Failure is set or every submission is cancelled.
	Entries         []Entry
	SubmissionCount int
	// Cancelled holds indexes of submissions in ascending order. Entries that contain a
	// cancelled submission are never sent.
	Cancelled []uint16
	Failure   *Failure
	Progress  Progress

	// Submissions are stored as the following frames.
	Submissions []StoredSubmission `cbor:"-"`
	// Checks is passed to TakePending, and not stored.
	Checks Checks `cbor:"-"`
}

// Checks holds what the process that added a request knew about it.
type Checks struct {
	// NextSequence is 1 more than the latest configuration for which KeysHash is right, or 0.
	NextSequence uint64
	// Term numbers the uninterrupted period as the key's only writer in which IsNew and IsUnique hold.
	Term uint32
	// NeedsGaps means that a later lookup of the submissions must be able to search the gaps.
	NeedsGaps bool
	// IsNew means that no earlier process can have sent one of the submissions.
	IsNew bool
	// IsUnique means that no submission is saved through other entries, or cancelled by a tombstone.
	IsUnique bool
	// IsMerged means that the hold rule already counts the entries, as those of the replaced requests.
	IsMerged bool
}

// Entry is one ledger entry before encryption.
type Entry struct {
	_  struct{} `cbor:",toarray"`
	ID ledger.Hash
	// KeySeed is the seed of the one-time Ed25519 key. It is zero for an entry that was
	// found in the ledger after the loss of its request.
	KeySeed [32]byte
	// Payload is absent from the history, unless it is all that remains of a body.
	Payload []byte
}

// StoredSubmission is one document that a client has submitted.
type StoredSubmission struct {
	_ struct{} `cbor:",toarray"`
	// Sequence numbers the submissions from 1. The outbox assigns it if it is 0.
	Sequence uint64
	// ID was returned to the client. RecordID is the ID in the ledger.
	ID, RecordID ledger.Hash
	// IdempotencyKey and OrderingKey are hashes. IdempotencyKey is zero if there is none.
	IdempotencyKey, OrderingKey ledger.Hash
	// Fingerprint is a hash of the body and the recipients.
	Fingerprint ledger.Hash
	// Seeds holds the seeds of a public submission under each of the member's entry secrets. A
	// sealed one has its seed and, from format version 3 until it is finished, that of its ID key.
	Seeds [][32]byte
	// Origin identifies the submission where Seeds and the IDs do not. It holds
	//   - for a pending or revisable public submission with an idempotency key, the input of its seeds;
	//   - for a migrated record that is sealed again, the request tag that replaces that of its seed;
	//   - for a record that was found in the archive, its aliases.
	Origin []byte
	// UncheckedTime is the Unix millisecond from which another process may have saved or cancelled
	// the submission, as far as the node knew when it accepted it; or UnstatedTime; or 0 for the time after SubmittedAt.
	UncheckedTime int64
	// Body is absent from the history if the archive has it.
	Body []byte
	// Index is the position in the request, and Distance the number of bytes from the
	// start of its frame. The outbox sets both.
	Index    uint16
	Distance int64

	// SubmittedAt, unless 0, replaces that of a merged request. It is stored as content.SubmittedAt.
	SubmittedAt int64 `cbor:"-"`
	// Inclusion is nil, except for a repeated public entry that the archive lacks. It is stored as content.Inclusion.
	Inclusion *Inclusion `cbor:"-"`
	// Position orders the new submissions of one Append. It is not stored.
	Position int `cbor:"-"`
}

// Inclusion proves that an entry is in the block of its Location.
type Inclusion struct {
	_ struct{} `cbor:",toarray"`
	// Header is the binary encoding of a ledger.Checkpoint without transitions.
	Header []byte
	// Proof is the audit path of the entry.
	Proof []ledger.Hash
}

// UnstatedTime is the StoredSubmission.UncheckedTime of a possible repetition of unknown age.
const UnstatedTime = -1

// GetUncheckedTime returns the UncheckedTime of one of r's submissions, with its default applied.
func (r *Request) GetUncheckedTime(submission *StoredSubmission) int64 {
	return cmp.Or(submission.UncheckedTime, r.SubmittedAt+1)
}

func (r *Request) getEarliestUncheckedTime() int64 {
	earliest := int64(math.MaxInt64)
	for index := range r.Submissions {
		earliest = min(earliest, r.GetUncheckedTime(&r.Submissions[index]))
	}
	return earliest
}

// SetAliases makes FindItem find a saved record by further IDs.
func (s *StoredSubmission) SetAliases(ids []ledger.Hash) {
	s.Origin = nil
	for _, id := range ids {
		s.Origin = append(s.Origin, id[:]...)
	}
}

// listAliases returns the IDs that SetAliases gave one of r's submissions.
func (r *Request) listAliases(submission *StoredSubmission) (ids []ledger.Hash) {
	for id := range slices.Chunk(submission.Origin, len(ledger.Hash{})) {
		if r.Kind != KindPublic && len(id) == len(ledger.Hash{}) { // a request tag is shorter
			ids = append(ids, ledger.Hash(id))
		}
	}
	return ids
}

// ComputePublicFingerprint returns the StoredSubmission.Fingerprint of a public body.
func ComputePublicFingerprint(body []byte) ledger.Hash {
	return ledger.ComputeHash("entry-request", body)
}

// Failure tells why the submissions of a request are not sent.
type Failure struct {
	_              struct{} `cbor:",toarray"`
	Outcome        Outcome
	Reason, Detail string
}

// Progress is the part of a request that can be recovered from the chain.
type Progress struct {
	_                    struct{} `cbor:",toarray"`
	Attempts, Collisions uint32
	// Locations[i] is zero until entry i is seen in the chain.
	Locations []Location
	// Time is the ledger time of the latest location, in Unix milliseconds.
	Time int64
	// MayBeSaved means that a block which the member cannot read may hold the submissions.
	// NeedsNewEntries adds that they must not be sent. Only earlier releases set MayBeSaved alone, on
	// sealed records that they went on to send, since recipients drop a repetition.
	MayBeSaved, NeedsNewEntries bool
}

// Location is the position of an entry in the chain.
type Location struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	Index         int
}

// GetLastLocation returns the location of the latest certified entry.
func (p *Progress) GetLastLocation() Location {
	if len(p.Locations) == 0 {
		return Location{}
	}
	return slices.MaxFunc(p.Locations, func(a, b Location) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
	})
}

func (p *Progress) clone() Progress {
	cloned := *p
	cloned.Locations = slices.Clone(p.Locations)
	return cloned
}

func (p *Progress) countPending() int {
	count := 0
	for _, location := range p.Locations {
		if location.Height == 0 {
			count++
		}
	}
	return count
}

// ListEntryIDs returns the IDs of r.Entries.
func (r *Request) ListEntryIDs() []ledger.Hash {
	ids := make([]ledger.Hash, len(r.Entries))
	for index, entry := range r.Entries {
		ids[index] = entry.ID
	}
	return ids
}

// Item is a snapshot of a submission and its request, whose Submissions is not filled.
// The caller must not modify the request's slices.
type Item struct {
	StoredSubmission
	Request *Request
}

// HasID reports whether id is the submission's ID, its record ID or one of its aliases.
func (i *Item) HasID(id ledger.Hash) bool {
	return id == i.ID || id == i.RecordID || slices.Contains(i.Request.listAliases(&i.StoredSubmission), id)
}

// GetOutcome returns the state of the submission.
func (i *Item) GetOutcome() Outcome {
	return computeOutcome(i.Index, i.Request.Cancelled, i.Request.Failure, &i.Request.Progress)
}

// hasBody reports whether the outbox has the body, possibly as the payloads of a migrated record.
func (i *Item) hasBody() bool {
	return i.Body != nil || len(i.Request.Entries) > 0 && i.Request.Entries[0].Payload != nil
}

// GetTime returns, in Unix milliseconds, the ledger time of a certified submission, or
// else the time at which it was submitted.
func (i *Item) GetTime() int64 {
	if i.GetOutcome() == OutcomeCertified {
		return i.Request.Progress.Time
	}
	return i.GetSubmissionTime()
}

// GetSubmissionTime returns the Unix millisecond at which the node accepted the submission.
func (i *Item) GetSubmissionTime() int64 { return cmp.Or(i.SubmittedAt, i.Request.SubmittedAt) }

func computeOutcome(index uint16, cancelled []uint16, failure *Failure, progress *Progress) Outcome {
	switch _, isCancelled := slices.BinarySearch(cancelled, index); {
	case isCancelled:
		return OutcomeCancelled
	case failure != nil:
		return failure.Outcome
	case progress.countPending() == 0:
		return OutcomeCertified
	}
	return OutcomePending
}

// Pending describes a durable request that is not finished.
type Pending struct {
	Number, Order, Round uint64
	Kind                 Kind
	IsBatch              bool
	Checks               Checks
	Recipients           []string
	// FirstSequence is the Sequence of the first submission, or 0 without one. It orders the
	// parts of a replaced request, which have one Order.
	FirstSequence uint64
	// IsUnordered means that the request shares no key with another.
	IsUnordered bool
	// OrderingKeys is the result of ListSharedKeys, or the truncated IDs if IsUnordered.
	OrderingKeys []uint64
	// UncheckedTime is the earliest Request.GetUncheckedTime of the submissions.
	UncheckedTime int64
	// EntryIDs has zeros for the entries that have a location.
	EntryIDs []ledger.Hash
}
