package aggregator

import (
	"crypto/subtle"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// HandleWorkerTable adds and erases the table of a worker of this group. The
// group's sum leaves only when it covers the whole accepted set.
func (a *Aggregator) HandleWorkerTable(sender ledger.ServerID, t *protocol.Table) error {
	defer clear(t.Cells)
	r := a.rounds[t.Round]
	if r == nil {
		return nil
	}
	isAdded, err := r.addTable(r.sum, &r.missingTables, sender, t)
	if isAdded && len(r.missingTables) == 0 {
		sum := &protocol.Table{Round: r.number, AcceptedHash: r.audit.acceptedHash, Cells: r.sum}
		a.Send(&protocol.Message{GroupSum: sum}, a.listOtherAggregators(r)...)
		a.sendEndorsement(r)
	}
	return err
}

// HandleGroupSum adds the sum of another group.
func (a *Aggregator) HandleGroupSum(sender ledger.ServerID, t *protocol.Table) error {
	r := a.rounds[t.Round]
	if r == nil {
		return nil
	}
	if r.audit == nil && slices.Contains(r.aggregators, sender) {
		r.earlySums[sender.Group] = t
		return nil
	}
	isAdded, err := r.addTable(r.otherSums, &r.missingSums, sender, t)
	if isAdded {
		a.sendEndorsement(r)
	}
	return err
}

func (a *Aggregator) addEarlySums(r *round) {
	for group, sum := range r.earlySums {
		if sum == nil {
			continue
		}
		if err := a.HandleGroupSum(r.aggregators[group], sum); err != nil {
			a.Recorder.RaiseAlarm(telemetry.AlarmInvalidMessage, uint8(group), err.Error())
		}
	}
}

// addTable XORs the table of sender into target if sender is in missing, and
// reports whether it did.
func (r *round) addTable(target []byte, missing *[]ledger.ServerID, sender ledger.ServerID, t *protocol.Table) (bool, error) {
	index := slices.Index(*missing, sender)
	if index < 0 {
		return false, nil
	}
	if t.AcceptedHash != r.audit.acceptedHash || len(t.Cells) != len(target) {
		return false, fmt.Errorf("table for round %d has %d bytes over accepted set %s, expected %d bytes over %s",
			r.number, len(t.Cells), t.AcceptedHash, len(target), r.audit.acceptedHash)
	}
	subtle.XORBytes(target, target, t.Cells)
	*missing = slices.Delete(*missing, index, index+1)
	return true, nil
}

func (r *round) eraseSums() {
	clear(r.sum)
	clear(r.otherSums)
	r.sum, r.otherSums = nil, nil
	for group, sum := range r.earlySums {
		if sum != nil {
			clear(sum.Cells)
			r.earlySums[group] = nil
		}
	}
}
