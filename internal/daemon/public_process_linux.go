package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// restartDelay is the time from the exit of a private process to the start of the next.
	restartDelay = time.Second
	// executablePath names the running executable even after an upgrade has replaced its file.
	executablePath = "/proc/self/exe"
)

// sharedMemory is mapped by both processes of a member.
type sharedMemory struct {
	pauses   pauseState
	exchange member.Exchange
}

// supervisor keeps the private process of a member running. Its descriptors stay open until the exit.
type supervisor struct {
	setup        *memberSetup
	memoryFile   *os.File
	event        ipc.Event
	lockIdentity string
	clockOffset  time.Duration
}

// startProcesses runs the public half in the calling process, and the private half in a child.
func (s *memberSetup) startProcesses() (*Member, error) {
	if err := s.checkAPIAddress(); err != nil {
		return nil, err
	}
	child := &supervisor{setup: s}
	memory, err := child.createResources()
	if err != nil {
		return nil, fmt.Errorf("prepare the private process: %w", err)
	}
	m, err := startPublicHalf(s.options, &memory.pauses, func(options member.Options) (_ *member.Member, err error) {
		if child.lockIdentity, err = vfs.ReadLockIdentity(options.DirectoryPath); err != nil {
			return nil, err
		}
		return member.OpenPublicProcess(options, &memory.exchange)
	})
	if err != nil {
		return nil, err
	}
	child.clockOffset, _ = measureClockOffset(m.host)
	wakeUps := make(chan struct{}, 1)
	m.tasks.Go(func() error { return m.RunPublishLoop(m.ctx, wakeUps) })
	m.tasks.Go(func() error {
		return runTicks(m.ctx, wakeUps, func() (time.Duration, error) {
			gate.Wait() // The duration of a wake-up depends on the state of the other process.
			return time.Hour, child.event.Signal()
		})
	})
	// The work of closing the outbox must not compete with the last packets.
	ctx, cancel := context.WithCancel(context.Background())
	m.startLoop(func(context.Context) {
		<-m.disconnected
		cancel()
	})
	m.tasks.Go(func() error { return child.runProcesses(ctx) })
	return m, nil
}

// checkAPIAddress fails if the private process will be unable to listen. It does not wait for the
// private process of a killed member, whose exit takes longer with a larger outbox.
func (s *memberSetup) checkAPIAddress() error {
	if vfs.IsAttached(s.settings.DataDirectory) {
		return nil
	}
	listener, err := listenOnAPIAddress(s.settings)
	if err != nil {
		return err
	}
	return listener.Close()
}

func (s *supervisor) createResources() (_ *sharedMemory, err error) {
	if _, err := os.Stat(executablePath); err != nil {
		return nil, err
	}
	if s.event, err = ipc.CreateEvent(); err != nil {
		return nil, err
	}
	if s.memoryFile, err = ipc.CreateMemory[sharedMemory](); err != nil {
		return nil, err
	}
	return ipc.MapMemory[sharedMemory](s.memoryFile)
}

// runProcesses runs one private process after another until ctx ends, and returns the failure of
// the last one to stop. An exit can depend on the outbox, so it must not end the cover traffic.
func (s *supervisor) runProcesses(ctx context.Context) error {
	// The parent-death signal is sent when the creating thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for {
		gate.Wait()
		err := s.runProcess(ctx)
		if ctx.Err() != nil {
			if _, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
				return fmt.Errorf("private process: %w", err)
			}
			return nil
		}
		select {
		case <-ctx.Done(): // A terminal or systemd has signalled both processes.
			return nil
		case <-time.After(restartDelay):
			s.setup.options.Logger.Error("the private process has ended and is restarted; cover traffic continues", "error", err)
		}
	}
}

func (s *supervisor) runProcess(ctx context.Context) error {
	command := exec.CommandContext(ctx, executablePath, "member", PrivateCommandName)
	command.Args[0], command.Stderr, command.ExtraFiles = os.Args[0], os.Stderr, []*os.File{s.memoryFile, s.event.File}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, closeTimeout
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err := s.writeInput(input); err != nil {
		return errors.Join(err, input.Close(), command.Wait())
	}
	return command.Wait()
}

func (s *supervisor) writeInput(destination io.Writer) error {
	keyFile, keyErr := s.setup.options.Keyring.EncodeKeyFile()
	settings, settingsErr := codec.AppendFields(nil, []any{s.setup.settings})
	if err := errors.Join(keyErr, settingsErr); err != nil {
		return err
	}
	return json.NewEncoder(destination).Encode(privateInput{
		Settings: settings, Genesis: s.setup.options.Genesis, TrustedCheckpoint: s.setup.trustedCheckpoint, KeyFile: keyFile,
		LockIdentity: s.lockIdentity, ClockOffset: s.clockOffset,
	})
}
