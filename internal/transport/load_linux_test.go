package transport

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

const (
	loadAddressVariable, loadRoundTripVariable = "MERIDIAN_LOAD_ADDRESS", "MERIDIAN_LOAD_ROUND_TRIP"
	// In each round a member uploads both parts, and every third one downloads the content.
	loadMemberCount, loadRoundDuration           = 300, 500 * time.Millisecond
	loadEarlySize, loadLateSize, loadContentSize = 50_000, 25_000, 350_000
)

func measureProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWorkerLoad measures a listener's processor time for the frames of the world load. The members
// run in a child process. Use -benchtime 20x, and set the MTU of loopback in a network namespace.
func BenchmarkWorkerLoad(b *testing.B) {
	for name, roundTrip := range map[string]time.Duration{"TCP": time.Hour, "datagrams": 0} {
		b.Run(name, func(b *testing.B) {
			var acceptedCount, byteCount atomic.Int64
			content := node.Frame{Body: make([]byte, loadContentSize), IsPublic: true}
			listener := startServer(b, newAcceptor(func(c node.Connection) (node.Handler, error) {
				isSource := acceptedCount.Add(1)%3 == 0
				return newHandler(func(_ node.Kind, body []byte) error {
					if byteCount.Add(int64(len(body))); isSource && len(body) == loadLateSize {
						byteCount.Add(loadContentSize)
						c.Send(content)
					}
					node.ReleaseBuffer(body)
					return nil
				}), nil
			}))
			members := exec.CommandContext(b.Context(), os.Args[0], "-test.run", "TestRunLoadMembers")
			members.Env = append(os.Environ(), loadAddressVariable+"="+listener.Address(), fmt.Sprint(loadRoundTripVariable, "=", roundTrip))
			testutil.RequireSuccess(b, members.Start())
			b.Cleanup(func() { _ = members.Wait() })
			time.Sleep(10 * loadRoundDuration)
			startTime, startCount := measureProcessorTime(b), byteCount.Load()
			for b.Loop() {
				time.Sleep(loadRoundDuration)
			}
			gigabits := float64(byteCount.Load()-startCount) * 8 / 1e9
			b.ReportMetric(gigabits/b.Elapsed().Seconds(), "Gbit/s")
			b.ReportMetric((measureProcessorTime(b)-startTime).Seconds()/gigabits, "cores/(Gbit/s)")
		})
	}
}

// TestRunLoadMembers is the child process of BenchmarkWorkerLoad.
func TestRunLoadMembers(t *testing.T) {
	roundTrip, err := time.ParseDuration(os.Getenv(loadRoundTripVariable))
	if err != nil {
		t.Skip("only BenchmarkWorkerLoad runs this")
	}
	var members sync.WaitGroup
	defer members.Wait()
	for index := range loadMemberCount {
		members.Go(func() {
			host, handler := NewShapedHost(), newHandler(func(_ node.Kind, body []byte) error {
				node.ReleaseBuffer(body)
				return nil
			})
			defer host.Close()
			host.datagramRoundTrip, host.IsShapingDisabled = roundTrip, true
			time.Sleep(loadRoundDuration * time.Duration(index) / loadMemberCount)
			c := host.Dial(node.Endpoint{Address: os.Getenv(loadAddressVariable), LocalKey: clientKey, IsPeriodic: true}, handler)
			for ticker, part := time.Tick(loadRoundDuration/2), 0; len(handler.closed) == 0; part++ {
				<-ticker
				c.Send(node.Frame{Body: node.AcquireBuffer([]int{loadEarlySize, loadLateSize}[part%2]), IsPooled: true})
				now := host.Now()
				host.FlushWindow(now, Window{now, now, now + loadRoundDuration/4, part%2 == 1})
			}
		})
	}
}
