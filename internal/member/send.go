package member

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// preparedRound is a submission that waits for its send instant.
type preparedRound struct {
	header protocol.SubmissionHeader
	shares [ledger.GroupCount][]byte
	// sendTime is monotonic.
	sendTime time.Duration
}

var cellPool = sync.Pool{New: func() any { return new([ledger.MaxWriteCount]dpf.Cell) }}

// prepareRound takes the round's cells from the mailbox and splits them into
// shares. It is the only code of the public half that sees cells, and its work
// does not depend on them. If hasShares is false, the result is a probe, which has zeros instead.
func (m *Member) prepareRound(state *chainState, round uint64, memberIndex uint32, hasShares bool) (*preparedRound, error) {
	configuration, random := state.tip.Configuration, m.options.Random
	var fraction uint32
	if err := binary.Read(random, binary.BigEndian, &fraction); err != nil {
		return nil, fmt.Errorf("draw the send instant of round %d: %w", round, err)
	}
	sendOffset := time.Duration(float64(configuration.Parameters.SendWindow) * float64(fraction) / (1 << 32))
	prepared := &preparedRound{
		header:   protocol.SubmissionHeader{Round: round, ConfigurationSequence: configuration.Sequence},
		sendTime: m.options.Host.Now() + configuration.RoundStart(round).Sub(m.clock.Now()) + sendOffset,
	}
	geometry := table.NewGeometry(configuration.Parameters)
	for group := range prepared.shares {
		prepared.shares[group] = node.AcquireBuffer(geometry.ShareSize())
	}
	if !hasShares {
		// Workers answer a probe, so the member still gets time reports and notices a dead connection.
		prepared.header.ConfigurationSequence = protocol.ProbeSequence
		return prepared, nil
	}

	buffer := cellPool.Get().(*[ledger.MaxWriteCount]dpf.Cell)
	defer cellPool.Put(buffer)
	cells := buffer[:state.getAdmission(round).Allowance]
	defer clear(cells)
	// A round beyond the attempt window has no cells. Take would close all earlier
	// rounds, to which ledger time can return.
	if writer.IsInAttemptWindow(state.tip, round) {
		m.sender.mailbox.Take(round, configuration.Hash(), cells)
		m.sender.takenRound = round
	}

	points, err := table.PlacePoints(geometry, cells, random)
	if err != nil {
		return nil, fmt.Errorf("place the points of round %d: %w", round, err)
	}
	defer table.ReleasePoints(points)
	context := dpf.Context{LedgerID: state.tip.LedgerID, ConfigurationHash: configuration.Hash(), Round: round, Member: memberIndex}
	if err := dpf.Generate(geometry, context, points, random, prepared.shares); err != nil {
		return nil, fmt.Errorf("generate the shares of round %d: %w", round, err)
	}
	return prepared, nil
}
