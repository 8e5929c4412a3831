package writer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// sealer turns submissions into entries. It has no state.
type sealer struct {
	keyring *config.Keyring
	keys    *keySource
	// hasArchive is false for a member that keeps no records, and therefore makes no disclosures.
	hasArchive bool
}

// parties holds the keys of a record's author and recipients in one configuration.
type parties struct {
	seal.Parties
	// height is that of the tip with the configuration.
	height uint64
	// refusal is not nil if a recipient is unknown or revoked.
	refusal error
	// revokedName is that recipient's name if it is revoked.
	revokedName string
}

// findParties fails if the configuration of tip has none of this member's signing keys.
func (s *sealer) findParties(tip ledger.Tip, recipients []string) (parties, error) {
	configuration := tip.Configuration
	found := parties{height: tip.Height, Parties: seal.Parties{LedgerID: s.keys.ledgerID, AuthorSecret: s.keyring.EntrySecret, Yield: gate.Wait}}
	for _, key := range s.keyring.SigningKeys {
		if index, isMember := configuration.FindMember(ledger.GetPublicKey(key)); isMember {
			found.Author, found.AuthorKey = index, key
		}
	}
	if found.AuthorKey == nil {
		return found, fmt.Errorf("%w: configuration %d has no member with one of its signing keys", mailbox.ErrBehind, configuration.Sequence)
	}
	for _, name := range recipients {
		index, isMember := configuration.FindMemberByName(name)
		switch {
		case isMember:
			found.Recipients = append(found.Recipients, configuration.Members[index].SealKey)
		case slices.ContainsFunc(configuration.Members, func(member ledger.Member) bool { return member.Name == name }):
			found.refusal, found.revokedName = fmt.Errorf("%w: recipient %q is revoked", ErrInvalidRequest, name), name
		default:
			found.refusal = fmt.Errorf("%w %.100q is not a member; GET /v1/members lists all names", ErrUnknownRecipient, name)
		}
	}
	return found, nil
}

// computeKeysHash returns the value of outbox.Request.KeysHash.
func (p *parties) computeKeysHash() ledger.Hash {
	authorKey := ledger.GetPublicKey(p.AuthorKey)
	inputs := [][]byte{authorKey[:]}
	for _, key := range p.Recipients {
		inputs = append(inputs, key[:])
	}
	return ledger.ComputeHash("sealing-keys", inputs...)
}

// computeNonce returns the nonce of the entries that are sealed while the tip is at height. They differ
// from every entry up to that block, and RecoverOneTimeKey can find the nonce again. The author
// secret makes them unpredictable.
func computeNonce(height uint64) [32]byte {
	return ledger.ComputeHash("seal-nonce", binary.BigEndian.AppendUint64(nil, height))
}

// noncePolicy tells when entries get a nonce. Without it a repeated submission
// has the same entries and ID, which is safe only where the member would find them.
type noncePolicy uint8

const (
	nonceNever noncePolicy = iota
	// nonceIfDivisible applies to requests of several entries. The archive knows only
	// complete records, so some of their entries can be saved unnoticed.
	nonceIfDivisible
	nonceAlways
)

// needsHiddenTag reports whether template is a new single record whose request tag derives from a
// retired secret. Its disclosure would show the tag, by which the holder of that secret can confirm
// a guess of the recipients. The disclosure of a pack does not.
func (s *sealer) needsHiddenTag(template *outbox.Request) bool {
	return template.Kind == outbox.KindRecord && len(template.Entries) == 0 && s.hasArchive &&
		len(s.keyring.RetiredEntrySecrets) > 0 && hasIdempotencyKey(&template.Submissions[0])
}

// sealSubmissions seals template.Submissions into as many requests as they need.
func (s *sealer) sealSubmissions(template *outbox.Request, p parties, policy noncePolicy) (requests []*outbox.Request, err error) {
	if s.needsHiddenTag(template) {
		template.Kind = outbox.KindPack
	}
	if policy == nonceAlways || policy == nonceIfDivisible && template.Kind == outbox.KindPack {
		policy, p.Nonce = nonceAlways, computeNonce(p.height)
	}
	for remaining := template.Submissions; len(remaining) > 0; {
		sealed, err := s.sealPrefix(template, remaining, p, outbox.MaxEntryCount)
		if err != nil {
			return nil, err
		}
		if policy == nonceIfDivisible && len(sealed.Entries) > 1 {
			return s.sealSubmissions(template, p, nonceAlways)
		}
		requests, remaining = append(requests, sealed), remaining[len(sealed.Submissions):]
	}
	return requests, nil
}

// sealPrefix returns a request like template for a nonempty prefix of submissions.
// maxEntryCount limits a pack of single records, unless the first alone exceeds it.
func (s *sealer) sealPrefix(template *outbox.Request, submissions []outbox.StoredSubmission, p parties, maxEntryCount int) (*outbox.Request, error) {
	drafts := make([]seal.Draft, min(len(submissions), outbox.MaxSubmissionCount))
	for index := range gate.All(drafts) {
		drafts[index] = getSealDraft(&submissions[index])
	}
	pack, err := encryptDrafts(p.Parties, template, drafts, maxEntryCount)
	if err != nil {
		return nil, fmt.Errorf("seal a record: %w", err)
	}
	entries := make([]outbox.Entry, len(pack.Entries))
	for index, entry := range pack.Entries {
		entries[index] = outbox.Entry{ID: entry.ID(), KeySeed: entry.KeySeed, Payload: entry.Payload}
	}
	sealed := deriveRequest(template, entries, submissions[:len(pack.IDs)], pack.IDs...)
	sealed.KeysHash = p.computeKeysHash()
	return sealed, nil
}

func encryptDrafts(p seal.Parties, template *outbox.Request, drafts []seal.Draft, maxEntryCount int) (seal.Pack, error) {
	switch {
	case template.Kind == outbox.KindPack && template.IsBatch:
		return p.EncryptPack(drafts)
	case template.Kind == outbox.KindPack:
		// With shared compression, the entry count would tell one client about the records of another.
		return p.EncryptIsolatedPack(drafts, maxEntryCount)
	}
	entries, err := p.EncryptRecord(drafts[0])
	if err != nil {
		return seal.Pack{}, err
	}
	return seal.Pack{Entries: entries, IDs: []ledger.Hash{entries[0].ID()}}, nil
}

func getSealDraft(submission *outbox.StoredSubmission) seal.Draft {
	converted := seal.Draft{Seed: submission.Seeds[0], Body: submission.Body, Tag: seal.ComputeRequestTag(submission.Seeds[0])}
	copy(converted.Tag[:], submission.Origin)
	if len(submission.Seeds) > 1 {
		converted.IDKey = seal.IDKey(submission.Seeds[1][:])
	}
	return converted
}

// deriveRequest returns a copy of template with other entries and submissions. recordIDs,
// if given, are the IDs of the submissions in those entries.
func deriveRequest(template *outbox.Request, entries []outbox.Entry, submissions []outbox.StoredSubmission, recordIDs ...ledger.Hash) *outbox.Request {
	derived := *template
	derived.Entries, derived.Submissions, derived.Cancelled = entries, slices.Clone(submissions), nil
	derived.Progress.Locations, derived.Progress.Time = nil, 0
	for index, id := range recordIDs {
		assignRecordID(&derived.Submissions[index], id)
	}
	return &derived
}

// assignRecordID keeps an ID that the client has been given.
func assignRecordID(submission *outbox.StoredSubmission, id ledger.Hash) {
	submission.ID, submission.RecordID = cmp.Or(submission.ID, id), id
}
