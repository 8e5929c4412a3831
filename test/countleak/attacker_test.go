package countleak

import (
	"math"
	"math/bits"

	"meridian.example/meridian/ledger"
)

const (
	maxHiddenCount = 47
	// A class combines one of 4 states of the suspect, 6 allowances and 4 ages of the latest bad round.
	classCount = 4 * 6 * 4
)

// roundContext is the public state that the distribution of a hidden count depends on.
type roundContext struct {
	round uint16
	// suspectState is 0 before the suspect's first absence, 1 during one, 2 just after, and 3 later.
	suspectState, ledgerState uint8
}

const suspectAbsent = 1

func (c roundContext) getClass() int { return int(c.ledgerState)*4 + int(c.suspectState) }

type publicHistory struct {
	suspectState   uint8
	goodRoundCount uint
	previousRound  uint64
}

// computeContext must be called once in each used round.
func (h *publicHistory) computeContext(l *modelLedger) roundContext {
	h.goodRoundCount++
	if l.tip.Round != h.previousRound || l.tip.Table == ledger.TableOverflowed || l.tip.Table == ledger.TableDamaged {
		h.goodRoundCount = 0
	}
	h.previousRound = l.round
	if l.deviation.isSuspectCut || l.deviation.isSuspectExcluded {
		h.suspectState = suspectAbsent
	} else if h.suspectState > 0 {
		h.suspectState = min(h.suspectState+1, 3)
	}
	ledgerState := bits.Len8(l.getAdmission().Allowance)*4 + min(bits.Len(h.goodRoundCount), 3)
	return roundContext{uint16(l.round), h.suspectState, uint8(ledgerState)}
}

// histogram estimates the distribution of the hidden count under one hypothesis.
type histogram [classCount][maxHiddenCount + 1]float64

func (h *histogram) addTranscript(t *transcript) {
	for _, o := range t.observations {
		h[o.context.getClass()][min(o.hiddenCount, maxHiddenCount)]++
	}
}

// attacker is a likelihood-ratio test that treats rounds as independent.
type attacker struct {
	*primitives
	coalition
	// other and suspect are trained on trials in which the target is another member, or the suspect.
	other, suspect *histogram
}

func (a *attacker) scoreTranscript(t *transcript) (score float64) {
	for index := range t.observations {
		score += a.computeLogRatio(&t.observations[index])
	}
	return score
}

func (a *attacker) computeLogRatio(o *observation) float64 {
	knownCount := int(o.knownCount)
	if a.groupCount < 2 && a.countAttempts(knownCount) == a.countAttempts(knownCount+maxHiddenCount) {
		return 0
	}
	var sums, totals [2]float64
	for hiddenCount := range maxHiddenCount + 1 {
		likelihood := a.computeLikelihood(o, hiddenCount)
		for index, h := range [2]*histogram{a.other, a.suspect} {
			weight := h[o.context.getClass()][hiddenCount] + 0.5
			sums[index] += weight * likelihood
			totals[index] += weight
		}
	}
	if sums[0] == 0 { // the hidden count exceeds maxHiddenCount
		return 0
	}
	return math.Log(sums[1] / totals[1] / (sums[0] / totals[0]))
}

// computeLikelihood returns the probability of o given hiddenCount, up to a constant factor.
func (a *attacker) computeLikelihood(o *observation, hiddenCount int) float64 {
	realCount := int(o.knownCount) + hiddenCount
	knowsCount := a.groupCount == 2 // two groups know all three masks
	return selectIf(a.isOverflow(realCount) == o.isOverflow && a.countAttempts(realCount) == int(o.attemptCount) && (!knowsCount || hiddenCount == int(o.hiddenCount)), 1.0)
}
