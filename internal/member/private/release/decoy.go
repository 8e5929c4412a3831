package release

import (
	"math"
	"math/rand/v2"
)

const (
	// On average meanActiveSources members of the roster send decoys, each for
	// meanActiveRounds rounds at a rate drawn uniformly below maxDecoyRate a round.
	meanActiveSources = 5.0
	meanActiveRounds  = 80.0
	maxDecoyRate      = 1.0
)

// DecoySource decides when one member sends decoy entries. Like a real writer it
// alternates between idle and active periods. It depends on neither the member's
// entries nor its outages, and a rival knows only the state of its own sources.
type DecoySource struct {
	generator *rand.Rand
	rate      float64 // 0 while idle
}

// NewDecoySource returns an idle source.
func NewDecoySource(generator *rand.Rand) *DecoySource {
	return &DecoySource{generator: generator}
}

// DrawCount returns the number of decoys for the next round, which carries roundCount rounds of them. Call it once a round.
func (d *DecoySource) DrawCount(rosterSize int, roundCount float64) int {
	transition := d.generator.Float64()
	switch {
	case d.rate == 0 && transition*float64(rosterSize) >= meanActiveSources/meanActiveRounds:
		return 0
	case d.rate == 0:
		d.rate = maxDecoyRate * d.generator.Float64()
	case transition < 1/meanActiveRounds:
		d.rate = 0
	}
	return computePoissonQuantile(d.rate*roundCount, d.generator.Float64())
}

// computePoissonQuantile inverts the distribution function of a Poisson variable
// whose mean is at most 500. A uniform probability in [0, 1) yields a sample.
func computePoissonQuantile(mean, probability float64) int {
	count := 0
	for mass := math.Exp(-mean); probability >= mass && mass > 0; {
		probability -= mass
		count++
		mass *= mean / float64(count)
	}
	return count
}
