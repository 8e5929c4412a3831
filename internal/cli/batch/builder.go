// Package batch turns files into submissions and delivers them to a member node.
//
// It keeps no state between runs. Idempotency keys derive from the input, so the
// node's outbox recognizes every submission of an interrupted run.
package batch

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// Limits of one Builder, which holds all input in memory.
const (
	maxSubmissionCount = 1_000_000
	maxTotalSize       = 256 << 20
	// maxLineSize leaves room for white space around the largest record.
	maxLineSize = 2 * client.MaxRecordSize
)

// Options apply to all inputs of a Builder. At most one of OrderingKey,
// OrderingField and IsUnordered is set.
type Options struct {
	// Recipients and IsPublic are as in client.Submission.
	Recipients []string
	IsPublic   bool
	// BatchID, if not empty, identifies the batch in place of each input's content.
	BatchID string
	// OrderingKey is the ordering key of every submission.
	OrderingKey string
	// OrderingField is the path, such as "epcList.0", of the JSON value that is a
	// submission's ordering key.
	OrderingField string
	// IsUnordered gives each submission its own ordering key.
	IsUnordered bool
}

// Builder validates inputs and collects their submissions. Discard it after an error.
type Builder struct {
	Submissions []client.Submission
	// Sources[i] is the origin of Submissions[i], as NAME or NAME:LINE.
	Sources []string

	options   Options
	totalSize int
	// occurrenceCounts distinguishes submissions with equal batch and payload.
	occurrenceCounts map[ledger.Hash]uint64
}

// NewBuilder returns an empty Builder.
func NewBuilder(options Options) *Builder {
	options.Recipients = slices.Clone(options.Recipients)
	slices.Sort(options.Recipients)
	options.Recipients = slices.Compact(options.Recipients)
	return &Builder{options: options, occurrenceCounts: map[ledger.Hash]uint64{}}
}

// AddDocument adds all of input, byte for byte, as one submission.
func (b *Builder) AddDocument(name string, input io.Reader) error {
	payload, err := io.ReadAll(io.LimitReader(input, client.MaxRecordSize+1))
	if err == nil {
		err = b.addPayload(name, payload)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	b.assignKeys(b.Submissions[len(b.Submissions)-1:])
	return nil
}

// AddLines adds one submission for each nonblank line of the JSON Lines text in input.
// A payload is the line in UTF-8, without surrounding white space.
func (b *Builder) AddLines(name string, input io.Reader) error {
	firstIndex, lineNumber := len(b.Submissions), 1
	lines := bufio.NewScanner(config.NewTextReader(input))
	lines.Buffer(nil, maxLineSize)
	for ; lines.Scan(); lineNumber++ {
		// Concatenated files have byte order marks on later lines too.
		line := bytes.TrimSpace(bytes.TrimLeft(lines.Bytes(), "\ufeff"))
		if len(line) == 0 {
			continue
		}
		err := validateJSON(line)
		if err != nil {
			err = fmt.Errorf("%w; expected one complete JSON value per line, ended by LF or CRLF", err)
		} else {
			err = b.addPayload(fmt.Sprintf("%s:%d", name, lineNumber), bytes.Clone(line))
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", name, lineNumber, err)
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("%s, line %d: %w", name, lineNumber, b.checkSize(maxLineSize))
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	case len(b.Submissions) == firstIndex:
		return fmt.Errorf("%s: input has no records", name)
	}
	b.assignKeys(b.Submissions[firstIndex:])
	return nil
}

func validateJSON(text []byte) error {
	if !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return errors.New("text has a NUL byte or is not UTF-8: save the file as UTF-8")
	}
	err := json.Unmarshal(text, new(json.RawMessage))
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntax.Offset, err)
	}
	return err
}

func (b *Builder) checkSize(size int) error {
	switch {
	case size == 0:
		return errors.New("input is empty")
	case size > client.MaxRecordSize:
		return fmt.Errorf("size exceeds %d bytes, the limit of a sealed record: split it into several records", client.MaxRecordSize)
	case size > ledger.MaxPayloadSize && b.options.Recipients == nil:
		return fmt.Errorf("size is %d bytes, and the limit of an unencrypted entry is %d: seal up to %d bytes with --to", size, ledger.MaxPayloadSize, client.MaxRecordSize)
	case len(b.Submissions) == maxSubmissionCount || b.totalSize+size > maxTotalSize:
		return fmt.Errorf("input exceeds %d records or %d MiB: submit it in parts", maxSubmissionCount, maxTotalSize>>20)
	}
	return nil
}

func (b *Builder) addPayload(source string, payload []byte) (err error) {
	if err := b.checkSize(len(payload)); err != nil {
		return err
	}
	submission := client.Submission{Payload: payload, Recipients: b.options.Recipients, IsPublic: b.options.IsPublic, OrderingKey: b.options.OrderingKey}
	if b.options.OrderingField != "" {
		if submission.OrderingKey, err = readOrderingField(payload, b.options.OrderingField); err != nil {
			return err
		}
	}
	b.Submissions, b.Sources = append(b.Submissions, submission), append(b.Sources, source)
	b.totalSize += len(payload)
	return submission.ValidateKeys()
}

func readOrderingField(payload []byte, path string) (string, error) {
	text, err := io.ReadAll(config.NewTextReader(bytes.NewReader(payload)))
	if err == nil {
		err = validateJSON(text)
	}
	if err != nil {
		return "", fmt.Errorf("read ordering field %q: %w", path, err)
	}
	switch value := gjson.GetBytes(text, path); {
	case value.Type == gjson.String:
		return value.Str, nil
	case value.Type == gjson.Number:
		return value.Raw, nil
	case value.Exists():
		return "", fmt.Errorf("ordering field %q is %.40s, expected a string or a number", path, value.Raw)
	}
	return "", fmt.Errorf("ordering field %q is missing", path)
}

// assignKeys sets the idempotency keys of the submissions of one input. A key depends
// on the batch, the recipients, the payload and the number of equal submissions before
// it, and not on the input's name, line numbers or text encoding.
func (b *Builder) assignKeys(submissions []client.Submission) {
	batchHash := ledger.ComputeHash("batch/id", []byte(b.options.BatchID))
	if b.options.BatchID == "" {
		for _, submission := range submissions {
			batchHash = ledger.ComputeHash("batch/content", batchHash[:], submission.Payload)
		}
	}
	recipients := []byte(strings.Join(b.options.Recipients, ","))
	for index := range submissions {
		submission := &submissions[index]
		itemHash := ledger.ComputeHash("batch/item", batchHash[:], recipients, submission.Payload)
		occurrence := binary.BigEndian.AppendUint64(nil, b.occurrenceCounts[itemHash])
		b.occurrenceCounts[itemHash]++
		submission.IdempotencyKey = ledger.ComputeHash("batch/idempotency-key", itemHash[:], occurrence).String()
		if b.options.IsUnordered {
			submission.OrderingKey = submission.IdempotencyKey
		}
	}
}
