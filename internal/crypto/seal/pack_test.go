package seal

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func newDrafts(bodies ...[]byte) (drafts []Draft) {
	for index, body := range bodies {
		drafts = append(drafts, Draft{Seed: [32]byte{byte(index), byte(index >> 8)}, Body: body})
	}
	return drafts
}

// generateDrafts returns the events from index start to end, exclusive.
func generateDrafts(start, end int) []Draft {
	var bodies [][]byte
	for index := range end {
		bodies = append(bodies, sealtest.GenerateEvent(index))
	}
	return newDrafts(bodies...)[start:]
}

func encryptAll(parties Parties, drafts []Draft) (packs []Pack) {
	for len(drafts) > 0 {
		pack := must.Get(parties.EncryptPack(drafts))
		packs, drafts = append(packs, pack), drafts[len(pack.IDs):]
	}
	return packs
}

func countPackEntries(packs []Pack) (count int) {
	for _, pack := range packs {
		count += len(pack.Entries)
	}
	return count
}

func TestPackRoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		drafts        []Draft
		maxEntryCount int
	}{
		"one byte":       {newDrafts([]byte{0}), 1},
		"2,000 events":   {generateDrafts(0, 2000), 200},
		"record limit":   {newDrafts(slices.Repeat([][]byte{{1}}, 1025)...), 22},
		"high expansion": {newDrafts(slices.Repeat([][]byte{make([]byte, MaxRecordSize)}, 17)...), 17},
		"incompressible": {newDrafts([]byte("x"), generateBytes(1, MaxRecordSize), generateBytes(2, 40000), generateBytes(3, 40000)), 1 + 80 + 50 + 50},
	} {
		t.Run(name, func(t *testing.T) {
			packs := encryptAll(newRequest(nil, 1, 2).Parties, test.drafts)
			if count := countPackEntries(packs); count > test.maxEntryCount {
				t.Errorf("packs have %d entries, expected at most %d", count, test.maxEntryCount)
			}
			for index, pack := range packs {
				checkPack(t, pack, openEntries(1+index%2, pack.Entries), test.drafts)
				test.drafts = test.drafts[len(pack.IDs):]
			}
		})
	}
}

func checkPack(t *testing.T, pack Pack, fragments []*Fragment, drafts []Draft) {
	t.Helper()
	records, tree, err := decodeRecords(fragments)
	if err != nil || len(records) != len(pack.IDs) || !isAuthentic(fragments) {
		t.Fatalf("obtained %d records, expected %d authentic ones: %v", len(records), len(pack.IDs), err)
	}
	var entries []ledger.IncludedEntry
	for _, entry := range pack.Entries {
		entries = append(entries, ledger.IncludedEntry{Entry: entry.Entry})
	}
	for index, record := range records {
		tag, body := ComputeRequestTag(drafts[index].Seed), drafts[index].Body
		if expected := (Record{pack.IDs[index], ComputeRequestID(0, tag, body), tag, body}); !reflect.DeepEqual(record, expected) {
			t.Fatalf("record %d is %.200x, expected %.200x", index, record, expected)
		}
		if tree != nil {
			proof := must.Get(tree.ProveRecord(index))
			testutil.RequireSuccess(t, proof.Verify(ledger.Hash{1}, entries))
			testutil.RequireEqual(t, "ID of the leaf", ledger.ComputePackedID(proof.Leaf), record.ID)
		}
	}
}

func TestPackedIDDependsOnlyOnRecord(t *testing.T) {
	draft, other := generateDrafts(5, 6)[0], newRequest(nil, 2, 3)
	other.AuthorKey, other.AuthorSecret, other.Nonce = fixture.Members[4].SigningKey, [32]byte{7}, [32]byte{8}
	expected := ComputePackedID(ledger.Hash{1}, 0, ComputeRequestTag(draft.Seed), draft.Body)
	testutil.RequireEqual(t, "ID", must.Get(newRequest(nil, 1).EncryptPack(generateDrafts(0, 9))).IDs[5], expected)
	testutil.RequireEqual(t, "ID in another pack", must.Get(other.EncryptPack(generateDrafts(4, 20))).IDs[1], expected)
}

func TestEntryKeysDoNotOpenPack(t *testing.T) {
	secret := generateBytes(1, 300) // DEFLATE stores it as it is.
	drafts := newDrafts(secret, generateBytes(2, 3000))
	fragments := openEntries(1, must.Get(newRequest(nil, 1).EncryptPack(drafts)).Entries)
	tag := drafts[0].getTag()
	for _, hidden := range [][]byte{secret[:16], tag[:], fragments[0].Keys.Pack[:]} {
		if bytes.Contains(fragments[0].Plaintext[:], hidden) {
			t.Errorf("the entry layer's plaintext contains %x", hidden)
		}
	}
	// With equal masks in both layers, the entry key and the two slots would give the pack key.
	entry := must.Get(newRequest(nil, 1).EncryptPack(drafts)).Entries[0]
	for slot := range slotCount {
		for index, value := range fragments[0].Keys.Entry {
			fragments[0].Keys.Pack[index] = value ^ getSlot(entry.Payload, slot)[index] ^ getSlot(fragments[0].getData()[packSlotsOffset:], slot)[index]
		}
		if _, _, err := decodeRecords(fragments); err == nil {
			t.Errorf("slot %d reveals the pack key", slot)
		}
	}
}

func TestPacksOfDishonestAuthorAreRefused(t *testing.T) {
	buildContents := func(count int, expanded []byte) []byte {
		compressed, _ := compressParts([][]byte{expanded}, 0)
		return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(count)), make([]byte, count*requestTagSize), compressed)
	}
	for expected, contents := range map[string][]byte{
		"commitment does not match":   buildContents(1, []byte{0, 0, 'x'}),
		"record count of 0":           buildContents(0, nil),
		"record count of 1025":        buildContents(1025, make([]byte, 3*1025)),
		"record count of 9":           {0, 9, 1},
		"record 1 of the pack":        buildContents(2, []byte{0, 0, 'x', 0, 1, 'y'}),
		"1 bytes follow the last":     buildContents(1, []byte{0, 0, 'x', 0}),
		"1 bytes follow the compress": append(buildContents(1, []byte{0, 0, 'x'}), 0),
		"exceeds 65538 bytes":         buildContents(2, bytes.Repeat([]byte{255}, 2*65538)),
		"exceeds 1048576 bytes":       buildContents(1024, make([]byte, 4<<20)),
	} {
		entries := must.Get(newRequest(nil, 1).encryptContents([32]byte{}, contents, []ledger.Hash{{1}}))
		if _, _, err := decodeRecords(openEntries(1, entries)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
