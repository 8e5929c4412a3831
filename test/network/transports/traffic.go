//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// The traffic of one member and round at the world load.
const (
	roundDuration = time.Second
	blockSize     = 635_001
	// The late part has 32 cells for one group. The early part of the next round follows it.
	latePartSize, earlyPartSize = 44_000, 89_000
	// A message that has not arrived after deadline is lost.
	deadline = 3 * time.Second
	// warmUpRoundCount rounds precede the measured ones.
	warmUpRoundCount = 10
)

// content is what all messages carry after their first four bytes, which are their round.
var content = func() []byte {
	data := make([]byte, blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // ChaCha8.Read never fails.
	return data
}()

func generateMessage(round, size int) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(round)), content[4:size]...)
}

// schedule spreads the members evenly over a round, so that the emulator sees no burst of all of them.
type schedule struct {
	StartTime               time.Time
	MemberCount, RoundCount int // with the warm-up
}

func (s schedule) getUploadTime(member, round int) time.Time {
	return s.StartTime.Add(time.Duration(round)*roundDuration + time.Duration(member)*roundDuration/time.Duration(s.MemberCount))
}

func (s schedule) getBlockTime(member, round int) time.Time {
	return s.getUploadTime(member, round).Add(roundDuration / 2)
}

func (s schedule) getEndTime() time.Time { return s.getUploadTime(0, s.RoundCount+2).Add(deadline) }

// runRounds calls send for every member and round at the time that getTime gives.
func (s schedule) runRounds(ctx context.Context, getTime func(member, round int) time.Time, send func(member, round int) error) error {
	for round := range s.RoundCount {
		for member := range s.MemberCount {
			if err := devnet.SleepUntil(ctx, getTime(member, round)); err != nil {
				return err
			}
			if err := send(member, round); err != nil {
				return err
			}
		}
	}
	return nil
}

// arrivalLog times the deliveries, each of which is a member's messages of one round.
type arrivalLog struct {
	schedule     schedule
	deliverySize int
	getSendTime  func(member, round int) time.Time

	mutex         sync.Mutex
	receivedSizes map[[2]int]int
	// delays is indexed by round and member. It is 0 for an incomplete delivery.
	delays  [][]time.Duration
	failure error
}

func newArrivalLog(s schedule, deliverySize int, getSendTime func(member, round int) time.Time) *arrivalLog {
	l := &arrivalLog{schedule: s, deliverySize: deliverySize, getSendTime: getSendTime, receivedSizes: make(map[[2]int]int)}
	for range s.RoundCount + 1 {
		l.delays = append(l.delays, make([]time.Duration, s.MemberCount))
	}
	return l
}

func newUploadLog(s schedule) *arrivalLog {
	return newArrivalLog(s, ledger.GroupCount*(earlyPartSize+latePartSize), s.getUploadTime)
}

// recordMessage checks and counts a message to or from member.
func (l *arrivalLog) recordMessage(member int, message []byte) {
	round, isIntact := int(binary.BigEndian.Uint32(message)), bytes.Equal(message[4:], content[4:len(message)])
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := [2]int{member, round}
	switch l.receivedSizes[key] += len(message); {
	case !isIntact || round > l.schedule.RoundCount || l.receivedSizes[key] > l.deliverySize:
		l.failure = fmt.Errorf("a message of member %d in round %d is altered or repeated", member, round)
	case l.receivedSizes[key] == l.deliverySize:
		l.delays[round][member] = time.Since(l.getSendTime(member, round))
	}
}

// getDelays returns the measured rounds.
func (l *arrivalLog) getDelays() ([][]time.Duration, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var delays [][]time.Duration
	for _, round := range l.delays[warmUpRoundCount:l.schedule.RoundCount] {
		delays = append(delays, append([]time.Duration{}, round...))
	}
	return delays, l.failure
}
