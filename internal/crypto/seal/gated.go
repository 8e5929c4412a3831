package seal

import (
	"crypto/ecdh"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

// Record is OpenedRecord.
type Record = OpenedRecord

// OpenEntries is Opener.OpenEntries with the process's gate.
func OpenEntries(ledgerID ledger.Hash, keys []*ecdh.PrivateKey, entries []ledger.Entry) []*Fragment {
	return Opener{ledgerID, gate.Wait}.OpenEntries(keys, entries)
}

// AssembleMessage is Opener.AssembleMessage with the process's gate.
func AssembleMessage(ledgerID ledger.Hash, fragments []*Fragment) (*Message, error) {
	return Opener{ledgerID, gate.Wait}.AssembleMessage(fragments)
}

// RecoverRecord is Opener.RecoverRecord with the process's gate.
func RecoverRecord(ledgerID ledger.Hash, entries []Entry, candidates []ledger.PublicKey) ([]byte, RequestTag, []ledger.PublicKey, error) {
	return Opener{ledgerID, gate.Wait}.RecoverRecord(entries, candidates)
}
