package countleak

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// coalition lists the attacker's parties. It always controls the network.
type coalition struct {
	name                    string
	groupCount, memberCount int
	// isProbing members write valid attempts, as many as bring the total nearest to an overflow.
	// isGreedy members write as many as they may.
	isProbing, isGreedy bool
}

// variant is one run of a trial. The attacker knows that some member, the target, posts
// targetRate entries a second, or one batch if that is 0. It must decide whether the target
// is the suspect, whose shares it removes.
type variant struct {
	coalition
	targetRate float64
	isSuspect  bool
}

// observation is one round as the attacker sees it, except for hiddenCount.
type observation struct {
	context roundContext
	// knownCount is the attempts of the colluders and, from an oracle, the entries of all members
	// but the target. hiddenCount is the rest: the target's entries and the members' own decoys.
	knownCount, hiddenCount int16
	// attemptCount is the exact content of the table, which bounds what its collisions reveal.
	attemptCount int16
	isOverflow   bool
}

// transcript is the result of one variant.
type transcript struct {
	observations []observation
	alarm        overflowAlarm
}

// overflowAlarm has the thresholds of members and of servers.
type overflowAlarm struct {
	history                            uint64
	overflowCount                      int
	isRaisedByMember, isRaisedByServer bool
}

func (a *overflowAlarm) addTable(isOverflow bool) {
	a.history <<= 1
	if isOverflow {
		a.history |= 1
		a.overflowCount++
		a.isRaisedByMember = a.isRaisedByMember || bits.OnesCount64(a.history) >= 6
		a.isRaisedByServer = a.isRaisedByServer || bits.OnesCount64(a.history) >= 2
	}
}

// experiment is a strategy at a load.
type experiment struct {
	*primitives
	strategy strategy
	load     load
}

// target is the member that the attacker looks for. filler is a member that posts the rest
// of the load's busiestRate, so that the load does not depend on the target's rate.
type target struct {
	rate           float64
	isSuspect      bool
	generator      *rand.Rand
	member, filler *modelMember
}

func (t *target) submitArrivals(e *experiment, round uint64) {
	if t.rate == 0 && round == attackRound {
		t.member.submitList(round, batchEntryCount)
	}
	t.member.submitSingles(round, e.drawArrivalCount(t.generator, t.rate))
	t.filler.submitSingles(round, e.drawArrivalCount(t.generator, e.load.busiestRate-t.rate))
}

// variantRun is a variant in progress.
type variantRun struct {
	variant
	*transcript
	target *target
}

// runTrial returns the transcript of each variant. All use the same random numbers. Variants
// affect other members only through overflows, so they share a ledger while those are equal.
func (e *experiment) runTrial(seed uint64, variants []variant) []transcript {
	transcripts, pending := make([]transcript, len(variants)), make([]variantRun, len(variants))
	for index, v := range variants {
		transcripts[index].observations = make([]observation, 0, e.strategy.roundCount)
		pending[index] = variantRun{variant: v, transcript: &transcripts[index]}
	}
	for len(pending) > 0 {
		pending = e.runSharedLedger(seed, pending)
	}
	return transcripts
}

// startRuns resets runs, and returns their distinct targets and the members of those.
func startRuns(l *modelLedger, suspect *cohort, runs []variantRun) (targets []*target, members []*modelMember) {
	for index, run := range runs {
		targetIndex := slices.IndexFunc(targets, func(t *target) bool { return t.rate == run.targetRate && t.isSuspect == run.isSuspect })
		if targetIndex < 0 {
			t := &target{run.targetRate, run.isSuspect, rand.New(rand.NewPCG(l.seed, 3)), newModelMember(4, l.seed, l.present), newModelMember(5, l.seed, l.present)}
			if run.isSuspect {
				t.member.cohort = suspect
			}
			targetIndex, targets, members = len(targets), append(targets, t), append(members, t.member, t.filler)
		}
		runs[index].target, *run.transcript = targets[targetIndex], transcript{observations: run.observations[:0]}
	}
	return targets, members
}

// runSharedLedger completes runs[0] and all runs with the same overflows, and returns the others.
func (e *experiment) runSharedLedger(seed uint64, runs []variantRun) (diverged []variantRun) {
	l, suspect := newModelLedger(e.primitives, seed), e.newCohort()
	targets, members := startRuns(l, suspect, runs)
	var history publicHistory
	for l.round < e.strategy.roundCount {
		d := e.strategy.getDeviation(seed, l.round+1)
		isUsed := l.startRound(d)
		l.submitArrivals(e.load.rate-e.load.busiestRate, 1)
		l.submitLists(e.load)
		for _, t := range targets {
			t.submitArrivals(e, l.round)
		}
		if !isUsed {
			continue
		}
		entryCount, decoyCount := l.sendAttempts()
		suspect.isCut, suspect.isExcluded = d.isSuspectCut, d.isSuspectExcluded
		suspect.startRound(l.round, l.getAdmission())
		for _, m := range members {
			m.sendAttempts(l.round, l.getAdmission())
		}
		context, sharedCount := history.computeContext(l), -1
		runs = slices.DeleteFunc(runs, func(run variantRun) bool {
			o := run.observeRound(l, context, entryCount+run.target.filler.acceptedCount, decoyCount+run.target.member.acceptedCount)
			if sharedCount < 0 {
				sharedCount = int(o.knownCount + o.hiddenCount)
			}
			switch {
			case d.isPaused || d.isCancelled && run.groupCount == 0:
				return false
			case d.isCancelled:
			case o.isOverflow != l.isOverflow(sharedCount):
				diverged = append(diverged, run)
				return true
			default:
				run.alarm.addTable(o.isOverflow)
			}
			run.observations = append(run.observations, o)
			return false
		})
		targets = slices.DeleteFunc(targets, func(t *target) bool {
			isUnused := !slices.ContainsFunc(runs, func(run variantRun) bool { return run.target == t })
			if isUnused {
				members = slices.DeleteFunc(members, func(m *modelMember) bool { return m == t.member || m == t.filler })
			}
			return isUnused
		})
		if l.finishRound(sharedCount, members); l.tip.Round == l.round {
			suspect.observeBlock(l)
		}
	}
	return diverged
}

func (v *variant) observeRound(l *modelLedger, context roundContext, knownCount, hiddenCount int) observation {
	if v.isProbing {
		// The threshold lies between the medians of hiddenCount with and without the target.
		carriedRounds := max(l.present.GetDecoyRounds(), float64(min(2, l.round-l.schedule.FindPreviousRound(l.round))))
		allowance, targetCount := int(l.admission.Allowance), int(v.targetRate*l.parameters.RoundDuration.Seconds()*carriedRounds)
		if v.targetRate == 0 {
			targetCount = allowance
		}
		threshold := int(2.5*l.present.GetDecoyRounds()) + min(targetCount, allowance)/2
		knownCount += min(max(0, l.parameters.GetAttemptCount()-threshold-knownCount), v.memberCount*allowance)
	}
	knownCount += selectIf(v.isGreedy, v.memberCount*int(l.admission.Allowance))
	return observation{
		context: context, knownCount: int16(knownCount), hiddenCount: int16(hiddenCount),
		attemptCount: int16(l.countAttempts(knownCount + hiddenCount)), isOverflow: l.isOverflow(knownCount + hiddenCount),
	}
}
