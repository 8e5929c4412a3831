package writer

import (
	"testing"

	attempts "meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/testutil"
)

// A group replaces its key just before the take, so the share is accepted and empty. The round's
// time must return to the rule, or the next round carries two spans.
func TestOfferWithOtherKeysReturnsItsTime(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.runRounds(1)
	h.skipRounds(4, true)
	h.submitDuringOutage(60, 2)
	h.runOutage(60, "pause")
	h.runRounds(15)
	// A span of 2.2 rounds takes 1.2 rounds of the backlog, and the member has 0.6 extra releases.
	const repeatCount, maxEntryCount = 8, 8 * 4
	entryCount := 0
	for range repeatCount {
		takenCount := h.writer.mailbox.Take(h.view.NextRound, attempts.Digest{1}, int(h.view.Admission.Allowance), new(mailbox.Ciphertexts))
		testutil.RequireEqual(t, "attempts under other keys", takenCount, 0)
		h.view.NextRound++
		h.advanceWriter()
		h.certifyRound()
		entryCount += h.runRounds(1)
	}
	if entryCount == 0 || entryCount > maxEntryCount {
		t.Errorf("the %d rounds after an empty share carry %d entries, expected 1 to %d", repeatCount, entryCount, maxEntryCount)
	}
}
