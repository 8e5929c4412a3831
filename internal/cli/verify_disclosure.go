package cli

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

// disclosedOutput is the JSON form of a verified record.
type disclosedOutput struct {
	IsValid bool `json:"valid"`
	disclosure.Record
	// Text is the result of display.DecodeText.
	Text          string               `json:"text,omitempty"`
	LedgerID      ledger.Hash          `json:"ledger_id"`
	Configuration ledger.Certification `json:"configuration"`
	// IsCommitmentOnly repeats the field of Record, which its JSON form omits.
	IsCommitmentOnly bool `json:"is_commitment_only"`
	// The remaining fields are as in client.Record, for the records of the file.
	AcknowledgedBy    []client.Link `json:"acknowledged_by,omitempty"`
	CorrectedBy       []client.Link `json:"corrected_by,omitempty"`
	InvalidCorrection ledger.Hash   `json:"invalid_correction,omitzero"`
	fileResult
}

// verifyDisclosure prints no record until the whole input is verified. Since that can exceed
// the memory, the records wait in a temporary file without a name.
func (v proofVerifier) verifyDisclosure(input io.Reader) error {
	if err := v.files.hashLocalFiles(); err != nil {
		return err
	}
	defer v.files.closeSpool()
	file, err := createUnnamedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, recordCount := bufio.NewWriter(file), 0
	encoder := gob.NewEncoder(buffer)
	var periods []certifiedPeriod
	links := disclosedLinks{}
	_, err = disclosure.Verify(v.genesis, input, func(record disclosure.Record) error {
		if recordCount == 0 || periods[len(periods)-1].certification != record.Certification {
			periods = append(periods, certifiedPeriod{record.Height, record.Certification})
		}
		recordCount++
		links.addRecord(&record)
		if err := v.files.addRecord(&record); err != nil {
			return err
		}
		return encoder.Encode(&record)
	})
	if flushErr := buffer.Flush(); flushErr != nil {
		return flushErr
	} else if err != nil {
		return fmt.Errorf("invalid disclosure: %w", err)
	} else if err := v.files.finishFiles(); err != nil {
		return err
	}
	newDecoder := func() *gob.Decoder { return gob.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)) }
	for records, index := newDecoder(), 0; index < recordCount && len(links) > 0; index++ {
		var record disclosure.Record
		if err := records.Decode(&record); err != nil {
			return err
		} else if target := links[record.ID]; target != nil {
			target.author = record.Author
		}
	}
	return v.printDisclosure(newDecoder(), recordCount, links, formatPeriods(periods))
}

// linkTarget is a record that the records of a file acknowledge or claim to correct.
type linkTarget struct {
	// author is empty unless the file has the record.
	author                        string
	acknowledgements, corrections []client.Link
}

// disclosedLinks holds the targets by ID.
type disclosedLinks map[ledger.Hash]*linkTarget

func (l disclosedLinks) addRecord(r *disclosure.Record) {
	getTarget := func(id ledger.Hash) *linkTarget {
		l[id] = cmp.Or(l[id], new(linkTarget))
		return l[id]
	}
	if r.Acknowledges != (ledger.Hash{}) {
		target := getTarget(r.Acknowledges)
		target.acknowledgements = append(target.acknowledgements, client.Link{ID: r.ID, Author: r.Author})
	}
	if r.Corrects != (ledger.Hash{}) {
		target := getTarget(r.Corrects)
		target.corrections = append(target.corrections, client.Link{ID: r.ID, Author: r.Author})
	}
}

// setLinks completes output. Only a record's author can correct it.
func (l disclosedLinks) setLinks(output *disclosedOutput) {
	if target := l[output.ID]; target != nil {
		output.AcknowledgedBy = target.acknowledgements
		output.CorrectedBy = slices.DeleteFunc(target.corrections, func(link client.Link) bool { return link.Author != output.Author })
	}
	if target := l[output.Corrects]; target != nil && target.author != "" && target.author != output.Author {
		output.Corrects, output.InvalidCorrection = ledger.Hash{}, output.Corrects
	}
}

// certifiedPeriod stands for the consecutive records that one configuration certified.
type certifiedPeriod struct {
	firstHeight   uint64
	certification ledger.Certification
}

func formatPeriods(periods []certifiedPeriod) string {
	var text strings.Builder
	for _, period := range periods {
		if len(periods) > 1 {
			fmt.Fprintf(&text, "From height:\t%d\n", period.firstHeight)
		}
		text.WriteString(formatCertification(period.certification))
	}
	return text.String()
}

func (v proofVerifier) printDisclosure(records *gob.Decoder, recordCount int, links disclosedLinks, certificationLines string) (err error) {
	ledgerID := v.genesis.LedgerID()
	if !v.isJSON {
		err = printReport(v.command, fmt.Sprintf("The disclosure is valid.\nIt proves that each signer had committed to the body by that time, but not that anybody received it.\nLedger ID:\t%s\nRecords:\t%d\n%s\n", ledgerID, recordCount, certificationLines))
	}
	output := bufio.NewWriter(v.command.OutOrStdout())
	for index := 0; index < recordCount && err == nil; index++ {
		var r disclosure.Record
		if err = records.Decode(&r); err != nil {
			break
		}
		result := disclosedOutput{IsValid: true, Record: r, Text: display.DecodeText(r.Body), LedgerID: ledgerID, Configuration: r.Certification, IsCommitmentOnly: r.IsCommitmentOnly}
		if file := v.files.results[r.ID]; file != nil {
			result.fileResult = *file
		}
		if links.setLinks(&result); v.isJSON {
			err = writeJSONLine(output, result)
		} else {
			_, err = output.WriteString(formatDisclosedRecord(result))
		}
	}
	return cmp.Or(err, output.Flush())
}

// formatDisclosedRecord states no more than the disclosure proves about r.
func formatDisclosedRecord(r disclosedOutput) string {
	signer, state, warning := "From "+r.Author, fmt.Sprintf("saved at height %d", r.Height), ""
	if r.IsAuthorKeyRetired {
		signer, warning = "Signed with a retired key of "+r.Author, "\n"+retiredKeyWarning
	}
	if r.IsCommitmentOnly {
		state = fmt.Sprintf("committed to at height %d", r.Height)
	}
	warning += r.formatLines() + formatLinks(client.Record{Fields: client.Fields(r.Fields), AcknowledgedBy: r.AcknowledgedBy, CorrectedBy: r.CorrectedBy, InvalidCorrection: r.InvalidCorrection})
	return joinHeadingAndBody(fmt.Sprintf("Record %s\n%s, %s, %s%s", r.ID, signer, formatLedgerTime(r.Time), state, warning), describeBody(r.Kind, r.Body))
}
