package upgrade

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

const (
	// The watcher looks for a staged executable at idleInterval, and then for the change at stagedInterval.
	idleInterval, stagedInterval = time.Second, 100 * time.Millisecond
	// A probe's timeout doubles after each failure. The next one starts after probeDelayFactor times that timeout.
	minProbeTimeout, maxProbeTimeout = 2 * time.Second, 16 * time.Second
	probeDelayFactor                 = 2
	// resumeInterval is how soon a probe ends once the member can send attempts again.
	resumeInterval = 5 * time.Millisecond
)

// Node is a running server or member. Nothing in it may depend on an outbox.
type Node struct {
	// DataDirectory is empty for a stand-alone worker.
	DataDirectory      string
	Keyring            *config.Keyring
	BootstrapAddresses []string
	Logger             *slog.Logger
	GetTip             func() ledger.Tip
	// CountVersionMismatches returns the number of dials that peers have refused for their protocol.
	CountVersionMismatches func() uint64
	// SetStaged sets what the node reports to the operators.
	SetStaged func(isStaged bool)
	// PauseForDials, if not nil, pauses the work that could shift a probe's packets, until resume or timeout.
	PauseForDials func(timeout time.Duration) (resume func())
	// CanSendAttempts, if not nil, reports whether the member's shares can carry entries. No probe runs
	// then: its pause would make them accepted and empty, for as long as the sender of a forged refusal likes.
	CanSendAttempts func() bool
}

type watcher struct {
	*Node
	path string
	// file is nil, or describes the staged executable when it was checked.
	file                os.FileInfo
	isStaged, hasWarned bool
	mismatchCount       uint64
	probeTimeout        time.Duration
	nextProbeTime       time.Time
}

// Watch returns a *Due when node must stop and switch, and nil when ctx ends.
func Watch(ctx context.Context, node *Node) error {
	path, err := getStagedPath()
	if err != nil {
		return err
	}
	w := &watcher{Node: node, path: path, probeTimeout: minProbeTimeout}
	for !w.isSwitchDue(ctx) {
		interval := idleInterval
		if w.isStaged {
			interval = stagedInterval
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
	node.Logger.Info("switching to the next protocol", "protocol", NextProtocol, "executable", path)
	// The sync can depend on the outbox, so it runs during the fixed time in which a member stops.
	due := &Due{waitForMarker: sync.OnceValue(func() error { return writeMarker(node.DataDirectory) })}
	go due.waitForMarker() //nolint:errcheck // Execute gets the same result.
	return due
}

func (w *watcher) isSwitchDue(ctx context.Context) bool {
	w.checkStagedFile(ctx)
	if required := w.GetTip().Configuration.Protocol; required > version.Protocol {
		if !w.isStaged && !w.hasWarned {
			w.hasWarned = true
			w.Logger.Error("the ledger has switched to a protocol whose executable is not staged; this node takes no part until it is", "protocol", required, "executable", w.path)
		}
		return w.isStaged
	}
	count := w.CountVersionMismatches()
	if !w.isStaged || count == w.mismatchCount || time.Now().Before(w.nextProbeTime) || w.canSendAttempts() {
		return false
	}
	w.mismatchCount = count
	return w.probe(ctx)
}

// checkStagedFile runs the staged executable once after each change of its file.
func (w *watcher) checkStagedFile(ctx context.Context) {
	file, err := os.Stat(w.path)
	switch {
	case err != nil:
		w.file, w.isStaged = nil, false
	case w.file == nil || !isUnchanged(w.file, file):
		err = checkExecutable(ctx, w.path)
		if w.file, w.isStaged = file, err == nil; w.isStaged {
			w.Logger.Info("the next protocol is staged", "protocol", NextProtocol, "executable", w.path)
		} else {
			w.Logger.Error("the staged executable is unusable: install it again", "error", err)
		}
	}
	w.SetStaged(w.isStaged)
}

func isUnchanged(before, after os.FileInfo) bool {
	return os.SameFile(before, after) && before.Size() == after.Size() && before.Mode() == after.Mode() && before.ModTime().Equal(after.ModTime())
}

func (w *watcher) probe(ctx context.Context) bool {
	if w.PauseForDials != nil {
		defer w.PauseForDials(w.probeTimeout)()
	}
	ctx, cancel := context.WithTimeout(ctx, w.probeTimeout)
	defer cancel()
	go w.cancelOnceWritable(ctx, cancel)
	err := runProbe(ctx, w.path, w.Node)
	if err != nil {
		w.Logger.Warn("servers refuse this protocol, but the staged executable has found no change that names its own", "error", err)
		w.nextProbeTime, w.probeTimeout = time.Now().Add(probeDelayFactor*w.probeTimeout), min(2*w.probeTimeout, maxProbeTimeout)
	}
	return err == nil
}

func (w *watcher) canSendAttempts() bool { return w.CanSendAttempts != nil && w.CanSendAttempts() }

// cancelOnceWritable calls cancel when canSendAttempts holds, unless ctx ends first.
func (w *watcher) cancelOnceWritable(ctx context.Context, cancel func()) {
	defer cancel()
	for ctx.Err() == nil && !w.canSendAttempts() {
		time.Sleep(resumeInterval)
	}
}
