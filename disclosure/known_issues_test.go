package disclosure_test

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errMisleadingProof = errors.New("the verifier accepts a misleading proof")

// checkRefusal takes the result of verifying a proof that must be refused.
func checkRefusal(t *testing.T, verificationErr error) error {
	if verificationErr == nil {
		return errMisleadingProof
	}
	t.Logf("the verifier refuses the proof: %v", verificationErr)
	return nil
}

// A saved record must stay provable. Release edd0bbd queued this one, and 1436264 sent it after its author's rotation.
func TestKnownIssueHonestRecordWithARetiredKeyIsRefused(t *testing.T) {
	_, err := verifyFile(must.Get(ledger.ParseGenesis(readReleasedFile("genesis"))), readReleasedFile("retired-after-upgrade"))
	testutil.ExpectFailure(t, seal.ErrRetiredKey, err)
}

// A receipt must have the time of its record, which is complete in block 1. The forger has only seen
// that receipt, and commits to its root in an entry of block 2.
func TestKnownIssueHolderOfAPackedReceiptCanCommitToItAgain(t *testing.T) {
	l := inboxtest.NewLedger()
	pack := l.SealMessage(0, 1, []byte("gate in"), []byte("gate out"))
	l.AppendBlock(pack.Entries...)
	proof := must.Get(l.ScanSent(t, 0, memfs.New(1)).GetReceipt(pack.IDs[0])).Record.Pack
	entry := ledger.Entry{PublicKey: ledgertest.NewEntry("forger").PublicKey, Payload: make([]byte, ledger.MaxPayloadSize)}
	commitment := ledger.ComputeEntryCommitment(proof.Root, proof.Salt)
	copy(entry.Payload, commitment[:])
	receipt := ledger.NewRecordReceipt(l.Tip().LedgerID, nil, includeBlock(l.AppendBlock(entry), 0), proof)
	testutil.RequireEqual(t, "ID of the receipt", receipt.EntryID, pack.IDs[0])
	testutil.RequireEqual(t, "IsCommitmentOnly", receipt.IsCommitmentOnly(), true)
	testutil.ExpectFailure(t, errMisleadingProof, checkRefusal(t, receipt.Verify(l.Genesis)))
}

// A disclosure must not prove a record at a height at which its recipient cannot read it. The
// author obtains the claim and the keys from a private chain that has the whole pack.
func TestKnownIssueOneEntryOfAPackProvesAnUndeliveredRecord(t *testing.T) {
	s, private := &scenario{Ledger: inboxtest.NewLedger()}, inboxtest.NewLedger()
	pack := private.SealMessage(0, 1, []byte("gate in"), private.GenerateBytes(2000))
	private.AppendBlock(pack.Entries...)
	messages := parseMessages(discloseRecord(private.ScanSent(t, 0, memfs.New(1)).Reader, pack.IDs[0]))
	messages[0].Inclusion = includeBlock(s.AppendBlock(messages[0].Entries[0].Entry), 0)
	testutil.RequireEqual(t, "received record count", must.Get(s.ScanReceived(t, 1, memfs.New(1)).CountRecords(t.Context(), archive.Query{})), 0)
	_, err := verifyFile(s.Genesis, formatFile(s, messages))
	testutil.ExpectFailure(t, errMisleadingProof, checkRefusal(t, err))
}

func TestKnownIssueRetiredKeysStillProveRecords(t *testing.T) {
	t.Run("member key that the first release replaced", func(t *testing.T) {
		s := &scenario{Ledger: inboxtest.NewLedger()}
		s.Version1Height = 1
		stolen := s.GetParties(0, 1)
		s.RotateKeys(0, 1)
		testutil.ExpectFailure(t, errMisleadingProof, checkRefusal(t, s.saveAndVerify(stolen, true)))
	})
	t.Run("replica keys without a later checkpoint", func(t *testing.T) {
		l, forged := inboxtest.NewLedger(), inboxtest.NewLedger()
		var rotation ledger.Change
		for groupIndex, group := range l.Genesis.Configuration.Groups {
			rotated := group.Clone()
			for index, replica := range rotated.Replicas {
				rotated.Replicas[index].PublicKey = ledger.GetPublicKey(l.DeriveSigningKey("rotated " + replica.Name))
			}
			rotation.Groups[groupIndex] = rotated
		}
		l.AppendChange(&rotation)
		forged.AppendBlock()
		forged.SaveMessage(0, 1, []byte("never saved"))
		file := discloseSearch(t, forged.ScanSent(t, 0, memfs.New(1)).Reader, "")
		_, err := verifyFile(must.Get(l.Genesis.WithTrustedCheckpoint(l.GetCheckpoint(1))), file)
		testutil.RequireEqual(t, "a checkpoint exposes the forgery", errors.Is(err, ledger.ErrUntrusted), true)
		_, err = verifyFile(l.Genesis, file)
		testutil.ExpectFailure(t, errMisleadingProof, checkRefusal(t, err))
	})
}

// A key file that is stolen after a rotation must not open the records from before it.
func TestKnownIssueKeyFileOpensAllEarlierRecords(t *testing.T) {
	errRecordOpened := errors.New("the key file and the public blocks yield an earlier record")
	l := inboxtest.NewLedger()
	l.SaveMessage(0, 1, []byte("gate in"))
	l.RotateKeys(0, 1)
	l.RotateKeys(1, 1)
	for _, reader := range []archive.Reader{l.ScanSent(t, 0, memfs.New(1)).Reader, l.ScanReceived(t, 1, memfs.New(1)).Reader} {
		var result error
		if must.Get(reader.CountRecords(t.Context(), archive.Query{})) > 0 {
			result = errRecordOpened
		}
		testutil.ExpectFailure(t, errRecordOpened, result)
	}
}
