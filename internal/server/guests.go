package server

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/witness"
)

// A guest is a connection whose key the server does not know. A replica that was restored from a
// backup accepts guests until rounds resume, because members with later keys may be the only
// witnesses. A guest can only present certificates and upload certified blocks.

const (
	maxGuestCount = 256
	// guestRounds is the lifetime of a guest, which outlasts the queries that a member holds from earlier connections.
	guestRounds = 32
)

func (s *Server) canAcceptGuest() bool {
	return s.acceptsGuests.Load() && s.guestCount.Load() < maxGuestCount
}

// maintainGuests runs once per heartbeat. A member answers the welcome with its proof.
func (s *Server) maintainGuests(now time.Duration) {
	if s.guestCount.Load() == 0 {
		return
	}
	lifetime := guestRounds * max(s.tip.Configuration.Parameters.RoundDuration, time.Second)
	for _, in := range s.inbound.list(func(in *inbound) bool { return in.guest != nil }) {
		switch g := in.guest; {
		case !s.acceptsGuests.Load() || now-g.openTime > lifetime || g.sequence != s.tip.Configuration.Sequence:
			in.connection.Close()
		case s.isServing && !g.isWelcomed:
			g.isWelcomed = true
			in.connection.Send(node.Frame{Kind: protocol.KindWelcome, Body: protocol.EncodeHeader(protocol.Welcome{SendTime: s.clock.Now().UnixNano(), Height: s.tip.Height})})
		}
	}
}

type guest struct {
	// openTime is monotonic, and sequence is that of the server's configuration then.
	openTime time.Duration
	sequence uint64
	// The server's mutex guards isWelcomed.
	isWelcomed bool
}

// getGuestFrameLimit takes shares only during restoration, so that the connection lasts for an upload.
func (in *inbound) getGuestFrameLimit(kind node.Kind) int {
	switch {
	case kind == witness.KindProof:
		return witness.MaxEvidenceSize
	case kind == witness.KindUpload && in.uploadCredit.Load() > 0:
		return witness.MaxUploadFrameSize
	case protocol.IsSharePart(kind) && in.server.GetStatus().IsRestoring:
		return maxPartSize
	}
	return -1
}

// answerGuest discards a part of a share. A late part gets a report without an outcome, so that the member stays connected.
func (in *inbound) answerGuest(kind node.Kind, frame []byte) error {
	header, part, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame)
	clear(part)
	if err == nil && kind == protocol.KindLatePart {
		now := in.server.clock.Now().UnixNano()
		report := protocol.Report{SendTime: now, ArrivalTime: now, SubmissionRound: header.Round, Height: in.server.GetStatus().Tip.Height}
		in.connection.Send(node.Frame{Kind: protocol.KindSummary, Prefix: protocol.EncodeHeader(report)})
	}
	return err
}
