package disclosure

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// The limits of a message in a share. The fullest pack needs 3 MB and 30,000 values.
const (
	maxSharedMessageSize = 4 << 20
	maxSharedValueCount  = 1 << 16
)

// VerifyShare is [Verify] for a file that another member has sent, and that a node reads unattended. It also
// supplies the evidence for each record. history has every transition so far, and the file must omit them, so that
// time and memory depend on its size alone.
func VerifyShare(genesis *ledger.Genesis, history *ledger.History, input io.Reader, visit func(*Message, *Claim) error) error {
	r, v := newReader(input, maxSharedMessageSize), &verifier{genesis: genesis, ledgerID: genesis.LedgerID(), ownHistory: history}
	r.checkMessage = checkSharedMessage
	_, err := r.verifyFile(v, visit)
	return err
}

// rewindOwnHistory sets checkpoint and history for m.
func (v *verifier) rewindOwnHistory(m *Message) error {
	var sequence int
	for index := range m.Headers { // The last is the highest, or VerifyInclusion fails.
		var err error
		if sequence, err = v.ownHistory.CheckPosition(&m.Headers[index].Header); err != nil {
			return err
		}
	}
	if v.history == nil || v.history.GetConfiguration().Sequence != uint64(sequence) {
		v.history = v.ownHistory.Rewind(sequence)
	}
	last := m.GetLastHeader()
	v.checkpoint = ledger.Checkpoint{Transitions: v.ownHistory.ListTransitions(last.Header.Height), Header: last.Header, Certificate: last.Certificate}
	return nil
}

// checkSharedMessage refuses the JSON of a message that decoding would expand a hundredfold.
func checkSharedMessage(data []byte) error {
	if count := bytes.Count(data, []byte(",")); count > maxSharedValueCount {
		return fmt.Errorf("it has %d commas, expected at most %d", count, maxSharedValueCount)
	}
	var lists struct{ Records, Entries, Headers, Transitions []struct{} }
	if err := json.Unmarshal(data, &lists); err != nil {
		return err
	}
	if len(lists.Records) > ledger.MaxPackRecordCount || max(len(lists.Entries), len(lists.Headers)) > seal.MaxPackEntryCount || len(lists.Transitions) > 0 {
		return fmt.Errorf("it has %d records, %d entries, %d headers and %d transitions, expected those of one pack and no transition",
			len(lists.Records), len(lists.Entries), len(lists.Headers), len(lists.Transitions))
	}
	return nil
}
