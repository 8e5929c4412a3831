package disclosure_test

import (
	"crypto/ed25519"
	"encoding/json"
	"math"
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

func parseMessages(file []byte) []disclosure.Message {
	var parsed struct {
		Messages []disclosure.Message `json:"messages"`
	}
	must.Succeed(json.Unmarshal(file, &parsed))
	return parsed.Messages
}

func formatFile(s *scenario, messages []disclosure.Message) []byte {
	count := 0
	for _, message := range messages {
		count += len(message.Records)
	}
	return must.Get(json.Marshal(map[string]any{"disclosure": 1, "ledger_id": s.Tip().LedgerID, "messages": append([]disclosure.Message{}, messages...), "record_count": count}))
}

// backdateMessage keeps only the entry of block 1, and consistently claims that block.
func (s *scenario) backdateMessage(m *disclosure.Message) {
	m.Entries, m.Keys, m.Headers, m.Transitions = m.Entries[1:], m.Keys[1:], m.Headers[:1], m.Transitions[:1]
	m.Records[0].Height, m.Records[0].Round, m.Records[0].Time, m.Records[0].IsAuthorKeyRetired = 1, 1, s.Genesis.Configuration.StartTime, false
}

func TestConsistentForgeriesAreRefused(t *testing.T) {
	const single, late = 0, 1
	s := newScenario(t)
	for name, test := range map[string]struct {
		recordIndex   int
		forge         func(*disclosure.Message)
		expectedError string
	}{
		"record dated by one entry": {single, s.backdateMessage, "last entry of the record is missing"},
		"other member":              {single, func(m *disclosure.Message) { m.Records[0].Author = "member-2" }, `the signature gives "member-0"`},
		"earlier time":              {late, func(m *disclosure.Message) { m.Records[0].Time = s.expected[0].Time }, "but its block has"},
		"second record":             {single, func(m *disclosure.Message) { m.Records = append(m.Records, m.Records[0]) }, "single record"},
		"rotation withheld":         {late, func(m *disclosure.Message) { m.Transitions, m.Records[0].IsAuthorKeyRetired = m.Transitions[:1], false }, "do not lead to"},
	} {
		t.Run(name, func(t *testing.T) {
			messages := parseMessages(discloseRecord(s.sent, s.expected[test.recordIndex].ID))
			test.forge(&messages[0])
			_, err := verifyFile(s.Genesis, formatFile(s, messages))
			testutil.RequireErrorContains(t, err, test.expectedError)
		})
	}
}

// includeBlock returns the inclusion of the entries of block at indexes.
func includeBlock(block *ledger.Block, indexes ...int) ledger.Inclusion {
	return ledger.Inclusion{Headers: []ledger.CertifiedHeader{{Header: block.Header, Certificate: block.Certificate}}, Entries: must.Get(block.ProveEntries(indexes))}
}

// saveAndVerify saves a record of parties to member 1, and verifies a disclosure that names member 0.
func (s *scenario) saveAndVerify(parties seal.Parties, isKeyRetired bool) error {
	sealed := inboxtest.SealDraft(parties, s.NewDraft([]byte("release the container to the bearer")))
	key := seal.Opener{LedgerID: s.Tip().LedgerID}.OpenEntries(s.Keyrings[1].SealKeys, sealed.Entries)[0].Keys.Entry
	block := s.AppendBlock(sealed.Entries...)
	tip := s.Tip()
	claim := disclosure.Record{ID: sealed.IDs[0], Author: "member-0", IsAuthorKeyRetired: isKeyRetired, Height: tip.Height, Round: tip.Round, Time: tip.GetTime(), Body: sealed.Bodies[0]}
	message := disclosure.Message{Records: []disclosure.Claim{{Record: claim}}, Inclusion: includeBlock(block, 0), Keys: [][]byte{key[:]}, Transitions: s.GetTransitions(tip.Height)}
	_, err := verifyFile(s.Genesis, formatFile(s, []disclosure.Message{message}))
	return err
}

func TestRecipientCannotFrameAuthor(t *testing.T) {
	s := &scenario{Ledger: inboxtest.NewLedger()}
	parties := s.GetParties(1, 1)
	parties.Author = 0
	testutil.RequireErrorContains(t, s.saveAndVerify(parties, false), "no key of the member with index 0 signed it")
}

func TestRetiredKeyAuthorsNothingInArchivesOrDisclosures(t *testing.T) {
	rotate := func(s *scenario) { s.RotateKeys(0, 1) }
	revoke := func(s *scenario) { s.AppendChange(&ledger.Change{Revoke: []string{"member-0"}}) }
	for name, test := range map[string]struct {
		version1Height uint64
		retireKey      func(*scenario)
		expectedCount  int
	}{
		"rotated":                           {0, rotate, 0},
		"revoked":                           {0, revoke, 0},
		"rotated after the upgrade":         {1, func(s *scenario) { s.RotateKeys(2, 1); rotate(s) }, 0},
		"rotated again after the upgrade":   {1, func(s *scenario) { rotate(s); s.RotateKeys(0, 2) }, 0},
		"revoked before the upgrade":        {1, revoke, 0},
		"rotated just before the upgrade":   {1, rotate, 1},
		"rotated and saved under version 1": {2, rotate, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := &scenario{Ledger: inboxtest.NewLedger()}
			s.Version1Height, s.Version2Height = test.version1Height, math.MaxUint64
			parties := s.GetParties(0, 1)
			test.retireKey(s)
			if err := s.saveAndVerify(parties, true); test.expectedCount == 0 {
				testutil.RequireErrorContains(t, err, "replaced or revoked")
			} else {
				testutil.RequireSuccess(t, err)
			}
			for _, reader := range []archive.Reader{s.ScanSent(t, 0, memfs.New(1)).Reader, s.ScanReceived(t, 1, memfs.New(1)).Reader} {
				testutil.RequireEqual(t, "record count", must.Get(reader.CountRecords(t.Context(), archive.Query{})), test.expectedCount)
			}
		})
	}
}

func TestOnlyAuthorCanAddAuthorshipToRecordReceipt(t *testing.T) {
	l := inboxtest.NewLedger()
	l.Version1Height = 1
	single, pack := must.Get(l.GetParties(0, 1).EncryptRecord(l.NewDraft(l.GenerateBytes(800)))), l.SealMessage(0, 1, []byte("x"))
	block := l.AppendBlock(single[0].Entry, single[1].Entry, pack.Entries[0], ledgertest.NewEntry("rival"))
	sent := l.ScanSent(t, 0, memfs.New(1))

	receipt := must.Get(sent.GetReceipt(single[0].ID()))
	receipt.AddAuthorship(ed25519.NewKeyFromSeed(single[0].KeySeed[:]), l.Members[0].SigningKey, "member-0", "")
	testutil.RequireSuccess(t, receipt.Verify(l.Genesis))

	receipt = ledger.NewRecordReceipt(l.Tip().LedgerID, nil, includeBlock(block, 0, 3), nil)
	receipt.AddAuthorship(ledgertest.DeriveEntryKey("rival"), l.Members[2].SigningKey, "member-2", "")
	testutil.RequireErrorContains(t, receipt.Verify(l.Genesis), "entry_signature is invalid")

	receipt = must.Get(sent.GetReceipt(pack.IDs[0]))
	seed, _ := seal.RecoverKeySeed(l.Tip().LedgerID, [][32]byte{l.Keyrings[0].EntrySecret}, pack.Entries[0])
	receipt.AddAuthorship(ed25519.NewKeyFromSeed(seed[:]), l.Members[0].SigningKey, "member-0", "")
	testutil.RequireErrorContains(t, receipt.Verify(l.Genesis), "only a disclosure")
}

func TestSecondRecordWithOneIDIsDropped(t *testing.T) {
	l := inboxtest.NewLedger()
	saveRecord := func(tag seal.RequestTag) ledger.Hash {
		pack := l.SealPack(0, []int{1}, seal.Order{}, seal.Record{Tag: tag, Salt: seal.IDSalt{1}, Body: []byte("gate in")})
		l.AppendBlock(pack.Entries...)
		return pack.IDs[0]
	}
	testutil.RequireEqual(t, "second ID", saveRecord(seal.RequestTag{2}), saveRecord(seal.RequestTag{3}))
	records, err := verifyFile(l.Genesis, discloseSearch(t, l.ScanReceived(t, 1, memfs.New(1)).Reader, ""))
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "record count", len(records), 1)
}
