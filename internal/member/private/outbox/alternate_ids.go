package outbox

// Another node can save a public submission that this outbox has as pending, cancelled or unverifiable
// under another entry secret. No stored key has the ID of that entry.

import (
	"errors"
	"sync"

	"meridian.example/meridian/ledger"
)

// alternateIndex maps the results of Options.ListAlternateIDs to the IDs of their submissions.
type alternateIndex struct {
	mutex sync.Mutex
	ids   map[ledger.Hash]ledger.Hash // nil until first used
}

// loadAlternateIDs returns a map that is never modified. Its first call reads all submissions that can
// have alternate IDs. A later submission is looked up under every secret before it is sent.
func (o *Outbox) loadAlternateIDs() (map[ledger.Hash]ledger.Hash, error) {
	index := &o.alternates
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.ids != nil || o.options.ListAlternateIDs == nil {
		return index.ids, nil
	}
	ids := map[ledger.Hash]ledger.Hash{}
	// A submission can change from pending to revisable, so this order cannot miss it.
	for _, outcome := range append([]Outcome{OutcomePending}, revisableOutcomes...) {
		for request, err := range o.ListRequests(Filter{Outcome: outcome}, 0, false) {
			if errors.Is(err, ErrDamaged) { // One damaged frame must not fail the lookup of every unknown key.
				break
			} else if err != nil {
				return nil, err
			}
			if request.Kind != KindPublic {
				continue
			}
			for _, id := range o.options.ListAlternateIDs(&request.Submission) {
				ids[id] = request.ID
			}
		}
	}
	index.ids = ids
	return ids, nil
}
