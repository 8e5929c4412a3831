package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	stopTimeout = 10 * time.Second
	logTailSize = 512
)

// Process is a child process that can be started repeatedly. Its methods are safe
// for concurrent use. Its fields may be changed only while it is not running.
type Process struct {
	Name string
	// Command is the executable followed by its arguments.
	Command []string
	// Environment holds NAME=VALUE settings in addition to the inherited ones.
	Environment []string
	// LogFile receives the standard output and standard error of all runs.
	LogFile string
	// OnExit, if not nil, receives every exit that Kill or Stop did not cause.
	OnExit func(error)

	mutex  sync.Mutex
	latest *execution
}

// execution is one run of a Process.
type execution struct {
	command *exec.Cmd
	// isExitExpected is guarded by the mutex of the Process.
	isExitExpected bool
	exited         chan struct{}
	// failure is an unexpected, unsuccessful exit. It is set before exited is closed.
	failure error
}

func (e *execution) isRunning() bool {
	if e == nil {
		return false
	}
	select {
	case <-e.exited:
		return false
	default:
		return true
	}
}

// Start starts the process, which must not be running. On Linux the kernel kills
// it when the calling process ends.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest.isRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	if err := os.MkdirAll(filepath.Dir(p.LogFile), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()
	run := &execution{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go p.runCommand(run, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.latest = run
	return nil
}

func (p *Process) runCommand(run *execution, started chan<- error) {
	// The parent-death signal is sent when the creating thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := run.command.Start()
	started <- err
	if err != nil {
		return
	}
	err = run.command.Wait()
	p.mutex.Lock()
	isExpected, onExit := run.isExitExpected, p.OnExit
	p.mutex.Unlock()
	exit := fmt.Errorf("%s ended with %s; end of %s: %q", p.Name, run.command.ProcessState, p.LogFile, readLogTail(p.LogFile))
	if err != nil && !isExpected {
		run.failure = exit
	}
	close(run.exited)
	if !isExpected && onExit != nil {
		onExit(exit)
	}
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return ""
	}
	tail := make([]byte, logTailSize)
	count, _ := file.ReadAt(tail, max(0, info.Size()-logTailSize))
	text := strings.TrimSpace(string(tail[:count]))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (p *Process) getLatest() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool { return p.getLatest().isRunning() }

// GetPID returns the process ID of the latest run, or 0 before the first.
func (p *Process) GetPID() int {
	if run := p.getLatest(); run != nil {
		return run.command.Process.Pid
	}
	return 0
}

// GetFailure returns an error if the latest run ended unsuccessfully by a cause
// other than Kill or Stop.
func (p *Process) GetFailure() error {
	if run := p.getLatest(); run != nil && !run.isRunning() {
		return run.failure
	}
	return nil
}

// ListPIDs returns GetPID and the IDs of its live children, such as a member's private process, or nil
// if the process is not running.
func (p *Process) ListPIDs() []int {
	if !p.IsRunning() {
		return nil
	}
	return append([]int{p.GetPID()}, listChildren(p.GetPID())...)
}

// Pause freezes the process and its children with SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// PauseAndWait is like Pause, but also waits until every thread has stopped. A thread first completes
// its system call, which may change a file.
func (p *Process) PauseAndWait() error {
	if err := p.Pause(); err != nil {
		return err
	}
	return p.waitForThreadStates("TZ")
}

// waitForThreadStates waits until each thread of the process and its children has one of states, as in proc(5).
func (p *Process) waitForThreadStates(states string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return WaitUntil(ctx, func() bool { return hasOnlyThreadStates(p.GetPID(), states) })
}

// Resume continues a paused process.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	run := p.getLatest()
	if !run.isRunning() {
		return fmt.Errorf("%s is not running", p.Name)
	}
	return signalProcessGroup(run.command.Process, signal)
}

// Kill ends the process, if it is running, with SIGKILL and waits for its exit.
func (p *Process) Kill() error { return p.terminate(syscall.SIGKILL) }

// KillWithChildren is like Kill, but also waits for the exit of the children, which may be writing files.
func (p *Process) KillWithChildren() error {
	if err := p.Kill(); err != nil || p.GetPID() == 0 {
		return err
	}
	return p.waitForThreadStates("Z")
}

// Stop is like Kill, but sends SIGTERM first and allows 10 seconds.
func (p *Process) Stop() error { return p.terminate(syscall.SIGTERM) }

func (p *Process) terminate(signal os.Signal) error {
	run := p.getLatest()
	if !run.isRunning() {
		return nil
	}
	p.mutex.Lock()
	run.isExitExpected = true
	p.mutex.Unlock()
	if err := run.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal %s: %w", p.Name, err)
	}
	_ = p.Resume() // The process may have exited already.
	timer := time.AfterFunc(stopTimeout, func() { _ = run.command.Process.Kill() })
	<-run.exited
	if !timer.Stop() {
		return fmt.Errorf("%s did not exit within %s and was killed", p.Name, stopTimeout)
	}
	return nil
}

// Processes is a set of child processes.
type Processes []*Process

// Start starts every process that is not running.
func (processes Processes) Start() error {
	for _, process := range processes {
		if process.IsRunning() {
			continue
		}
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

// Stop stops all processes concurrently.
func (processes Processes) Stop() error {
	failures := make([]error, len(processes))
	var tasks sync.WaitGroup
	for index, process := range processes {
		tasks.Go(func() { failures[index] = process.Stop() })
	}
	tasks.Wait()
	return errors.Join(failures...)
}

// WaitUntil polls condition until it holds, a process fails or ctx ends.
func (processes Processes) WaitUntil(ctx context.Context, condition func() bool) error {
	var failure error
	err := WaitUntil(ctx, func() bool {
		isSatisfied := condition()
		for _, process := range processes {
			failure = errors.Join(failure, process.GetFailure())
		}
		return isSatisfied || failure != nil
	})
	return errors.Join(err, failure)
}
