package api

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// maxRosterAge is how far a node may lag and still seal records. An older roster
// is more likely to name a key that was replaced because it was compromised.
const maxRosterAge = 10 * time.Minute

// buildRecordRequest seals a submission. The fingerprint covers the recipients' names
// and not their keys, so the outbox recognizes a request that is repeated after a
// key rotation.
func (s *Service) buildRecordRequest(submission client.Submission) (writer.Request, error) {
	tip := s.store.Tip()
	configuration, err := s.getSealingConfiguration(tip)
	if err != nil {
		return writer.Request{}, err
	}
	recipients, err := findRecipients(configuration, submission.Recipients)
	if err != nil {
		return writer.Request{}, err
	}
	record := seal.Request{LedgerID: tip.LedgerID, Body: submission.Payload}
	if record.Author, record.AuthorKey, err = s.findOwnMember(configuration); err != nil {
		return writer.Request{}, err
	}
	inputs := [][]byte{submission.Payload}
	for _, recipient := range recipients {
		inputs = append(inputs, []byte(recipient.Name))
		record.Recipients = append(record.Recipients, recipient.SealKey)
	}
	request := writer.Request{
		IdempotencyKey: submission.IdempotencyKey, OrderingKey: submission.OrderingKey,
		Fingerprint: ledger.ComputeHash("record-request", inputs...),
	}
	if record.Seed, err = s.writer.DeriveSeed(request.Fingerprint, request.IdempotencyKey); err != nil {
		return writer.Request{}, err
	}
	entries, err := seal.EncryptRecord(record, gate.Wait)
	if err != nil {
		return writer.Request{}, err
	}
	for _, entry := range entries {
		request.Drafts = append(request.Drafts, writer.Draft{KeySeed: entry.KeySeed, Payload: entry.Payload})
	}
	return request, s.checkRevocations(recipients, entries[0].ID())
}

// getSealingConfiguration returns the latest verified configuration, unless the store's tip is too old.
func (s *Service) getSealingConfiguration(tip ledger.Tip) (*ledger.Configuration, error) {
	health := s.options.Node.GetHealth()
	roundDuration := tip.Configuration.Parameters.RoundDuration
	round := health.Round + uint64(health.SuspendedDuration/roundDuration)
	if (!health.IsWritable || health.MayLackBlocks) && round > tip.Round+uint64(maxRosterAge/roundDuration) {
		return nil, newError(http.StatusServiceUnavailable,
			"the node is catching up or disconnected (round %d of %d) and does not know the recipients' current keys", tip.Round, round)
	}
	return cmp.Or(health.Configuration, tip.Configuration), nil
}

// checkRevocations refuses a record for a revoked member, unless the request repeats
// one that was accepted before the revocation.
func (s *Service) checkRevocations(recipients []ledger.Member, id ledger.Hash) error {
	index := slices.IndexFunc(recipients, func(recipient ledger.Member) bool { return recipient.Revoked })
	if index < 0 {
		return nil
	}
	_, err := s.writer.GetStatus(id)
	if errors.Is(err, writer.ErrNotFound) {
		return newError(http.StatusBadRequest, "recipient %q is revoked", recipients[index].Name)
	}
	return err
}

// findRecipients returns the distinct named members, sorted by name.
func findRecipients(configuration *ledger.Configuration, names []string) ([]ledger.Member, error) {
	names = convertSlice(names, strings.TrimSpace)
	slices.Sort(names)
	if names = slices.Compact(names); len(names) < 1 || len(names) > client.MaxRecipientCount {
		return nil, newError(http.StatusBadRequest, "to names %d recipients, expected 1 to %d", len(names), client.MaxRecipientCount)
	}
	var recipients []ledger.Member
	for _, name := range names {
		index := slices.IndexFunc(configuration.Members, func(member ledger.Member) bool { return member.Name == name })
		if index < 0 {
			return nil, newError(http.StatusBadRequest, "recipient %.100q is not a member; GET /v1/members lists all names", name)
		}
		recipients = append(recipients, configuration.Members[index])
	}
	return recipients, nil
}

// findOwnMember returns the roster index and the signing key in force of this member.
func (s *Service) findOwnMember(configuration *ledger.Configuration) (uint32, ed25519.PrivateKey, error) {
	for _, key := range s.options.Keyring.SigningKeys {
		if index, ok := configuration.FindMember(ledger.GetPublicKey(key)); ok {
			return index, key, nil
		}
	}
	return 0, nil, newError(http.StatusServiceUnavailable, "configuration %d has no active member with one of this node's signing keys", configuration.Sequence)
}
