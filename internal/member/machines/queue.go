// Package machines holds what the two halves of a member share about its other machines: the queues of the
// link's datagrams, and the rule by which a machine succeeds a silent one. It imports neither half.
package machines

import (
	"crypto/subtle"
	"sync/atomic"
)

const (
	// MaxCount is the largest number of machines of one member.
	MaxCount = 3
	// DatagramSize is the capacity of a datagram. With the link's overhead and IPv6, a packet has 1,420 bytes.
	DatagramSize = 1312
	queueLength  = 128
)

// Datagram is empty if Size is 0.
type Datagram struct {
	Size uint16
	Data [DatagramSize]byte
}

// Queue passes datagrams from one writer to one reader, which can be two processes. It holds no pointers.
// Push and Pop run the same instructions whether or not there is a datagram, so the public half may call them.
type Queue struct {
	pushCount, popCount atomic.Uint64
	// The two slots after the ring stand in for it: one takes a refused Push, and one stays empty for Pop.
	slots [queueLength + 2]Datagram
}

// Queues has the queues to and from each other machine.
type Queues struct {
	Outgoing, Incoming [MaxCount]Queue
	// Heartbeat is that of this machine's private half. PeerHeartbeats has one for each recent datagram without FlagFailed.
	Heartbeat      Heartbeat
	PeerHeartbeats [MaxCount]Heartbeat
	Probes         ProbeHistory
}

// GetLength returns the number of queued datagrams.
func (q *Queue) GetLength() int { return int(q.pushCount.Load() - q.popCount.Load()) }

// Push drops datagram if it is empty, or the queue is full.
func (q *Queue) Push(datagram *Datagram) {
	isAccepted := subtle.ConstantTimeLessOrEq(q.GetLength(), queueLength-1) & subtle.ConstantTimeLessOrEq(1, int(datagram.Size))
	q.slots[subtle.ConstantTimeSelect(isAccepted, int(q.pushCount.Load()%queueLength), queueLength)] = *datagram
	q.pushCount.Add(uint64(isAccepted))
}

// Pop overwrites datagram with the oldest one, or with an empty one.
func (q *Queue) Pop(datagram *Datagram) {
	hasDatagram := subtle.ConstantTimeLessOrEq(1, q.GetLength())
	*datagram = q.slots[subtle.ConstantTimeSelect(hasDatagram, int(q.popCount.Load()%queueLength), queueLength+1)]
	q.popCount.Add(uint64(hasDatagram))
}
