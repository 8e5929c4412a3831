package disclosure_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// scenario is a ledger of the first release on which member 0 has sent member 1 two records of two entries,
// across a change of the round duration and a rotation of both members' keys. All its blocks are pruned. In
// them, the author's retired key still counts.
type scenario struct {
	*inboxtest.Ledger
	sent, received archive.Reader
	expected       []disclosure.Record
}

func newScenario(t testing.TB) *scenario {
	s := &scenario{Ledger: inboxtest.NewLedger()}
	s.Version1Height = 4
	single, late := s.SealOldRecord(0, 1, s.GenerateBytes(800)), s.SealOldRecord(0, 1, append([]byte("seal intact"), s.GenerateBytes(800)...))
	parameters := s.Genesis.Configuration.Parameters
	duration := parameters.RoundDuration
	parameters.RoundDuration *= 2
	s.AppendChange(&ledger.Change{Parameters: &parameters}, single.Entries[1], ledgertest.NewEntry("decoy"), late.Entries[1])
	s.RotateKeys(0, 1, single.Entries[0])
	s.RotateKeys(1, 1)
	s.AppendBlock(ledgertest.NewEntry("decoy"), late.Entries[0])
	s.sent, s.received = s.ScanSent(t, 0, memfs.New(1)).Reader, s.ScanReceived(t, 1, memfs.New(1)).Reader
	s.PrunedHeight = 4

	start := s.Genesis.Configuration.StartTime.UTC()
	s.expected = []disclosure.Record{
		{ID: single.IDs[0], Author: "member-0", Height: 2, Round: 2, Time: start.Add(duration), Body: single.Bodies[0]},
		{ID: late.IDs[0], Author: "member-0", IsAuthorKeyRetired: true, Height: 4, Round: 4, Time: start.Add(5 * duration), Body: late.Bodies[0]},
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
		requireProved(t, s.Genesis, discloseSearch(t, reader, "SEAL "), s.expected[1])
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

func TestProofsLinkNoFurtherEntry(t *testing.T) {
	l := inboxtest.NewLedger()
	l.Version1Height = 3
	single, pack := l.SealOldRecord(0, 1, l.GenerateBytes(2000)), l.SealMessage(0, 1, []byte("gate in"), l.GenerateBytes(2000))
	retried := l.SealOldRecord(0, 1, l.GenerateBytes(2000))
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
