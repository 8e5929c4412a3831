package public

import "time"

// maxDelayedBytes is the size of a last segment whose acknowledgment the peer may delay.
const maxDelayedBytes = 1500

// On a long path with loss, the congestion window of one connection is often too small for a submission
// per round. The member then opens a spare connection to the same worker, and exchanges the two
// whenever a late part finds a backlog. All of this follows from the worker's acknowledgments.

func (c *connection) hasPendingBytes() bool { return c.getSendState().PendingBytes > maxDelayedBytes }

// recordBacklog precedes a late part on a lossy path.
func (w *workerRecord) recordBacklog() { w.hasBacklog = w.connection.hasPendingBytes() }

// exchangeConnections precedes an early part.
func (w *workerRecord) exchangeConnections() {
	if spare := w.spare; w.hasBacklog && spare != nil && spare.isWelcomed && !spare.isOverdue && !spare.hasPendingBytes() {
		w.connection, w.spare, w.hasBacklog = spare, w.connection, false
	}
}

func (w *workerRecord) closeSpare() {
	if w.spare != nil {
		w.spare.Close()
	}
	w.spare, w.hasBacklog = nil, false
}

// replaceSpare keeps a spare connection only to the active one of workers, and from its first backlog.
func replaceSpare(workers []*workerRecord, now time.Duration, dial func(*workerRecord) *connection) {
	active := selectActive(workers, now)
	for _, w := range workers {
		if w != active {
			w.closeSpare()
		} else if w.hasBacklog && w.spare == nil {
			w.spare = dial(w)
		}
	}
}
