package disclosure_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// scenario is a ledger on which member 0 has sent member 1 a record of two entries and a pack
// of three records, across a change of the round duration and a rotation of both members' keys.
// All its blocks are pruned. They have version 1, in which the author's retired key still counts.
type scenario struct {
	*inboxtest.Ledger
	packDrafts     []seal.Draft
	sent, received archive.Reader
	expected       []disclosure.Record
}

func newScenario(t testing.TB) *scenario {
	s := &scenario{Ledger: inboxtest.NewLedger()}
	s.Version1Height = 4
	s.packDrafts = s.NewDrafts([]byte("seal intact"), []byte("seal broken"), s.GenerateBytes(700))
	single, pack := s.SealMessage(0, 1, s.GenerateBytes(800)), inboxtest.SealDrafts(s.GetParties(0, 1), s.packDrafts...)
	parameters := s.Genesis.Configuration.Parameters
	duration := parameters.RoundDuration
	parameters.RoundDuration *= 2
	s.AppendChange(&ledger.Change{Parameters: &parameters}, single.Entries[1], ledgertest.NewEntry("decoy"), pack.Entries[0])
	s.RotateKeys(0, 1, single.Entries[0])
	s.RotateKeys(1, 1)
	s.AppendBlock(ledgertest.NewEntry("decoy"), pack.Entries[1])
	s.sent, s.received = s.ScanSent(t, 0, memfs.New(1)).Reader, s.ScanReceived(t, 1, memfs.New(1)).Reader
	s.PrunedHeight = 4

	start := s.Genesis.Configuration.StartTime.UTC()
	s.expected = []disclosure.Record{{ID: single.IDs[0], Author: "member-0", Height: 2, Round: 2, Time: start.Add(duration), Body: single.Bodies[0]}}
	for index, id := range pack.IDs {
		s.expected = append(s.expected, disclosure.Record{
			ID: id, Author: "member-0", IsAuthorKeyRetired: true, Height: 4, Round: 4, Time: start.Add(5 * duration), Body: pack.Bodies[index], IsCommitmentOnly: true,
		})
	}
	for index := range s.expected {
		height := s.expected[index].Height // Each earlier block has a change.
		s.expected[index].Certification = ledger.Certification{Sequence: height - 1, Hash: s.Blocks[height-1].Header.ConfigurationHash}
	}
	return s
}

func discloseRecord(reader archive.Reader, id ledger.Hash) []byte {
	var file bytes.Buffer
	must.Succeed(reader.DiscloseRecord(&file, id))
	return file.Bytes()
}

func discloseSearch(t testing.TB, reader archive.Reader, text string) []byte {
	var file bytes.Buffer
	testutil.RequireSuccess(t, reader.WriteDisclosure(&file, reader.Search(t.Context(), archive.Query{Text: text})))
	return file.Bytes()
}

func verifyFile(genesis *ledger.Genesis, file []byte) (records []disclosure.Record, err error) {
	checkpoint, err := disclosure.Verify(genesis, bytes.NewReader(file), func(record disclosure.Record) error {
		records = append(records, record)
		return nil
	})
	if err == nil {
		must.Get(checkpoint.Verify(genesis))
	}
	return records, err
}

func requireProved(t *testing.T, genesis *ledger.Genesis, file []byte, expected ...disclosure.Record) {
	t.Helper()
	if actual, err := verifyFile(genesis, file); err != nil || !reflect.DeepEqual(actual, expected) || !disclosure.IsDisclosure(file) {
		t.Fatalf("file proves %.40v, expected %.40v: %v", actual, expected, err)
	}
}

func TestAuthorAndRecipientProveEachRecordAfterPruning(t *testing.T) {
	s := newScenario(t)
	for _, reader := range []archive.Reader{s.sent, s.received} {
		requireProved(t, s.Genesis, discloseSearch(t, reader, ""), s.expected...)
		requireProved(t, s.Genesis, discloseSearch(t, reader, "SEAL "), s.expected[1:3]...)
		for _, expected := range s.expected {
			requireProved(t, s.Genesis, discloseRecord(reader, expected.ID), expected)
			encoded := must.Get(json.Marshal(must.Get(reader.GetReceipt(expected.ID))))
			receipt := must.Get(ledger.ParseReceipt(encoded))
			testutil.RequireSuccess(t, receipt.Verify(s.Genesis))
			if receipt.EntryID != expected.ID || receipt.Checkpoint.Header.Height != expected.Height || !receipt.GetTime(s.Genesis).Equal(expected.Time) ||
				disclosure.IsDisclosure(encoded) {
				t.Errorf("receipt has ID %s and height %d, expected %s and %d", receipt.EntryID, receipt.Checkpoint.Header.Height, expected.ID, expected.Height)
			}
		}
	}
}

func TestReformattedFileVerifies(t *testing.T) {
	s := newScenario(t)
	sorted := must.Get(json.MarshalIndent(parseTree(discloseSearch(t, s.sent, "")), "", "\t"))
	requireProved(t, s.Genesis, bytes.ReplaceAll(sorted, []byte("\n"), []byte("\r\n")), s.expected...)
}

func TestProofsRevealNoOtherRecordAndNoLongTermKey(t *testing.T) {
	s := newScenario(t)
	message := parseMessages(discloseRecord(s.received, s.expected[1].ID))[0]
	first := message.Entries[0].Entry
	packKey := seal.Opener{LedgerID: s.Tip().LedgerID}.OpenEntries(s.Keyrings[1].SealKeys, []ledger.Entry{first})[0].Keys.Pack
	secrets := [][]byte{packKey[:], s.Members[0].EntrySecret[:], s.Members[0].SigningKey.Seed(), s.Members[1].SealKey.Bytes()}
	for index, other := range s.expected[2:] {
		tag, leaf := seal.ComputeRequestTag(s.packDrafts[1+index].Seed), must.Get(s.sent.GetReceipt(other.ID)).Record.Pack.Leaf
		secrets = append(secrets, other.ID[:], other.Body, tag[:], leaf[:])
	}
	requireAbsent := func(name string, visible []byte, secrets ...[]byte) {
		for index, secret := range secrets {
			for _, encoded := range [][]byte{secret, hex.AppendEncode(nil, secret), base64.StdEncoding.AppendEncode(nil, secret)} {
				if bytes.Contains(visible, encoded) {
					t.Errorf("%s reveals secret %d", name, index)
				}
			}
		}
	}
	visible := discloseRecord(s.received, s.expected[1].ID)
	for index, key := range message.Keys {
		visible = append(visible, seal.OpenWithKeys(s.Tip().LedgerID, message.Entries[index].Entry, seal.Keys{Entry: seal.Key(key)}).Plaintext[:]...)
	}
	requireAbsent("disclosure", visible, secrets...)
	requireAbsent("receipt", must.Get(json.Marshal(must.Get(s.received.GetReceipt(s.expected[1].ID)))),
		append(slices.Concat(secrets, message.Keys), s.expected[1].Body, message.Records[0].RequestTag)...)
}

func TestProofsLinkNoFurtherEntry(t *testing.T) {
	l := inboxtest.NewLedger()
	single, pack := l.SealMessage(0, 1, l.GenerateBytes(2000)), l.SealMessage(0, 1, []byte("gate in"), l.GenerateBytes(2000))
	retried := l.SealMessage(0, 1, l.GenerateBytes(2000))
	for _, index := range []int{2, 0, 1} {
		l.AppendBlock(single.Entries[(index+2)%3], retried.Entries[index], pack.Entries[index])
	}
	received := l.ScanReceived(t, 1, memfs.New(1)).Reader
	encodeReceipt := func(message inboxtest.Message) []byte {
		return must.Get(json.Marshal(must.Get(received.GetReceipt(message.IDs[0]))))
	}
	for name, test := range map[string]struct {
		proof   []byte
		entries []ledger.Entry
	}{
		"receipt of a single record":    {encodeReceipt(single), single.Entries[:1]},
		"receipt after a retry":         {encodeReceipt(retried), retried.Entries[:2]},
		"receipt of a packed record":    {encodeReceipt(pack), pack.Entries[1:2]},
		"disclosure of a packed record": {discloseRecord(received, pack.IDs[0]), pack.Entries[1:2]},
	} {
		isExpected := func(entry ledger.Entry) bool {
			return slices.ContainsFunc(test.entries, func(expected ledger.Entry) bool { return expected.ID() == entry.ID() })
		}
		for _, block := range l.Blocks {
			testutil.RequireEqual(t, name+" shows the block", bytes.Contains(test.proof, []byte(block.Header.EntriesRoot.String())), slices.ContainsFunc(block.Entries, isExpected))
			for _, entry := range block.Entries {
				testutil.RequireEqual(t, name+" shows the entry", bytes.Contains(test.proof, []byte(entry.PublicKey.String())), isExpected(entry))
			}
		}
	}
}

func TestTrustedCheckpointRefusesRetiredServerKeys(t *testing.T) {
	s, fork := newScenario(t), inboxtest.NewLedger()
	trusting := must.Get(s.Genesis.WithTrustedCheckpoint(s.GetCheckpoint(4)))
	for index := range s.expected {
		s.expected[index].Certification.TrustedHeight = 4
	}
	s.expected[0].Certification.LastHeight = 2
	requireProved(t, trusting, discloseSearch(t, s.received, ""), s.expected...)
	fork.AppendBlock()
	fork.SaveMessage(0, 1, []byte("never saved"))
	file := discloseSearch(t, fork.ScanSent(t, 0, memfs.New(1)).Reader, "")
	must.Get(verifyFile(s.Genesis, file))
	if _, err := verifyFile(trusting, file); !errors.Is(err, ledger.ErrUntrusted) {
		t.Errorf("error is %v, expected ErrUntrusted", err)
	}
	_, err := verifyFile(ledgertest.New(ledgertest.Options{Seed: 1}).Genesis, file)
	testutil.RequireErrorContains(t, err, "ledger_id")
}
