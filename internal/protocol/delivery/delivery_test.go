package delivery_test

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func addFrames(t *testing.T, assembler *delivery.Assembler, group uint8, block *ledger.Block, stripe delivery.Stripe, corruption byte) {
	announcement, encoded := protocoltest.EncodeDelivery(block, stripe)
	frame := node.AcquireBuffer(len(encoded))
	copy(frame, encoded)
	frame[len(frame)-100] ^= corruption
	testutil.RequireSuccess(t, assembler.AddStripe(group, frame))
	assembler.AddAnnouncement(group, must.Get(delivery.DecodeAnnouncement(announcement)))
}

func newChain(blockCount int) (*ledgertest.Chain, func(*ledger.Block, []byte) error) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	for index := range blockCount {
		chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint("block ", index), 7, 1001)...)
	}
	return chain, func(block *ledger.Block, _ []byte) error {
		_, err := chain.Genesis.Tip().Extend(block)
		return err
	}
}

func TestAnyCountStripesYieldTheBlock(t *testing.T) {
	chain, verify := newChain(1)
	for indexBits := range uint8(1 << delivery.StripeIndexCount) {
		count := uint8(bits.OnesCount8(indexBits))
		if count < 2 || count > delivery.MaxStripeCount {
			continue
		}
		var assembler delivery.Assembler
		for remainingBits := indexBits; remainingBits != 0; remainingBits &= remainingBits - 1 {
			index := uint8(bits.TrailingZeros8(remainingBits))
			addFrames(t, &assembler, index/2, chain.Blocks[0], delivery.Stripe{Count: count, Index: index}, 0)
			isAccepted, errs := assembler.AssembleBlock(1, verify)
			testutil.RequireSuccess(t, errors.Join(errs[:]...))
			testutil.RequireEqual(t, "block is accepted", isAccepted, bits.OnesCount8(remainingBits) == 1)
		}
	}
}

func TestClosingBlockNeedsOnlyOneValidAnnouncement(t *testing.T) {
	chain, verify := newChain(0)
	block := ledgertest.BuildBlock(chain.Tip, chain.Tip.Round+1, nil, nil)
	block.Header.Table, block.Header.ParticipantCount = ledger.TableAbsent, 0
	block = chain.CommitBlock(block)
	var assembler delivery.Assembler
	assembler.AddAnnouncement(0, &delivery.Announcement{Block: ledger.Summary{Header: block.Header}})
	assembler.AddAnnouncement(2, &delivery.Announcement{Block: ledger.Summary{Header: block.Header, Certificate: block.Certificate}})
	isAccepted, errs := assembler.AssembleBlock(1, verify)
	testutil.RequireEqual(t, "block is accepted", isAccepted, true)
	testutil.RequireEqual(t, "errors of groups 0 and 2", [2]bool{errs[0] != nil, errs[2] != nil}, [2]bool{true, false})
}

func TestStripeWithoutBytesIsRefused(t *testing.T) {
	frame := node.AcquireBuffer(22)
	copy(frame, []byte{20: 2, 21: 5})
	if new(delivery.Assembler).AddStripe(0, frame) == nil {
		t.Error("AddStripe accepts stripe 5 of 2 of an empty content")
	}
}

func TestOnlyAWholeContentIdentifiesItsCorruptSource(t *testing.T) {
	chain, verify := newChain(1)
	for count := uint8(1); count <= 2; count++ {
		var assembler delivery.Assembler
		for group := range count {
			addFrames(t, &assembler, group, chain.Blocks[0], delivery.Stripe{Count: count, Index: group}, 1)
		}
		isAccepted, errs := assembler.AssembleBlock(1, verify)
		if isAccepted || errs[0] == nil || errors.Is(errs[0], delivery.ErrInconsistentStripes) != (count > 1) {
			t.Errorf("%d corrupt stripes give acceptance %t and the error %v", count, isAccepted, errs[0])
		}
	}
}

func TestOneGroupCannotDisplaceAnother(t *testing.T) {
	chain, verify := newChain(3 * delivery.MaxPendingCount)
	var assembler delivery.Assembler
	addFrames(t, &assembler, 2, chain.Blocks[0], delivery.Stripe{Count: 1}, 0)
	for _, block := range slices.Backward(chain.Blocks) {
		addFrames(t, &assembler, 0, block, delivery.Stripe{Count: 1}, 1)
	}
	isAccepted, errs := assembler.AssembleBlock(1, verify)
	if !isAccepted || errs[0] == nil || errs[2] != nil {
		t.Errorf("acceptance is %t and the errors are %v, expected true and one for group 0", isAccepted, errs)
	}
}
