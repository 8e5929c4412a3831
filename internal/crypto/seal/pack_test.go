package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/compressor"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var (
	roster = fixture.Genesis.Configuration.Members
	reader = Reader{LedgerID: ledger.Hash{1}, Members: roster}
	author = newAuthor(0)
)

func newAuthor(index uint32) Author {
	return Author{LedgerID: reader.LedgerID, Index: index, Key: fixture.GetSigningKey(roster[index].PublicKey), Secret: fixture.Members[index].EntrySecret}
}

// listRecipients gives each member its own order.
func listRecipients(indexes ...uint32) (recipients []Recipient) {
	for _, index := range indexes {
		recipients = append(recipients, Recipient{Index: index, SealKey: roster[index].SealKey, Order: Order{Run: 1000 + index, Position: 10 * index, FirstUnsaved: 9 * index}})
	}
	return recipients
}

func newRecords(group uint64, bodies ...[]byte) (records []Record) {
	for index, body := range bodies {
		records = append(records, Record{Tag: ComputeRequestTag(sha256.Sum256(fmt.Append(nil, index, body))), Body: body, Group: group})
	}
	return records
}

func generateEvents(count int) (records []Record) {
	for index := range count {
		records = append(records, newRecords(1, sealtest.GenerateEvent(index))...)
	}
	return records
}

func sealRecords(records []Record, recipients []Recipient) []Entry {
	return must.Get(author.SealPack(must.Get(FitRecords(records, MaxPackEntryCount, nil)), recipients, 7, [32]byte{}))
}

func openReceived(r Reader, index uint32, entries []ledger.Entry) []*Part {
	return r.OpenReceived(index, ComputeExchanges([]*ecdh.PrivateKey{fixture.Members[index].SealKey}, entries, nil), entries)
}

func openParts(parts []*Part, entries []ledger.Entry) (*OpenedPack, error) {
	var keys []Key
	for index, part := range parts {
		if part == nil {
			return nil, fmt.Errorf("entry %d does not open", index)
		}
		keys = append(keys, part.Key)
	}
	return OpenPack(reader.LedgerID, parts[0].Author, entries, keys, nil)
}

func requireOpenedRecords(t *testing.T, parts []*Part, entries []ledger.Entry, records []Record) {
	t.Helper()
	pack, err := openParts(parts, entries)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "record count", len(pack.Records), len(records))
	prove := pack.Outline.NewProver()
	for index, record := range records {
		expected := OpenedRecord{
			ID: record.ComputeID(author.LedgerID, author.Index), RequestID: record.ComputeRequestID(author.Index),
			Tag: record.Tag, IDSalt: record.GetSalt(), Fields: record.Fields, Body: record.Body,
		}
		if !reflect.DeepEqual(pack.Records[index], expected) {
			t.Fatalf("record %d differs from the sealed one", index)
		}
		entryIndex := index % len(entries)
		proof := must.Get(prove(index, entryIndex))
		testutil.RequireSuccess(t, proof.Verify(author.LedgerID, []ledger.IncludedEntry{{Entry: entries[entryIndex]}}))
		testutil.RequireEqual(t, "proved ID", ledger.ComputePackedID(proof.Leaf), expected.ID)
	}
}

func generateRecords(random *rand.Rand) (records []Record) {
	for range random.IntN(1 << random.IntN(8)) {
		size := 1 + random.IntN(1<<random.IntN(17))
		body := [...][]byte{generateBytes(byte(size), size), bytes.Repeat([]byte{'a'}, size), sealtest.GenerateEvent(size)}[random.IntN(3)]
		record := Record{Tag: RequestTag{1, byte(len(records))}, Body: body, Group: random.Uint64N(3), IsPartial: random.IntN(2) == 0}
		if random.IntN(20) == 0 {
			record.Salt = DeriveSalt(author.Secret, record.Tag)
		}
		if random.IntN(4) == 0 {
			record.Fields = Fields{Subject: strings.Repeat("é", random.IntN(MaxSubjectSize/2+1)), Corrects: ledger.Hash{byte(random.IntN(2))}}
		}
		records = append(records, record)
	}
	return records
}

func TestRandomPacksOpenForAuthorAndRecipients(t *testing.T) {
	seedCount := uint64(200)
	if testing.Short() {
		seedCount = 25
	}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		records, maxEntryCount := generateRecords(random), 1+random.IntN(1<<random.IntN(8))
		contents := must.Get(FitRecords(records, maxEntryCount, nil))
		if contents.EntryCount > min(maxEntryCount, MaxPackEntryCount) && contents.RecordCount > 1 || contents.RecordCount == 0 && len(records) > 0 {
			t.Fatalf("seed %d: %d of %d records take %d entries, with a limit of %d", seed, contents.RecordCount, len(records), contents.EntryCount, maxEntryCount)
		}
		indexes := []uint32{3, 0, 1, 2, 4, 5, 6, 7}[:1+random.IntN(MaxRecipientCount)]
		records, recipients := records[:contents.RecordCount], listRecipients(indexes...)
		sealed := must.Get(author.SealPack(contents, recipients, MaxSequence-seed, [32]byte{}))
		entries := listLedgerEntries(sealed)
		testutil.RequireEqual(t, "entry count", len(entries), contents.EntryCount)
		for _, recipient := range recipients {
			parts := openReceived(reader, recipient.Index, entries)
			requireOpenedRecords(t, parts, entries, records)
			testutil.RequireEqual(t, "order", parts[0].Order, recipient.Order)
			order, _ := reader.ReadOrder(sealed[0], recipient.Index, recipient.SealKey)
			testutil.RequireEqual(t, "order that the author reads", order, recipient.Order)
		}
		parts := reader.OpenSent([][32]byte{{1}, author.Secret}, entries)
		requireOpenedRecords(t, parts, entries, records)
		if note := parts[0].Note; note.Sequence != MaxSequence-seed || !slices.Equal(note.Recipients, indexes) {
			t.Fatalf("seed %d: note is %v, expected the recipients %v", seed, note, indexes)
		}
		for index, record := range records {
			testutil.RequireEqual(t, "IsPartial", parts[0].Note.IsPartial(index), record.IsPartial)
		}
		if strangers := slices.Concat(openReceived(reader, 9, entries), reader.OpenSent([][32]byte{{1}}, entries)); slices.ContainsFunc(strangers, func(part *Part) bool { return part != nil }) {
			t.Fatalf("seed %d: a member that is no party opens an entry", seed)
		}
	}
}

func TestLargestRecordFitsInOnePack(t *testing.T) {
	record := Record{Tag: RequestTag{1}, Salt: IDSalt{2}, Body: generateBytes(1, MaxRecordSize)}
	record.Fields = Fields{Subject: strings.Repeat("x", MaxSubjectSize), Acknowledges: ledger.Hash{1}, Corrects: ledger.Hash{2}}
	entries := listLedgerEntries(sealRecords([]Record{record}, listRecipients(1)))
	requireOpenedRecords(t, openReceived(reader, 1, entries), entries, []Record{record})
}

func TestInvalidInputIsRefused(t *testing.T) {
	for expected, record := range map[string]Record{
		"body has 0 bytes":      {},
		"body has 65537 bytes":  {Body: make([]byte, MaxRecordSize+1)},
		"subject has 257 bytes": {Body: []byte{1}, Fields: Fields{Subject: strings.Repeat("x", MaxSubjectSize+1)}},
		"control characters":    {Body: []byte{1}, Fields: Fields{Subject: "a\nb"}},
	} {
		_, err := FitRecords([]Record{record}, 1, nil)
		testutil.RequireErrorContains(t, err, expected)
	}
	withOrder := func(order Order) []Recipient { return []Recipient{{SealKey: roster[0].SealKey, Order: order}} }
	for expected, recipients := range map[string][]Recipient{
		"has 0 recipients":    nil,
		"has 9 recipients":    listRecipients(0, 1, 2, 3, 4, 5, 6, 7, 8),
		"is repeated":         listRecipients(1, 1),
		"small order":         {{Index: 1}},
		"position is 1024 ":   withOrder(Order{Position: MaxLag + 1}),
		"position is 1 ":      withOrder(Order{Position: 1, FirstUnsaved: 2}),
		"position is 4194304": withOrder(Order{Position: MaxPosition + 1, FirstUnsaved: MaxPosition + 1}),
	} {
		_, err := author.SealPack(must.Get(FitRecords(nil, 1, nil)), recipients, 0, [32]byte{})
		testutil.RequireErrorContains(t, err, expected)
	}
}

func TestAlteredEntryDoesNotOpen(t *testing.T) {
	original := sealRecords(newRecords(0, []byte("gate in")), listRecipients(1, 2))[0].Entry
	altered := []ledger.Entry{{PublicKey: roster[1].PublicKey, Payload: original.Payload}, {Payload: original.Payload}, {PublicKey: original.PublicKey, Payload: original.Payload[:100]}}
	for offset := range original.Payload {
		entry := ledger.Entry{PublicKey: original.PublicKey, Payload: slices.Clone(original.Payload)}
		entry.Payload[offset] ^= 1
		altered = append(altered, entry)
	}
	if index := slices.IndexFunc(slices.Concat(openReceived(reader, 1, altered), reader.OpenSent([][32]byte{author.Secret}, altered)), func(part *Part) bool { return part != nil }); index >= 0 {
		t.Errorf("altered entry %d opens", index%len(altered))
	}
	revoked, rotated := slices.Clone(roster), slices.Clone(roster)
	revoked[0].Revoked, rotated[0].PublicKey = true, roster[5].PublicKey
	for name, other := range map[string]Reader{
		"another ledger": {LedgerID: ledger.Hash{2}, Members: roster}, "a revoked author": {LedgerID: reader.LedgerID, Members: revoked}, "a retired key": {LedgerID: reader.LedgerID, Members: rotated},
	} {
		if openReceived(other, 1, []ledger.Entry{original})[0] != nil {
			t.Errorf("the entry opens with %s", name)
		}
	}
}

// A member can register the seal key of another.
func TestSharedSealKeyDoesNotConfuseOrders(t *testing.T) {
	recipients := listRecipients(1, 2)
	recipients[1].SealKey = recipients[0].SealKey
	for size := range 20 {
		entries := listLedgerEntries(sealRecords(newRecords(0, generateBytes(1, 1+size)), recipients))
		testutil.RequireEqual(t, "order", openReceived(reader, 1, entries)[0].Order, recipients[0].Order)
	}
}

func TestPacksThatDifferInAnyInputShareNoKey(t *testing.T) {
	keys := map[ledger.PublicKey]string{}
	for name, modify := range map[string]func(a *Author, record *Record, recipient *Recipient, sequence *uint64, nonce *[32]byte){
		"nothing":    func(*Author, *Record, *Recipient, *uint64, *[32]byte) {},
		"ledger":     func(a *Author, _ *Record, _ *Recipient, _ *uint64, _ *[32]byte) { a.LedgerID[5]++ },
		"author key": func(a *Author, _ *Record, _ *Recipient, _ *uint64, _ *[32]byte) { a.Key = newAuthor(1).Key },
		"body":       func(_ *Author, r *Record, _ *Recipient, _ *uint64, _ *[32]byte) { r.Body = []byte("b") },
		"IsPartial":  func(_ *Author, r *Record, _ *Recipient, _ *uint64, _ *[32]byte) { r.IsPartial = true },
		"index":      func(_ *Author, _ *Record, r *Recipient, _ *uint64, _ *[32]byte) { r.Index++ },
		"seal key":   func(_ *Author, _ *Record, r *Recipient, _ *uint64, _ *[32]byte) { r.SealKey = roster[2].SealKey },
		"order":      func(_ *Author, _ *Record, r *Recipient, _ *uint64, _ *[32]byte) { r.Order.FirstUnsaved++ },
		"sequence":   func(_ *Author, _ *Record, _ *Recipient, sequence *uint64, _ *[32]byte) { *sequence++ },
		"nonce":      func(_ *Author, _ *Record, _ *Recipient, _ *uint64, nonce *[32]byte) { nonce[0]++ },
	} {
		a, records, recipients, sequence, nonce := author, []Record{{Body: []byte("a")}}, listRecipients(1), uint64(0), [32]byte{}
		modify(&a, &records[0], &recipients[0], &sequence, &nonce)
		key := must.Get(a.SealPack(must.Get(FitRecords(records, 1, nil)), recipients, sequence, nonce))[0].PublicKey
		if other, isUsed := keys[key]; isUsed {
			t.Errorf("changing %s and changing %s give one key", name, other)
		}
		keys[key] = name
	}
}

func TestIDsAndKeysDoNotNeedTheCompressor(t *testing.T) {
	records := generateEvents(30)
	saved := sealRecords(records, listRecipients(1))
	for index := range records {
		records[index].Group = 0 // This changes the compressor's output.
	}
	resealed := listLedgerEntries(sealRecords(records, listRecipients(1)))
	if len(resealed) <= len(saved) {
		t.Fatalf("the isolated records need %d entries, expected more than %d", len(resealed), len(saved))
	}
	requireOpenedRecords(t, openReceived(reader, 1, resealed), resealed, records)
	for _, entry := range saved {
		seed, isOwn := RecoverKeySeed(author.LedgerID, [][32]byte{{1}, author.Secret}, entry.Entry)
		if _, isForeignOwn := RecoverKeySeed(author.LedgerID, [][32]byte{{1}}, entry.Entry); !isOwn || seed != entry.KeySeed || isForeignOwn {
			t.Fatal("exactly the author's secret must recover the one-time key")
		}
	}
}

// Every bit of a payload, and of what a recipient sees of the others' orders and of the note, must be
// uniform, although the packs differ only in their nonce.
func TestHiddenBitsAreUniform(t *testing.T) {
	const sampleCount, maxDeviation = 400, 55 // 5.5 standard deviations
	contents := must.Get(FitRecords([]Record{{Tag: RequestTag{1}, Body: []byte("a")}}, 1, nil))
	var counts [8 * (ledger.MaxPayloadSize + contentsOffset + minNoteSize + 1)]int
	for sample := range sampleCount {
		entry := must.Get(author.SealPack(contents, listRecipients(1, 2), 0, [32]byte{byte(sample), byte(sample >> 8)}))[0].Entry
		_, data := decryptData(entry, openReceived(reader, 1, []ledger.Entry{entry})[0].Key.DeriveDisclosureKeys().Data)
		visible, _ := splitData(data)
		for offset, value := range slices.Concat(entry.Payload, data[:contentsOffset], visible.note) {
			for ; value != 0; value &= value - 1 {
				counts[8*offset+bits.TrailingZeros8(value)]++
			}
		}
	}
	for index, count := range counts {
		if count < sampleCount/2-maxDeviation || count > sampleCount/2+maxDeviation {
			t.Errorf("bit %d of byte %d is set in %d of %d samples", index%8, index/8, count, sampleCount)
		}
	}
}

func TestDisclosedKeysHideTheRequestTag(t *testing.T) {
	record := Record{Tag: RequestTag{1}, Salt: IDSalt{2}, Body: []byte("gate in")}
	entries := listLedgerEntries(sealRecords([]Record{record}, listRecipients(1)))
	dataKey := openReceived(reader, 1, entries)[0].Key.DeriveDisclosureKeys().Data
	opened := must.Get(OpenDisclosedPack(author.LedgerID, author.Index, entries, []Key{dataKey})).Records[0]
	if opened.ID != record.ComputeID(author.LedgerID, author.Index) || opened.Tag == record.Tag {
		t.Errorf("the disclosed record has ID %s and tag %x, expected its ID and another tag than %x", opened.ID, opened.Tag, record.Tag)
	}
}

// encodeGroupData returns the data of one entry with recordCount records, whose group expands to group.
func encodeGroupData(recordCount int, group []byte) []byte {
	records, encoder := make([]Record, recordCount), new(compressor.Encoder)
	defer encoder.Close()
	return Contents{RecordCount: recordCount, EntryCount: 1, records: records, last: encoder.Append(group, func() {})}.encode(newNote(0, nil, records))
}

func TestMalformedPackIsRefused(t *testing.T) {
	valid := []byte{0, 0, 0, 0, 'a'}
	withByte := func(offset int, value byte) []byte {
		data := encodeGroupData(1, valid)
		data[offset] = value
		return data
	}
	for expected, data := range map[string][]byte{
		"does not match the pack's records": encodeGroupData(1, valid),
		"record count of 1025":              withByte(contentsOffset, 4),
		"data follows":                      withByte(EntryDataSize-1, 1),
		"follows the last record":           encodeGroupData(1, slices.Concat(valid, valid)),
		"decompress record 1":               encodeGroupData(2, valid),
		"truncated":                         encodeGroupData(1, valid[:4]),
		"expand to 1 to 66564":              encodeGroupData(1, make([]byte, maxEntryCost+1)),
		"not canonical":                     encodeGroupData(1, []byte{0, 1, 0xa0, 0, 0, 'a'}),
		"unknown field":                     encodeGroupData(1, []byte{0, 3, 0xa1, 23, 0, 0, 0, 'a'}),
		"control characters":                encodeGroupData(1, []byte{0, 4, 0xa1, 1, 0x61, 0x1b, 0, 0, 'a'}),
	} {
		entries := listLedgerEntries(must.Get(author.sealData(data, nil, listRecipients(1), [32]byte{})))
		_, err := openParts(openReceived(reader, 1, entries), entries)
		testutil.RequireErrorContains(t, err, expected)
	}
	first, second := sealRecords(newRecords(0, generateBytes(1, 1000)), listRecipients(1)), sealRecords(newRecords(0, generateBytes(2, 1000)), listRecipients(1))
	for _, sealed := range [][]Entry{{first[0]}, {first[1], first[0]}, {first[0], second[1]}} {
		entries := listLedgerEntries(sealed)
		_, err := openParts(openReceived(reader, 1, entries), entries)
		testutil.RequireErrorContains(t, err, "does not decrypt to entry")
	}
}

func FuzzDecodeContents(f *testing.F) {
	records := append(generateEvents(2), Record{Salt: IDSalt{1}, Fields: Fields{Subject: "a"}, Body: []byte("a")})
	f.Add(must.Get(FitRecords(records, 2, nil)).encode(newNote(0, nil, records)))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(slices.Clone(data), make([]byte, EntryDataSize-len(data)%EntryDataSize)...)
		first, _ := splitData(data[:EntryDataSize])
		decodeNote(first.note)
		records, _ := decodeContents(data, slices.Clone, nil)
		for _, record := range records {
			testutil.RequireSuccess(t, record.Validate())
		}
	})
}

// countStreamEntries returns the entries that records take in packs of up to maxEntryCount entries.
func countStreamEntries(records []Record, maxEntryCount int) (entryCount int) {
	for len(records) > 0 {
		contents := must.Get(FitRecords(records, maxEntryCount, nil))
		records, entryCount = records[contents.RecordCount:], entryCount+contents.EntryCount
	}
	return entryCount
}

// countListEntries returns the entries of one stream of all records, and those of the streams of
// shipperCount shippers, each with random records.
func countListEntries(records []Record, shipperCount int) (sharedCount, shipperEntryCount int) {
	random, streams := rand.New(rand.NewPCG(1, 2)), make([][]Record, shipperCount)
	for _, record := range records {
		index := random.IntN(shipperCount)
		streams[index] = append(streams[index], record)
	}
	for _, stream := range streams {
		shipperEntryCount += countStreamEntries(stream, MaxPackEntryCount)
	}
	return countStreamEntries(records, MaxPackEntryCount), shipperEntryCount
}

func TestEventsTakeFewEntries(t *testing.T) {
	events := generateEvents(10_000)
	event := Record{Tag: RequestTag{1}, Salt: IDSalt{2}, Fields: Fields{Subject: "TSTU4100237", Corrects: sha256.Sum256(nil)}, Body: events[0].Body}
	testutil.RequireEqual(t, "entries of one event", len(sealRecords([]Record{event}, listRecipients(1, 2, 3))), 1)
	sharedCount, shipperEntryCount := countListEntries(events, 1000)
	t.Logf("%d entries for all, %d for the shippers", sharedCount, shipperEntryCount)
	if maxCount := 8 * 240; sharedCount+shipperEntryCount > maxCount {
		t.Errorf("10,000 events take %d and %d entries, expected at most %d in all", sharedCount, shipperEntryCount, maxCount)
	}
}

// storedPack pins the format.
type storedPack struct {
	Members  []ledger.Member `json:"members"`
	SealKey  ledger.Hash     `json:"private_seal_key_of_member_1"`
	Secret   ledger.Hash     `json:"entry_secret_of_member_0"`
	Entries  []ledger.Entry  `json:"entries"`
	Order    Order           `json:"order_of_member_1"`
	Note     Note            `json:"note"`
	Records  []OpenedRecord  `json:"records"`
	KeySeeds []ledger.Hash   `json:"key_seeds"`
}

func (p *storedPack) decrypt() {
	r, key := Reader{LedgerID: reader.LedgerID, Members: p.Members}, must.Get(ecdh.X25519().NewPrivateKey(p.SealKey[:]))
	parts := r.OpenReceived(1, ComputeExchanges([]*ecdh.PrivateKey{key}, p.Entries, nil), p.Entries)
	p.Order, p.Note, p.Records, p.KeySeeds = parts[0].Order, r.OpenSent([][32]byte{p.Secret}, p.Entries)[0].Note, must.Get(openParts(parts, p.Entries)).Records, nil
	for _, entry := range p.Entries {
		seed, _ := RecoverKeySeed(r.LedgerID, [][32]byte{p.Secret}, entry)
		p.KeySeeds = append(p.KeySeeds, seed)
	}
}

func TestStoredPackOpens(t *testing.T) {
	const path = "testdata/pack-version3.json"
	pack := storedPack{Members: roster[:3], SealKey: ledger.Hash(fixture.Members[1].SealKey.Bytes()), Secret: author.Secret}
	if testutil.ShouldUpdate() {
		linked := Record{Tag: RequestTag{1}, Salt: IDSalt{2}, Fields: Fields{Subject: "TSTU4100237", Acknowledges: ledger.Hash{3}, Corrects: ledger.Hash{4}, HandsTo: "member-1"}, Body: generateBytes(1, 500), IsPartial: true}
		pack.Entries = listLedgerEntries(sealRecords(append(generateEvents(2), linked), listRecipients(1, 2)))
	} else {
		testutil.RequireSuccess(t, json.Unmarshal(must.Get(os.ReadFile(path)), &pack))
	}
	pack.decrypt()
	testutil.CheckGoldenFile(t, path, append(must.Get(json.MarshalIndent(pack, "", "  ")), '\n'))
}
