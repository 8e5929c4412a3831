package public

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
	shares "meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// roundShares is the submission for one round, from its early part to its late part.
type roundShares struct {
	header protocol.SubmissionHeader
	// prepared is nil in a probe, whose parts are zeros.
	prepared *shares.Prepared
	// wallLead was the wall time minus the monotonic time when the early parts were made.
	wallLead time.Duration
	// lateParts are nil until the round's attempts are taken.
	earlyParts, lateParts [ledger.GroupCount][]byte
	// earlyConnections[g] has been sent earlyParts[g].
	earlyConnections [ledger.GroupCount]*connection
	uploadBytes      int
}

func (r *roundShares) erase() {
	if r != nil && r.prepared != nil {
		r.prepared.Erase()
	}
}

// prepareShares makes n.sender.shares hold the early parts for round. It keeps those that
// it has made before, unless the machine may have been restored from a snapshot since: two
// late parts for one early part would reveal the writes.
func (n *Node) prepareShares(state *chainState, round uint64, isProbe bool) error {
	configuration, now := state.tip.Configuration, readInstant(n.options.Host)
	header := protocol.SubmissionHeader{Round: round, ConfigurationSequence: configuration.Sequence, IsUpgradeStaged: n.isUpgradeStaged.Load()}
	if isProbe {
		header.ConfigurationSequence = protocol.ProbeSequence
	}
	n.sender.selectShares(round)
	previous, wallLead := n.sender.shares, now.wall-now.monotonic
	if previous != nil && previous.header.Round == round && previous.header.ConfigurationSequence == header.ConfigurationSequence &&
		(wallLead-previous.wallLead).Abs() < configuration.Parameters.RoundDuration/4 {
		return nil
	}
	previous.erase()
	header.Incarnation = n.selectIncarnation(state, round, isProbe)
	next, member := &roundShares{header: header, wallLead: wallLead}, state.identity.index
	n.sender.shares = next
	context := shares.Round{LedgerID: state.tip.LedgerID, Configuration: configuration, Number: round}
	if isProbe {
		// Workers answer a probe, so the member still gets time reports and notices a dead connection.
		next.earlyParts = newZeroParts(shares.GetEarlySize(configuration.Parameters))
		return nil
	}
	entropy := ledger.ComputeHash("share-entropy", state.identity.key.Seed(), binary.BigEndian.AppendUint64(nil, uint64(now.wall)), state.tip.Hash[:])
	allowance := n.links.headers.getHeaders(state).getAdmission(round, configuration.Parameters).Allowance
	var err error
	next.prepared, err = shares.Prepare(context, member, int(allowance), entropy[:], n.options.Random)
	if err != nil {
		return fmt.Errorf("generate the early parts of round %d: %w", round, err)
	}
	next.earlyParts = next.prepared.GetEarlyParts()
	return nil
}

// selectShares makes s.shares those of round if they were deferred, and defers those of a later round.
func (s *sender) selectShares(round uint64) {
	if s.deferredShares != nil && s.deferredShares.header.Round == round || s.shares != nil && s.shares.header.Round > round {
		s.shares, s.deferredShares = s.deferredShares, s.shares
	}
	if s.deferredShares != nil && s.deferredShares.header.Round <= round {
		s.deferredShares.erase()
		s.deferredShares = nil
	}
}

func newZeroParts(size int) [ledger.GroupCount][]byte {
	zeros := make([]byte, size)
	return [ledger.GroupCount][]byte{zeros, zeros, zeros}
}

var ciphertextPool = sync.Pool{New: func() any { return new(mailbox.Ciphertexts) }}

// finishShares takes the round's ciphertexts from the mailbox and makes the late parts. It
// is the only code of the public half that sees them, and its work does not depend on them.
func (n *Node) finishShares(state *chainState) (err error) {
	r, configuration := n.sender.shares, state.tip.Configuration
	r.header.Height = state.tip.Height
	if r.prepared == nil {
		r.lateParts = newZeroParts(shares.GetLateSize(configuration.Parameters))
		return nil
	}
	ciphertexts, count := ciphertextPool.Get().(*mailbox.Ciphertexts), 0
	defer ciphertextPool.Put(ciphertexts)
	defer clear(ciphertexts[:])
	keys := n.selectFinalDigest(state.tip, r.header.Round)
	r.header.IsMuted = n.isWriterMuted(state, r.header.Round)
	// A round beyond the attempt window has no attempts. Take would close all earlier
	// rounds, to which ledger time can return.
	latest := n.links.headers.getHeaders(state).latest[0]
	if (&mailbox.View{Tip: state.tip, HeaderRound: latest.round, NamedRounds: latest.namedRounds}).IsInAttemptWindow(r.header.Round) {
		count = n.options.Mailbox.Take(r.header.Round, keys, r.prepared.GetAllowance(), ciphertexts)
		n.sender.takenRound = r.header.Round
	}
	r.lateParts, err = r.prepared.Finish(keys, ciphertexts[:], count)
	if err != nil {
		return fmt.Errorf("generate the late parts of round %d: %w", r.header.Round, err)
	}
	return nil
}
