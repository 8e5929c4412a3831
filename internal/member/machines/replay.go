package machines

import (
	"sync/atomic"
	"time"
)

// maxEchoAge exceeds the round trip between two machines, with the intervals of the link.
const maxEchoAge = time.Second

// ReplayFilter recognizes the datagrams that one peer has sent recently. Each datagram has a stamp, which is its sender's
// monotonic time after a random base, and an echo of the receiver's latest stamp. So a machine also does not hear a peer
// that does not hear it. Only one goroutine may call Accept.
type ReplayFilter struct {
	// Base is unpredictable, and differs for each process.
	Base uint64

	echo atomic.Uint64
	// The latest accepted datagram had peerStamp, arrived at acceptTime, and echoed the stamp of echoedTime.
	peerStamp              uint64
	acceptTime, echoedTime time.Duration
}

// GetStamps returns the fields of a datagram that is sent at the monotonic time now.
func (f *ReplayFilter) GetStamps(now time.Duration) (stamp, echo uint64) {
	return f.Base + uint64(now), f.echo.Load()
}

// Accept reports whether an authenticated datagram is recent, and later than every accepted one.
func (f *ReplayFilter) Accept(now time.Duration, stamp, echo uint64) bool {
	age := f.Base + uint64(now) - echo
	echoedTime := now - time.Duration(age)
	isAccepted := age <= uint64(maxEchoAge) && (echoedTime > f.echoedTime || echoedTime == f.echoedTime && int64(stamp-f.peerStamp) > 0)
	if isAccepted {
		f.peerStamp, f.acceptTime, f.echoedTime = stamp, now, echoedTime
	}
	// Two machines that do not hear each other begin with any stamp. A replay must not replace that of a running exchange.
	if isAccepted || f.acceptTime == 0 || now-f.acceptTime > silenceTimeout/2 {
		f.echo.Store(stamp)
	}
	return isAccepted
}
