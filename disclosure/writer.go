package disclosure

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/ledger"
)

// ErrEmpty reports a disclosure without records.
var ErrEmpty = errors.New("disclosure has no records")

// Writer writes a disclosure file, one message at a time.
type Writer struct {
	// TrustedHeight omits the transitions up to it. The file then needs a trusted checkpoint of at least that height.
	TrustedHeight uint64

	output                       io.Writer
	ledgerID                     ledger.Hash
	getTransitions               func(height uint64) []*ledger.Block
	recordCount, transitionCount int
}

// NewWriter writes nothing yet. getTransitions returns the chain's blocks with a change up
// to and including height, without entries.
func NewWriter(output io.Writer, ledgerID ledger.Hash, getTransitions func(height uint64) []*ledger.Block) *Writer {
	return &Writer{output: output, ledgerID: ledgerID, getTransitions: getTransitions}
}

// WriteMessage sets message.Transitions and appends the message and its contents. Messages must be in the
// order in which the ledger completed them.
func (w *Writer) WriteMessage(message Message) error {
	transitions := w.getTransitions(message.GetLastHeader().Header.Height)
	message.Transitions, message.OmittedTransitionCount = ledger.OmitTrustedTransitions(transitions[min(w.transitionCount, len(transitions)):], w.TrustedHeight)
	for index, claim := range message.Records {
		message.Records[index].HasContent = claim.Content != nil
	}
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	separator := ","
	if w.recordCount == 0 {
		separator = fmt.Sprintf(`{"disclosure":%d,"ledger_id":"%s","messages":[`, FormatVersion, w.ledgerID)
	}
	w.recordCount, w.transitionCount = w.recordCount+len(message.Records), len(transitions)
	_, err = fmt.Fprintf(w.output, "%s\n%s", separator, encoded)
	for _, claim := range message.Records {
		if err == nil && claim.HasContent {
			err = w.writeContent(claim.Content)
		}
	}
	return err
}

// Close ends the file, or returns [ErrEmpty]. It does not close the output.
func (w *Writer) Close() error {
	if w.recordCount == 0 {
		return ErrEmpty
	}
	_, err := fmt.Fprintf(w.output, "\n],\"record_count\":%d}\n", w.recordCount)
	return err
}
