package ceremony

import (
	"time"

	"meridian.example/meridian/ledger"
)

// SavedChange is one step in the history of a ledger's configuration.
type SavedChange struct {
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Effect
}

// ListHistory verifies a checkpoint's transitions and describes them, oldest first.
func ListHistory(genesis *ledger.Genesis, transitions []*ledger.Block) ([]SavedChange, error) {
	history, tip := []SavedChange{}, genesis.Tip()
	for _, block := range transitions {
		next, err := tip.ApplyTransition(block)
		if err != nil {
			return nil, err
		}
		history = append(history, SavedChange{next.Height, next.GetTime(), describeChange(tip.Configuration, next.Configuration, block.Change)})
		tip = next
	}
	return history, nil
}
