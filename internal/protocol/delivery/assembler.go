package delivery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// MaxPendingCount is the number of blocks whose frames an Assembler can hold.
	MaxPendingCount = 8
	// maxQueueLength bounds the stripes, and the announcements, of one group.
	maxQueueLength = MaxPendingCount * StripeIndexCount / ledger.GroupCount
	// maxPendingSize bounds the bytes of a group's stripes, other than its latest two.
	maxPendingSize = 2 << 20
)

// ErrInconsistentStripes means that stripes of several groups do not yield the announced
// block. It does not show which group is at fault.
var ErrInconsistentStripes = errors.New("the stripes of several groups do not yield the announced block")

// Assembler joins the announcements and stripes that a member has received. Each group has
// its own bounded queues, so it cannot displace the others' frames. The zero value is empty.
type Assembler struct {
	stripes       [ledger.GroupCount][]receivedStripe
	announcements [ledger.GroupCount][]*Announcement
}

type receivedStripe struct {
	stripeHeader
	// frame is a node buffer.
	frame []byte
}

// AddStripe takes ownership of frame, the body of a stripe frame from group.
func (a *Assembler) AddStripe(group uint8, frame []byte) error {
	received := receivedStripe{frame: frame}
	_, err := binary.Decode(frame, binary.BigEndian, &received.stripeHeader)
	stripe := received.Stripe
	if err != nil || !stripe.IsValid() || stripe.Count == 0 || len(frame) == stripeHeaderSize ||
		int(received.ContentSize) > int(stripe.Count)*(len(frame)-stripeHeaderSize) {
		node.ReleaseBuffer(frame)
		return fmt.Errorf("a frame of %d bytes is not stripe %d of %d of a content of %d bytes", len(frame), stripe.Index, stripe.Count, received.ContentSize)
	}
	queue, size := append(a.stripes[group], received), 0 //nolint:gocritic // The result is stored below.
	for _, pending := range queue {
		size += len(pending.frame)
	}
	for len(queue) > maxQueueLength || len(queue) > 2 && size > maxPendingSize {
		size -= len(queue[0].frame)
		node.ReleaseBuffer(queue[0].frame)
		queue = slices.Delete(queue, 0, 1)
	}
	a.stripes[group] = queue
	return nil
}

// AddAnnouncement adds an announcement of a group from which the member takes a stripe, or of a closing block, which has none.
func (a *Assembler) AddAnnouncement(group uint8, announcement *Announcement) {
	excessCount := max(0, len(a.announcements[group])+1-maxQueueLength)
	a.announcements[group] = append(slices.Delete(a.announcements[group], 0, excessCount), announcement)
}

// AssembleBlock passes the block of height to accept, which must verify it, if its frames
// are complete. It reports whether accept has succeeded. An announcement that fails is dropped.
// errs[g] is then its error, which wraps ErrInconsistentStripes unless group g is at fault.
// If accept succeeds, it owns buffer: nil, or the node buffer that holds the block's payloads.
func (a *Assembler) AssembleBlock(height uint64, accept func(block *ledger.Block, buffer []byte) error) (isAccepted bool, errs [ledger.GroupCount]error) {
	a.dropBelow(height)
	for group := range uint8(ledger.GroupCount) {
		if index := slices.IndexFunc(a.announcements[group], func(announcement *Announcement) bool {
			return announcement.Block.Header.Height == height && announcement.Block.Header.IsClosing()
		}); index >= 0 {
			summary := a.announcements[group][index].Block
			a.announcements[group] = slices.Delete(a.announcements[group], index, index+1)
			if errs[group] = accept(&ledger.Block{Header: summary.Header, Certificate: summary.Certificate}, nil); errs[group] == nil {
				a.dropBelow(height + 1)
				return true, errs
			}
			continue
		}
		// After a failover, a group has announced one block with two contents.
		var padded []byte
		var header stripeHeader
		index := slices.IndexFunc(a.announcements[group], func(announcement *Announcement) bool {
			if announcement.Block.Header.Height == height {
				padded, header = a.joinContent(group, announcement.ContentID)
			}
			return padded != nil
		})
		if index < 0 {
			continue
		}
		announcement := a.announcements[group][index]
		block, buffer, err := announcement.openContent(padded[:header.ContentSize])
		if header.Stripe != wholeContent {
			node.ReleaseBuffer(padded)
		}
		if err == nil {
			err = accept(block, buffer)
		}
		if err == nil {
			a.dropBelow(height + 1)
			return true, errs
		}
		if header.Stripe.Count > 1 {
			err = errors.Join(ErrInconsistentStripes, err)
		}
		a.announcements[group], errs[group] = slices.Delete(a.announcements[group], index, index+1), err
	}
	return false, errs
}

// wholeContent is the only slice of a content that is not divided.
var wholeContent = Stripe{Count: 1}

// FindCompleteHeight returns the highest announced height whose stripes have all arrived, or 0.
func (a *Assembler) FindCompleteHeight() (height uint64) {
	for group, announcements := range a.announcements {
		for _, announcement := range announcements {
			if _, _, isComplete := a.findStripes(uint8(group), announcement.ContentID); isComplete {
				height = max(height, announcement.Block.Header.Height)
			}
		}
	}
	return height
}

// joinContent returns the padded content id, or nil if stripes are missing. Except for wholeContent,
// that is a new node buffer.
func (a *Assembler) joinContent(group uint8, id ContentID) ([]byte, stripeHeader) {
	own, stripes, isComplete := a.findStripes(group, id)
	switch {
	case !isComplete:
		return nil, own.stripeHeader
	case own.Stripe == wholeContent:
		return own.frame[stripeHeaderSize:], own.stripeHeader
	}
	return joinStripes(stripes, own.Stripe.Count, len(own.frame)-stripeHeaderSize), own.stripeHeader
}

// findStripes returns the latest stripe of the content id from group, and by index those that fit it.
func (a *Assembler) findStripes(group uint8, id ContentID) (own receivedStripe, stripes [StripeIndexCount][]byte, isComplete bool) {
	for _, received := range a.stripes[group] {
		if received.ContentID == id {
			own = received
		}
	}
	if own.frame == nil {
		return own, stripes, false
	}
	missingCount := own.Stripe.Count - 1
	stripes[own.Stripe.Index] = own.frame[stripeHeaderSize:]
	for _, queue := range a.stripes {
		for _, other := range queue {
			if missingCount > 0 && other.ContentID == id && other.Stripe.Count == own.Stripe.Count && len(other.frame) == len(own.frame) && stripes[other.Stripe.Index] == nil {
				stripes[other.Stripe.Index] = other.frame[stripeHeaderSize:]
				missingCount--
			}
		}
	}
	return own, stripes, missingCount == 0
}

// dropBelow erases the announcements of lower heights, and their groups' stripes.
func (a *Assembler) dropBelow(height uint64) {
	for group := range a.announcements {
		a.announcements[group] = slices.DeleteFunc(a.announcements[group], func(announcement *Announcement) bool {
			if announcement.Block.Header.Height >= height {
				return false
			}
			a.stripes[group] = slices.DeleteFunc(a.stripes[group], func(received receivedStripe) bool {
				if received.ContentID == announcement.ContentID {
					node.ReleaseBuffer(received.frame)
				}
				return received.ContentID == announcement.ContentID
			})
			return true
		})
	}
}
