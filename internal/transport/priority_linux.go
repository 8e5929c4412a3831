package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// interactivePriority is TC_PRIO_INTERACTIVE, the highest value that needs no privilege. The queueing
// disciplines pfifo_fast, prio and fq send such packets first.
const interactivePriority = 6

// minRetransmitTimeout replaces Linux's 200 ms, for which a whole round would wait after the loss of a message's
// last segment. It exceeds the 40 ms for which a receiver may hold an acknowledgment.
const minRetransmitTimeout = 50 * time.Millisecond

func setUrgentOptions(network, address string, raw syscall.RawConn) error {
	// Linux before 6.15 lacks the option, and keeps its default.
	_ = setOption(raw, "TCP_RTO_MIN_US", unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmitTimeout.Microseconds()))
	return errors.Join(setOption(raw, "SO_PRIORITY", unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority), setUserTimeout(network, address, raw))
}
