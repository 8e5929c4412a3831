//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/network/emulator"
)

const (
	// In scenarioLossBursts, a path drops everything for 0.5% of the time.
	lossBurstDuration, meanLossBurstInterval = 20 * time.Millisecond, 4 * time.Second
	// In scenarioCongestion, the server's link is limited for the first
	// congestedRoundCount measured rounds. The figures leave out the first settlingRoundCount.
	congestedRoundCount, settlingRoundCount = 30, 5
	competitorPort                          = serverPort + 1
)

func injectLossBursts(ctx context.Context, h *emulator.Host, seed uint64, endTime time.Time) (err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	for burstTime := time.Now(); err == nil; h.IsCutOff.Store(false) {
		if burstTime = burstTime.Add(time.Duration(random.ExpFloat64() * float64(meanLossBurstInterval))); burstTime.After(endTime) {
			break
		}
		err = devnet.SleepUntil(ctx, burstTime)
		h.IsCutOff.Store(true)
		time.Sleep(lossBurstDuration)
	}
	return err
}

// congestionFigures are fractions of the bottleneck's capacity, except the first.
type congestionFigures struct {
	// dropped is the part of the offered bytes that the bottleneck's queue dropped.
	dropped float64
	// competitor is the throughput of one CUBIC download to a near host.
	used, competitor float64
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

func selectCubic(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
	return errors.Join(controlErr, err)
}

// startCompetitor sends from the server's host to the near host as fast as CUBIC can, until ctx ends.
func (e *experiment) startCompetitor(ctx context.Context) (*byteCounter, error) {
	var listener net.Listener
	address := netip.AddrPortFrom(e.nearHost.Address, competitorPort).String()
	if err := e.nearHost.RunInside(func() (err error) { listener, err = net.Listen("tcp4", address); return err }); err != nil {
		return nil, err
	}
	defer listener.Close()
	sender, err := dialInside(ctx, e.serverHost, address, selectCubic)
	if err != nil {
		return nil, err
	}
	receiver, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { receiver.Close() })
	counter := new(byteCounter)
	go func() { _, _ = io.Copy(counter, receiver) }()
	go func() {
		for err := error(nil); err == nil; {
			_, err = sender.Write(content)
		}
	}()
	return counter, nil
}

func (e *experiment) injectCongestion(ctx context.Context) (*congestionFigures, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waitForRound := func(round int) error {
		return devnet.SleepUntil(ctx, e.schedule.getUploadTime(0, warmUpRoundCount+round))
	}
	if err := waitForRound(0); err != nil {
		return nil, err
	}
	link, rate := &e.serverHost.Egress, e.capacityFraction*float64(e.memberCount*blockSize)/roundDuration.Seconds()
	setLinkRate(link, rate)
	defer setLinkRate(link, 0)
	competitor, err := e.startCompetitor(ctx)
	if err := errors.Join(err, waitForRound(settlingRoundCount)); err != nil {
		return nil, err
	}
	initial, initialCompetitor := link.GetCounters(), competitor.Load()
	err = waitForRound(congestedRoundCount)
	counters, capacity := link.GetCounters().Subtract(initial), rate*(congestedRoundCount-settlingRoundCount)*roundDuration.Seconds()
	return &congestionFigures{
		dropped: float64(counters.DroppedBytes) / float64(counters.DroppedBytes+counters.SentBytes),
		used:    float64(counters.SentBytes) / capacity, competitor: float64(competitor.Load()-initialCompetitor) / capacity,
	}, err
}
