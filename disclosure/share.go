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
// supplies the evidence for each record. The file must omit its transitions, which bounds the memory of a message.
func VerifyShare(genesis *ledger.Genesis, input io.Reader, visit func(*Message, *Claim) error) error {
	r := newReader(input, maxSharedMessageSize)
	r.checkMessage = checkSharedMessage
	_, err := r.verifyFile(genesis, visit)
	return err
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
