package seal

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

var fixture = ledgertest.New(ledgertest.Options{MemberCount: 10})

var opener = Opener{LedgerID: ledger.Hash{1}}

type testRequest struct {
	Parties
	Draft
}

func (r testRequest) encrypt() ([]Entry, error) { return r.EncryptRecord(r.Draft) }

func buildStream(r testRequest, encoding uint8, data []byte) []byte {
	return r.buildStream(r.getTag(), encoding, data)
}

func sealStream(r testRequest, stream []byte) []Entry {
	return must.Get(r.sealStream(r.Seed, stream))
}

func decodeRecords(fragments []*Fragment) ([]OpenedRecord, PackProver, error) {
	message, err := opener.AssembleMessage(fragments)
	if err != nil {
		return nil, nil, err
	}
	return message.DecodeRecords()
}

func assembleRecord(fragments []*Fragment) (OpenedRecord, error) {
	records, _, err := decodeRecords(fragments)
	if err != nil {
		return OpenedRecord{}, err
	}
	return records[0], nil
}

func listLedgerEntries(entries []Entry) (converted []ledger.Entry) {
	for _, entry := range entries {
		converted = append(converted, entry.Entry)
	}
	return converted
}

func removeUnopened(fragments []*Fragment) []*Fragment {
	return slices.DeleteFunc(fragments, func(fragment *Fragment) bool { return fragment == nil })
}

func TestLimitsEqualThoseOfClient(t *testing.T) {
	if actual, expected := [2]int{MaxRecordSize, MaxRecipientCount}, [2]int{client.MaxRecordSize, client.MaxRecipientCount}; actual != expected {
		t.Errorf("limits are %v, expected %v", actual, expected)
	}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

// generateDocument returns compressible text of the given size.
func generateDocument(size int) []byte {
	var document []byte
	for index := 0; len(document) < size; index++ {
		document = fmt.Appendf(document, "{\"event\":\"discharge\",\"container\":\"TSTU%07d\",\"weight_kg\":%d}\r\n", index*7919, 2000+index*37%28000)
	}
	return document[:size]
}

func getSealKey(member int) ledger.PublicKey {
	return fixture.Genesis.Configuration.Members[member].SealKey
}

// newRequest returns a request of member 0.
func newRequest(body []byte, recipients ...int) testRequest {
	request := testRequest{Parties{LedgerID: ledger.Hash{1}, AuthorKey: fixture.Members[0].SigningKey, AuthorSecret: [32]byte{3}}, Draft{Seed: [32]byte{2}, Body: body}}
	for _, member := range recipients {
		request.Recipients = append(request.Recipients, getSealKey(member))
	}
	return request
}

// openEntries returns the fragments that member can decrypt.
func openEntries(member int, entries []Entry) []*Fragment {
	return removeUnopened(opener.OpenEntries([]*ecdh.PrivateKey{fixture.Members[member].SealKey}, listLedgerEntries(entries)))
}

// isAuthentic reports whether fragments are a record that member 0 signed.
func isAuthentic(fragments []*Fragment) bool {
	message, err := opener.AssembleMessage(fragments)
	return err == nil && message.Author == 0 && message.isSignedBy(ledger.GetPublicKey(fixture.Members[0].SigningKey))
}

func TestRoundTrip(t *testing.T) {
	for _, test := range []struct {
		body       []byte
		entryCount int
	}{
		{[]byte{0}, 1},
		{generateBytes(1, 765), 1},
		{generateBytes(2, 766), 2},
		{generateBytes(3, 765+821), 2},
		{generateBytes(4, 765+821+1), 3},
		{generateBytes(5, MaxRecordSize), 80},
		{generateDocument(3000), 1},
		{make([]byte, MaxRecordSize), 1},
	} {
		entries := must.Get(newRequest(test.body, 1, 2, 3, 4, 5, 6, 7, 8).encrypt())
		if len(entries) != test.entryCount {
			t.Fatalf("%d bytes: %d entries, expected %d", len(test.body), len(entries), test.entryCount)
		}
		for recipient := 1; recipient <= 8; recipient++ {
			fragments := openEntries(recipient, entries)
			record, err := assembleRecord(fragments)
			if err != nil || !bytes.Equal(record.Body, test.body) || record.ID != entries[0].ID() || !isAuthentic(fragments) {
				t.Fatalf("%d bytes: recipient %d does not obtain the authentic record: %v", len(test.body), recipient, err)
			}
		}
		if count := len(openEntries(9, entries)); count > 0 {
			t.Errorf("%d bytes: a member that is no recipient opened %d entries", len(test.body), count)
		}
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	smallOrder := newRequest([]byte("x"), 1)
	smallOrder.Recipients[0] = ledger.PublicKey{}
	for expected, request := range map[string]testRequest{
		"0 bytes":      newRequest(nil, 1),
		"65537 bytes":  newRequest(make([]byte, MaxRecordSize+1), 1),
		"0 recipients": newRequest([]byte("x")),
		"9 recipients": newRequest([]byte("x"), 1, 2, 3, 4, 5, 6, 7, 8, 9),
		"seal key":     smallOrder,
	} {
		if _, err := request.encrypt(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestEqualSeedReusesKeysOnlyForEqualInput(t *testing.T) {
	body := generateDocument(2000)
	original := must.Get(newRequest(body, 1, 2).encrypt())
	if repeated := must.Get(newRequest(body, 1, 2).encrypt()); !reflect.DeepEqual(original, repeated) {
		t.Fatal("a repeated request gives other entries")
	}
	sealModified := func(modify func(*testRequest)) []Entry {
		request := newRequest(body, 1, 2)
		modify(&request)
		return must.Get(request.encrypt())
	}
	variants := map[string][]Entry{
		"original":      original,
		"recipient key": sealModified(func(r *testRequest) { r.Recipients[1] = getSealKey(3) }),
		"author key":    sealModified(func(r *testRequest) { r.AuthorKey = fixture.Members[4].SigningKey }),
		"author":        sealModified(func(r *testRequest) { r.Author = 4 }),
		"ledger":        sealModified(func(r *testRequest) { r.LedgerID[0]++ }),
		"body":          sealModified(func(r *testRequest) { r.Body = body[1:] }),
		"author secret": sealModified(func(r *testRequest) { r.AuthorSecret[0]++ }),
		"nonce":         sealModified(func(r *testRequest) { r.Nonce[0]++ }),
		"seed with tag": sealModified(func(r *testRequest) { r.Tag, r.Seed = r.getTag(), [32]byte{9} }),
		"compressor":    sealStream(newRequest(body, 1, 2), buildStream(newRequest(body), encodingIdentity, body)),
	}
	getEntryKey := func(name string, entry Entry) []byte {
		ledgerID := ledger.Hash{1}
		if name == "ledger" {
			ledgerID[0]++
		}
		return OpenWithKeySeed(ledgerID, entry, getSealKey(1)).Keys.Entry[:]
	}
	owners := map[string]string{}
	for name, entries := range variants {
		for _, entry := range entries {
			for _, key := range []string{string(entry.KeySeed[:]), string(getEntryKey(name, entry))} {
				if other, isUsed := owners[key]; isUsed {
					t.Errorf("variants %q and %q share a key", name, other)
				}
				owners[key] = name
			}
		}
	}
	getRequestID := func(name string) ledger.Hash {
		return must.Get(assembleRecord(openEntries(1, variants[name]))).RequestID
	}
	for name, expected := range map[string]bool{"recipient key": true, "author key": true, "compressor": true, "author secret": true, "nonce": true, "seed with tag": true, "author": false, "body": false} {
		if isEqual := getRequestID(name) == getRequestID("original"); isEqual != expected {
			t.Errorf("variant %q has the original's request ID: %t, expected %t", name, isEqual, expected)
		}
	}
}

// findDistinguisher describes a bit bias or a repeated aligned word of payloads.
func findDistinguisher(payloads [][]byte) string {
	var oneCounts [8 * ledger.MaxPayloadSize]int
	words := map[[8]byte]bool{}
	for _, payload := range payloads {
		for bit := range oneCounts {
			oneCounts[bit] += int(payload[bit/8] >> (bit % 8) & 1)
		}
		for word := range slices.Chunk(payload, 8) {
			if words[[8]byte(word)] {
				return fmt.Sprintf("word %x is repeated", word)
			}
			words[[8]byte(word)] = true
		}
	}
	for bit, oneCount := range oneCounts {
		if deviations := float64(2*oneCount-len(payloads)) / math.Sqrt(float64(len(payloads))); math.Abs(deviations) > 6 {
			return fmt.Sprintf("bit %d is biased by %.1f standard deviations", bit, deviations)
		}
	}
	return ""
}

func TestPayloadsHaveNoBiasOrRepetition(t *testing.T) {
	var payloads, withCurvePoints [][]byte
	for index := range 400 {
		// Two slots for one key must differ too.
		request := newRequest(generateBytes(1, 1600), 1, 1)
		request.Seed = [32]byte{byte(index), byte(index >> 8)}
		// Equal records in another pack must not repeat the commitment.
		request.Nonce = request.Seed
		pack := must.Get(request.EncryptPack(generateDrafts(0, 1+index%2*9)))
		for _, entry := range append(must.Get(request.encrypt()), pack.Entries...) {
			payloads = append(payloads, entry.Payload)
			withCurvePoints = append(withCurvePoints, slices.Concat(convertPublicKeys([]ledger.Entry{entry.Entry})[0][:], entry.Payload[32:]))
		}
	}
	if finding := findDistinguisher(payloads); finding != "" {
		t.Error(finding)
	}
	if findDistinguisher(withCurvePoints) == "" {
		t.Error("the test does not detect an X25519 public key in the payload")
	}
}

func TestAlteredOrRepostedEntryDoesNotOpen(t *testing.T) {
	entries := must.Get(newRequest([]byte("gate out"), 1).encrypt())
	for offset := range entries[0].Payload {
		entries[0].Payload[offset] ^= 1 << (offset % 8)
		if len(openEntries(1, entries)) > 0 {
			t.Fatalf("entry opens with byte %d altered", offset)
		}
		entries[0].Payload[offset] ^= 1 << (offset % 8)
	}
	if (Opener{LedgerID: ledger.Hash{9}}).OpenEntries([]*ecdh.PrivateKey{fixture.Members[1].SealKey}, listLedgerEntries(entries))[0] != nil {
		t.Error("entry opens on another ledger")
	}
	// The negated key has the same Montgomery form.
	negated := entries[0].PublicKey
	negated[31] ^= 0x80
	for _, key := range []ledger.PublicKey{negated, ledgertest.NewEntry("repost").PublicKey, {}, {1}, {2}} {
		if entries[0].PublicKey = key; len(openEntries(1, entries)) > 0 {
			t.Errorf("entry opens under one-time key %s", key)
		}
	}
}

// A co-recipient knows every plaintext, so these tests grant it any fragment it likes.
func TestCoRecipientCannotAlterOrRetargetRecord(t *testing.T) {
	fragments := openEntries(1, must.Get(newRequest(generateBytes(1, 1000), 1, 2).encrypt()))
	for index, fragment := range fragments {
		for field, data := range map[string][]byte{"binding": fragment.Binding[:], "plaintext": fragment.Plaintext[:]} {
			for offset := range data {
				if data[offset] ^= 1; isAuthentic(fragments) {
					t.Fatalf("record is authentic with byte %d of the %s of fragment %d altered", offset, field, index)
				}
				data[offset] ^= 1
			}
		}
	}
	if !isAuthentic(fragments) {
		t.Error("the unaltered record is not authentic")
	}
}

// encryptPlaintext returns an entry for member 2 with the plaintext that build returns.
func encryptPlaintext(t testing.TB, build func(recordTag []byte) []byte) []Entry {
	var entry preparedEntry
	if err := entry.generateKeys(newRequest(nil, 2).Parties, entryLayer, [32]byte{7}); err != nil {
		t.Fatal(err)
	}
	return []Entry{entry.encryptPlaintext(build(entry.binding[:recordTagSize]))}
}

func TestCoRecipientCannotSubstituteEntry(t *testing.T) {
	for _, size := range []int{100, 2000} {
		fragments := openEntries(1, must.Get(newRequest(generateBytes(1, size), 1, 2).encrypt()))
		for index, fragment := range fragments {
			substitutes := openEntries(2, encryptPlaintext(t, func(recordTag []byte) []byte {
				plaintext := fragment.Plaintext
				if index == 0 {
					copy(plaintext[recordTagOffset:], recordTag)
				}
				return plaintext[:]
			}))
			if len(substitutes) != 1 || substitutes[0].ComputeLink() == fragment.ComputeLink() {
				t.Fatalf("substitute %d must open, with another link than the original", index)
			}
			if isAuthentic(slices.Replace(slices.Clone(fragments), index, index+1, substitutes...)) {
				t.Errorf("record of %d bytes is authentic with entry %d substituted", size, index)
			}
		}
	}
}

func TestMalformedStreamsAreRefused(t *testing.T) {
	request := newRequest(nil, 1)
	compress := func(size int) []byte {
		_, encoded := encodeBody(make([]byte, size), nil)
		return encoded
	}
	nonzeroPadding := buildStream(request, encodingIdentity, []byte("x"))
	nonzeroPadding[5] = 1
	for expected, stream := range map[string][]byte{
		"exceeds 65536":    buildStream(request, encodingDeflate, compress(16<<20)),
		"65540 bytes":      buildStream(request, encodingIdentity, make([]byte, 65540)),
		"0 bytes":          buildStream(request, encodingIdentity, nil),
		"1 bytes follow":   buildStream(request, encodingDeflate, append(compress(2000), 0)),
		"unexpected EOF":   buildStream(request, encodingDeflate, compress(2000)[:10]),
		"pack has 1 bytes": buildStream(request, encodingPack, []byte("x")),
		"encoding 3":       buildStream(request, 3, []byte("x")),
		"padding":          nonzeroPadding,
		"its 2 entries":    slices.Concat(make([]byte, dataSize), buildStream(request, encodingIdentity, []byte{0})),
	} {
		_, err := assembleRecord(openEntries(1, sealStream(request, stream)))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestAuthorOpensOwnEntries(t *testing.T) {
	request := newRequest(generateBytes(1, 2000), 1)
	for _, entries := range [][]Entry{must.Get(request.encrypt()), must.Get(request.EncryptPack(generateDrafts(0, 50))).Entries} {
		expected, _, _ := decodeRecords(openEntries(1, entries))
		actual, _, err := decodeRecords(opener.OpenOwnEntries([][32]byte{{8}, request.AuthorSecret, {9}}, listLedgerEntries(entries)))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("author obtains %d records, expected the recipient's %d: %v", len(actual), len(expected), err)
		}
		if opened := removeUnopened(opener.OpenOwnEntries([][32]byte{{}, request.Seed}, listLedgerEntries(entries))); len(opened) > 0 {
			t.Errorf("another secret opens %d entries", len(opened))
		}
	}
}

func TestRecoverRecord(t *testing.T) {
	request := newRequest(generateBytes(1, 2000), 2, 4)
	entries := must.Get(request.encrypt())
	candidates := newRequest(nil, 1, 2, 3, 4).Recipients
	body, tag, recipients, err := opener.RecoverRecord(entries, candidates)
	if err != nil || !bytes.Equal(body, request.Body) || tag != ComputeRequestTag(request.Seed) || !slices.Equal(recipients, request.Recipients) {
		t.Errorf("recovered %d bytes for %v, expected 2000 for %v: %v", len(body), recipients, request.Recipients, err)
	}
	if _, _, _, err := opener.RecoverRecord(entries, candidates[:1]); err == nil {
		t.Error("recovered a record without a recipient's key")
	}
}

func TestKeyRotatedUnderVersion1ExpiresAfterUpgrade(t *testing.T) {
	rotation := &ledger.Block{Header: ledger.Header{Height: 5, IsVersion1: true}, Change: &ledger.Change{Rotate: []ledger.Member{{Name: "carrier"}}}}
	for header, expected := range map[ledger.Header]bool{{Height: 1005}: true, {Height: 1006}: false, {Height: 1006, IsVersion1: true}: true} {
		if actual := AcceptsRetiredKey("carrier", []*ledger.Block{rotation}, &header); actual != expected {
			t.Errorf("height %d, version 1 %t: accepted is %t, expected %t", header.Height, header.IsVersion1, actual, expected)
		}
	}
}
