package outbox

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// The format versions 2 to 6 stored sealed entries, in a frame that the frames of their submissions
// followed. Open converts such a log (migrate.go). The history is immutable, so it keeps these frames.

// legacyContent holds the fields of content that only those versions wrote.
type legacyContent struct {
	Group              *legacyGroup        `cbor:"2,keyasint,omitempty"`
	GroupUpdate        *legacyUpdate       `cbor:"3,keyasint,omitempty"`
	Member             *legacySubmission   `cbor:"5,keyasint,omitempty"`
	MemberCancellation *legacyCancellation `cbor:"6,keyasint,omitempty"`
	// Removal is the number of a group that the following groups replace.
	Removal uint64 `cbor:"7,keyasint,omitempty"`
	// SubmittedAt and Inclusion accompany Member.
	SubmittedAt int64      `cbor:"10,keyasint,omitempty"`
	Inclusion   *Inclusion `cbor:"11,keyasint,omitempty"`
}

// The values of legacyGroup.Kind.
const (
	legacyKindPublic uint8 = iota
	legacyKindRecord
	legacyKindPack
	legacyKindMigrated
	legacyKindTombstone // a marker if it has two entries
)

const maxLegacyMemberCount = 1024

// legacyGroup is a list of entries, and the submissions that are saved once all of them are.
type legacyGroup struct {
	_             struct{} `cbor:",toarray"`
	Number, Order uint64
	Kind          uint8
	IsBatch       bool
	Recipients    []string
	KeysHash      ledger.Hash
	Round         uint64
	SubmittedAt   int64
	Entries       []legacyEntry
	MemberCount   int
	// Cancelled holds indexes of members.
	Cancelled []uint16
	Failure   *struct {
		_              struct{} `cbor:",toarray"`
		Outcome        Outcome
		Reason, Detail string
	}
	Progress legacyProgress

	// version1Member is the submission that format version 1 stored in the same frame.
	version1Member *legacySubmission
}

type legacyEntry struct {
	_       struct{} `cbor:",toarray"`
	ID      ledger.Hash
	KeySeed [32]byte
	Payload []byte
}

type legacyProgress struct {
	_                    struct{} `cbor:",toarray"`
	Attempts, Collisions uint32
	// Locations has one element for each entry.
	Locations                 []Location
	Time                      int64
	MayBeSaved, MustNotBeSent bool
}

type legacySubmission struct {
	_                                        struct{} `cbor:",toarray"`
	Sequence                                 uint64
	ID, RecordID                             ledger.Hash
	IdempotencyKey, OrderingKey, Fingerprint ledger.Hash
	// The second seed of a pending record starts with its seal.IDKey.
	Seeds [][32]byte
	// Origin is the SeedInput of a public submission. Of a record, it is the Tag or the Aliases.
	Origin        []byte
	UncheckedTime int64
	Body          []byte
	// Index is the position in the group, and Distance the number of bytes from the start of its frame.
	Index    uint16
	Distance int64
}

type legacyUpdate struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	Progress legacyProgress
	// entryID names the group in format version 1.
	entryID ledger.Hash
}

type legacyCancellation struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Index  uint16
}

func (c *legacyContent) isValid() bool {
	switch *c {
	case legacyContent{Group: c.Group}:
		g := c.Group
		hasValidFailure := g.Failure == nil || g.Failure.Outcome == OutcomeFailed || g.Failure.Outcome == OutcomeUnverifiable
		return len(g.Progress.Locations) == len(g.Entries) && g.MemberCount >= 0 && g.MemberCount <= maxLegacyMemberCount &&
			g.Kind <= legacyKindTombstone && len(g.Recipients) <= maxRecipientCount && hasValidFailure
	case legacyContent{Member: c.Member, SubmittedAt: c.SubmittedAt, Inclusion: c.Inclusion}:
		return c.Member != nil
	case legacyContent{GroupUpdate: c.GroupUpdate}, legacyContent{MemberCancellation: c.MemberCancellation}, legacyContent{Removal: c.Removal}:
		return true
	}
	return false
}

// convertProgress returns the progress of the group's member index.
func (g *legacyGroup) convertProgress(index uint16) Progress {
	old := &g.Progress
	converted := Progress{Outcome: OutcomePending, Attempts: old.Attempts, Collisions: old.Collisions, MayBeSaved: old.MayBeSaved, MustNotBeSent: old.MustNotBeSent}
	switch {
	case slices.Contains(g.Cancelled, index):
		converted.Outcome = OutcomeCancelled
	case g.Failure != nil:
		converted.Outcome = g.Failure.Outcome
	case slices.ContainsFunc(old.Locations, func(location Location) bool { return location.Height == 0 }):
		converted.IsPartlySaved = slices.ContainsFunc(old.Locations, func(location Location) bool { return location.Height > 0 })
	case len(old.Locations) > 0:
		last := slices.MaxFunc(old.Locations, Location.Compare)
		converted.MarkCertified(g.Entries[slices.Index(old.Locations, last)].ID, last, old.Time)
	}
	return converted
}

// convertMember returns the request of the submission in frame.
func (g *legacyGroup) convertMember(frame *legacyContent) *Request {
	old := frame.Member
	r := &Request{RecordID: old.RecordID, Inclusion: frame.Inclusion, Progress: g.convertProgress(old.Index), Submission: Submission{
		Kind: KindSealed, Sequence: old.Sequence, ID: old.ID, IdempotencyKey: old.IdempotencyKey, OrderingKey: old.OrderingKey, Fingerprint: old.Fingerprint,
		IsBatch: g.IsBatch, Recipients: g.Recipients, Round: g.Round, SubmittedAt: cmp.Or(frame.SubmittedAt, g.SubmittedAt),
		UncheckedTime: old.UncheckedTime, Seeds: old.Seeds, Body: old.Body, PredatesFields: true,
	}}
	if g.Failure != nil {
		r.Failure = &Failure{Reason: g.Failure.Reason, Detail: g.Failure.Detail}
	}
	switch g.Kind {
	case legacyKindPublic:
		r.Kind, r.SeedInput = KindPublic, old.Origin
	case legacyKindMigrated:
		r.Kind = KindMigrated
	default:
		r.IsRepetition = len(g.Entries) > 0 && g.Entries[0].KeySeed == [32]byte{}
		r.convertSeeds(old.Origin, g.Kind == legacyKindPack)
	}
	if r.Kind == KindSealed && (old.Index > 0 || r.Progress.Outcome != OutcomeCertified) {
		return r
	}
	for index, entry := range g.Entries {
		r.Entries = append(r.Entries, Entry{ID: entry.ID, KeySeed: entry.KeySeed})
		if r.Kind != KindSealed {
			r.Entries[index].Payload = entry.Payload
		}
		if r.Kind == KindMigrated {
			r.Entries[index].Location = g.Progress.Locations[index]
		}
	}
	return r
}

// convertSeeds keeps the ID of a packed record.
func (r *Request) convertSeeds(origin []byte, isPacked bool) {
	if len(origin) == len(r.Tag) {
		r.Tag = seal.RequestTag(origin)
	}
	for ; len(origin) >= len(r.ID); origin = origin[len(r.ID):] {
		r.Aliases = append(r.Aliases, ledger.Hash(origin))
	}
	if len(r.Seeds) > 1 && isPacked {
		r.Salt = seal.IDKey(r.Seeds[1][:]).ComputeSalt(r.GetRecord().Tag)
	}
	r.Seeds = r.Seeds[:min(len(r.Seeds), 1)]
}

// convertTombstones returns a request for each entry of a group without members. Entries were sent
// from the last to the first.
func (g *legacyGroup) convertTombstones() (requests []*Request) {
	kind := KindTombstone
	if len(g.Entries) > 1 {
		kind = KindMarker
	}
	for index, entry := range slices.Backward(g.Entries) {
		single := legacyGroup{Entries: g.Entries[index : index+1], Progress: g.Progress}
		single.Progress.Locations = g.Progress.Locations[index : index+1]
		requests = append(requests, &Request{
			Submission: Submission{Kind: kind, Round: g.Round}, Progress: single.convertProgress(0),
			Entries: []Entry{{ID: entry.ID, KeySeed: entry.KeySeed, Payload: entry.Payload}},
		})
	}
	return requests
}

// convertGroup reads the members that follow the frame of g, which ends at offset.
func (r frameReader) convertGroup(g *legacyGroup, offset int64) (requests []locatedRequest, end int64, _ error) {
	if g.version1Member != nil {
		return []locatedRequest{{Request: g.convertMember(&legacyContent{Member: g.version1Member})}}, offset, nil
	}
	if g.Kind == legacyKindTombstone {
		for _, tombstone := range g.convertTombstones() {
			requests = append(requests, locatedRequest{Request: tombstone})
		}
	}
	for range g.MemberCount {
		read, err := r.readDurableFrame(offset, func(c *content) bool { return c.Member != nil })
		if err != nil {
			return nil, 0, err
		}
		requests, offset = append(requests, locatedRequest{g.convertMember(&read.legacyContent), offset}), read.end
	}
	return requests, offset, nil
}

func isLegacyGroup(c *content) bool { return c.Group != nil }
