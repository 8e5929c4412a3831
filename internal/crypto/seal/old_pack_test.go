package seal

import (
	"bytes"
	"crypto/subtle"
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
		"record limit":   {newDrafts(slices.Repeat([][]byte{{1}}, 1025)...), 25},
		"high expansion": {newDrafts(slices.Repeat([][]byte{make([]byte, MaxRecordSize)}, 17)...), 17},
		"incompressible": {newDrafts([]byte("x"), generateBytes(1, MaxRecordSize), generateBytes(2, 40000), generateBytes(3, 40000)), 94 + 57 + 57},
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
	records, prove, err := decodeRecords(fragments)
	if err != nil || len(records) != len(pack.IDs) || !isAuthentic(fragments) {
		t.Fatalf("obtained %d records, expected %d authentic ones: %v", len(records), len(pack.IDs), err)
	}
	var entries []ledger.IncludedEntry
	for _, entry := range pack.Entries {
		entries = append(entries, ledger.IncludedEntry{Entry: entry.Entry})
	}
	for index, record := range records {
		tag, body := ComputeRequestTag(drafts[index].Seed), drafts[index].Body
		if expected := (OpenedRecord{pack.IDs[index], ComputeRequestID(0, tag, body), tag, record.IDSalt, Fields{}, body}); !reflect.DeepEqual(record, expected) {
			t.Fatalf("record %d is %.200x, expected %.200x", index, record, expected)
		}
		proof := must.Get(prove(index, index%len(entries)))
		testutil.RequireSuccess(t, proof.Verify(ledger.Hash{1}, entries[index%len(entries):][:1]))
		testutil.RequireEqual(t, "ID of the salt", ComputePackedID(ledger.Hash{1}, 0, record.IDSalt, body), record.ID)
		testutil.RequireEqual(t, "ID of the leaf", ledger.ComputePackedID(proof.Leaf), record.ID)
	}
}

func TestPackedIDDependsOnlyOnRecord(t *testing.T) {
	draft, other := generateDrafts(5, 6)[0], newRequest(nil, 2, 3)
	other.AuthorKey, other.AuthorSecret, other.Nonce = fixture.Members[4].SigningKey, [32]byte{7}, [32]byte{8}
	expected := draft.ComputePackedID(ledger.Hash{1}, 0)
	testutil.RequireEqual(t, "ID", must.Get(newRequest(nil, 1).EncryptPack(generateDrafts(0, 9))).IDs[5], expected)
	testutil.RequireEqual(t, "ID in another pack", must.Get(other.EncryptPack(generateDrafts(4, 20))).IDs[1], expected)
}

func deriveIDKey(authorSecret [32]byte, first Draft) IDKey {
	seed := DeriveIDSeed(authorSecret, first.Seed)
	return IDKey(seed[:])
}

func TestRetiredSecretDoesNotDeterminePackedID(t *testing.T) {
	retired, current := [32]byte{1}, [32]byte{2}
	draft := generateDrafts(0, 1)[0] // The holder of the retired secret can compute its seed.
	keys := map[string]IDKey{
		"version 1":      {},
		"retired secret": deriveIDKey(retired, draft),
		"current secret": deriveIDKey(current, draft),
		"another batch":  deriveIDKey(current, generateDrafts(1, 2)[0]),
	}
	ids := map[ledger.Hash]bool{}
	for name, key := range keys {
		draft.IDKey = key
		record := must.Get(assembleRecord(openEntries(1, must.Get(newRequest(nil, 1).EncryptPack([]Draft{draft})).Entries)))
		ids[record.ID] = true
		testutil.RequireEqual(t, "ID with "+name, record.ID, draft.ComputePackedID(opener.LedgerID, 0))
		testutil.RequireEqual(t, "request ID with "+name, record.RequestID, ComputeRequestID(0, draft.getTag(), draft.Body))
	}
	testutil.RequireEqual(t, "distinct IDs", len(ids), len(keys))
}

func TestRecordsOfOnePackKeepTheirIDKeys(t *testing.T) {
	drafts := generateDrafts(0, 4)
	drafts[2].IDKey = IDKey{1}
	pack := must.Get(newRequest(nil, 1).EncryptPack(drafts))
	testutil.RequireEqual(t, "record count", len(pack.IDs), len(drafts))
	checkPack(t, pack, openEntries(1, pack.Entries), drafts)
}

func TestIsolatedPackHidesSimilarityAndFillsItsEntries(t *testing.T) {
	var similar, distinct [][]byte
	for index := range byte(20) {
		similar, distinct = append(similar, generateBytes(0, 500)), append(distinct, generateBytes(index, 500))
	}
	for name, test := range map[string]struct {
		bodies                  [][]byte
		recordCount, entryCount int
	}{
		"similar":            {similar, 10, 8},
		"distinct":           {distinct, 10, 8},
		"large last record":  {append(distinct[:9:9], generateBytes(1, 50000)), 9, 7},
		"large first record": {[][]byte{generateBytes(1, 7000), {1}}, 1, 10},
	} {
		drafts := newDrafts(test.bodies...)
		pack := must.Get(newRequest(nil, 1).EncryptIsolatedPack(drafts, 8))
		testutil.RequireEqual(t, name+": record and entry count", [2]int{len(pack.IDs), len(pack.Entries)}, [2]int{test.recordCount, test.entryCount})
		checkPack(t, pack, openEntries(1, pack.Entries), drafts)
	}
}

// TestProofOfOneEntryShowsNothingOfThePack takes the view of a holder of every entry's disclosure.
func TestProofOfOneEntryShowsNothingOfThePack(t *testing.T) {
	var visible [][]byte
	for recordCount := 1; recordCount <= 40; recordCount++ {
		entries := must.Get(newRequest(nil, 1).EncryptIsolatedPack(generateDrafts(0, recordCount), MaxEntryCount)).Entries
		fragments := openEntries(1, entries)
		_, prove, err := decodeRecords(fragments)
		testutil.RequireSuccess(t, err)
		for index, entry := range entries {
			proof := must.Get(prove(0, index))
			signed := must.Get(opener.AssembleMessage([]*Fragment{OpenEntryLayer(opener.LedgerID, entry.Entry, fragments[index].Keys.Entry)})).streams[0]
			testutil.RequireEqual(t, "length, record count and path length", [3]int{len(signed.data), proof.RecordCount, len(proof.Proof)}, [3]int{765, 1024, 10})
			if index > 0 && proof.Verify(opener.LedgerID, []ledger.IncludedEntry{{Entry: entries[0].Entry}}) == nil {
				t.Fatalf("the proof for entry %d also identifies entry 0", index)
			}
			visible = append(visible, slices.Concat(signed.data, signed.tag[:], proof.Salt[:], fragments[index].Keys.Entry[:], entry.Payload[slotsSize+dataOffset:])[:ledger.MaxPayloadSize])
		}
	}
	if finding := findDistinguisher(visible); finding != "" {
		t.Error(finding)
	}
}

func TestEntryKeysDoNotOpenPack(t *testing.T) {
	entries := must.Get(newRequest(nil, 1).EncryptPack(generateDrafts(0, 1))).Entries
	keys := openEntries(1, entries)[0].Keys
	if _, _, err := decodeRecords([]*Fragment{OpenWithKeys(opener.LedgerID, entries[0].Entry, keys)}); err != nil {
		t.Fatal(err)
	}
	guesses := []Key{{}, keys.Entry}
	for slot := range slotCount {
		var guess Key
		subtle.XORBytes(guess[:], keys.Entry[:], getSlot(entries[0].Payload, slot))
		guesses = append(guesses, guess)
	}
	for index, guess := range guesses {
		if _, _, err := decodeRecords([]*Fragment{OpenWithKeys(opener.LedgerID, entries[0].Entry, Keys{keys.Entry, guess})}); err == nil {
			t.Errorf("guess %d is the pack key", index)
		}
	}
}

// TestPackWithOneUnprovableEntryIsRefused replaces the first entry, which no other refers to.
// Its author could make it the one that completes the pack, and so deny the records.
func TestPackWithOneUnprovableEntryIsRefused(t *testing.T) {
	author := newRequest(nil, 1).Parties
	entries := must.Get(author.EncryptPack(newDrafts(generateBytes(1, 1000)))).Entries
	fragments := openEntries(1, entries)
	_, prove, err := decodeRecords(fragments)
	testutil.RequireSuccess(t, err)
	for name, modify := range map[string]func(*Parties, *ledger.Hash){
		"nothing":     func(*Parties, *ledger.Hash) {},
		"signing key": func(p *Parties, _ *ledger.Hash) { p.AuthorKey = fixture.Members[2].SigningKey },
		"author":      func(p *Parties, _ *ledger.Hash) { p.Author = 2 },
		"root":        func(_ *Parties, root *ledger.Hash) { root[0]++ },
	} {
		parties, root := author, must.Get(prove(0, 0)).Root
		modify(&parties, &root)
		first := parties.encryptPart(&preparedEntry{entries[0], fragments[0].Keys, fragments[0].Binding}, slices.Clone(fragments[0].part), root)
		message, err := opener.AssembleMessage(openEntries(1, []Entry{first, entries[1]}))
		if err == nil {
			_, _, err = message.DecodeRecords()
		}
		isAccepted := err == nil && message.isSignedBy(ledger.GetPublicKey(parties.AuthorKey))
		testutil.RequireEqual(t, "acceptance with a change of "+name, isAccepted, name == "nothing")
	}
}

func TestPacksOfDishonestAuthorAreRefused(t *testing.T) {
	buildContents := func(count int, groups ...[]byte) []byte {
		contents := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(count)), make([]byte, count*requestTagSize))
		for _, group := range groups {
			compressed, _ := compressParts([][]byte{group}, 0, nil)
			contents = slices.Concat(contents, make([]byte, len(IDKey{})), compressed)
		}
		return contents
	}
	largest := bytes.Repeat([]byte{255}, 65538)
	for expected, contents := range map[string][]byte{
		"commitment of entry 0":   buildContents(1, []byte{0, 0, 'x'}),
		"record count of 0":       buildContents(0, nil),
		"record count of 1025":    buildContents(1025, make([]byte, 3*1025)),
		"record count of 99":      buildContents(99)[:100],
		"record 1 of the pack":    buildContents(2, []byte{0, 0, 'x', 0, 1, 'y'}),
		"record 0 of the pack":    buildContents(1, nil, []byte{0, 0, 'x'}),
		"1 bytes follow the last": buildContents(1, []byte{0, 0, 'x', 0}),
		"padding is not zero":     append(buildContents(1, []byte{0, 0, 'x'}), 1),
		"exceeds 65538 bytes":     buildContents(2, slices.Concat(largest, largest)),
		"exceeds 0 bytes":         buildContents(2, largest, largest),
		"exceeds 1048576 bytes":   buildContents(1024, make([]byte, 4<<20)),
	} {
		entries := must.Get(newRequest(nil, 1).encryptContents([32]byte{}, contents, []ledger.Hash{{1}}))
		if _, _, err := decodeRecords(openEntries(1, entries)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestLongOperationsYield(t *testing.T) {
	yieldCount := 0
	countYield := func() { yieldCount++ }
	requireYields := func(name string, minCount int) {
		if yieldCount < minCount {
			t.Errorf("%s yielded %d times, expected at least %d", name, yieldCount, minCount)
		}
		yieldCount = 0
	}
	parties, yielding := newRequest(nil, 1).Parties, Opener{opener.LedgerID, countYield}
	parties.Yield = countYield
	entries := listLedgerEntries(must.Get(parties.EncryptPack(newDrafts(generateBytes(1, 40<<10)))).Entries)
	requireYields("EncryptPack", 2*len(entries)+10)
	message := must.Get(yielding.AssembleMessage(yielding.OpenOwnEntries([][32]byte{parties.AuthorSecret}, entries)))
	requireYields("OpenOwnEntries", len(entries))
	message.isSignedBy(ledger.GetPublicKey(parties.AuthorKey))
	requireYields("isSignedBy", len(entries))
	_, _, err := message.DecodeRecords()
	testutil.RequireSuccess(t, err)
	requireYields("DecodeRecords", 10)
}
