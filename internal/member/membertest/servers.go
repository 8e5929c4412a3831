// Package membertest plays all servers of one member on a simulated clock.
package membertest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// recentBlockCount is the number of missing blocks above which a member gets a checkpoint.
const recentBlockCount = 8

// Group is the behavior of one group's servers. The zero value is honest and reachable.
type Group struct {
	// IsSilent drops all frames, and DialErr refuses new connections.
	IsSilent bool
	DialErr  error
	// EditReport, if not nil, changes each report.
	EditReport func(*protocol.Report)
	// Delay holds back each frame to the member. It must not decrease.
	Delay time.Duration
	// WithholdsBlocks makes all reports name height 0, and leaves block requests unanswered.
	WithholdsBlocks bool
}

// Servers certifies a block for each round in which the member submits.
type Servers struct {
	Host   *nodetest.Host
	Ledger *ledgertest.Chain
	Groups [ledger.GroupCount]Group
	// PausedGroups, unless 0, stops the certification of blocks.
	PausedGroups uint8
	// BuildBlock returns the uncertified block of a round.
	BuildBlock func(tip ledger.Tip, round uint64) *ledger.Block
	// WithheldHeight is a block that reaches the member only by catch-up.
	WithheldHeight uint64
	// WithholdsGap answers the requests for blocks below the member's tip with none.
	WithholdsGap bool
	// IgnoresBlockRequests leaves all requests for blocks unanswered.
	IgnoresBlockRequests bool
	// Trace lists the member's dials and frames with their times.
	Trace []string
	// Headers lists the headers of the submissions.
	Headers []protocol.SubmissionHeader

	t         testing.TB
	dialCount int
	delayed   []delayedFrame
}

type delayedFrame struct {
	connection *nodetest.Connection
	kind       node.Kind
	body       []byte
	dueTime    time.Duration
}

// NewServers returns the servers of a new ledger.
func NewServers(t testing.TB) *Servers {
	// The smallest table keeps the shares cheap.
	parameters := ledgertest.GetVectorParameters()
	parameters.ProjectionCount, parameters.CellCount, parameters.WriteCount, parameters.RoundCapacity = 2, 16, 1, 10
	chain := ledgertest.New(ledgertest.Options{Parameters: parameters, MemberCount: 40}).NewChain()
	return &Servers{
		t: t, Ledger: chain, Host: &nodetest.Host{StartTime: chain.Genesis.Configuration.StartTime},
		BuildBlock: func(tip ledger.Tip, round uint64) *ledger.Block { return BuildBlock(tip, round, nil) },
	}
}

// BuildBlock returns a block with two entries. change may be nil.
func BuildBlock(tip ledger.Tip, round uint64, change *ledger.Change) *ledger.Block {
	return ledgertest.BuildBlock(tip, round, ledgertest.NewEntries(fmt.Sprint("round ", round), 2, 100), change)
}

// RunTick calls the member's tick, answers what it sent, and advances the clock to its next one.
func (s *Servers) RunTick(tick func() (time.Duration, error)) {
	s.delayed = slices.DeleteFunc(s.delayed, func(frame delayedFrame) bool {
		isDue := frame.dueTime <= s.Host.Elapsed
		if isDue && !frame.connection.IsClosed {
			testutil.RequireSuccess(s.t, frame.connection.DeliverFrame(frame.kind, frame.body))
		}
		return isDue
	})
	delay := must.Get(tick())
	for index, connection := range s.Host.Dialed {
		group := s.findGroup(connection.Endpoint.Address)
		if index == s.dialCount {
			s.dialCount++
			s.Trace = append(s.Trace, fmt.Sprint(s.Host.Elapsed, " dial ", connection.Endpoint.Address))
			s.answerDial(connection, group)
		}
		for _, frame := range connection.Sent {
			s.Trace = append(s.Trace, fmt.Sprintf("%v %d %d %x %d", s.Host.Elapsed, index, frame.Kind, frame.Prefix, frame.Size()))
			switch {
			case group.IsSilent || connection.IsClosed || (group.WithholdsBlocks || s.IgnoresBlockRequests) && frame.Kind == protocol.KindBlockRequest:
			case frame.Kind == protocol.KindBlockRequest:
				s.answerBlockRequest(connection, frame)
			case frame.Kind == protocol.KindLatePart:
				s.answerSubmission(connection, group, frame)
			}
		}
		connection.Sent = nil
	}
	for _, frame := range s.delayed {
		delay = min(delay, frame.dueTime-s.Host.Elapsed)
	}
	s.Host.Elapsed += max(delay, time.Microsecond)
}

func (s *Servers) findGroup(address string) Group {
	configuration := s.Ledger.Tip.Configuration
	for _, id := range configuration.ListReplicas() {
		if server, _ := configuration.GetServer(id); server.Address == address {
			return s.Groups[id.Group]
		}
	}
	return Group{}
}

func (s *Servers) deliverFrame(connection *nodetest.Connection, kind node.Kind, body []byte) {
	if delay := s.findGroup(connection.Endpoint.Address).Delay; delay > 0 {
		s.delayed = append(s.delayed, delayedFrame{connection, kind, body, s.Host.Elapsed + delay})
		return
	}
	testutil.RequireSuccess(s.t, connection.DeliverFrame(kind, body))
}

func (s *Servers) answerDial(connection *nodetest.Connection, group Group) {
	if group.DialErr != nil {
		connection.Close()
		connection.Handler.HandleClose(group.DialErr)
	} else if !group.IsSilent {
		for _, isConfirmed := range []bool{false, true} {
			welcome := protocol.Welcome{SendTime: s.Host.WallTime().UnixNano(), Height: s.Ledger.Tip.Height, IsConfirmed: isConfirmed}
			s.deliverFrame(connection, protocol.KindWelcome, protocol.EncodeHeader(welcome))
		}
		s.sendKeys(connection)
	}
}

// sendKeys announces the keys of Ledger.ListSessionKeys for the coming rounds.
func (s *Servers) sendKeys(connection *nodetest.Connection) {
	configuration := s.Ledger.Tip.Configuration
	self, _ := configuration.FindServer(connection.Endpoint.RemoteKey)
	keys := protocol.MemberKeys{ConfigurationSequence: configuration.Sequence, FirstRound: configuration.RoundAt(s.Host.WallTime())}
	for offset := range uint64(protocol.MemberKeyCount) {
		keys.Keys[offset].PublicKey = s.Ledger.ListSessionKeys(keys.FirstRound + offset)[self.Group]
	}
	s.deliverFrame(connection, protocol.KindSessionKeys, keys.Encode())
}

func (s *Servers) answerBlockRequest(connection *nodetest.Connection, frame node.Frame) {
	var request protocol.BlockRequest
	testutil.RequireSuccess(s.t, codec.Unmarshal(frame.Body, &request))
	s.Trace = append(s.Trace, fmt.Sprintf("%+v", request))
	response := protocol.BlockResponse{Height: s.Ledger.Tip.Height}
	blocks := s.Ledger.Blocks[min(request.FromHeight-1, response.Height):]
	if request.RequiresCheckpoint || request.AllowsCheckpoint && len(blocks) > recentBlockCount {
		response.Checkpoint, blocks = s.Ledger.GetCheckpoint(response.Height), nil
	} else if request.MaxCount > 0 && s.WithholdsGap {
		blocks = nil
	}
	for _, block := range blocks[:min(len(blocks), cmp.Or(int(request.MaxCount), len(blocks)))] {
		response.Blocks = append(response.Blocks, must.Get(block.MarshalBinary()))
	}
	s.deliverFrame(connection, protocol.KindBlockResponse, codec.Marshal(&response))
}

func (s *Servers) answerSubmission(connection *nodetest.Connection, group Group, frame node.Frame) {
	header, _, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
	testutil.RequireSuccess(s.t, err)
	s.Headers = append(s.Headers, header)
	now := s.Host.WallTime().UnixNano()
	report := protocol.Report{SendTime: now, ArrivalTime: now, SubmissionRound: header.Round, Round: header.Round, PausedGroups: s.PausedGroups}
	var announcement, stripe []byte
	if s.PausedGroups == 0 {
		block := s.CertifyRound(header.Round)
		report.Outcome = protocol.OutcomeAccepted
		announcement, stripe = protocoltest.EncodeDelivery(block, header.Stripe)
		if block.Header.Height == s.WithheldHeight {
			announcement, stripe = protocoltest.EncodeDelivery(block, delivery.Stripe{})
		}
	}
	report.Height = s.Ledger.Tip.Height
	if self, _ := s.Ledger.Tip.Configuration.FindServer(connection.Endpoint.RemoteKey); s.PausedGroups != 0 {
		report.Ejected.Add(self)
	}
	if group.WithholdsBlocks {
		report.Height, announcement, stripe = 0, nil, nil
	}
	if group.EditReport != nil {
		group.EditReport(&report)
	}
	s.deliverFrame(connection, protocol.KindSummary, append(protocol.EncodeHeader(report), announcement...))
	if stripe != nil {
		s.deliverFrame(connection, protocol.KindStripe, stripe)
	}
	s.sendKeys(connection)
}

// CertifyRound appends the block of round, unless the tip's round is as high. It returns the last block.
func (s *Servers) CertifyRound(round uint64) *ledger.Block {
	if tip := s.Ledger.Tip; round > tip.Round {
		s.Ledger.CommitBlock(s.BuildBlock(tip, round))
	}
	return s.Ledger.Blocks[s.Ledger.Tip.Height-1]
}
