package server

import (
	"testing"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestGuestCanOnlyPresentProofs(t *testing.T) {
	h, chain, _ := startOutdatedServer(t)
	key := chain.DeriveSigningKey("guest")
	testutil.RequireEqual(t, "IsAuthorized with an intact disk", h.IsAuthorized(ledger.GetPublicKey(key)), false)
	h.acceptsGuests.Store(true)
	connection := h.connectPeer(key)
	in := connection.Handler.(*inbound)
	testutil.RequireEqual(t, "GetPriority", in.GetPriority(), node.PriorityNormal)
	testutil.RequireEqual(t, "IsTrusted", in.IsTrusted(), false)
	for _, kind := range []node.Kind{protocol.KindServerMessage, protocol.KindBlockRequest, protocol.KindLatePart, witness.KindUpload} {
		testutil.RequireEqual(t, "GetFrameLimit", in.GetFrameLimit(kind), -1)
	}
	testutil.RequireSuccess(t, connection.DeliverFrame(witness.KindProof, encodeProof(chain.Blocks[0])))
	testutil.RequireEqual(t, "isSuspended", h.isSuspended(), true)
	h.deliverMessage(ledger.ServerID{Index: 1}, protocol.Message{Block: chain.Blocks[0]})
	h.deliverMessage(ledger.ServerID{Index: 1}, protocol.Message{Block: chain.Blocks[1]})
	h.advanceClock(2 * liveness.HeartbeatInterval)
	testutil.RequireEqual(t, "IsClosed once rounds have resumed", connection.IsClosed, true)
	testutil.RequireEqual(t, "IsAuthorized once rounds have resumed", h.IsAuthorized(ledger.GetPublicKey(key)), false)
}
