package delivery_test

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestContentWithoutItsCandidateYieldsTheBlock(t *testing.T) {
	for _, sizes := range [][]int{{1, ledger.MaxPayloadSize - 1, ledger.MaxPayloadSize}, {1, 0}} {
		chain := ledgertest.New(ledgertest.Options{}).NewChain()
		var entries []ledger.Entry
		for _, size := range sizes {
			entries = append(entries, ledger.Entry{PublicKey: ledger.PublicKey{byte(size)}, Payload: make([]byte, size)})
		}
		expected := chain.AppendBlock(entries...)
		announcement := &delivery.Announcement{Block: ledger.Summary{Header: expected.Header, Certificate: expected.Certificate}}
		content := delivery.NewContent(chain.Tip.Configuration.Parameters, 1, announcement.EncodeContent(expected))
		announcement.ContentID = content.ID
		stripe := content.EncodeStripe(delivery.Stripe{Count: 1})
		testutil.RequireEqual(t, "size of the stripe", len(stripe), delivery.GetStripeSize(chain.Tip.Configuration.Parameters, 1))

		var assembler delivery.Assembler
		assembler.AddAnnouncement(0, announcement)
		testutil.RequireSuccess(t, assembler.AddStripe(0, stripe))
		isAccepted, errs := assembler.AssembleBlock(1, func(actual *ledger.Block, _ []byte) error {
			if !reflect.DeepEqual(actual.Summarize(), expected.Summarize()) {
				t.Errorf("payload sizes %v: the assembled block differs", sizes)
			}
			return nil
		})
		if !isAccepted {
			t.Errorf("payload sizes %v: no block is assembled: %v", sizes, errs)
		}
	}
}
