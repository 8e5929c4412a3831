package api

// Every read goes through readFresh, which gives the right answer or status 503, however
// the node fell behind.

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/public"
)

const (
	// catchUpTimeout is how long a request waits for the node to catch up, beyond two rounds.
	catchUpTimeout = 3 * time.Second
	// The node can catch up without a change of its store, so that is polled, with a delay
	// that grows with the request's age.
	minPollInterval, maxPollInterval = 2 * time.Millisecond, 250 * time.Millisecond
)

// cutOffAlarms are the alarms during which a node that is behind cannot expect to catch up.
var cutOffAlarms = []string{
	public.AlarmDisconnected, public.AlarmNoBlocks, public.AlarmPaused, public.AlarmNotInRoster,
	public.AlarmRevoked, public.AlarmDuplicateKey, public.AlarmStorage, public.AlarmFork,
}

// freshReader repeats or refuses a read of the node until its answer is right.
type freshReader struct{ nodeView }

// source is the part of the node's state from which a read is answered.
type source struct {
	// checkCurrent fails unless the source has everything that was saved when the request arrived.
	checkCurrent func() error
	// getChanged returns a channel that is closed at the source's next change.
	getChanged func() <-chan struct{}
	// scans is the part of checkCurrent that concerns archives, or nil.
	scans *scanCheck
}

// validity tells when an answer is right.
type validity int

const (
	// validIfCurrent is right only if the source is current. So is every error with
	// status 404, 409 or 410.
	validIfCurrent validity = iota
	// validUnlessCatchingUp describes the node's own progress. A node that is cut off
	// gives it too, so that submissions can be watched during an outage.
	validUnlessCatchingUp
	// validUnlessForked cannot be changed by a later block.
	validUnlessForked
	validityCount
)

// answer is the result of one read of a source.
type answer struct {
	value    any
	validity validity
	// archivedHeight is that of the last record that was read from an archive, or 0.
	archivedHeight uint64
	// isAwaited means that a request with the parameter wait is not satisfied yet.
	isAwaited bool
}

func newFinalAnswer(value any, err error) (answer, error) {
	return answer{value: value, validity: validUnlessForked}, err
}

// newPageAnswer returns the answer for a page of length elements. Later blocks cannot
// change an ascending page that is full.
func newPageAnswer(page any, length int, isFinal bool) (answer, error) {
	if isFinal {
		return newFinalAnswer(page, nil)
	}
	return answer{value: page, isAwaited: length == 0}, nil
}

// serveRead is readFresh followed by the JSON response.
func (f freshReader) serveRead(r *request, from source, read func() (answer, error)) error {
	value, err := f.readFresh(r, from, read)
	if err != nil {
		return err
	}
	return r.writeValue(http.StatusOK, value)
}

// readFresh repeats read until its answer is right, and no longer awaited.
func (f freshReader) readFresh(r *request, from source, read func() (answer, error)) (any, error) {
	waitDeadline, allowsStale := time.Now().Add(r.parseWait()), r.parseBool("stale")
	if r.parseErr != nil {
		return nil, r.parseErr
	}
	allChecks := [validityCount]func() error{from.checkCurrent, f.checkNotCatchingUp, f.checkBranch}
	if from.scans == nil {
		allChecks[validUnlessForked] = f.checkNotForked
	}
	checks := allChecks
	for {
		// The checks precede the read, since a source only advances unless it is reset.
		changed, checkedHeight := from.getChanged(), f.store.Tip().Height
		var failures [validityCount]error
		for index, check := range checks {
			failures[index] = check()
		}
		isBranchVerified := f.checkBranchVerified(componentsAll) == nil
		result, err := read()
		if from.scans.takeReset() {
			checks = allChecks
			continue
		}
		if err != nil && !slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusGone}, convertError(err).StatusCode) {
			return nil, err
		} else if err != nil {
			result = answer{}
		}
		if result.isAwaited && time.Now().Before(waitDeadline) && r.Context().Err() == nil {
			r.Suspend(func() { r.waitForSignal(changed, time.Until(waitDeadline)) })
			if err := r.checkToken(); err != nil {
				return nil, err
			}
			continue
		}
		required := result.validity
		if !isBranchVerified && result.archivedHeight > checkedHeight {
			required = validIfCurrent
		}
		if allowsStale || failures[required] == nil {
			return result.value, err
		}
		if err := f.waitForCheck(r, checks[required]); err != nil {
			return nil, err
		}
		checks[required] = f.checkNotForked
	}
}

// waitForCheck returns once check succeeds. It fails with status 503 if the node is cut
// off, or too slow to catch up.
func (f freshReader) waitForCheck(r *request, check func() error) (err error) {
	timeout := catchUpTimeout + time.Duration(2*f.node.GetHealth().Gap.GetMaxDistance())*f.store.Tip().Configuration.Parameters.RoundDuration
	startTime := time.Now()
	r.Suspend(func() {
		for err = check(); err != nil && time.Since(startTime) < timeout && r.Context().Err() == nil && !f.isCutOff(); err = check() {
			r.waitForSignal(f.node.Changed(), min(minPollInterval+time.Since(startTime)/4, maxPollInterval))
		}
	})
	// The console paces its searches by their duration without this wait.
	r.GetResponseHeader().Add("Server-Timing", fmt.Sprint("wait;dur=", time.Since(startTime).Milliseconds()))
	if err != nil && check() != nil {
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

func (r *request) waitForSignal(signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-r.Context().Done():
	}
}

// checkCaughtUp tolerates a delay of a few rounds.
func (f freshReader) checkCaughtUp() error { return f.node.CheckCaughtUp(public.ReadBarrier{}) }

// checkAlarms fails if the node is behind and has an alarm of one of kinds.
func (f freshReader) checkAlarms(kinds ...string) error {
	if f.checkCaughtUp() == nil {
		return nil
	}
	for _, alarm := range f.node.GetHealth().Alarms {
		if slices.Contains(kinds, alarm.Kind) {
			return errors.New(alarm.Message)
		}
	}
	return nil
}

func (f freshReader) isCutOff() bool        { return f.checkAlarms(cutOffAlarms...) != nil }
func (f freshReader) checkNotForked() error { return f.checkAlarms(public.AlarmFork) }

// checkBranch fails while the node's records may be those of a discarded branch.
func (f freshReader) checkBranch() error {
	return cmp.Or(f.checkNotForked(), f.checkPrefixVerified())
}

func (f freshReader) checkNotCatchingUp() error {
	if f.isCutOff() {
		return f.checkNotForked()
	}
	return f.checkCaughtUp()
}

// newLedgerSource returns the source for the stored blocks.
func (f freshReader) newLedgerSource() source {
	barrier := f.node.NewReadBarrier()
	return source{checkCurrent: func() error { return f.node.CheckCaughtUp(barrier) }, getChanged: f.node.Changed}
}

// newRecordSource returns the source for the outbox and the archives among components.
func (f freshReader) newRecordSource(components component) source {
	blocks, scans := f.newLedgerSource(), &scanCheck{view: f.nodeView, components: components}
	from := source{getChanged: f.node.Changed, scans: scans, checkCurrent: func() error {
		if err := f.checkOwnBlocks(blocks.checkCurrent); err != nil {
			return err
		}
		return scans.checkScanned()
	}}
	if components == componentReceived {
		from.getChanged = f.node.Received().Changed
	}
	return from
}

// checkOwnBlocks is checkBlocks for the blocks that can hold records of this member.
func (f freshReader) checkOwnBlocks(checkBlocks func() error) error {
	if err := checkBlocks(); err != nil && !f.hasFinalBlock() {
		return err
	}
	return nil
}

// hasFinalBlock reports whether the store has the block that revoked the member, which
// gets no later one.
func (f freshReader) hasFinalBlock() bool {
	health := f.node.GetHealth()
	return health.Membership == mailbox.MembershipRevoked && health.TipHeight == f.store.Tip().Height
}

// waitUntilOpen fails with status 503 unless all of components are open, or open soon.
func (f freshReader) waitUntilOpen(r *request, components component) error {
	switch err := f.checkOpen(components); {
	case errors.Is(err, errStarting):
		return f.waitForCheck(r, func() error { return f.checkOpen(components) })
	case err != nil:
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

// newRosterSource returns the source for the roster of GetCurrentTip. The node may still lack older blocks.
func (f freshReader) newRosterSource() source {
	barrier := f.node.NewReadBarrier()
	return source{checkCurrent: func() error { return f.node.CheckTipCurrent(barrier) }, getChanged: f.node.Changed}
}
