package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// The member's scan has passed the first block, so it must complete a cycle while the chain grows. The
// writer needs that block to look up its first request.
func TestMemberRepairsABlockThatItHasScanned(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(40 * time.Second)
		m := s.listByRole(RoleMember)[0]
		testutil.RequireEqual(t, "the ledger copy is intact and synced", m.syncLedger(), true)
		paths := m.disk.ListPaths()
		index := slices.IndexFunc(paths, func(path string) bool {
			return strings.HasPrefix(path, "ledger/") && strings.HasSuffix(path, ".blocks")
		})
		testutil.RequireSuccess(t, m.disk.FlipBit(paths[index], 8*1000))
		testutil.RequireErrorContains(t, s.chain.findDamage(m), "read block 1 ")
		return nil
	})
}
