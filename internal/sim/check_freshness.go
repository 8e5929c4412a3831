package sim

import (
	"slices"

	"meridian.example/meridian/internal/member/public"
)

// pendingRead is a read that arrived at a member when some member had stored the block at height.
type pendingRead struct {
	barrier public.ReadBarrier
	height  uint64
}

// checkFreshness runs after every step of the member process p. When p is the first member to
// store a block, a read arrives at every other one.
func (s *simulation) checkFreshness(p *process) {
	p.checkReads()
	if height := p.getTip().Height; height > s.memberHeight {
		s.memberHeight = height
		for _, m := range s.listByRole(RoleMember) {
			if m.process != nil && m.process.member != nil {
				m.process.startRead()
			}
		}
	}
}

func (p *process) startRead() {
	p.reads = append(p.reads, pendingRead{p.member.NewReadBarrier(), p.sim.memberHeight})
	p.checkReads()
}

// checkReads requires that the member answers no read whose block it lacks.
func (p *process) checkReads() {
	height := p.getTip().Height
	p.reads = slices.DeleteFunc(p.reads, func(read pendingRead) bool { return read.height <= height })
	// The oldest barrier is the first to be passed.
	if len(p.reads) > 0 && p.member.CheckCaughtUp(p.reads[0].barrier) == nil {
		p.sim.reportViolation(PropertyFreshness, "%s answers at height %d a read that arrived after a member had stored block %d", p.machine.name, height, p.reads[0].height)
	}
}
