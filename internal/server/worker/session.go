package worker

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// duplicateRounds is how long a process counts as running after its latest submission.
const duplicateRounds = 4

// Session is one connection of a member. The worker's mutex guards its fields.
type Session struct {
	worker     *Worker
	connection node.Connection
	member     uint32
	key        ledger.PublicKey
	// index is the session's position in worker.sessions.
	index int
	// openTime and shareTime, the arrival of the latest share, are monotonic.
	openTime, shareTime time.Duration
	// batch is the latest one sent here. Only methods of Worker use it, without the mutex.
	batch *earlyBatch
	// resentHeight is the highest block that takeResends has sent.
	resentHeight uint64

	// The fields below describe the latest submission. arrivalRound is header.Round
	// limited to the rounds that were current or open at arrivalTime.
	header       protocol.SubmissionHeader
	arrivalTime  time.Time
	arrivalRound uint64
	isUnanswered bool
	isDuplicate  bool
}

// OpenSession registers a connection that proved the key of member.
func (w *Worker) OpenSession(member uint32, key ledger.PublicKey, connection node.Connection) *Session {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	session := &Session{worker: w, connection: connection, member: member, key: key, index: len(w.sessions), openTime: w.options.Host.Now()}
	w.sessions, w.unconfirmedSessions = append(w.sessions, session), append(w.unconfirmedSessions, session)
	if w.identity != nil {
		w.sendWelcome(session, w.height, false)
	}
	return session
}

// ConfirmHeight sends the second welcome to the sessions that opened before
// confirmationTime, a monotonic time at which no block above height was certified.
func (w *Worker) ConfirmHeight(height uint64, confirmationTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.unconfirmedSessions) > 0 && w.unconfirmedSessions[0].openTime < confirmationTime {
		w.sendWelcome(w.unconfirmedSessions[0], height, true)
		w.unconfirmedSessions[0], w.unconfirmedSessions = nil, w.unconfirmedSessions[1:]
	}
}

func (w *Worker) sendWelcome(session *Session, height uint64, isConfirmed bool) {
	welcome := protocol.Welcome{SendTime: w.options.Clock.Now().UnixNano(), Height: height, IsConfirmed: isConfirmed}
	session.connection.Send(node.Frame{Kind: protocol.KindWelcome, Body: protocol.EncodeHeader(welcome)})
}

// Close removes the session after its connection has ended.
func (s *Session) Close() {
	w := s.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.setArrivalRound(0)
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

func (s *Session) setArrivalRound(round uint64) {
	counts := s.worker.sessionCounts
	if counts[s.arrivalRound]--; counts[s.arrivalRound] <= 0 {
		delete(counts, s.arrivalRound)
	}
	if s.arrivalRound = round; round != 0 {
		counts[round]++
	}
}

// claimMember reports whether the session's latest submission speaks for its member. Of two
// processes with one key, the one that submitted here first keeps that right while it runs.
func (s *Session) claimMember() bool {
	holder := s.worker.submitters[s.member]
	s.isDuplicate = holder != nil && holder.header.Incarnation != s.header.Incarnation &&
		holder.shareTime > s.openTime && holder.arrivalRound+duplicateRounds >= s.arrivalRound
	if !s.isDuplicate && s.header.ConfigurationSequence != protocol.ProbeSequence {
		s.worker.submitters[s.member], s.shareTime = s, s.worker.options.Host.Now()
	}
	return !s.isDuplicate
}

// GetSubmissionLimit returns the largest valid size of a submission frame.
func (s *Session) GetSubmissionLimit() int {
	s.worker.mutex.Lock()
	defer s.worker.mutex.Unlock()
	return protocol.SubmissionHeaderSize + s.worker.maxShareSize
}

// HandleSubmission takes ownership of a submission frame and audits and
// accumulates its share if the round is open. An error means that the connection
// must be closed.
func (s *Session) HandleSubmission(frame []byte) error {
	target, submission, err := s.admitSubmission(frame)
	if target == nil {
		node.ReleaseBuffer(frame)
		return err
	}
	target.add(submission, frame)
	return nil
}

// admitSubmission records the arrival of frame. It returns no collection if the
// share is early, late, repeated, or made for another configuration.
func (s *Session) admitSubmission(frame []byte) (*collection, *dpf.Submission, error) {
	header, share, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame)
	if err != nil {
		return nil, nil, err
	}
	w := s.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.identity == nil {
		return nil, nil, fmt.Errorf("member %d submitted before the welcome frame", s.member)
	}
	configuration := w.identity.Configuration
	if member := configuration.Members[s.member]; member.Revoked || member.PublicKey != s.key {
		return nil, nil, fmt.Errorf("key %s of member %d is no longer in the roster", s.key, s.member)
	}
	now := w.options.Clock.Now()
	openRound := protocol.GetOpenRound(configuration, now)
	isNewMember := s.arrivalRound+1 < openRound
	s.header, s.arrivalTime, s.isUnanswered = header, now, true
	s.setArrivalRound(min(openRound, max(header.Round, configuration.RoundAt(now))))

	if !s.claimMember() {
		return nil, nil, nil
	}
	if header.Round == w.closedRound {
		w.lateRound = header.Round
	}
	if header.Round <= w.closedRound || header.Round != s.arrivalRound || header.ConfigurationSequence != configuration.Sequence {
		return nil, nil, nil
	}
	if expected := w.pool.geometry.ShareSize(); len(share) != expected {
		return nil, nil, fmt.Errorf("share of member %d has %d bytes, expected %d", s.member, len(share), expected)
	}
	r := w.getRound(header.Round)
	if _, isRepeated := r.outcomes[s.member]; isRepeated {
		return nil, nil, nil
	}
	r.outcomes[s.member] = protocol.BlameGroup(w.identity.Self.Group)
	r.heights[s.member], r.arrivalTime = header.Height, now
	if isNewMember {
		r.newMemberTime = now
	}
	limits, _ := w.schedule.Get(header.Round)
	r.collection.addCalls.Add(1)
	return r.collection, &dpf.Submission{
		Context:   dpf.Context{LedgerID: w.identity.LedgerID, ConfigurationHash: configuration.Hash(), Round: header.Round, Member: s.member},
		Share:     share,
		Allowance: int(limits.Allowance),
	}, nil
}
