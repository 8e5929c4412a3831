package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/machines"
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
	secrets  sharedSecrets
	exchange member.Exchange
	queues   machines.Queues
}

// supervisor keeps the private process of a member running.
type supervisor struct {
	setup       *memberSetup
	descriptors inheritedDescriptors
	// listener is nil until openListener. It reserves api_address between two private processes.
	listener     *os.File
	lockIdentity string
	clockOffset  time.Duration
}

// startProcesses runs the public half in the calling process, and the private half in a child.
func (s *memberSetup) startProcesses() (*Member, error) {
	child := &supervisor{setup: s}
	// The private process of a killed member holds api_address until its exit, which takes longer with
	// a larger outbox. Only runProcesses may wait for that.
	if !vfs.IsAttached(s.settings.DataDirectory) {
		if err := child.openListener(context.Background(), 0); err != nil && !errors.Is(err, syscall.EADDRINUSE) {
			return nil, err
		}
	}
	memory, err := child.createResources()
	if err != nil {
		return nil, fmt.Errorf("prepare the private process: %w", err)
	}
	s.options.setQueues(&memory.queues)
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
	m.tasks.Go(func() error { return forwardWakeUps(m.ctx, wakeUps, child.descriptors.Event) })
	// The work of closing the outbox must not compete with the last packets.
	ctx, cancel := context.WithCancel(context.Background())
	m.startLoop(func(context.Context) {
		<-m.disconnected
		cancel()
	})
	m.tasks.Go(func() error { return child.runProcesses(ctx) })
	return m, nil
}

// forwardWakeUps signals the event with that descriptor after each value of wakeUps, until ctx ends.
func forwardWakeUps(ctx context.Context, wakeUps <-chan struct{}, descriptor int) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-wakeUps:
		}
		gate.Wait() // The duration of a wake-up depends on the state of the other process.
		if err := ipc.SignalEvent(descriptor); err != nil {
			return err
		}
	}
}

// duplicateDescriptor returns a descriptor of source that children inherit.
func duplicateDescriptor(source syscall.Conn) (*os.File, error) {
	connection, err := source.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := connection.Control(func(descriptor uintptr) { duplicate, err = syscall.Dup(int(descriptor)) })
	if err := errors.Join(controlErr, os.NewSyscallError("dup", err)); err != nil {
		return nil, err
	}
	// The runtime would poll a nonblocking descriptor, so each API connection would wake this process.
	if err := syscall.SetNonblock(duplicate, false); err != nil {
		return nil, errors.Join(err, syscall.Close(duplicate))
	}
	return os.NewFile(uintptr(duplicate), "inherited descriptor"), nil
}

// openListener binds api_address, unless it has done so before. Only private processes accept connections.
func (s *supervisor) openListener(ctx context.Context, timeout time.Duration) error {
	if s.listener != nil {
		return nil
	}
	listener, err := s.setup.listenOnAPIAddress(ctx, timeout)
	if err != nil {
		return err
	}
	defer listener.Close()
	s.listener, err = duplicateDescriptor(listener.(*net.TCPListener))
	s.descriptors.Listener = int(s.listener.Fd())
	return err
}

// stopListening refuses queued and new connections, which would wait without limit if no later private
// process starts. Without SO_REUSEADDR, the socket still excludes others from its address.
func (s *supervisor) stopListening() error {
	return errors.Join(s.setAddressReuse(0), os.NewSyscallError("shutdown", syscall.Shutdown(s.descriptors.Listener, syscall.SHUT_RD)))
}

// resumeListening reverts stopListening, and has no effect on a listening socket.
func (s *supervisor) resumeListening() error {
	if err := s.setAddressReuse(1); err != nil {
		return err
	}
	if address, err := syscall.Getsockname(s.descriptors.Listener); err == nil {
		// A shutdown releases only a port that the kernel has chosen. For any other, this fails with EINVAL.
		_ = syscall.Bind(s.descriptors.Listener, address)
	}
	// The kernel limits the backlog to net.core.somaxconn.
	return os.NewSyscallError("listen", syscall.Listen(s.descriptors.Listener, math.MaxInt32))
}

func (s *supervisor) setAddressReuse(value int) error {
	return os.NewSyscallError("setsockopt SO_REUSEADDR", syscall.SetsockoptInt(s.descriptors.Listener, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, value))
}

func (s *supervisor) createResources() (_ *sharedMemory, err error) {
	if _, err := os.Stat(executablePath); err != nil {
		return nil, err
	}
	if s.descriptors.Event, err = ipc.CreateEvent(); err != nil {
		return nil, err
	}
	if s.descriptors.Memory, err = ipc.CreateMemory[sharedMemory](); err != nil {
		return nil, err
	}
	memory, err := ipc.MapMemory[sharedMemory](s.descriptors.Memory)
	if err != nil {
		return nil, err
	}
	return memory, s.setup.secrets.shareSecrets(&memory.secrets)
}

// lockAttachment waits for the private process of a killed member, and returns a lock that children inherit.
func (s *supervisor) lockAttachment(ctx context.Context) (*os.File, error) {
	path := s.setup.settings.DataDirectory
	defer time.AfterFunc(waitWarningDelay, func() {
		s.setup.options.Logger.Warn("the API starts when the private process of the previous run has exited and released its lock", "data_dir", path)
	}).Stop()
	lock, err := vfs.LockAttachment(ctx, path)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	return duplicateDescriptor(lock)
}

// runProcesses runs one private process after another until ctx ends, and returns the failure of
// the last one to stop. An exit can depend on the outbox, so it must not end the cover traffic.
func (s *supervisor) runProcesses(ctx context.Context) error {
	lock, err := s.lockAttachment(ctx)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.openListener(ctx, listenTimeout); ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer s.listener.Close()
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
		gate.Wait()
		err = errors.Join(err, s.stopListening())
		select {
		case <-ctx.Done(): // A terminal or systemd has signalled both processes.
			return nil
		case <-time.After(restartDelay):
			s.setup.options.Logger.Error("the private process has ended and is restarted; cover traffic continues", "error", err)
		}
	}
}

func (s *supervisor) runProcess(ctx context.Context) error {
	if err := s.resumeListening(); err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	command := exec.CommandContext(ctx, executablePath, "member", PrivateCommandName)
	command.Args[0], command.Stdin, command.Stderr = os.Args[0], os.Stdin, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel, command.WaitDelay = func() error {
		s.listener.Close() // A node that is stopping refuses connections.
		return command.Process.Signal(syscall.SIGTERM)
	}, closeTimeout
	reader, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer input.Close()
	inherited, err := duplicateDescriptor(reader)
	reader.Close()
	if err != nil {
		return err
	}
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d", inputVariable, inherited.Fd()))
	err = startWithTimerSlack(command)
	inherited.Close()
	if err != nil {
		return err
	}
	if err := s.writeInput(input); err != nil {
		return errors.Join(err, input.Close(), command.Wait())
	}
	return command.Wait()
}

func (s *supervisor) writeInput(destination io.Writer) error {
	keyFile, keyErr := s.setup.options.Keyring.EncodeKeyFile()
	settings, settingsErr := codec.AppendImage(nil, s.setup.settings)
	if err := errors.Join(keyErr, settingsErr); err != nil {
		return err
	}
	return json.NewEncoder(destination).Encode(privateInput{
		Settings: settings, Genesis: s.setup.options.Genesis, TrustedCheckpoint: s.setup.trustedCheckpoint, KeyFile: keyFile,
		LockIdentity: s.lockIdentity, Descriptors: s.descriptors, ClockOffset: s.clockOffset,
	})
}
