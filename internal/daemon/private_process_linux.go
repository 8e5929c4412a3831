package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/ledger"
)

// The descriptors that a private process inherits.
const (
	memoryDescriptor = 3 + iota
	eventDescriptor
)

// privateInput is the standard input of a private process. It holds what the public process has read at its
// start, since those files may have changed by a restart. The pipe stays open while that process lives.
type privateInput struct {
	// Settings is a result of codec.AppendFields, because JSON would change a path that is not UTF-8.
	Settings          []byte
	Genesis           *ledger.Genesis
	TrustedCheckpoint *ledger.Checkpoint
	KeyFile           json.RawMessage
	LockIdentity      string
	// ClockOffset is the public process's lower result of measureClockOffset.
	ClockOffset time.Duration
}

// RunPrivateProcess runs the private half and the HTTP API for the parent process, which has called
// RunMember, until ctx ends or it fails. The process must exit afterwards.
func RunPrivateProcess(ctx context.Context) error {
	if err := disableCoreDumps(); err != nil {
		return err
	}
	memory, err := ipc.MapMemory[sharedMemory](os.NewFile(memoryDescriptor, "shared memory"))
	if err != nil {
		return fmt.Errorf("only `meridian member --config FILE` can start this process: %w", err)
	}
	TuneMemberProcess()
	var input privateInput
	if err := json.NewDecoder(os.Stdin).Decode(&input); err != nil {
		return fmt.Errorf("read the input from the public process: %w", err)
	}
	go exitWithParent()
	setup, err := input.buildSetup()
	if err != nil {
		return err
	}
	return setup.runMember(ctx, closeWithTimeout, func() (*Member, error) { return setup.startPrivateProcess(ctx, &input, memory) })
}

// exitWithParent covers an executable with file capabilities, for which Linux clears the parent-death signal.
func exitWithParent() {
	_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the pipe is unusable.
	os.Exit(1)
}

func (i *privateInput) buildSetup() (*memberSetup, error) {
	settings := new(config.MemberSettings)
	if err := codec.UnmarshalFields(i.Settings, []any{settings}); err != nil {
		return nil, err
	}
	s := newMemberSetup(settings)
	var keyErr, trustErr error
	s.options.Keyring, keyErr = config.DecodeKeyFile(i.KeyFile)
	if s.options.Genesis = i.Genesis; i.TrustedCheckpoint != nil {
		s.options.Genesis, trustErr = i.Genesis.WithTrustedCheckpoint(i.TrustedCheckpoint)
	}
	return s, errors.Join(keyErr, trustErr)
}

func (s *memberSetup) startPrivateProcess(ctx context.Context, input *privateInput, memory *sharedMemory) (*Member, error) {
	_ = os.WriteFile("/proc/self/comm", []byte(privateProcessName), 0) // Only process listings show it.
	if err := lowerPriority(); err != nil {
		s.options.Logger.Warn("the private process runs at the priority of the send path", "error", err)
	}
	directory, err := datadir.Attach(ctx, s.options.DataDirectory, input.LockIdentity, newMemberOwner(s.options))
	if err != nil {
		return nil, err
	}
	listener, err := listenOnAPIAddress(s.settings)
	if err != nil {
		return nil, err
	}
	m, host := new(Member), newFollowerHost(input.ClockOffset)
	if m.Member, err = member.OpenPrivateProcess(s.options.buildOptions(directory, host), &memory.exchange); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", s.options.DataDirectory, err)
	}
	m.startTasks(directory, func() {
		memory.pauses.waitForEnd(host)
		time.Sleep(m.GetPauseDuration())
		memory.pauses.waitForEnd(host)
	})
	event := ipc.Event{File: os.NewFile(eventDescriptor, "event")}
	m.tasks.Go(func() (err error) {
		context.AfterFunc(m.ctx, func() { event.Close() })
		for ; err == nil; err = event.Wait() {
			m.HandleWakeUp()
		}
		if errors.Is(err, os.ErrClosed) {
			return nil
		}
		return err
	})
	m.startLoop(m.RunPruneLimitLoop)
	m.startPrivateLoops()
	s.startAPI(m, listener)
	return m, nil
}
