package sim

import (
	"slices"
	"testing"
	"time"
)

func TestReplicasCompleteASignedBlockWithAWitnessCertificate(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		members, height := s.listByRole(RoleMember), s.chain.getTip().Height
		var beforeCertificate *snapshot
		for s.chain.getTip().Height == height && s.result.Violation == nil {
			beforeCertificate = s.takeSnapshot(slices.Concat(s.listByRole(RoleReplica), members[1:]))
			s.runUntil(s.now + 500*time.Microsecond)
		}
		s.runUntil(4600 * time.Millisecond)
		s.restoreSnapshot(beforeCertificate, s.now)
		// The witness proves the block, and leaves before it can upload it.
		members[0].process.blockOnDisk(s.now + 8*time.Second)
		s.runUntil(s.now + 3*time.Second)
		members[0].killProcess(never)
		s.waitForBlock()
		s.startMachines(members[:1])
		return nil
	})
}
