package catchup

import (
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRetiredKeyGetsNoBlockAfterItsRetirement(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	roster := chain.Genesis.Configuration.Members
	rotated := ledger.Member{Name: roster[2].Name, PublicKey: ledger.GetPublicKey(chain.DeriveSigningKey("next")), SealKey: ledger.PublicKey{9}}
	chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{rotated}})
	for range recentBlockCount + 1 {
		chain.AppendBlock()
	}
	revocation := chain.AppendChange(&ledger.Change{Revoke: []string{roster[3].Name}}).Header
	chain.AppendBlock()
	blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: chain.Genesis}))
	for _, block := range chain.Blocks {
		testutil.RequireSuccess(t, blocks.Append(block, must.Get(blocks.Tip().Extend(block))))
	}
	responder := NewResponder(new(nodetest.Host), blocks)
	for key, expected := range map[ledger.PublicKey]uint64{roster[0].PublicKey: 0, rotated.PublicKey: 0, {1}: 0, roster[2].PublicKey: 1, roster[3].PublicKey: revocation.Height} {
		testutil.RequireEqual(t, "retirement height", responder.FindRetirement(key), expected)
	}
	getResponse := func(request protocol.BlockRequest) (response protocol.BlockResponse) {
		must.Succeed(responder.HandleRequest(&Requester{RetirementHeight: revocation.Height}, codec.Marshal(&request), func(frame node.Frame) {
			testutil.RequireSuccess(t, codec.Unmarshal(frame.Body, &response))
		}))
		testutil.RequireEqual(t, "height", response.Height, revocation.Height)
		return response
	}
	for request, expected := range map[protocol.BlockRequest]int{{FromHeight: 1, MaxCount: 3}: 3, {FromHeight: revocation.Height}: 1, {FromHeight: revocation.Height + 1}: 0} {
		testutil.RequireEqual(t, "block count", len(getResponse(request).Blocks), expected)
	}
	checkpoint := getResponse(protocol.BlockRequest{FromHeight: 2, AllowsCheckpoint: true}).Checkpoint
	testutil.RequireEqual(t, "transition count", len(checkpoint.Transitions), 1)
	testutil.RequireEqual(t, "tip", must.Get(must.Get(chain.Genesis.Tip().Extend(chain.Blocks[0])).SkipTo(checkpoint)).Hash, revocation.Hash())
}
