//go:build linux

package faults

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/workload"
)

// damageDisks kills the targets, applies damage to each data directory, declares
// that as a loss of kind, and starts the targets again.
func (f *fault) damageDisks(kind history.Kind, damage func(directory string) error) {
	isReplica := f.targets[0].server != nil
	if isReplica {
		f.diskLossSlots <- struct{}{}
		defer func() { <-f.diskLossSlots }()
	}
	unlockTargets := f.lockTargets()
	f.restartTargets((*node).KillWithChildren, func() {
		for _, n := range f.targets {
			f.reportError(damage(n.dataDirectory))
			f.history.Append(history.Event{Kind: kind, Node: n.Name})
		}
	})
	unlockTargets()
	for _, n := range f.targets {
		if isReplica && !f.t.Failed() {
			f.reportError(workload.RetryUntilDone(f.t.Context(), progressTimeout, func() (uint64, error) {
				_, err := workload.FetchReadyStatus(n.server.Addresses.Admin)
				return 0, err
			}))
		}
	}
}

func (f *fault) emptyDisks() { f.damageDisks(history.KindOutboxLoss, os.RemoveAll) }

// rollBackDisks restores the snapshot of an earlier rollback, or a new one that is
// as old as the fault's duration.
func (f *fault) rollBackDisks() {
	const suffix = ".snapshot"
	replaceDirectory := func(destination, source string) error {
		return errors.Join(os.RemoveAll(destination), os.MkdirAll(source, 0o700), os.CopyFS(destination, os.DirFS(source)))
	}
	isRecent := f.random.IntN(2) == 0
	snapshot := *f
	snapshot.name = "restart for a disk snapshot"
	unlockTargets := snapshot.lockTargets()
	snapshot.restartTargets((*node).KillWithChildren, func() {
		for _, n := range f.targets {
			if isRecent || !devnet.FileExists(n.dataDirectory+suffix) {
				f.reportError(replaceDirectory(n.dataDirectory+suffix, n.dataDirectory))
			}
		}
	})
	unlockTargets()
	f.waitForBlock(combinedBlockTimeout)
	f.sleepDuration()
	f.damageDisks(history.KindOutboxLoss, func(directory string) error { return replaceDirectory(directory, directory+suffix) })
}

// editRandomFile rewrites one nonempty file of each target. That may cost blocks,
// but no acknowledged request.
func (f *fault) editRandomFile(edit func(path string, data []byte) []byte) {
	f.damageDisks(history.KindLedgerLoss, func(directory string) error {
		var paths []string
		err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				paths = append(paths, path)
			}
			return err
		})
		if len(paths) == 0 {
			return nil // The previous fault emptied the directory.
		}
		path := paths[f.random.IntN(len(paths))]
		f.t.Logf("%s: %s", f.name, path)
		data, readErr := os.ReadFile(path)
		if err := errors.Join(err, readErr); err != nil {
			return err
		}
		return os.WriteFile(path, edit(strings.TrimPrefix(path, directory), data), 0o600)
	})
}

func (f *fault) flipBit() {
	f.editRandomFile(func(_ string, data []byte) []byte {
		data[f.random.IntN(len(data))] ^= 1 << f.random.IntN(8)
		return data
	})
}

// tearTail cuts up to 4 KiB off a file and appends up to 4 KiB of random bytes. It
// cuts nothing off the outbox's two files, whose synced contents have no other copy.
func (f *fault) tearTail() {
	const maxTailSize = 4096
	f.editRandomFile(func(path string, data []byte) []byte {
		if path != "/outbox/log" && path != "/outbox/finished" {
			data = data[:len(data)-f.random.IntN(min(len(data), maxTailSize))]
		}
		for range f.random.IntN(maxTailSize) {
			data = append(data, byte(f.random.Uint32()))
		}
		return data
	})
}
