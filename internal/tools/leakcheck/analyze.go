package leakcheck

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
)

const (
	// MaxAUC is the highest acceptable AUC for single rounds.
	MaxAUC = 0.52
	// FalseAlarmRate bounds the probability that Report.HasLeak is true for traffic
	// that is independent of activity.
	FalseAlarmRate = 1e-4
	// MinPairCount is the number of pairs below which Report.HasLeak cannot be true.
	MinPairCount = 31

	foldCount = 4
)

// Period is the traffic of one member in consecutive rounds.
type Period struct {
	Member  int
	Samples []Sample
}

// Pair is two periods of equal length. An independent fair coin must have decided
// which of them is the active one.
type Pair struct {
	// Unit is equal for pairs that are held out and resampled together, such as all
	// pairs of the same two members.
	Unit         int
	Active, Idle Period
}

// Effect is the dependence of one feature on activity.
type Effect struct {
	Feature Feature
	// AUC is the mean over pairs of the feature's AUC within the pair.
	AUC float64
	// Shift is the median over pairs of the active minus the idle median.
	Shift Estimate
	// PValue tests for any dependence. It is corrected for the number of features.
	PValue float64
}

// Report is the result of Analyze.
type Report struct {
	SampleCount, PairCount, UnitCount int
	// RoundAUC is the classifier's AUC on single rounds of held-out units. PeriodAUC
	// is that of its mean score over a period, and MemberAUC over all active or all
	// idle rounds of a member.
	RoundAUC, PeriodAUC, MemberAUC Estimate
	// Effects has one element per feature, the most significant first.
	Effects []Effect
	// HasLeak is true if the AUC within pairs, of the classifier, of one feature or
	// of its first decile, is significantly beyond MaxAUC.
	HasLeak bool
}

// dataset holds the samples of all pairs: first a pair's active, then its idle ones.
type dataset struct {
	samples []Sample
	members []int
	labels  []observation
	// Pair i has the samples from offsets[i] up to offsets[i+1].
	offsets   []int
	unitCount int
}

func newDataset(pairs []Pair) (*dataset, error) {
	d, units := &dataset{offsets: []int{0}}, map[int]int{}
	for index, pair := range pairs {
		if active, idle := len(pair.Active.Samples), len(pair.Idle.Samples); active == 0 || active != idle {
			return nil, fmt.Errorf("pair %d has %d active and %d idle samples, expected equal positive counts", index, active, idle)
		}
		if _, isKnown := units[pair.Unit]; !isKnown {
			units[pair.Unit] = len(units)
		}
		for side, period := range []Period{pair.Active, pair.Idle} {
			for _, sample := range period.Samples {
				d.samples, d.members = append(d.samples, sample), append(d.members, period.Member)
				d.labels = append(d.labels, observation{unit: units[pair.Unit], isActive: side == 0})
			}
		}
		d.offsets = append(d.offsets, len(d.samples))
	}
	if d.unitCount = len(units); d.unitCount < 2 {
		return nil, fmt.Errorf("the pairs have %d units, expected at least 2", d.unitCount)
	}
	return d, nil
}

// Analyze measures how well the samples of pairs predict which period was active.
func Analyze(pairs []Pair) (*Report, error) {
	d, err := newDataset(pairs)
	if err != nil {
		return nil, err
	}
	scores := d.predictHeldOut()
	var periodScores []observation
	d.forEachPair(scores, func(unit int, active, idle []float64) {
		periodScores = append(periodScores, observation{computeMean(active), unit, true}, observation{computeMean(idle), unit, false})
	})
	report := &Report{
		SampleCount: len(d.samples), PairCount: len(pairs), UnitCount: d.unitCount,
		RoundAUC: estimateAUC(d.labelValues(scores), d.unitCount), PeriodAUC: estimateAUC(periodScores, d.unitCount),
		MemberAUC: estimateAUC(d.averageByMember(scores), d.unitCount),
	}
	// Each fold is a separate test: its model is independent of its own coins only.
	tests := make([][]float64, foldCount)
	for index, auc := range d.listPairAUCs(scores) {
		fold := d.labels[d.offsets[index]].unit % foldCount
		tests[fold] = append(tests[fold], auc)
	}
	for feature := range featureCount {
		values := listValues(d.samples, feature)
		aucs := d.listPairAUCs(values)
		tests = append(tests, aucs, d.compareFirstDeciles(values))
		report.Effects = append(report.Effects, Effect{feature, computeMean(aucs), d.estimateShift(values), boundPValue(aucs, 0) * float64(featureCount)})
	}
	slices.SortStableFunc(report.Effects, func(a, b Effect) int { return cmp.Compare(a.PValue, b.PValue) })
	for index := range report.Effects {
		report.Effects[index].PValue = min(1, report.Effects[index].PValue)
	}
	report.HasLeak = slices.ContainsFunc(tests, func(aucs []float64) bool {
		return boundPValue(aucs, MaxAUC-0.5)*float64(len(tests)) < FalseAlarmRate
	})
	return report, nil
}

func listValues(samples []Sample, feature Feature) []float64 {
	values := make([]float64, len(samples))
	for index := range samples {
		values[index] = samples[index][feature]
	}
	return values
}

// predictHeldOut scores each sample with a model that was fitted without its unit.
func (d *dataset) predictHeldOut() []float64 {
	rows := make([]row, len(d.samples))
	for pair, end := range d.offsets[1:] {
		for index := d.offsets[pair]; index < end; index++ {
			rows[index].pair = pair
		}
	}
	for feature := range featureCount {
		values := listValues(d.samples, feature)
		if appendInput(rows, values); feature >= SendOffset {
			appendInput(rows, d.centerByMember(values))
		}
	}
	scores := make([]float64, len(rows))
	var tasks sync.WaitGroup
	for fold := range foldCount {
		tasks.Go(func() {
			var training, heldOut []*row
			var heldOutIndices []int
			foldRows := slices.Clone(rows)
			for index, label := range d.labels {
				if label.unit%foldCount == fold {
					heldOut, heldOutIndices = append(heldOut, &foldRows[index]), append(heldOutIndices, index)
				} else {
					foldRows[index].isActive = label.isActive
					training = append(training, &foldRows[index])
				}
			}
			fitTrees(training, heldOut, len(d.offsets)-1)
			for _, index := range heldOutIndices {
				scores[index] = foldRows[index].score
			}
		})
	}
	tasks.Wait()
	return scores
}

// centerByMember subtracts each member's median, as an observer who knows a
// member's usual timing would. It reads no label.
func (d *dataset) centerByMember(values []float64) []float64 {
	memberValues, medians := map[int][]float64{}, map[int]float64{}
	for index, member := range d.members {
		memberValues[member] = append(memberValues[member], values[index])
	}
	for member, list := range memberValues {
		medians[member] = computeMedian(list)
	}
	centered := slices.Clone(values)
	for index, member := range d.members {
		if centered[index] != missing {
			centered[index] -= medians[member]
		}
	}
	return centered
}

// averageByMember returns the mean of values for each member and label.
func (d *dataset) averageByMember(values []float64) (means []observation) {
	type key struct {
		member int
		label  observation
	}
	groups := map[key][]float64{}
	for index, value := range values {
		k := key{d.members[index], d.labels[index]}
		groups[k] = append(groups[k], value)
	}
	for k, group := range groups {
		means = append(means, observation{computeMean(group), k.label.unit, k.label.isActive})
	}
	return means
}

func (d *dataset) labelValues(values []float64) []observation {
	observations := slices.Clone(d.labels)
	for index, value := range values {
		observations[index].value = value
	}
	return observations
}

func (d *dataset) forEachPair(values []float64, visit func(unit int, active, idle []float64)) {
	for index, end := range d.offsets[1:] {
		start := d.offsets[index]
		visit(d.labels[start].unit, values[start:(start+end)/2], values[(start+end)/2:end])
	}
}

func (d *dataset) listPairAUCs(values []float64) (aucs []float64) {
	observations := d.labelValues(values)
	for index, end := range d.offsets[1:] {
		aucs = append(aucs, computeAUC(sortObservations(observations[d.offsets[index]:end]), getUnitWeight))
	}
	return aucs
}

// compareFirstDeciles returns each pair's AUC for the first decile of values. Noise
// only adds delay, so a low quantile shows a shift long before the median does.
func (d *dataset) compareFirstDeciles(values []float64) (aucs []float64) {
	d.forEachPair(values, func(_ int, active, idle []float64) {
		aucs = append(aucs, float64(1+cmp.Compare(getQuantile(sortPresent(active), 0.1), getQuantile(sortPresent(idle), 0.1)))/2)
	})
	return aucs
}

func (d *dataset) estimateShift(values []float64) Estimate {
	var shifts []observation
	d.forEachPair(values, func(unit int, active, idle []float64) {
		if activeMedian, idleMedian := computeMedian(active), computeMedian(idle); activeMedian != missing && idleMedian != missing {
			shifts = append(shifts, observation{value: activeMedian - idleMedian, unit: unit})
		}
	})
	sortObservations(shifts)
	var resample []float64
	return bootstrapStatistic(d.unitCount, func(getWeight weighting) float64 {
		resample = resample[:0]
		for _, shift := range shifts {
			for range getWeight(shift.unit) {
				resample = append(resample, shift.value)
			}
		}
		return getQuantile(resample, 0.5)
	})
}

// String formats the AUCs, the effects of the plotted features and the most significant ones.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d rounds in %d pairs; 95%% intervals from %d units\n", r.SampleCount, r.PairCount, r.UnitCount)
	fmt.Fprintf(&text, "classifier AUC per round   %v\n", r.RoundAUC)
	if r.SampleCount > 2*r.PairCount {
		fmt.Fprintf(&text, "classifier AUC per period  %v\nclassifier AUC per member  %v\n", r.PeriodAUC, r.MemberAUC)
	}
	fmt.Fprintf(&text, "%-24s %-6s %-8s %s\n", "feature", "AUC", "p-value", "active minus idle")
	for index, effect := range r.Effects {
		if shift := effect.Shift; index < 4 && effect.PValue < 1 || slices.Contains(plottedFeatures, effect.Feature) {
			fmt.Fprintf(&text, "%-24v %-6.3f %-8.1g %.1f [%.1f, %.1f]\n", effect.Feature, effect.AUC, effect.PValue, shift.Value, shift.Low, shift.High)
		}
	}
	return text.String()
}

// IsInconclusive reports evidence of a leak that is too weak for HasLeak.
func (r *Report) IsInconclusive() bool {
	return !r.HasLeak && (r.RoundAUC.Low > MaxAUC || r.Effects[0].PValue < 0.05)
}

// GetVerdict describes HasLeak and IsInconclusive in words.
func (r *Report) GetVerdict() string {
	switch {
	case r.HasLeak:
		return "leak detected"
	case r.IsInconclusive():
		return "inconclusive"
	}
	return "no leak detected"
}
