package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// Fault describes the failure of replicas during a local run.
type Fault struct {
	// Action is "kill", "freeze", or empty for no fault.
	Action string
	// Target is "replica" (the one with index Replica in every group) or "quorum"
	// (a majority of the replicas of Group, starting at index Replica).
	Target         string
	Group, Replica int
	// Offset counts from the start of the load. A Duration of 0 is permanent.
	Offset, Duration time.Duration
}

func (f Fault) validate(shape devnet.Shape, plan Plan) error {
	switch {
	case f.Action == "":
		return nil
	case f.Action != "kill" && f.Action != "freeze":
		return fmt.Errorf("fault is %q, expected kill or freeze", f.Action)
	case f.Target != "replica" && f.Target != "quorum":
		return fmt.Errorf("fault-target is %q, expected replica or quorum", f.Target)
	case f.Target == "quorum" && f.Duration == 0:
		return errors.New("fault-target quorum needs a positive fault-duration, because no entry is saved without a quorum")
	}
	return errors.Join(
		devnet.CheckRange("fault-group", f.Group, 0, ledger.GroupCount-1),
		devnet.CheckRange("fault-replica", f.Replica, 0, shape.ReplicaCount-1),
		devnet.CheckRange("fault-at", f.Offset, 0, plan.Duration),
		devnet.CheckRange("fault-duration", f.Duration, 0, time.Hour),
	)
}

func (f Fault) listTargets(replicaCount int) (targets []ledger.ServerID) {
	if f.Target == "quorum" {
		for offset := range replicaCount/2 + 1 {
			targets = append(targets, ledger.ServerID{Group: uint8(f.Group), Index: uint8((f.Replica + offset) % replicaCount)})
		}
		return targets
	}
	for group := range uint8(ledger.GroupCount) {
		targets = append(targets, ledger.ServerID{Group: group, Index: uint8(f.Replica)})
	}
	return targets
}

// injectFault applies the fault and later reverts it. It returns nil if ctx ends first.
func (r *localRun) injectFault(ctx context.Context, startTime time.Time) error {
	fault := r.options.Fault
	applyAt := func(offset time.Duration, description string, action func(*devnet.Process) error) (err error) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(offset - time.Since(startTime)):
		}
		for _, id := range fault.listTargets(r.options.Shape.ReplicaCount) {
			server := r.cluster.GetServer(id)
			err = errors.Join(err, action(server.Process))
			fmt.Fprintf(r.options.Progress, "At %s: %s %s\n", offset, description, server.Name)
		}
		return err
	}
	apply, revert := (*devnet.Process).Kill, (*devnet.Process).Start
	if fault.Action == "freeze" {
		apply, revert = (*devnet.Process).Pause, (*devnet.Process).Resume
	}
	if err := applyAt(fault.Offset, fault.Action, apply); err != nil || fault.Duration == 0 {
		return err
	}
	return applyAt(fault.Offset+fault.Duration, "restore", revert)
}
