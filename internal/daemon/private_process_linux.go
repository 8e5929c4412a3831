package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/ledger"
)

// inputVariable is the environment variable with the descriptor of the pipe that carries privateInput.
const inputVariable = "MERIDIAN_PRIVATE_INPUT"

// inheritedDescriptors have the same numbers in both processes. So have those that the public
// process has inherited itself, because a setting can name one, as in /dev/stdin or /dev/fd/3.
type inheritedDescriptors struct {
	Memory          []int
	Event, Listener int
}

// privateInput is the input of a private process. It holds what the public process has read at its
// start, since those files may have changed by a restart. The pipe stays open while that process lives.
type privateInput struct {
	// Settings is a result of codec.AppendImage, because JSON would change a path that is not UTF-8.
	Settings          []byte
	Genesis           *ledger.Genesis
	TrustedCheckpoint *ledger.Checkpoint
	KeyFile           json.RawMessage
	LockIdentity      string
	Descriptors       inheritedDescriptors
	// ClockOffset is the public process's lower result of measureClockOffset.
	ClockOffset time.Duration
}

// RunPrivateProcess runs the private half and the HTTP API for the parent process, which has called
// RunMember, until ctx ends or it fails. The process must exit afterwards.
func RunPrivateProcess(ctx context.Context) error {
	if err := disableCoreDumps(); err != nil {
		return err
	}
	descriptor, err := strconv.Atoi(os.Getenv(inputVariable))
	if err != nil {
		return errors.New("only `meridian member --config FILE` can start this process")
	}
	TuneMemberProcess()
	pipe := os.NewFile(uintptr(descriptor), "input")
	var input privateInput
	if err := json.NewDecoder(pipe).Decode(&input); err != nil {
		return fmt.Errorf("read the input from the public process: %w", err)
	}
	go exitWithParent(pipe)
	memory, err := ipc.MapMemory[sharedMemory](input.Descriptors.Memory)
	if err != nil {
		return err
	}
	setup, err := input.buildSetup(&memory.secrets)
	if err != nil {
		return err
	}
	setup.options.setQueues(&memory.queues)
	err = setup.runMember(ctx, closeWithTimeout, func() (*Member, error) { return setup.startPrivateProcess(ctx, &input, memory) })
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// exitWithParent covers an executable with file capabilities, for which Linux clears the parent-death signal.
func exitWithParent(pipe io.Reader) {
	_, _ = io.Copy(io.Discard, pipe) // An error also means that the pipe is unusable.
	os.Exit(1)
}

func (i *privateInput) buildSetup(secrets *sharedSecrets) (*memberSetup, error) {
	settings, err := codec.DecodeImage[config.MemberSettings](i.Settings)
	if err != nil {
		return nil, err
	}
	s := newMemberSetup(settings)
	var keyErr, trustErr error
	s.options.Keyring, keyErr = config.DecodeKeyFile(i.KeyFile)
	if s.options.Genesis = i.Genesis; i.TrustedCheckpoint != nil {
		s.options.Genesis, trustErr = i.Genesis.WithTrustedCheckpoint(i.TrustedCheckpoint)
	}
	s.secrets = newMemberSecrets(settings, s.options.Keyring)
	return s, errors.Join(keyErr, trustErr, s.secrets.shareSecrets(secrets))
}

func (s *memberSetup) startPrivateProcess(ctx context.Context, input *privateInput, memory *sharedMemory) (*Member, error) {
	_ = os.WriteFile("/proc/self/comm", []byte(privateProcessName), 0) // Only process listings show it.
	if err := lowerPriority(); err != nil {
		s.options.Logger.Warn("the private process runs at the priority of the send path", "error", err)
	}
	socket := os.NewFile(uintptr(input.Descriptors.Listener), "api_address")
	openMember := func() (*Member, error) { return s.openPrivateProcess(input, memory) }
	m, err := openMember()
	if err != nil {
		if m, err = s.refuseRequestsUntilOpen(ctx, socket, err, openMember); err != nil {
			return nil, err
		}
	}
	listener, err := net.FileListener(socket)
	if err := errors.Join(err, socket.Close()); err != nil {
		return nil, err
	}
	event := ipc.OpenEvent(input.Descriptors.Event)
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

func (s *memberSetup) openPrivateProcess(input *privateInput, memory *sharedMemory) (*Member, error) {
	directory, err := datadir.Attach(s.options.DataDirectory, input.LockIdentity, newMemberOwner(s.options))
	if err != nil {
		return nil, err
	}
	m, host := new(Member), newFollowerHost(input.ClockOffset)
	if m.Member, err = member.OpenPrivateProcess(s.options.buildOptions(directory, host), &memory.exchange); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", s.options.DataDirectory, err), directory.Close())
	}
	m.startTasks(directory, func() {
		memory.pauses.waitForEnd(host)
		time.Sleep(m.GetPauseDuration())
		memory.pauses.waitForEnd(host)
	})
	return m, nil
}

// refuseRequestsUntilOpen retries openMember, which has failed with cause, until ctx ends. Meanwhile it
// answers the requests on socket with the latest failure.
func (s *memberSetup) refuseRequestsUntilOpen(ctx context.Context, socket *os.File, cause error, openMember func() (*Member, error)) (*Member, error) {
	listener, err := net.FileListener(socket)
	if err != nil {
		return nil, errors.Join(cause, err)
	}
	var latestCause atomic.Pointer[error]
	reportCause := func(err error) {
		if previous := latestCause.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
			s.options.Logger.Error("the private half cannot start, and the API refuses all requests; cover traffic continues", "error", err)
		}
	}
	reportCause(cause)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options, serveResult := api.NewUnavailableServerOptions(s.buildAPIOptions(nil), func() error { return *latestCause.Load() }), make(chan error, 1)
	go func() { serveResult <- httpserver.Serve(ctx, listener, options) }()
	for {
		select {
		case err := <-serveResult:
			return nil, cmp.Or(err, ctx.Err())
		case <-time.After(openRetryInterval):
		}
		m, err := openMember()
		if err == nil {
			cancel()
			return m, <-serveResult
		}
		reportCause(err)
	}
}
