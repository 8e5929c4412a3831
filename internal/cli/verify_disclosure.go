package cli

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"strings"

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
}

// verifyDisclosure prints no record until the whole input is verified. Since that can exceed
// the memory, the records wait in a temporary file without a name.
func (v proofVerifier) verifyDisclosure(input io.Reader) error {
	file, err := createUnnamedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, recordCount := bufio.NewWriter(file), 0
	encoder := gob.NewEncoder(buffer)
	var periods []certifiedPeriod
	_, err = disclosure.Verify(v.genesis, input, func(record disclosure.Record) error {
		if recordCount == 0 || periods[len(periods)-1].certification != record.Certification {
			periods = append(periods, certifiedPeriod{record.Height, record.Certification})
		}
		recordCount++
		return encoder.Encode(&record)
	})
	if flushErr := buffer.Flush(); flushErr != nil {
		return flushErr
	} else if err != nil {
		return fmt.Errorf("invalid disclosure: %w", err)
	}
	return v.printDisclosure(gob.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)), recordCount, formatPeriods(periods))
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

func (v proofVerifier) printDisclosure(records *gob.Decoder, recordCount int, certificationLines string) (err error) {
	ledgerID := v.genesis.LedgerID()
	if !v.isJSON {
		err = printReport(v.command, fmt.Sprintf("The disclosure is valid.\nIt proves that each signer had committed to the body by that time, but not that anybody received it.\nLedger ID:\t%s\nRecords:\t%d\n%s\n", ledgerID, recordCount, certificationLines))
	}
	output := bufio.NewWriter(v.command.OutOrStdout())
	for index := 0; index < recordCount && err == nil; index++ {
		var r disclosure.Record
		switch err = records.Decode(&r); {
		case err != nil:
		case v.isJSON:
			err = writeJSONLine(output, disclosedOutput{true, r, display.DecodeText(r.Body), ledgerID, r.Certification, r.IsCommitmentOnly})
		default:
			_, err = output.WriteString(formatDisclosedRecord(r))
		}
	}
	return cmp.Or(err, output.Flush())
}

// formatDisclosedRecord states no more than the disclosure proves about r.
func formatDisclosedRecord(r disclosure.Record) string {
	signer, state, warning := "From "+r.Author, fmt.Sprintf("saved at height %d", r.Height), ""
	if r.IsAuthorKeyRetired {
		signer, warning = "Signed with a retired key of "+r.Author, "\n"+retiredKeyWarning
	}
	if r.IsCommitmentOnly {
		state = fmt.Sprintf("committed to at height %d", r.Height)
	}
	return joinHeadingAndBody(fmt.Sprintf("Record %s\n%s, %s, %s%s", r.ID, signer, formatLedgerTime(r.Time), state, warning), describePayload(r.Body))
}
