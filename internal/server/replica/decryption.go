package replica

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// decryption collects the three groups' shares for a decided candidate.
type decryption interface {
	createShares(group uint8, key *envelope.SecretKey) ([]byte, error)
	AddShares(group int, shares []byte) error
	HasShares(group int) bool
	// decryptEntries returns the entries, and for a current candidate each one's cipher key.
	decryptEntries() []attempt.Plaintext
}

func newDecryption(tip ledger.Tip, decided *decodedProposal) (decryption, error) {
	candidate := &decided.candidate
	if decided.isEarlierVersion() {
		batch, err := envelope.NewBatch(envelope.Context{LedgerID: tip.LedgerID, Round: candidate.Round, Key: tip.Configuration.JointKey()}, candidate.Ciphertexts)
		return envelopeDecryption{batch}, err
	}
	if len(candidate.Ciphertexts) == 0 {
		return emptyDecryption{}, nil
	}
	context, err := newAttemptContext(tip, candidate)
	if err != nil {
		return nil, err
	}
	attempts := make([]attempt.Attempt, len(candidate.Ciphertexts))
	for index, ciphertext := range candidate.Ciphertexts {
		attempts[index] = attempt.Attempt(ciphertext)
	}
	return attemptDecryption{attempt.NewBatch(context, attempts), candidate}, nil
}

func getRoundID(tip ledger.Tip, candidate *protocol.Candidate) attempt.Round {
	return attempt.Round{LedgerID: tip.LedgerID, ConfigurationHash: tip.Configuration.Hash(), Number: candidate.Round}
}

// newAttemptContext fails unless candidate can be decrypted, given shares for its keys.
func newAttemptContext(tip ledger.Tip, candidate *protocol.Candidate) (*attempt.Context, error) {
	for index, ciphertext := range candidate.Ciphertexts {
		if len(ciphertext) != attempt.Size {
			return nil, fmt.Errorf("attempt %d of round %d has %d bytes, expected %d", index, candidate.Round, len(ciphertext), attempt.Size)
		}
	}
	return attempt.NewContext(getRoundID(tip, candidate), attempt.ListPublicKeys(candidate.Keys))
}

// canDecrypt reports whether this group can create the shares of candidate. A decision that it
// could not decrypt would stop the ledger. A replica that lacks the group's key leaves this to the others.
func (r *Replica) canDecrypt(tip ledger.Tip, group uint8, candidate *protocol.Candidate) bool {
	key, named := r.FindGroupKey(tip.Configuration.Groups[group].EncryptionKey), candidate.Keys[group]
	return key == nil || len(candidate.Ciphertexts) == 0 || attempt.DeriveSessionKey(must.Get(key.MarshalBinary()), getRoundID(tip, candidate), named.Nonce) == named
}

type attemptDecryption struct {
	*attempt.Batch
	candidate *protocol.Candidate
}

func (d attemptDecryption) createShares(group uint8, key *envelope.SecretKey) ([]byte, error) {
	return d.CreateShares(int(group), must.Get(key.MarshalBinary()), d.candidate.Keys[group].Nonce)
}

func (d attemptDecryption) decryptEntries() []attempt.Plaintext { return d.Decrypt() }

// emptyDecryption needs no session keys, which a candidate without a table lacks.
type emptyDecryption struct{}

func (emptyDecryption) createShares(uint8, *envelope.SecretKey) ([]byte, error) { return nil, nil }
func (emptyDecryption) AddShares(int, []byte) error                             { return nil }
func (emptyDecryption) HasShares(int) bool                                      { return true }
func (emptyDecryption) decryptEntries() []attempt.Plaintext                     { return nil }

// envelopeDecryption completes a candidate that was locked before an upgrade.
type envelopeDecryption struct{ *envelope.Batch }

func (d envelopeDecryption) createShares(group uint8, key *envelope.SecretKey) ([]byte, error) {
	return d.CreateShares(int(group), key)
}

func (d envelopeDecryption) decryptEntries() (entries []attempt.Plaintext) {
	for _, plaintext := range d.Decrypt() {
		entries = append(entries, attempt.Plaintext{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload})
	}
	return entries
}
