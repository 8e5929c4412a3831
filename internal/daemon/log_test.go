package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/transport"
)

func TestFullLogPipeDropsLinesAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, output := io.Pipe()
		queue := startLogQueue(output)
		for range 1 + maxQueuedLineCount + 5 {
			fmt.Fprintln(queue, "event")
			synctest.Wait()
		}
		queue.stop() // It must return although nothing reads.
		go func() {
			queue.stop()
			output.Close()
		}()
		text := string(must.Get(io.ReadAll(input)))
		testutil.RequireEqual(t, "line count", strings.Count(text, "event\n"), 1+maxQueuedLineCount)
		testutil.RequireEqual(t, "notice count", strings.Count(text, `"dropped_line_count":5`), 1)
	})
}

func TestVersionMismatchesAreLoggedOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var log strings.Builder
		startTime := time.Now()
		must.Succeed(logVersionMismatches(ctx, func() transport.Statistics {
			return transport.Statistics{VersionMismatchCount: uint64(min(time.Since(startTime).Seconds(), 100))}
		}, slog.New(slog.NewTextHandler(&log, nil))))
		testutil.RequireEqual(t, "line count", strings.Count(log.String(), "\n"), 3)
	})
}
