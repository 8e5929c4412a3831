package mailbox

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/testutil"
)

func newTestOffer(round uint64) *Offer {
	return NewOffer(round, attempt.Digest{1}, [][]byte{bytes.Repeat([]byte{1}, attempt.Size), bytes.Repeat([]byte{2}, attempt.Size)})
}

func TestTakeReturnsOnlyTheOfferOfItsRound(t *testing.T) {
	for name, test := range map[string]struct {
		round                    uint64
		hash                     byte
		allowance, expectedCount int
	}{
		"whole offer": {5, 1, 8, 2}, "lower allowance": {5, 1, 1, 1}, "earlier round": {4, 1, 8, 0}, "later round": {6, 1, 8, 0}, "other keys": {5, 2, 8, 0},
	} {
		m, offer, output := new(Mailbox), newTestOffer(5), &Ciphertexts{7: {9}}
		m.ReplaceOffer(nil, offer)
		testutil.RequireEqual(t, name+": count", m.Take(test.round, attempt.Digest{test.hash}, test.allowance, output), test.expectedCount)
		var expected Ciphertexts
		copy(expected[:test.expectedCount], offer.ciphertexts[:])
		testutil.RequireEqual(t, name+": output matches", *output == expected, true)
		testutil.RequireEqual(t, name+": the offer can be withdrawn", m.ReplaceOffer(offer, nil), test.round < 5)
		if test.round >= 5 {
			testutil.RequireEqual(t, name+": GetTakenCount", offer.GetTakenCount(), test.expectedCount)
		}
	}
}

func TestOnlyRenumberingReopensARound(t *testing.T) {
	m, output := new(Mailbox), new(Ciphertexts)
	m.Take(5, attempt.Digest{2}, 8, output)
	m.ReplaceOffer(nil, newTestOffer(5))
	testutil.RequireEqual(t, "count in a closed round", m.Take(5, attempt.Digest{1}, 8, output), 0)
	m.ReopenRounds()
	testutil.RequireEqual(t, "count after ReopenRounds", m.Take(5, attempt.Digest{1}, 8, output), 2)
}
