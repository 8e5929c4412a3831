package public

import (
	"errors"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

// receiver turns announcements and stripes into verified blocks.
type receiver struct {
	mutex     sync.Mutex
	assembler delivery.Assembler
	// blockTime is the monotonic time at which stripes last completed a block.
	blockTime atomic.Int64
	// completeHeight is the highest height whose stripes wait only for earlier blocks, or 0.
	completeHeight atomic.Uint64
}

// handleAnnouncement handles the part of a summary frame that follows its report.
func (c *connection) handleAnnouncement(encoded []byte) error {
	announcement, err := delivery.DecodeAnnouncement(encoded)
	if err != nil {
		return err
	}
	l, header := c.links, announcement.Block.Header
	if err := l.chain.checkAnnouncement(&announcement.Block); err != nil {
		return err
	}
	if l.chain.witness.IsDivergent(&header) {
		l.mutex.Lock()
		c.isDivergent = true
		l.mutex.Unlock()
	}
	l.headers.addHeader(c.group, &announcement.Block)
	if announcement.ContentID != (delivery.ContentID{}) {
		c.announcedHeight = header.Height
		l.announcedHeight.Store(header.Height)
	} else if !header.IsClosing() {
		return nil
	}
	return l.assembleBlocks(func(assembler *delivery.Assembler) error {
		assembler.AddAnnouncement(c.group, announcement)
		return nil
	})
}

// handleStripe takes ownership of frame.
func (c *connection) handleStripe(frame []byte) error {
	c.isAwaitingKeys = c.announcedHeight <= c.links.chain.getState().tip.Height
	return c.links.assembleBlocks(func(assembler *delivery.Assembler) error { return assembler.AddStripe(c.group, frame) })
}

// applyResponse adds the result of catch-up, and then the blocks that were waiting for it.
func (l *links) applyResponse(response *protocol.BlockResponse) error {
	return errors.Join(l.chain.applyResponse(response), l.assembleBlocks(func(*delivery.Assembler) error { return nil }))
}

// assembleBlocks calls addFrame, and then adds every block that is complete to the chain.
func (l *links) assembleBlocks(addFrame func(*delivery.Assembler) error) error {
	l.receiver.mutex.Lock()
	defer l.receiver.mutex.Unlock()
	if err := addFrame(&l.receiver.assembler); err != nil {
		return err
	}
	for isAccepted := true; isAccepted; {
		var errs [ledger.GroupCount]error
		isAccepted, errs = l.receiver.assembler.AssembleBlock(l.chain.getState().tip.Height+1, l.chain.addPooledBlock)
		if isAccepted {
			l.receiver.blockTime.Store(int64(l.host.Now()))
		}
		if errs != [ledger.GroupCount]error{} {
			l.recordInvalidBlocks(errs)
		}
	}
	l.receiver.completeHeight.Store(l.receiver.assembler.FindCompleteHeight())
	return nil
}

// recordInvalidBlocks leaves the source of each group g whose block failed with errs[g].
func (l *links) recordInvalidBlocks(errs [ledger.GroupCount]error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.announcedHeight.Store(0)
	l.stripes.hasMissed = true
	l.stripes.recordMiss(l.host.Now(), l.pool.getRoundDuration())
	for group, err := range errs {
		switch c := l.stripes.requested.findSource(uint8(group)); {
		case errors.Is(err, delivery.ErrInconsistentStripes):
			l.monitor.recordEvent(AlarmInvalidFrame, "%v", err)
		case err != nil && c != nil:
			c.recordInvalidFrame(err)
			c.Close()
		}
	}
	l.publishState()
}

func (c *connection) recordInvalidFrame(err error) {
	c.worker.addPenalty(c.links.host.Now(), c.links.pool.getRoundDuration())
	c.links.monitor.recordEvent(AlarmInvalidFrame, "%s sent an invalid frame: %v", c.worker.server.Name, err)
}
