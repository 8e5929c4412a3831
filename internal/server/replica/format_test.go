package replica

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func newSampleState() durableState {
	block := protocoltest.NewChain().Blocks[0]
	decision := &consensus.Decision{Value: consensus.Value{Data: []byte("proposal")}, View: 2, Precommits: block.Certificate}
	block.Certificate = nil
	return durableState{Version: stateVersion, Consensus: consensus.State{Height: 1, View: 2, Decision: decision}, Block: block}
}

func TestStateVersion4(t *testing.T) {
	disk, genesis, expected := memfs.New(1), protocoltest.NewChain().Genesis, newSampleState()
	storage, err := OpenStorage(disk, genesis)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, storage.saveState(expected.Consensus, expected.Block))
	testutil.RequireSuccess(t, storage.Close())

	file, content, err := store.OpenStateFile(disk, "consensus")
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, file.Close())
	testutil.CheckGoldenFile(t, "testdata/state.hex", fmt.Appendf(nil, "%x\n", content))

	actual, err := decodeState(content)
	testutil.RequireSuccess(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded state is %+v, expected %+v", actual, expected)
	}
}

func TestLaterStateVersionIsRefused(t *testing.T) {
	_, err := decodeState(codec.Marshal(map[int]any{0: 5, 9: "unknown field"}))
	if err == nil || !strings.Contains(err.Error(), "format version 5") {
		t.Errorf("error is %v, expected one that names format version 5", err)
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(codec.Marshal(new(newSampleState())))
	f.Add(codec.Marshal(&durableState{Version: stateVersion}))
	f.Fuzz(func(t *testing.T, content []byte) {
		state, err := decodeState(content)
		if err != nil {
			return
		}
		// Start-up recovery saves the state that it has loaded.
		saved := codec.Marshal(&state)
		if reloaded, err := decodeState(saved); err != nil || !bytes.Equal(codec.Marshal(&reloaded), saved) {
			t.Errorf("state %+v reloads as %+v with error %v", state, reloaded, err)
		}
	})
}

func FuzzVerifyProposal(f *testing.F) {
	chain, candidate := protocoltest.NewChain(), protocol.Candidate{Round: protocoltest.Round}
	proposal, _ := protocoltest.SignProposal(chain.Fixture, codec.Marshal(&candidate))
	f.Add(codec.Marshal(proposal))
	proposal.Change = chain.Blocks[1].Change
	f.Add(codec.Marshal(proposal))
	tip := chain.Genesis.Tip()
	_, err := verifyProposal(tip, codec.Marshal(proposal))
	testutil.RequireSuccess(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		verified, err := verifyProposal(tip, data)
		if err != nil {
			return
		}
		if !reflect.DeepEqual(verified.candidate, candidate) || verified.Change != nil && verified.Change.Hash() != proposal.Change.Hash() {
			t.Errorf("proposal %+v verifies, although its candidate or change was never signed", verified)
		}
	})
}
