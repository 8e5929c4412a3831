package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Session is one connection of a member. The worker's mutex guards its fields.
type Session struct {
	worker     *Worker
	connection node.Connection
	member     uint32
	key        ledger.PublicKey
	// index is the session's position in worker.sessions.
	index int
	// openTime is monotonic.
	openTime time.Duration
	// roundTrip is 0 until the session first gets a block.
	roundTrip time.Duration
	// process sent the latest share.
	process memberProcess
	// queuedStripes are the latest stripes for this session.
	queuedStripes []queuedStripe
	// delayCount is the length of the current run of delays, the latest at delayHeight.
	delayCount  int
	delayHeight uint64
	// preferenceRank is 0 if this worker is the member's first choice.
	preferenceRank int
	// isLatePartDue belongs to the caller of HandleFrame, and needs no mutex.
	isLatePartDue bool
	reportedShift uint8
	frameTime time.Time
	// countedRound is the latest round whose quorum counts a late part of this session.
	countedRound uint64
	// announcedHeight is the highest block that the session has been sent, and resentHeight the highest from resendBlocks.
	announcedHeight, resentHeight uint64

	// The fields below describe the latest late part. arrivalRound is header.Round
	// limited to the rounds that were current or open at arrivalTime, which is arrivalOffset after its start.
	header        protocol.SubmissionHeader
	arrivalTime   time.Time
	arrivalOffset time.Duration
	arrivalRound  uint64
	isUnanswered  bool
	isDuplicate   bool
}

// OpenSession registers a connection that proved the key of member.
func (w *Worker) OpenSession(member uint32, key ledger.PublicKey, connection node.Connection) *Session {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	session := &Session{worker: w, connection: connection, member: member, key: key, index: len(w.sessions), openTime: w.options.Host.Now()}
	w.sessions, w.unconfirmedSessions = append(w.sessions, session), append(w.unconfirmedSessions, session)
	if w.identity != nil {
		session.updatePreference()
		w.sendWelcome(session, w.height, false)
	}
	return session
}

// ConfirmHeight sends the second welcome to the sessions that opened before
// confirmationTime, a monotonic time at which no block above height was certified.
func (w *Worker) ConfirmHeight(height uint64, confirmationTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unconfirmedSessions = slices.DeleteFunc(w.unconfirmedSessions, func(session *Session) bool {
		if session.openTime >= confirmationTime {
			return false
		}
		w.sendWelcome(session, height, true)
		return true
	})
}

func (w *Worker) sendWelcome(session *Session, height uint64, isConfirmed bool) {
	welcome := protocol.Welcome{SendTime: w.options.Clock.Now().UnixNano(), Height: height, IsConfirmed: isConfirmed}
	session.connection.Send(node.Frame{Kind: protocol.KindWelcome, Body: protocol.EncodeHeader(welcome)})
	if !isConfirmed {
		session.sendKeys()
	}
}

// Close removes the session after its connection has ended.
func (s *Session) Close() {
	w := s.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.submitters[s.member] == s {
		delete(w.submitters, s.member)
	}
	w.unconfirmedSessions = slices.DeleteFunc(w.unconfirmedSessions, func(other *Session) bool { return other == s })
	lastIndex := len(w.sessions) - 1
	w.sessions[s.index] = w.sessions[lastIndex]
	w.sessions[s.index].index = s.index
	w.sessions[lastIndex] = nil
	w.sessions = w.sessions[:lastIndex]
}

func (s *Session) updatePreference() {
	self := s.worker.identity.Self
	order := protocol.OrderServers(s.member, s.worker.identity.Configuration, self.Group)
	s.preferenceRank = slices.Index(order, int(self.Index))
}
