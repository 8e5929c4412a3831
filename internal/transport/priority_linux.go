package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// interactivePriority is TC_PRIO_INTERACTIVE, the highest value that needs no privilege. The queueing
// disciplines pfifo_fast, prio and fq send such packets first.
const interactivePriority = 6

func setUrgentOptions(network, address string, raw syscall.RawConn) error {
	return errors.Join(setOption(raw, "SO_PRIORITY", unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority), setUserTimeout(network, address, raw))
}
