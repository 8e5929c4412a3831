package delivery_test

import (
	"testing"

	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
)

func TestAnnouncementWithoutAStripeHidesNoLaterOne(t *testing.T) {
	chain, verify := newChain(1)
	var assembler delivery.Assembler
	assembler.AddAnnouncement(0, &delivery.Announcement{Block: *chain.Blocks[0].Summarize(), ContentID: delivery.ContentID{1}, IsEncrypted: true})
	addFrames(t, &assembler, 0, chain.Blocks[0], delivery.Stripe{Count: 1}, 0)
	isAccepted, _ := assembler.AssembleBlock(1, verify)
	testutil.RequireEqual(t, "block is accepted", isAccepted, true)
}

func TestCompleteHeightNeedsEnoughStripes(t *testing.T) {
	chain, _ := newChain(2)
	var assembler delivery.Assembler
	for index, expected := range []uint64{0, 2} {
		addFrames(t, &assembler, uint8(index), chain.Blocks[1], delivery.Stripe{Count: 2, Index: uint8(index)}, 0)
		testutil.RequireEqual(t, "complete height", assembler.FindCompleteHeight(), expected)
	}
}
