package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// proofPrefixSize is the number of bytes that tell a disclosure from a receipt.
const proofPrefixSize = 4096

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --genesis FILE PROOF",
		Short: "Check a receipt or a disclosure offline",
		Long: `Check a proof against the genesis file alone. PROOF is a file, or - for standard input.
For a disclosure, print the author, ledger time and body of each record; with --json,
as one object per line. The exit code is 0 only if the whole proof is valid, and every
--file is one of its documents or salted hashes.`,
		Args: cobra.ExactArgs(1),
	}
	loadGenesis := addTrustFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	files := new(disclosedFiles)
	files.addFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := loadGenesis()
		if err == nil {
			err = proofVerifier{command, genesis, *isJSON, files}.verifyFile(arguments[0])
		}
		if err != nil && *isJSON {
			return errors.Join(err, writeJSONLine(command.OutOrStdout(), map[string]any{"valid": false, "error": err.Error()}))
		}
		return err
	}
	return command
}

type proofVerifier struct {
	command *cobra.Command
	genesis *ledger.Genesis
	isJSON  bool
	files   *disclosedFiles
}

func (v proofVerifier) verifyFile(path string) error {
	input := v.command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	text := bufio.NewReaderSize(config.NewTextReader(input), proofPrefixSize)
	prefix, err := text.Peek(proofPrefixSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if disclosure.IsDisclosure(prefix) {
		return v.verifyDisclosure(text)
	}
	if len(v.files.paths) > 0 || v.files.outputDirectory != "" {
		return errors.New("--file and --output-directory need a disclosure, but PROOF is none: 'meridian disclose ID' writes one")
	}
	return v.verifyReceipt(text)
}

func (v proofVerifier) verifyReceipt(input io.Reader) error {
	text, err := config.ReadText(input, ledger.MaxDocumentSize)
	if err != nil {
		return err
	}
	receipt, err := ledger.ParseReceipt(text)
	if err == nil {
		err = receipt.Verify(v.genesis)
	}
	if err != nil {
		return fmt.Errorf("invalid receipt: %w", err)
	}
	return v.printReceipt(receipt)
}

func describeReceiptScope(receipt *ledger.Receipt) string {
	if receipt.IsCommitmentOnly() {
		return "It proves that the record existed by that time, but not that its body is saved, or that it was not saved earlier."
	}
	return "It proves that the entry with this ID is saved. If that begins a sealed record, only a disclosure proves its completion."
}

func (v proofVerifier) printReceipt(receipt *ledger.Receipt) error {
	checkpoint, index := receipt.GetProvedPosition()
	header, savedTime, certification := checkpoint.Header, checkpoint.GetTime(v.genesis), checkpoint.GetCertification(v.genesis)
	result := map[string]any{
		"valid": true, "ledger_id": receipt.LedgerID, "id": receipt.EntryID, "payload": receipt.Payload,
		"height": header.Height, "round": header.Round, "index": index, "hash": header.Hash(),
		"time": savedTime, "configuration": certification, "is_commitment_only": receipt.IsCommitmentOnly(),
	}
	text := fmt.Sprintf("The receipt is valid.\n%s\nLedger ID:\t%s\nID:\t%s\nSaved at:\theight %d, round %d, index %d\nTime:\t%s\nPayload:\t%s\n%s",
		describeReceiptScope(receipt), receipt.LedgerID, receipt.EntryID, header.Height, header.Round, index, savedTime.Format(time.RFC3339Nano),
		display.EscapeLine(describePayload(receipt.Payload)), formatCertification(certification))
	if receipt.Record != nil {
		result["entry_count"] = receipt.Record.EntryCount
		text += fmt.Sprintf("Entries:\t%d\n", receipt.Record.EntryCount)
	}
	if a := receipt.Authorship; a != nil {
		result["author"], result["statement"] = a.MemberName, a.Statement
		text += fmt.Sprintf("Author:\t%s\nStatement:\t%q\n", a.MemberName, a.Statement)
	}
	if v.isJSON {
		return writeJSONLine(v.command.OutOrStdout(), result)
	}
	return printReport(v.command, text)
}
