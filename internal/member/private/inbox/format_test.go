package inbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func newEmptyView(t testing.TB, disk vfs.FS) view {
	trieFile, trieErr := disk.OpenOrCreate(trieFileName)
	sequenceFile, sequenceErr := disk.OpenOrCreate(sequenceFileName)
	testutil.RequireSuccess(t, errors.Join(trieErr, sequenceErr))
	b := Inbox{trieFile: trieFile, sequenceFile: sequenceFile, options: Options{Pause: func() {}}}
	return b.newView(&state{Version: formatVersion})
}

func TestTrieMatchesMap(t *testing.T) {
	subject, random := newEmptyView(t, memfs.New(1)).trie, rand.New(rand.NewPCG(1, 2))
	expected := map[ledger.Hash][]pointer{}
	for range 3000 {
		// Few distinct bits give equal keys, and distinct keys with equal prefixes.
		key := ledger.Hash{0: byte(random.IntN(16)) << 4, 3: byte(random.IntN(16)), 9: byte(random.IntN(4))}
		if matches, err := subject.findNodes(key); err != nil || !slices.Equal(matches, expected[key]) {
			t.Fatalf("findNodes(%s) = %v, %v; expected %v", key, matches, err, expected[key])
		}
		stored, err := subject.insertValue(key, nil)
		testutil.RequireSuccess(t, err)
		expected[key] = slices.Insert(expected[key], 0, stored)
	}
}

func TestFileFormatVector(t *testing.T) {
	const path = "testdata/files.hex"
	disk := memfs.New(1)
	v := newEmptyView(t, disk)
	v.state.LedgerID, v.state.FirstHeight, v.state.Height, v.state.MissedHeight = ledger.Hash{9}, 1, 7, 3
	fragment := seal.Fragment{ID: ledger.Hash{1}, Binding: ledger.Hash{2}}
	keys := []ledger.Hash{fragment.ComputeLink(), computeWaiterKey(fragment.ComputeNextLink()), computeRecordKey(fragment.ID)}
	for index, value := range []any{fragment, []pointer{1}, descriptor{Author: "port", Round: 8, Fragments: []pointer{1}}} {
		_, err := v.trie.insertValue(keys[index], value)
		testutil.RequireSuccess(t, err)
	}
	testutil.RequireSuccess(t, v.appendDelivery(delivery{Cursor{7, 2}, v.trie.Root}))
	actual := fmt.Appendf(nil, "%s %x\n", stateFileName, codec.Marshal(v.state))
	for _, name := range []string{trieFileName, sequenceFileName} {
		data, err := vfs.ReadFile(disk, name)
		testutil.RequireSuccess(t, err)
		actual = fmt.Appendf(actual, "%s %x\n", name, data)
	}
	testutil.CheckGoldenFile(t, path, actual)
}

// FuzzReadNode writes its input with a valid checksum after one valid node.
func FuzzReadNode(f *testing.F) {
	f.Add(codec.Marshal(trieNode{Branches: [prefixBitCount + 1]pointer{prefixBitCount: 1}, Value: codec.Marshal(descriptor{Fragments: []pointer{1}})}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		v := newEmptyView(t, memfs.New(1))
		_, err := v.trie.insertValue(ledger.Hash{}, seal.Fragment{})
		testutil.RequireSuccess(t, err)
		_, err = writeFrame(nodeFormat, v.trie.file, v.trie.End, payload[:min(len(payload), nodeFormat.MaxPayloadSize)])
		testutil.RequireSuccess(t, err)
		v.trie.Root = pointer(v.trie.End + 1)
		if matches, err := v.trie.findNodes(ledger.Hash{}); len(matches) > 2 {
			t.Fatalf("findNodes returned %d of 2 nodes, with error %v", len(matches), err)
		}
		if _, err := v.readRecord(delivery{Descriptor: v.trie.Root}); err == nil {
			t.Fatal("read a record from a trie without a valid fragment")
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	f.Add(codec.Marshal(state{Version: formatVersion, Height: 5}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeState(data, ledger.Hash{}); err == nil {
			if again, err := decodeState(codec.Marshal(decoded), ledger.Hash{}); err != nil || again != decoded {
				t.Fatalf("state %v decodes as %v, %v", decoded, again, err)
			}
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	for _, text := range []string{"12-3", "12-3x", "012-3", "-1-2", "1-4294967296", "12"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := ParseCursor(text); err == nil && text != "" && text != "0" && cursor.String() != text {
			t.Fatalf("accepted %q as cursor %s", text, cursor)
		}
	})
}
