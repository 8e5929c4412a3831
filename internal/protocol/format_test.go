package protocol_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestFrameVectors(t *testing.T) {
	samples := protocoltest.ListSamples(protocoltest.NewChain())
	for field := range reflect.TypeFor[protocol.Message]().Fields() {
		if !slices.ContainsFunc(samples, func(sample protocoltest.Sample) bool { return sample.Name == field.Name }) {
			t.Errorf("Message.%s has no sample", field.Name)
		}
	}
	var actual []byte
	for _, sample := range samples {
		actual = fmt.Appendf(actual, "%s %d %x\n", sample.Name, sample.Kind, sample.Body)
	}
	testutil.CheckGoldenFile(t, "testdata/frames.txt", actual)
}

// A map of field names would bypass the limits of a ledger type's binary decoder.
func TestLedgerValueAsMapIsRefused(t *testing.T) {
	type fields = map[string]any
	for name, test := range map[string]struct{ value, target any }{
		"change":     {map[int]any{11: fields{"Revoke": []string{strings.Repeat("x", 1000)}}}, new(protocol.Message)},
		"block":      {map[int]any{12: fields{"Header": fields{"Height": 1}}}, new(protocol.Message)},
		"checkpoint": {[]any{2, nil, fields{"Transitions": []any{nil}}}, new(protocol.BlockResponse)},
	} {
		if codec.Unmarshal(codec.Marshal(test.value), test.target) == nil {
			t.Errorf("a %s in the form of a map decodes", name)
		}
	}
}

func addSeeds(f *testing.F) {
	for _, sample := range protocoltest.ListSamples(protocoltest.NewChain()) {
		f.Add(sample.Body)
	}
}

func checkHeader[T protocol.FixedHeader](t *testing.T, frame []byte, size int) {
	header, rest, err := protocol.DecodeHeader[T](frame)
	testutil.RequireEqual(t, fmt.Sprintf("validity of %T in %d bytes", header, len(frame)), err == nil, len(frame) >= size)
	if err == nil {
		testutil.RequireEqual(t, "rest of the frame", string(rest), string(frame[size:]))
		decoded, _, err := protocol.DecodeHeader[T](protocol.EncodeHeader(header))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "header after a round trip", decoded, header)
	}
}

func FuzzDecodeHeader(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, frame []byte) {
		checkHeader[protocol.Welcome](t, frame, protocol.WelcomeSize)
		checkHeader[protocol.SubmissionHeader](t, frame, protocol.SubmissionHeaderSize)
		checkHeader[protocol.Report](t, frame, protocol.ReportSize)
	})
}

func FuzzDelivery(f *testing.F) {
	chain := protocoltest.NewChain()
	validAnnouncement, validStripe := protocoltest.EncodeDelivery(chain.Blocks[0], delivery.Stripe{Count: 1})
	f.Add(validAnnouncement, validStripe)
	f.Fuzz(func(t *testing.T, encoded, stripe []byte) {
		var assembler delivery.Assembler
		announcement, err := delivery.DecodeAnnouncement(encoded)
		if err != nil || assembler.AddStripe(0, append(node.AcquireBuffer(len(stripe))[:0], stripe...)) != nil {
			return
		}
		assembler.AddAnnouncement(0, announcement)
		assembler.AssembleBlock(1, func(block *ledger.Block, _ []byte) error {
			_, err := chain.Genesis.Tip().Extend(block)
			if err == nil && !reflect.DeepEqual(block.Entries, chain.Blocks[0].Entries) {
				t.Errorf("a block with the uncertified entries %v verifies", block.Entries)
			}
			return err
		})
	})
}

func FuzzDecryptEntries(f *testing.F) {
	key := bytes.Repeat([]byte{1}, delivery.EntryKeySize)
	for _, size := range []int{0, attempt.EncryptedPayloadSize - 1, attempt.EncryptedPayloadSize, attempt.EncryptedPayloadSize + 1} {
		for _, keys := range [][]byte{nil, key[1:], key, make([]byte, delivery.EntryKeySize)} {
			f.Add(make([]byte, size), keys)
		}
	}
	f.Fuzz(func(t *testing.T, encrypted, keys []byte) {
		entries, _, err := delivery.DecryptEntries(encrypted, keys)
		if err == nil && len(encrypted)*delivery.EntryKeySize != len(keys)*attempt.EncryptedPayloadSize {
			t.Errorf("%d bytes of entries decrypt with %d bytes of keys", len(encrypted), len(keys))
		}
		for index, entry := range entries {
			if size := len(entry.Payload); size == 0 || size > ledger.MaxPayloadSize {
				t.Errorf("payload %d has %d bytes, expected 1 to %d", index, size, ledger.MaxPayloadSize)
			}
		}
	})
}

// decodeAndCheck returns nil for invalid data. Otherwise it checks that the value has
// a stable encoding: servers forward and store what they decode.
func decodeAndCheck[T any](t *testing.T, data []byte) *T {
	first, second := new(T), new(T)
	if codec.Unmarshal(data, first) != nil {
		return nil
	}
	encoded := codec.Marshal(first)
	testutil.RequireSuccess(t, codec.Unmarshal(encoded, second))
	if actual := codec.Marshal(second); !bytes.Equal(actual, encoded) {
		t.Fatalf("%T encodes to %x after a round trip, expected %x", first, actual, encoded)
	}
	return first
}

func FuzzMessage(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) { decodeAndCheck[protocol.Message](t, data) })
}

func FuzzBlockRequest(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) { decodeAndCheck[protocol.BlockRequest](t, data) })
}

func FuzzBlockResponse(f *testing.F) {
	addSeeds(f)
	chain := protocoltest.NewChain()
	f.Fuzz(func(t *testing.T, data []byte) {
		response := decodeAndCheck[protocol.BlockResponse](t, data)
		if response == nil || response.Checkpoint == nil {
			return
		}
		tip, err := response.Checkpoint.Verify(chain.Genesis)
		if err == nil && !slices.ContainsFunc(chain.Tips, func(certified ledger.Tip) bool { return certified.Hash == tip.Hash }) {
			t.Errorf("a checkpoint with the uncertified hash %s verifies", tip.Hash)
		}
	})
}
