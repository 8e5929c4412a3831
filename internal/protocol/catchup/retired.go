package catchup

import (
	"sync"

	"meridian.example/meridian/ledger"
)

// retiredKeys maps each former key of a member to the height that revoked or replaced it.
type retiredKeys struct {
	mutex   sync.Mutex
	heights map[ledger.PublicKey]uint64
	// currentKeys is the roster by name after transitionCount transitions. It is nil before the first use.
	currentKeys     map[string]ledger.PublicKey
	transitionCount int
}

// FindRetirement returns the height of the block that revoked or replaced a member's key,
// or 0 if there is none. Such a key may fetch the chain up to that block, which is the only
// way for its node to learn with certainty why it is refused.
func (r *Responder) FindRetirement(key ledger.PublicKey) uint64 {
	k, tip := &r.retired, r.store.Tip()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.currentKeys == nil {
		k.heights, k.currentKeys = map[ledger.PublicKey]uint64{}, map[string]ledger.PublicKey{}
		k.applyChange(&ledger.Change{Admit: r.store.Genesis().Configuration.Members}, 0)
	}
	if uint64(k.transitionCount) < tip.Configuration.Sequence {
		for _, block := range r.store.GetTransitions(tip.Height)[k.transitionCount:] {
			k.applyChange(block.Change, block.Header.Height)
			k.transitionCount++
		}
	}
	return k.heights[key]
}

func (k *retiredKeys) applyChange(change *ledger.Change, height uint64) {
	for _, member := range change.Admit {
		k.currentKeys[member.Name] = member.PublicKey
	}
	for _, member := range change.Rotate {
		k.heights[k.currentKeys[member.Name]], k.currentKeys[member.Name] = height, member.PublicKey
		delete(k.heights, member.PublicKey)
	}
	for _, name := range change.Revoke {
		k.heights[k.currentKeys[name]] = height
	}
}
