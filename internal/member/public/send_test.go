package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// A header can postpone a round whose early parts have left, and a later one can make it the next round again.
func TestDeferredEarlyPartsLeaveOnceAfterAFailover(t *testing.T) {
	s := newFixture(t)
	s.runUntilHeight(10, s.processIgnoringErrors)
	shares := &roundShares{earlyParts: newZeroParts(100)}
	s.links.sendEarlyParts(shares, false)
	first, expectedBytes := shares.earlyConnections[0], shares.uploadBytes
	testutil.RequireEqual(t, "worker is left", s.submitAndWait(1, 2*time.Second, false) != first.worker, true)
	s.links.sendEarlyParts(shares, false)
	testutil.RequireEqual(t, "uploadBytes", shares.uploadBytes, expectedBytes)
}
