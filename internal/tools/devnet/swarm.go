package devnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// MaxSwarmSize is the number of members that fit a limit of 20,000 descriptors.
	MaxSwarmSize = 1000
	// swarmConcurrency bounds the members that open or close their files at once.
	swarmConcurrency = 64
)

// MemberRange is Count consecutive roster indices, starting at First.
type MemberRange struct{ First, Count int }

// GetName returns swarm-FIRST-LAST.
func (r MemberRange) GetName() string { return fmt.Sprintf("swarm-%d-%d", r.First, r.First+r.Count-1) }

// Contains reports whether index is in the range.
func (r MemberRange) Contains(index int) bool { return r.First <= index && index < r.First+r.Count }

// Validate checks that the range is a nonempty part of a roster of rosterSize.
func (r MemberRange) Validate(rosterSize int) error {
	if err := CheckRange("first", r.First, 0, rosterSize-1); err != nil {
		return err
	}
	return CheckRange("count", r.Count, 1, rosterSize-r.First)
}

// Split divides the range into parts of at most maxCount members.
func (r MemberRange) Split(maxCount int) (parts []MemberRange) {
	for offset := 0; offset < r.Count; offset += maxCount {
		parts = append(parts, MemberRange{r.First + offset, min(maxCount, r.Count-offset)})
	}
	return parts
}

// SwarmOptions configures StartSwarm.
type SwarmOptions struct {
	MemberRange
	// DataDirectory receives one subdirectory per member.
	DataDirectory string
	// GetRetainBlocks returns how many blocks the member with a roster index
	// keeps. 0 means all.
	GetRetainBlocks func(index int) uint64
}

// swarmGCPercent spaces out the collections, each of which scans the stacks of all members.
const swarmGCPercent = 200

// SwarmRetainBlocks is a retention that keeps the disk use of a swarm small.
const SwarmRetainBlocks = 8

// Swarm runs many members in the calling process. They share the parsed genesis
// and a segmentPool, and each has its own keys, sockets and directory.
type Swarm struct {
	// Members[i] has the roster index First+i.
	Members   []*daemon.Member
	directory string
}

// GetReadyPath returns the file that the swarm in dataDirectory creates once it is ready.
func GetReadyPath(dataDirectory string) string { return filepath.Join(dataDirectory, "ready") }

// StartSwarm starts the members that options select. They log warnings and errors
// to standard error.
func (l *Layout) StartSwarm(options SwarmOptions) (*Swarm, error) {
	if err := options.Validate(l.Shape.GetRosterSize()); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(GetReadyPath(options.DataDirectory)); err != nil {
		return nil, err
	}
	if options.Count == 1 {
		daemon.TuneMemberProcess()
	} else if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(swarmGCPercent)
	}
	s := &Swarm{make([]*daemon.Member, options.Count), options.DataDirectory}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	pool, err := createSegmentPool(filepath.Join(s.directory, "segments"))
	if err != nil {
		return nil, err
	}
	err = s.forEachMember(func(offset int) error {
		index := options.First + offset
		keyring, err := l.DeriveMemberKeyring(index)
		if err != nil {
			return err
		}
		member := daemon.MemberOptions{
			Genesis: l.Genesis, Keyring: keyring, DataDirectory: filepath.Join(s.directory, getMemberName(index)),
			RetainBlocks: options.GetRetainBlocks(index), Logger: logger.With("member", index), DisableShaping: options.Count > 1,
		}
		if options.Count > 1 && member.RetainBlocks == SwarmRetainBlocks {
			member.WrapDirectory = func(directory vfs.FS) vfs.FS { return pooledDirectory{directory, pool, member.DataDirectory} }
		}
		s.Members[offset], err = daemon.StartMember(member)
		return err
	})
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Swarm) forEachMember(action func(offset int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(swarmConcurrency)
	for offset := range s.Members {
		tasks.Go(func() error { return action(offset) })
	}
	return tasks.Wait()
}

// WaitUntilReady is WaitUntilWritable, and then creates the file of GetReadyPath.
func (s *Swarm) WaitUntilReady(ctx context.Context) error {
	if err := s.WaitUntilWritable(ctx); err != nil {
		return err
	}
	return os.WriteFile(GetReadyPath(s.directory), nil, 0o600)
}

// WaitUntilWritable waits until every member has verified a block and is writable.
func (s *Swarm) WaitUntilWritable(ctx context.Context) error {
	pending := slices.Clone(s.Members)
	err := WaitUntil(ctx, func() bool {
		pending = slices.DeleteFunc(pending, func(member *daemon.Member) bool {
			return member.Store().Tip().Height > 0 && member.GetHealth().IsWritable
		})
		return len(pending) == 0 || s.GetFailure() != nil
	})
	if err := errors.Join(err, s.GetFailure()); err != nil {
		return fmt.Errorf("%d members are not writable: %w", len(pending), err)
	}
	return nil
}

// GetFailure returns the error of the first member that has failed, if any.
func (s *Swarm) GetFailure() error {
	for _, member := range s.Members {
		select {
		case <-member.Done():
			if err := member.Close(); err != nil {
				return err
			}
		default:
		}
	}
	return nil
}

// CloseMembers stops each running Members[offset] that isSelected accepts.
func (s *Swarm) CloseMembers(isSelected func(offset int) bool) error {
	return s.forEachMember(func(offset int) error {
		if s.Members[offset] == nil || !isSelected(offset) {
			return nil
		}
		return s.Members[offset].Close()
	})
}

// Close stops all members.
func (s *Swarm) Close() error { return s.CloseMembers(func(int) bool { return true }) }
