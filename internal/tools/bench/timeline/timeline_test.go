package timeline

import (
	"context"
	"fmt"
	"reflect"
	"runtime"
	"testing"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Round 1 starts at testOrigin.
var (
	testOrigin        = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	testConfiguration = &ledger.Configuration{StartTime: testOrigin, StartRound: 1, Parameters: ledger.DefaultParameters()}
)

func getTime(milliseconds int) time.Time {
	return testOrigin.Add(time.Duration(milliseconds) * time.Millisecond)
}

// newSteadyTrace returns a trace whose counters rise by perSecond throughout round 1.
func newSteadyTrace(name string, perSecond Counters, ends ...StageEnd) *Trace {
	return &Trace{Name: name, Hardware: Hardware{LinkRate: 1e6}, Samples: []Sample{{Time: testOrigin}, {Time: getTime(1000), Counters: perSecond, StageEnds: ends}}}
}

func TestPhasesOfOneRound(t *testing.T) {
	run := Run{Configuration: testConfiguration, Rounds: []uint64{1}}
	perSecond := Counters{CPUSeconds: 0.2, UserSeconds: 2, KernelSeconds: 1, StolenSeconds: 0.2, DiskSeconds: 0.2, IdleSeconds: 0.6, SentBytes: 125_000}
	for index := range 10 {
		run.Servers = append(run.Servers, newSteadyTrace(fmt.Sprint("server-", index), perSecond,
			StageEnd{telemetry.StageCollect, 1, getTime(100 + 10*index)}, StageEnd{telemetry.StageCertify, 1, getTime(300 + 10*index)}))
	}
	// The second member gets the block together with the next.
	run.Members = []Member{{&Trace{Name: "near"}, []BlockArrival{{1, getTime(400)}}}, {&Trace{Name: "far"}, []BlockArrival{{0, testOrigin}, {2, getTime(900)}}}}
	use := Use{Computing: 50, Sending: 25, Stolen: 5, Disk: 5, Waiting: 15, RunningThreads: 2, SentMbitPerSecond: 1}
	expected := []Phase{
		{"collect", 1, 140, 180, 190, 190, use, Use{}, "server-9", 1, map[Cause]int{CauseWaiting: 1}},
		{"certify", 1, 340, 380, 390, 390, use, Use{}, "server-9", 1, map[Cause]int{CauseLateStart: 1}},
		{"deliver", 1, 400, 900, 900, 900, use, Use{}, "far", 1, map[Cause]int{CauseUnknown: 1}},
	}
	if phases, certifyTimes := MeasurePhases(run); !reflect.DeepEqual(phases, expected) || !certifyTimes[1].Equal(getTime(340)) {
		t.Errorf("phases are\n%+v with the certify times %v, expected\n%+v", phases, certifyTimes, expected)
	}
}

func TestCauseOfTheLastParticipant(t *testing.T) {
	for expected, perSecond := range map[Cause]Counters{
		CauseStolen:   {CPUSeconds: 1, StolenSeconds: 1, UserSeconds: 3},
		CauseRunQueue: {CPUSeconds: 1, RunQueueSeconds: 1},
		CauseLink:     {CPUSeconds: 1, ReceivedBytes: 0.9e6},
		CauseMoreWork: {CPUSeconds: 1, StolenSeconds: 0.1, UserSeconds: 3.9},
		CauseDisk:     {CPUSeconds: 0.1, DiskSeconds: 0.9},
		CauseWaiting:  {CPUSeconds: 0.1, RunQueueSeconds: 0.1},
	} {
		peer := interval{newSteadyTrace("peer", Counters{CPUSeconds: 1}), testOrigin, getTime(100)}
		testutil.RequireEqual(t, "cause", findCause([]interval{peer, peer, {newSteadyTrace("last", perSecond), testOrigin, getTime(500)}}), expected)
	}
}

func TestLimitUsesLinksOrLoopback(t *testing.T) {
	demand := Demand{Parameters: ledger.DefaultParameters(), MemberCount: 1000, LateBytes: 10_000, DownloadBytes: 100_000}
	server := &Trace{Hardware: Hardware{Host: "a", CoreCount: 2, HashRate: 1e9, LoopbackRate: 5e9, SyncDuration: time.Millisecond}}
	servers, members := []*Trace{server, server}, []*Trace{server}
	// A round, 20 ms of send window, 3 ms of syncs, 10 ms of delivery and 50 ms of hashing, of which 1 ms overlaps the late parts.
	limit := ComputeLimit(demand, servers, members)
	testutil.RequireEqual(t, "limit on loopback", [2]float64{limit.P50, limit.P99}, [2]float64{552.5, 1047.6})
	// The late parts now take 40 ms, the distances 43 ms and the delivery 400 ms.
	server.Hardware.LinkRate, demand.MemberRoundTrip, demand.ServerRoundTrip = 125e6, 30*time.Millisecond, 2*time.Millisecond
	limit = ComputeLimit(demand, servers, members)
	// 1% of the sums of U(0, 1000) and U(0, 410) exceed 1,410 - sqrt(8,200).
	testutil.RequireEqual(t, "limit on links", [2]float64{limit.P50, limit.P99}, [2]float64{791, 86 + 1319.4})
	testutil.RequireEqual(t, "limit without measured hardware", ComputeLimit(demand, []*Trace{{}}, nil), nil)
}

func TestRecorderSamplesTheProcessAndEveryStage(t *testing.T) {
	trace, recorder := Trace{Hardware: DescribeHardware()}, NewRecorder(testConfiguration)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	testutil.RequireSuccess(t, recorder.Run(ctx, func(sample Sample) error {
		if trace.Samples = append(trace.Samples, sample); len(trace.Samples) > 1 {
			return nil
		}
		// The work is on another thread, and the stages end before the next sample.
		result := make(chan error)
		go func() { result <- trace.Hardware.MeasureSpeeds(t.TempDir()) }()
		defer cancel()
		recorder.ObserveStage(telemetry.StageCollect, 7)
		recorder.ObserveStage(telemetry.StageAudit, 7)
		return <-result
	}))
	last, h := trace.Samples[len(trace.Samples)-1], trace.Hardware
	if len(last.StageEnds) != 2 || last.StageEnds[1].Stage != telemetry.StageAudit || min(h.HashRate, h.LoopbackRate, h.SyncDuration.Seconds()) <= 0 {
		t.Errorf("last sample is %+v on the hardware %+v, expected two stages and all speeds", last, h)
	}
	if c := trace.Measure(time.Time{}, time.Now()); c.CPUSeconds <= 0 || runtime.GOOS == "linux" && (c.SentBytes < trialChunkSize || last.getMachineSeconds() == 0) {
		t.Errorf("counters rose by %+v, expected processor time and loopback traffic", c)
	}
}
