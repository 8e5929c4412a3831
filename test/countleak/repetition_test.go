package countleak

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// While rounds are left out, the release rule takes the oldest time, and a void round returns it. A group that
// voids every round with attempts thus gets the same tables again, and one overflow bit of each.
const (
	repetitionGap ledger.Gap = 2
	// maxRepetitionRoundCount is the backlog beyond which the rule takes new time too.
	maxRepetitionRoundCount = 300
)

// thresholdSearch moves the colluders' claim toward the lowest one that overflows a repeated table.
type thresholdSearch struct {
	claim, step int
	// claimSum covers the sampleCount claims since step has been 1.
	claimSum, sampleCount int
}

func (s *thresholdSearch) observeTable(isOverflow bool, maxClaim int) {
	if s.step == 1 {
		s.claimSum, s.sampleCount = s.claimSum+s.claim, s.sampleCount+1
	}
	s.claim = min(max(s.claim+s.step-selectIf(isOverflow, 2*s.step), 0), maxClaim)
	s.step = (s.step + 1) / 2
}

func (s *thresholdSearch) getMeanClaim() float64 { return float64(s.claimSum) / float64(s.sampleCount) }

// repeatedTable is the n-th void round after each block, without and with the exclusion of the suspect.
type repeatedTable struct {
	searches [2]thresholdSearch
	// The suspect had an attempt in attemptCount of the includedCount repetitions without its exclusion.
	attemptCount, includedCount int
}

// repeatTables runs the attack on a suspect that posts 0.5 entries a second. The attacker sees only overflow bits.
func repeatTables(seed uint64, colluderCount int) (tables []*repeatedTable) {
	const firstRound = 32
	p, tableIndex := getPrimitives(fullRosterSize), 0
	l, generator := newModelLedger(p, seed), rand.New(rand.NewPCG(seed, 3))
	suspect, maxClaim := newModelMember(4, seed, p.newCohort()), colluderCount*p.parameters.WriteCount
	for l.round < firstRound+maxRepetitionRoundCount {
		isUsed := l.startRound(deviation{gap: repetitionGap})
		round, exclusionIndex := l.round, l.tip.Height%2
		// The first round outside the attempt window gets a block, which returns the time of the void ones.
		l.deviation.isCancelled = round > firstRound && l.getAdmission().Allowance > 0
		l.submitArrivals(peakRate, 0)
		l.submitLists(peakLoad)
		if suspect.submitSingles(round, p.drawArrivalCount(generator, 0.5)); !isUsed {
			continue
		}
		entryCount, decoyCount := l.sendAttempts()
		suspect.isExcluded = l.deviation.isCancelled && exclusionIndex == 1
		suspect.startRound(round, l.getAdmission())
		suspect.sendAttempts(round, l.getAdmission())
		realCount := entryCount + decoyCount + suspect.acceptedCount
		if l.deviation.isCancelled {
			if tableIndex == len(tables) {
				first := thresholdSearch{claim: maxClaim / 2, step: maxClaim / 4}
				tables = append(tables, &repeatedTable{searches: [2]thresholdSearch{first, first}})
			}
			table := tables[tableIndex]
			tableIndex++
			search := &table.searches[exclusionIndex]
			search.observeTable(l.isOverflow(realCount+search.claim), maxClaim)
			table.attemptCount, table.includedCount = table.attemptCount+min(suspect.acceptedCount, 1), table.includedCount+selectIf(!suspect.isExcluded, 1)
		}
		if l.finishRound(realCount, []*modelMember{suspect}); l.tip.Round == round {
			suspect.observeBlock(l)
			tableIndex = 0
		}
	}
	return tables
}

// computeRepetitionAUC returns how well the two thresholds of a table tell whether the suspect has an entry in it.
func computeRepetitionAUC(t *testing.T, colluderCount int) (auc float64) {
	const seedCount = 40
	var differences [2][]float64 // without and with an entry
	for seed := range uint64(max(seedCount, *trialCount)) {
		for _, table := range repeatTables(*firstSeed+seed, colluderCount) {
			if table.searches[0].sampleCount*table.searches[1].sampleCount == 0 {
				continue // The table has occurred too rarely.
			}
			index := selectIf(2*table.attemptCount > table.includedCount, 1)
			differences[index] = append(differences[index], table.searches[1].getMeanClaim()-table.searches[0].getMeanClaim())
		}
	}
	for _, without := range differences[0] {
		for _, with := range differences[1] {
			auc += selectIf(with > without, 1.0) + selectIf(with == without, 0.5)
		}
	}
	auc /= float64(len(differences[0]) * len(differences[1]))
	t.Logf("%d colluders: AUC %.3f over %d tables without and %d with an entry", colluderCount, auc, len(differences[0]), len(differences[1]))
	return auc
}

func TestRepeatedTablesShowFourColludersNoEntry(t *testing.T) {
	testutil.SkipIfShort(t)
	if auc := computeRepetitionAUC(t, 4); !(auc <= maxAnonymousAUC) {
		t.Errorf("the AUC is %.3f, expected at most %.2f", auc, maxAnonymousAUC)
	}
}

func TestKnownIssueRepeatedTablesShowTwelveColludersAnEntry(t *testing.T) {
	testutil.SkipIfShort(t)
	const minLeakAUC = 0.65 // three standard errors above a guess
	errEntryFound := errors.New("the attacker finds the tables in which the suspect has an entry")
	var result error
	if auc := computeRepetitionAUC(t, 12); auc > minLeakAUC {
		result = fmt.Errorf("%w: the AUC is %.3f", errEntryFound, auc)
	}
	testutil.ExpectFailure(t, errEntryFound, result)
}
