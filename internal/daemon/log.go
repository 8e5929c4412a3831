package daemon

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLineCount = 1024
	logFlushTimeout    = time.Second
)

// IgnoreBrokenPipes makes a write to a closed standard output or standard error fail,
// where it would otherwise end the process.
func IgnoreBrokenPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// startLogger returns a logger that writes JSON lines to standard error, and a function
// that writes the remaining lines. A closed or full pipe loses lines and stops nothing else.
func startLogger(levelName string) (_ *slog.Logger, stop func(), _ error) {
	var level slog.Level
	if levelName != "" {
		if err := level.UnmarshalText([]byte(levelName)); err != nil {
			return nil, nil, fmt.Errorf("log_level is %q, expected debug, info, warn or error", levelName)
		}
	}
	IgnoreBrokenPipes()
	queue := startLogQueue(os.Stderr)
	return slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: level})), queue.stop, nil
}

// logQueue is a writer of lines that never blocks.
type logQueue struct {
	// A nil line ends the queue's goroutine, which then closes stopped.
	lines        chan []byte
	stopped      chan struct{}
	droppedCount atomic.Int64
}

func startLogQueue(output io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLineCount), stopped: make(chan struct{})}
	go func() {
		defer close(q.stopped)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = output.Write(line) // No destination remains for this error.
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(output, nil)).Warn("standard error was blocked", "dropped_line_count", count)
			}
		}
	}()
	return q
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

func (q *logQueue) stop() {
	timeout := time.After(logFlushTimeout)
	select {
	case q.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-q.stopped:
	case <-timeout:
	}
}
