package ledger

import "strconv"

// Gap is a mean distance between used rounds, as the number of half rounds by which it exceeds
// one round. With the zero value every round is used.
type Gap uint8

// MaxGap is 8.5 rounds.
const MaxGap Gap = 15

// MaxNamedDistance is the number of rounds that [Header.NamedRounds] covers.
const MaxNamedDistance = 32

// GetRounds returns g in round durations.
func (g Gap) GetRounds() float64 { return 1 + float64(g)/2 }

// GetMaxDistance returns g in round durations, rounded up.
func (g Gap) GetMaxDistance() uint64 { return (3 + uint64(g)) / 2 }

// String returns g in round durations.
func (g Gap) String() string { return strconv.FormatFloat(g.GetRounds(), 'f', -1, 64) }
