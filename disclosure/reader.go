package disclosure

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"meridian.example/meridian/ledger"
)

// Verify reads a disclosure file and calls visit for each record, in ledger order. It holds
// one message in memory at a time. Every visited record is proved, but the file is complete
// and unaltered only if the error is nil. The checkpoint is that of the last record's block,
// or nil after an error.
//
// Whitespace is free, and so is the order of fields inside a message. The four top-level
// fields must be in alphabetical order, as [Writer] leaves them.
func Verify(genesis *ledger.Genesis, input io.Reader, visit func(Record) error) (*ledger.Checkpoint, error) {
	return newReader(input, ledger.MaxDocumentSize).verifyFile(newVerifier(genesis), func(_ *Message, claim *Claim) error { return visit(claim.Record) })
}

func (r reader) verifyFile(v *verifier, visit func(*Message, *Claim) error) (*ledger.Checkpoint, error) {
	if err := r.readPreamble(v.ledgerID); err != nil {
		return nil, err
	}
	recordCount := 0
	for index := 0; r.decoder.More(); index++ {
		message, err := r.readMessage()
		if err == nil {
			err = v.verifyMessage(message)
		}
		if err != nil {
			return nil, fmt.Errorf("disclosure's messages[%d]: %w", index, err)
		}
		for _, claim := range message.Records {
			claim.Certification, claim.IsCommitmentOnly = v.checkpoint.GetCertification(v.genesis), claim.Pack != nil
			if err := r.visitClaim(&claim, func() error { return visit(message, &claim) }); err != nil {
				return nil, err
			}
		}
		recordCount, r.limit.N = recordCount+len(message.Records), r.maxMessageSize
	}
	if err := r.readEnd(recordCount); err != nil {
		return nil, err
	}
	return &v.checkpoint, nil
}

// reader parses the top level of a file.
type reader struct {
	decoder *json.Decoder
	// limit bounds what decoder buffers for one message.
	limit          *io.LimitedReader
	maxMessageSize int64
	// checkMessage, if not nil, examines the JSON of each message before it is decoded.
	checkMessage func(data []byte) error
}

func newReader(input io.Reader, maxMessageSize int64) reader {
	limit := &io.LimitedReader{R: input, N: maxMessageSize}
	r := reader{decoder: json.NewDecoder(limit), limit: limit, maxMessageSize: maxMessageSize}
	r.decoder.UseNumber()
	return r
}

func (r reader) readPreamble(ledgerID ledger.Hash) error {
	if err := r.expectTokens("format version", json.Delim('{'), "disclosure", json.Number(strconv.Itoa(FormatVersion))); err != nil {
		return err
	}
	if err := r.expectTokens("ledger_id", "ledger_id", ledgerID.String()); err != nil {
		return err
	}
	return r.expectTokens("messages", "messages", json.Delim('['))
}

func (r reader) readMessage() (*Message, error) {
	r.limit.N = r.maxMessageSize
	var data json.RawMessage
	if err := r.decoder.Decode(&data); err != nil {
		return nil, r.explainError(err, r.maxMessageSize)
	}
	if r.checkMessage != nil {
		if err := r.checkMessage(data); err != nil {
			return nil, err
		}
	}
	message := new(Message)
	return message, ledger.DecodeCanonicalJSON(data, message)
}

func (r reader) readEnd(recordCount int) error {
	if err := r.expectTokens("record_count", json.Delim(']'), "record_count", json.Number(strconv.Itoa(recordCount)), json.Delim('}')); err != nil {
		return err
	}
	offset := r.decoder.InputOffset()
	if _, err := r.decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("disclosure does not end at offset %d", offset), err)
	}
	if recordCount == 0 {
		return ErrEmpty
	}
	return nil
}

func (r reader) expectTokens(subject string, tokens ...json.Token) error {
	for _, expected := range tokens {
		actual, err := r.decoder.Token()
		if err != nil {
			return fmt.Errorf("read the disclosure's %s: %w", subject, r.explainError(err, r.maxMessageSize))
		}
		if actual != expected {
			return fmt.Errorf("disclosure's %s: found %.80q, expected %q", subject, fmt.Sprint(actual), expected)
		}
	}
	return nil
}

func (r reader) explainError(err error, maxSize int64) error {
	if r.limit.N == 0 {
		return fmt.Errorf("a value exceeds %d bytes", maxSize)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file is truncated")
	}
	return err
}
