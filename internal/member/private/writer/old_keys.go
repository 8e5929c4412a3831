package writer

// The second to fourth releases derived the one-time keys of a message from the seed of its first request,
// and stored them in the outbox. After the loss of that outbox, a repetition of the request restores the seed.

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"iter"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// maxNonceDistance bounds the blocks from the sealing of a message with a nonce to its saving.
const maxNonceDistance = 1024

// RecoverOneTimeKey returns the private key of saved, an entry of the record id that an earlier release
// sealed, or ErrNotFound.
func (t *tracker) RecoverOneTimeKey(id ledger.Hash, saved ledger.Entry) (ed25519.PrivateKey, error) {
	sent := t.sent.getArchive()
	if sent == nil {
		return nil, ErrNotFound
	}
	message, height, err := sent.ReadOldMessage(id)
	if errors.Is(err, archive.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	records, _, err := message.DecodeRecords()
	if err != nil {
		return nil, err
	}
	first, err := t.outbox.FindRequest(records[0].ID)
	if err != nil || len(first.Seeds) == 0 {
		return nil, cmp.Or(err, ErrNotFound)
	}
	seed, isFound := message.FindKeySeed(saved, first.Seeds[0], t.listCandidateParties(first.Recipients, height))
	if !isFound {
		return nil, ErrNotFound
	}
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// computeSealNonce returns the nonce that the fourth release used while its tip was at height.
func computeSealNonce(height uint64) [32]byte {
	return ledger.ComputeHash("seal-nonce", binary.BigEndian.AppendUint64(nil, height))
}

// listCandidateParties yields the keys and nonces of a message that began at savedHeight, the likeliest first.
func (t *tracker) listCandidateParties(recipients []string, savedHeight uint64) iter.Seq[seal.Parties] {
	periods := t.roster.listKeyPeriods(t.roster.getTrace().index, recipients)
	return func(yield func(seal.Parties) bool) {
		for distance := range min(savedHeight, maxNonceDistance) + 1 {
			for _, period := range periods {
				if height := savedHeight - distance; distance > 0 && (height < period.firstHeight || height >= period.lastHeight) {
					continue
				} else if distance > 0 { // The distance 0 stands for no nonce.
					period.Nonce = computeSealNonce(height)
				}
				for _, period.AuthorSecret = range t.keys.secrets {
					if !yield(period.Parties) {
						return
					}
				}
			}
		}
	}
}
