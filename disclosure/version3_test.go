package disclosure_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"slices"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// packScenario is a pruned ledger on which member 0 has sent member 1 a single record of two entries and
// then a pack of three records. The pack is completed first, in block 2, which also rotates the author's key.
type packScenario struct {
	scenario
	records      []seal.Record
	single, pack inboxtest.Message
}

func newPackScenario(t testing.TB) *packScenario {
	s := &packScenario{scenario: scenario{Ledger: inboxtest.NewLedger()}}
	s.records = s.NewRecords(s.GenerateBytes(800), []byte("seal intact"), []byte("seal broken"), s.GenerateBytes(700))
	for index := range s.records {
		s.records[index].Salt = seal.DeriveSalt([32]byte{1}, s.records[index].Tag)
	}
	s.records[0].Fields = seal.Fields{Subject: "TSTU4100237", Acknowledges: ledger.Hash{1}}
	s.records[1].Fields = seal.Fields{Subject: "TSTU4100237", Corrects: ledger.Hash{2}}
	s.single, s.pack = s.SealPack(0, []int{1}, seal.Order{Run: 1}, s.records[0]), s.SealPack(0, []int{1}, seal.Order{Run: 1, Position: 1}, s.records[1:]...)
	s.AppendBlock(s.single.Entries[1], s.pack.Entries[1])
	s.RotateKeys(0, 1, s.pack.Entries[0], ledgertest.NewEntry("decoy"), s.single.Entries[0])
	s.sent, s.received = s.ScanSent(t, 0, memfs.New(1)).Reader, s.ScanReceived(t, 1, memfs.New(1)).Reader
	s.PrunedHeight = 2
	configuration := s.Genesis.Configuration
	for _, index := range []int{1, 2, 3, 0} {
		record := s.records[index]
		s.expected = append(s.expected, disclosure.Record{
			ID: record.ComputeID(s.Tip().LedgerID, 0), Author: "member-0", Height: 2, Round: 2, Time: configuration.RoundStart(2).UTC(),
			Fields: disclosure.Fields(record.Fields), Body: record.Body, IsCommitmentOnly: index > 0, Certification: ledger.Certification{Hash: configuration.Hash()},
		})
	}
	return s
}

func TestSingleRecordIsProvedSavedAndPackedOnesCommittedTo(t *testing.T) {
	s := newPackScenario(t)
	for _, file := range [][]byte{discloseSearch(t, s.sent, ""), discloseSearch(t, s.received, "")} {
		requireProved(t, s.Genesis, file, s.expected...)
	}
	for _, expected := range s.expected {
		requireProved(t, s.Genesis, discloseRecord(s.received, expected.ID), expected)
	}
}

func TestEveryAlterationOfProofsOfVersion3IsRefused(t *testing.T) {
	t.Parallel()
	s := newPackScenario(t)
	requireAlterationsRefused(t, discloseSearch(t, s.received, ""), func(altered []byte) error {
		_, err := verifyFile(s.Genesis, altered)
		return err
	})
	requireAlterationsRefused(t, must.Get(json.Marshal(must.Get(s.sent.GetReceipt(s.single.IDs[0])))), func(altered []byte) error {
		return verifyReceipt(s.Genesis, altered)
	})
}

func TestProofsOfVersion3RevealNoOtherRecordOrEntry(t *testing.T) {
	s := newPackScenario(t)
	entries, id := s.pack.Entries, s.pack.IDs[0]
	reader := seal.Reader{LedgerID: s.Tip().LedgerID, Members: s.Genesis.Configuration.Members}
	part := reader.OpenReceived(1, seal.ComputeExchanges(s.Keyrings[1].SealKeys, entries, nil), entries)[0]
	dataKey := part.Key.DeriveDisclosureKeys().Data
	secrets := [][]byte{part.Key[:], dataKey[:], part.Header.PackID[:], entries[1].PublicKey[:], s.Blocks[0].Header.EntriesRoot[:], s.records[1].Tag[:]}
	secrets = append(secrets, s.Members[0].EntrySecret[:], s.Members[0].SigningKey.Seed(), s.Members[1].SealKey.Bytes())
	for index, other := range s.records[2:] {
		secrets = append(secrets, s.pack.IDs[1+index][:], other.Body, other.Salt[:], must.Get(s.sent.GetReceipt(s.pack.IDs[1+index])).Record.Pack.Leaf[:])
	}
	file := discloseRecord(s.received, id)
	for name, proof := range map[string][]byte{"disclosure": file, "receipt": must.Get(json.Marshal(must.Get(s.received.GetReceipt(id))))} {
		secrets := slices.Clip(secrets)
		if name == "receipt" {
			secrets = append(secrets, parseMessages(file)[0].Keys[0], s.records[1].Body, s.records[1].Salt[:], []byte(s.records[1].Fields.Subject))
		}
		for index, secret := range secrets {
			if bytes.Contains(proof, secret) || bytes.Contains(proof, hex.AppendEncode(nil, secret)) || bytes.Contains(proof, base64.RawStdEncoding.AppendEncode(nil, secret)) {
				t.Errorf("the %s reveals secret %d", name, index)
			}
		}
	}
}

// discloseOtherBody returns the disclosure of record with another body, from a private chain of its author.
func discloseOtherBody(t *testing.T, record seal.Record) disclosure.Message {
	fork := inboxtest.NewLedger()
	record.Body = []byte("seal missing")
	pack := fork.SealPack(0, []int{1}, seal.Order{}, record, fork.NewRecords([]byte("other"))[0])
	fork.AppendBlock(pack.Entries...)
	return parseMessages(discloseRecord(fork.ScanSent(t, 0, memfs.New(1)).Reader, pack.IDs[0]))[0]
}

// The author recomputes every value that it does not need the ledger for, in packs of versions 2 and 3.
func TestOtherBodyOfAPackedRecordIsRefused(t *testing.T) {
	s := newPackScenario(t)
	for _, file := range [][]byte{readFourthReleaseFile("all"), discloseSearch(t, s.sent, "seal")} {
		for expectedError, forge := range map[string]func(claim *disclosure.Claim, neighbor, forged disclosure.Claim){
			"not commit": func(claim *disclosure.Claim, _, forged disclosure.Claim) {
				claim.ID, claim.Body, claim.Pack = forged.ID, forged.Body, forged.Pack
			},
			"proof does not show leaf": func(claim *disclosure.Claim, _, forged disclosure.Claim) {
				claim.ID, claim.Body, claim.Pack.Leaf = forged.ID, forged.Body, forged.Pack.Leaf
			},
			"differs from what its leaf": func(claim *disclosure.Claim, neighbor, _ disclosure.Claim) { claim.Body = neighbor.Body },
		} {
			messages := parseMessages(file)
			pack := &messages[len(messages)-1]
			claim := &pack.Records[0]
			forged := discloseOtherBody(t, seal.Record{Tag: seal.RequestTag(claim.RequestTag), Fields: seal.Fields(claim.Fields)}).Records[0]
			forged.Pack.Version = claim.Pack.Version
			forge(claim, pack.Records[1], forged)
			_, err := verifyFile(s.Genesis, formatFile(&s.scenario, messages))
			testutil.RequireErrorContains(t, err, expectedError)
		}
	}
}

func TestConsistentForgeriesOfVersion3AreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		// forge takes the disclosures of the first packed record and of the single one.
		forge         func(s *packScenario, packed, single disclosure.Message) disclosure.Message
		expectedError string
	}{
		"single record dated by one entry": {func(s *packScenario, _, single disclosure.Message) disclosure.Message {
			single.Entries, single.Keys, single.Headers, single.Transitions = single.Entries[1:], single.Keys[1:], single.Headers[:1], nil
			single.Records[0].Height, single.Records[0].Round, single.Records[0].Time = 1, 1, s.Genesis.Configuration.StartTime
			return single
		}, "does not decrypt to entry"},
		"other pack's record": {func(_ *packScenario, packed, single disclosure.Message) disclosure.Message {
			packed.Entries, packed.Keys = single.Entries[:1], [][]byte{single.Keys[0][:len(seal.Key{})]}
			return packed
		}, "does not commit"},
		"other body sealed but not saved": {func(s *packScenario, packed, _ disclosure.Message) disclosure.Message {
			forged := discloseOtherBody(t, s.records[1])
			packed.Records[0].ID, packed.Records[0].Body, packed.Records[0].Pack = forged.Records[0].ID, forged.Records[0].Body, forged.Records[0].Pack
			packed.Keys, packed.Entries[0].Entry = forged.Keys, forged.Entries[0].Entry
			return packed
		}, "proof does not show entry"},
		"fields withheld": {func(_ *packScenario, packed, _ disclosure.Message) disclosure.Message {
			packed.Records[0].Fields = disclosure.Fields{}
			return packed
		}, "differs from what its leaf"},
		"entry saved again after the rotation": {func(s *packScenario, packed, _ disclosure.Message) disclosure.Message {
			packed.Inclusion = includeBlock(s.AppendBlock(packed.Entries[0].Entry), 0)
			packed.Records[0].Height, packed.Records[0].Round, packed.Records[0].Time = 3, 3, s.Tip().GetTime()
			return packed
		}, "is not signed with the key"},
		"recipient names the author": {func(s *packScenario, packed, _ disclosure.Message) disclosure.Message {
			s.AppendBlock(s.SealPack(1, []int{1}, seal.Order{}, s.records[1]).Entries...)
			s.PrunedHeight = 0
			forged := parseMessages(discloseSearch(t, s.ScanSent(t, 1, memfs.New(1)).Reader, ""))[0]
			forged.Records[0].Author, forged.Records[0].ID = "member-0", packed.Records[0].ID
			return forged
		}, `the signature gives "member-1"`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPackScenario(t)
			forged := test.forge(s, parseMessages(discloseRecord(s.sent, s.pack.IDs[0]))[0], parseMessages(discloseRecord(s.sent, s.single.IDs[0]))[0])
			_, err := verifyFile(s.Genesis, formatFile(&s.scenario, []disclosure.Message{forged}))
			testutil.RequireErrorContains(t, err, test.expectedError)
		})
	}
}
