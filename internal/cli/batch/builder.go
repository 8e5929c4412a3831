// Package batch turns files into submissions and delivers them to a member node.
//
// It keeps no state between runs. Idempotency keys derive from the input, so the
// node's outbox recognizes every submission of an interrupted run.
package batch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// Limits of one Builder, which holds all input in memory.
const (
	maxSubmissionCount = 1_000_000
	maxTotalSize       = 256 << 20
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
	// OrderingField is the name or the path, such as "epcList.0", of the JSON value that is a
	// submission's ordering key.
	OrderingField string
	// Fields are those of every submission. SubjectField is like OrderingField, for the subject. An event
	// of DCSA or EPCIS supplies the subject and the correction that they leave empty.
	Fields       client.Fields
	SubjectField string
	// IsUnordered gives each submission its own ordering key.
	IsUnordered bool
	// Envelope applies to the fields of a JSON document outside its event list. With
	// PolicyKeep, a record is the whole document with one event in that list.
	Envelope Policy
	CSV      CSVOptions
	File     FileOptions
}

// Policy decides on a part of an input that may or may not belong in the records. With
// the zero value, such a part is an error.
type Policy string

// The policies.
const (
	PolicyKeep Policy = "keep"
	PolicyOmit Policy = "omit"
	// policyOmitDoubtful also omits the CSV rows that PolicyOmit refuses as possible headers.
	policyOmitDoubtful Policy = "omit-doubtful"
	// policyOmitAsThirdRelease omits the CSV rows that PolicyOmit omits in the third release.
	policyOmitAsThirdRelease Policy = "omit-as-third-release"
)

// Format is the way in which an input is split into submissions.
type Format string

// The formats of an input.
const (
	// FormatDocument is one submission, byte for byte.
	FormatDocument  Format = "none"
	FormatJSONLines Format = "jsonl"
	FormatJSON      Format = "json"
	FormatCSV       Format = "csv"
)

var splitters = map[Format]func(text []byte, options Options, sink recordSink) error{
	FormatJSONLines: splitLines, FormatJSON: splitJSON, FormatCSV: splitCSV,
}

// Input is one file or stream.
type Input struct {
	Name   string
	Reader io.Reader
	// Reopen, if not nil, reads the input again, so that a document need not stay in memory.
	Reopen func() (io.ReadCloser, error)
	Format Format
	// FirstSubmissionTime is as in client.Submission.
	FirstSubmissionTime time.Time
}

// Builder validates inputs and collects their submissions. Discard it after an error.
type Builder struct {
	Submissions []client.Submission
	// Sources[i] is the origin of Submissions[i], as NAME, NAME:LINE or NAME:ELEMENT.
	Sources []string
	// Omissions describes the parts of the inputs that are in no submission.
	Omissions []string
	// Copies describes the inputs that have the records, and so the idempotency keys, of an earlier one.
	Copies []string
	// InvalidJSONNames names the inputs that are posted whole and are no JSON, although their extension says so.
	InvalidJSONNames []string
	// Files has the manifest of each submission with a kind, by its index.
	Files    map[int]document.Manifest
	contents contentTable

	options                     Options
	orderingField, subjectField jsonField
	totalSize                   int
	ambiguousInputs             []ambiguousInput
	// repeatedHeaderLines is as in splitInput, for the latest input.
	repeatedHeaderLines []int
	// occurrenceCounts distinguishes submissions with equal batch and payload.
	occurrenceCounts map[ledger.Hash]uint64
	inputsByContent  map[ledger.Hash]addedInput
	// eventIndexes holds 1 plus the index of the submission of each event ID. It is nil for another reading.
	eventIndexes map[string]int
	retractions  []retraction
}

// addedInput locates an input in Builder.Submissions.
type addedInput struct {
	name       string
	firstIndex int
}

// NewBuilder returns an empty Builder.
func NewBuilder(options Options) (*Builder, error) {
	options.Recipients = slices.Compact(slices.Sorted(slices.Values(options.Recipients)))
	builder := &Builder{
		options: options, orderingField: parseJSONField("ordering field", options.OrderingField), subjectField: parseJSONField("subject field", options.SubjectField),
		occurrenceCounts: map[ledger.Hash]uint64{}, inputsByContent: map[ledger.Hash]addedInput{}, eventIndexes: map[string]int{},
		Files: map[int]document.Manifest{}, contents: contentTable{},
	}
	return builder, options.CSV.validate()
}

// AddInput adds the submissions of input.
func (b *Builder) AddInput(input Input) (err error) {
	var text []byte
	firstIndex := len(b.Submissions)
	b.repeatedHeaderLines = nil
	if input.Format == FormatDocument {
		if err := b.addWholeInput(input); err != nil {
			return fmt.Errorf("%s: %w", input.Name, err)
		}
	} else if text, err = b.addRecords(input); err != nil {
		return fmt.Errorf("%s, %w", input.Name, err)
	}
	if len(b.Submissions) == firstIndex {
		return fmt.Errorf("%s: input has no records", input.Name)
	}
	b.assignKeys(input, firstIndex)
	if b.options.BatchID == "" && (input.Format == FormatCSV || input.Format == FormatJSON) {
		split := splitInput{name: input.Name, format: input.Format, text: text, repeatedHeaderLines: b.repeatedHeaderLines}
		b.addReadings(split, &Builder{Submissions: b.Submissions[firstIndex:]})
	}
	return nil
}

func (b *Builder) addWholeInput(input Input) error {
	payload, err := io.ReadAll(io.LimitReader(input.Reader, client.MaxRecordSize+1))
	if err != nil {
		return err
	} else if isLarge := len(payload) > client.MaxRecordSize; b.options.File != (FileOptions{}) || isLarge && !b.options.IsPublic {
		return b.addFile(input, payload)
	} else if isLarge {
		return fmt.Errorf("%w: --split csv, json or jsonl posts each row, event or line as a record", b.checkSize(len(payload)))
	}
	text := decodeJSON(payload)
	if field := cmp.Or(b.options.OrderingField, b.options.SubjectField); text == nil && field != "" {
		text, err = readText(bytes.NewReader(payload))
		if err == nil {
			_, err = validateJSON(text)
		}
		if err != nil {
			return fmt.Errorf("read the field %q of a file without --split: %w", field, err)
		}
	}
	if extension := strings.ToLower(filepath.Ext(input.Name)); text == nil && !b.options.IsPublic && (extension == ".json" || extension == ".jsonld") {
		b.InvalidJSONNames = append(b.InvalidJSONNames, input.Name)
	}
	return b.addPayload(input.Name, payload, text)
}

// addRecords returns the decoded text of input.
func (b *Builder) addRecords(input Input) ([]byte, error) {
	text, err := readText(input.Reader)
	if err != nil || len(bytes.TrimSpace(text)) == 0 {
		return nil, err
	}
	return text, splitters[input.Format](text, b.options, recordSink{b, input.Name})
}

// recordSink receives the parts of one input.
type recordSink struct {
	builder   *Builder
	inputName string
}

// addRecord takes a record's position as a unit such as "line" and a number from 1. It
// reads the ordering field from fields.
func (s recordSink) addRecord(unit string, number int, payload, fields []byte) error {
	if err := s.builder.addPayload(fmt.Sprintf("%s:%d", s.inputName, number), payload, fields); err != nil {
		return fmt.Errorf("%s %d: %w", unit, number, err)
	}
	return nil
}

func (s recordSink) reportOmission(description string) {
	s.builder.Omissions = append(s.builder.Omissions, s.inputName+", "+description)
}

func (s recordSink) reportRepeatedHeader(lineNumber int) {
	s.builder.repeatedHeaderLines = append(s.builder.repeatedHeaderLines, lineNumber)
}

// readText returns input as UTF-8 without a byte order mark.
func readText(input io.Reader) ([]byte, error) {
	text, err := config.ReadText(input, maxTotalSize)
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, fmt.Errorf("line %d: text has a NUL byte or is not UTF-8: save the file as UTF-8", lineNumber)
		}
	}
	return text, err
}

func (b *Builder) checkSize(size int) error {
	switch {
	case size == 0:
		return errors.New("input is empty")
	case size > client.MaxRecordSize:
		return fmt.Errorf("size exceeds %d bytes, the limit of a sealed record", client.MaxRecordSize)
	case size > ledger.MaxPayloadSize && b.options.IsPublic:
		return fmt.Errorf("size is %d bytes, and the limit of a public entry is %d: pass --split, or seal up to %d bytes with --to", size, ledger.MaxPayloadSize, client.MaxRecordSize)
	case len(b.Submissions) == maxSubmissionCount || b.totalSize+size > maxTotalSize:
		return fmt.Errorf("input exceeds %d records or %d MiB: submit it in parts", maxSubmissionCount, maxTotalSize>>20)
	}
	return nil
}

// addPayload reads the keys and fields from text, which is JSON in UTF-8.
func (b *Builder) addPayload(source string, payload, text []byte) (err error) {
	if err := b.checkSize(len(payload)); err != nil {
		return err
	}
	submission := client.Submission{Payload: payload, Recipients: b.options.Recipients, IsPublic: b.options.IsPublic, OrderingKey: b.options.OrderingKey}
	if b.options.OrderingField != "" {
		submission.OrderingKey, err = b.orderingField.readKey(text)
	}
	err = cmp.Or(err, b.setFields(&submission, text))
	b.Submissions, b.Sources = append(b.Submissions, submission), append(b.Sources, source)
	b.totalSize += len(payload)
	return cmp.Or(err, submission.ValidateKeys())
}

// assignKeys sets the idempotency keys of the submissions of input, which start at firstIndex. A key depends
// on the batch, the recipients, the stated fields, the payload and the number of equal submissions before it, and
// not on the name of an input that is no file, its line numbers or its text encoding. A copy of an earlier input gets that input's keys.
func (b *Builder) assignKeys(input Input, firstIndex int) {
	submissions, batchHash := b.Submissions[firstIndex:], hashBatchID("")
	for _, submission := range submissions {
		batchHash = extendBatchHash(batchHash, submission.Payload)
	}
	original, isCopy := b.inputsByContent[batchHash]
	if isCopy {
		b.Copies = append(b.Copies, input.Name+" has the same records as "+original.name)
	} else {
		b.inputsByContent[batchHash] = addedInput{input.Name, firstIndex}
	}
	if b.options.BatchID != "" {
		batchHash = hashBatchID(b.options.BatchID)
	}
	for index := range submissions {
		submission := &submissions[index]
		if isCopy {
			submission.IdempotencyKey = b.Submissions[original.firstIndex+index].IdempotencyKey
		} else {
			itemHash := computeItemHash(batchHash, b.options.Recipients, submission.Payload)
			// The fields that an event supplies do not count, since an earlier release may have posted it without them.
			if f := b.options.Fields; f != (client.Fields{}) || submission.Kind != "" {
				itemHash = ledger.ComputeHash("batch/fields", itemHash[:], []byte(submission.Kind), []byte(f.Subject), []byte(f.HandsTo), f.Acknowledges[:], f.Corrects[:])
			}
			submission.IdempotencyKey = computeKey(itemHash, b.occurrenceCounts[itemHash])
			b.occurrenceCounts[itemHash]++
		}
		submission.FirstSubmissionTime = input.FirstSubmissionTime
		if b.options.IsUnordered {
			submission.OrderingKey = submission.IdempotencyKey
		}
	}
}

func hashBatchID(batchID string) ledger.Hash { return ledger.ComputeHash("batch/id", []byte(batchID)) }

func extendBatchHash(batchHash ledger.Hash, payload []byte) ledger.Hash {
	return ledger.ComputeHash("batch/content", batchHash[:], payload)
}

func computeItemHash(batchHash ledger.Hash, recipients []string, payload []byte) ledger.Hash {
	return ledger.ComputeHash("batch/item", batchHash[:], []byte(strings.Join(recipients, ",")), payload)
}

func computeKey(itemHash ledger.Hash, occurrenceIndex uint64) string {
	return ledger.ComputeHash("batch/idempotency-key", itemHash[:], binary.BigEndian.AppendUint64(nil, occurrenceIndex)).String()
}
