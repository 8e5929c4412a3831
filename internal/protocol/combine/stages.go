package combine

// stage runs once, after the stage before it and when its inputs are present.
type stage struct {
	// step is required from every peer that sends it to this group.
	step Step
	// hasInput is nil, or reports whether the caller has supplied what run needs.
	hasInput func(*Session) bool
	run      func(*Session) error
}

// noStep is the step of a stage that needs no message.
const noStep = ^Step(0)

// inputStages are the stages on a round's critical path.
var inputStages = [...]stage{
	{step: noStep, hasInput: func(s *Session) bool { return s.accepted != nil }, run: (*Session).sendOpening},
	{step: StepOpening, run: (*Session).verifyOpenings},
	{step: StepLabels, run: (*Session).evaluateCircuit},
	{step: StepOutput, run: (*Session).decodeOutput},
	{step: noStep, hasInput: func(s *Session) bool { return s.table != nil }, run: (*Session).sendCommitment},
	{step: StepCommitment, run: (*Session).sendSum},
	{step: StepSum, run: (*Session).openTable},
}

// listStages returns the protocol. No check in it depends on n or on a secret of the two honest
// groups, so a deviating group learns nothing from an abort.
func listStages(plan *Plan) []stage {
	stages := []stage{{step: StepHello, run: (*Session).startDecoys}}
	for step := StepDecoys; int(step) < plan.countSteps(); step++ {
		stages = append(stages, stage{step: step, run: func(s *Session) error { return s.advanceDecoys(step) }})
	}
	return append(append(stages, stage{step: StepSetup, run: (*Session).verifySetup}), inputStages[:]...)
}

func (s *Session) runReadyStages() error {
	for ; s.result == nil && s.isReady(s.stages[0]); s.stages = s.stages[1:] {
		if err := s.checkContexts(s.stages[0].step); err != nil {
			return err
		}
		if err := s.stages[0].run(s); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) lacksMessage(step Step, peer uint8) bool {
	return s.plan.GetBodySize(step, peer, s.group) > 0 && s.received[step][peer] == nil
}

func (s *Session) isReady(next stage) bool {
	peers := listPeers(s.group)
	return !s.lacksMessage(next.step, peers[0]) && !s.lacksMessage(next.step, peers[1]) && (next.hasInput == nil || next.hasInput(s))
}

func (s *Session) checkContexts(step Step) error {
	for _, peer := range listPeers(s.group) {
		// The third group can cause a mismatch, by telling the other two different things.
		if s.plan.GetBodySize(step, peer, s.group) > 0 && s.received[step][peer].Context != s.context {
			return newAbortError(UnknownSuspect, "%s of group %d has another round, committee, nonce, accepted set or key", step, peer)
		}
	}
	return nil
}
