package public

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/member/mailbox"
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

// roundBuffer holds one round's attempts between the mailbox and the shares.
type roundBuffer struct {
	ciphertexts mailbox.Ciphertexts
	cells       [ledger.MaxWriteCount]dpf.Cell
}

var roundBufferPool = sync.Pool{New: func() any { return new(roundBuffer) }}

// encodeCells returns allowance cells, of which the first count hold ciphertexts and the
// others zeros. Its work does not depend on count.
func (b *roundBuffer) encodeCells(context table.Context, allowance, count int) []dpf.Cell {
	for index := range allowance {
		cell := table.EncodeCell(context, b.ciphertexts[index][:])
		subtle.ConstantTimeCopy(subtle.ConstantTimeLessOrEq(index+1, count), b.cells[index][:], cell[:])
	}
	return b.cells[:allowance]
}

func (b *roundBuffer) release() {
	*b = roundBuffer{}
	roundBufferPool.Put(b)
}

// prepareRound takes the round's ciphertexts from the mailbox and splits them into
// shares. It is the only code of the public half that sees them, and its work does not
// depend on them. If hasShares is false, the result is a probe, which has zeros instead.
func (n *Node) prepareRound(state *chainState, round uint64, hasShares bool) (*preparedRound, error) {
	configuration, random := state.tip.Configuration, n.options.Random
	var fraction uint32
	if err := binary.Read(random, binary.BigEndian, &fraction); err != nil {
		return nil, fmt.Errorf("draw the send instant of round %d: %w", round, err)
	}
	sendOffset := time.Duration(float64(configuration.Parameters.SendWindow) * float64(fraction) / (1 << 32))
	prepared := &preparedRound{
		header:   protocol.SubmissionHeader{Round: round, ConfigurationSequence: configuration.Sequence, Height: state.tip.Height, Incarnation: n.sender.incarnation},
		sendTime: n.options.Host.Now() + configuration.RoundStart(round).Sub(n.clock.Now()) + sendOffset,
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

	buffer := roundBufferPool.Get().(*roundBuffer)
	defer buffer.release()
	allowance, count := int(state.getAdmission(round).Allowance), 0
	// A round beyond the attempt window has no attempts. Take would close all earlier
	// rounds, to which ledger time can return.
	if (&mailbox.View{Tip: state.tip}).IsInAttemptWindow(round) {
		count = n.options.Mailbox.Take(round, configuration.Hash(), allowance, &buffer.ciphertexts)
		n.sender.takenRound = round
	}
	cells := buffer.encodeCells(table.Context{Geometry: geometry, LedgerID: state.tip.LedgerID, Round: round}, allowance, count)

	points, err := table.PlacePoints(geometry, cells, random)
	if err != nil {
		return nil, fmt.Errorf("place the points of round %d: %w", round, err)
	}
	defer table.ReleasePoints(points)
	context := dpf.Context{LedgerID: state.tip.LedgerID, ConfigurationHash: configuration.Hash(), Round: round, Member: state.identity.index}
	if err := dpf.Generate(geometry, context, points, random, prepared.shares); err != nil {
		return nil, fmt.Errorf("generate the shares of round %d: %w", round, err)
	}
	return prepared, nil
}

// sendShares sends each group its share and takes ownership of the buffers.
func (l *links) sendShares(header protocol.SubmissionHeader, shares [ledger.GroupCount][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.host.Now()
	sent := submission{
		RoundTraffic: RoundTraffic{Round: header.Round}, sendTime: readInstant(l.host),
		workers: l.pool.selectActiveWorkers(now), sequence: header.ConfigurationSequence,
	}
	payloadGroup := l.payload.selectGroup(&l.pool, sent.workers, now)
	for group, w := range sent.workers {
		if w == nil {
			node.ReleaseBuffer(shares[group])
			continue
		}
		header.NeedsPayload, header.ResendHeight = group == payloadGroup, 0
		if header.NeedsPayload && w.connection != l.payload.connection {
			l.payload.connection, header.ResendHeight = w.connection, l.chain.getState().blockHeight+1
		}
		frame := node.Frame{Kind: protocol.KindSubmission, Prefix: protocol.EncodeHeader(header), Body: shares[group], IsPooled: true}
		sent.UploadBytes += frame.Size()
		w.connection.sendSubmission(frame, header.Round, now)
	}
	l.history.addSubmission(sent)
	l.publishState()
}
