package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT",
		Short: "Check a receipt offline",
		Long:  "Check a receipt against the genesis file alone. RECEIPT is a file, or - for standard input.\nThe exit code is 0 only if the receipt is valid.",
		Args:  cobra.ExactArgs(1),
	}
	loadGenesis, printResult := addTrustFlags(command), addReportFormatFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var receipt *ledger.Receipt
		genesis, err := loadGenesis()
		if err == nil {
			receipt, err = loadVerifiedReceipt(command, genesis, arguments[0])
		}
		if err != nil {
			return errors.Join(err, printResult(map[string]any{"valid": false, "error": err.Error()}, ""))
		}
		header, savedTime, certification := receipt.Checkpoint.Header, receipt.GetTime(genesis), receipt.Checkpoint.GetCertification(genesis)
		result := map[string]any{
			"valid": true, "ledger_id": receipt.LedgerID, "id": receipt.EntryID, "payload": receipt.Payload,
			"height": header.Height, "round": header.Round, "index": receipt.Index, "hash": header.Hash(),
			"time": savedTime, "configuration": certification,
		}
		text := fmt.Sprintf("The receipt is valid.\nLedger ID:\t%s\nEntry ID:\t%s\nSaved at:\theight %d, round %d, index %d\nPayload:\t%d bytes\n",
			receipt.LedgerID, receipt.EntryID, header.Height, header.Round, receipt.Index, len(receipt.Payload))
		text += "Time:\t" + savedTime.Format(time.RFC3339Nano) + "\n" + formatCertification(certification)
		if a := receipt.Authorship; a != nil {
			result["author"] = a.MemberName
			if result["statement"], err = display.EncodeJSON(a.Statement); err != nil {
				return err
			}
			text += fmt.Sprintf("Author:\t%s\nStatement:\t%q\n", a.MemberName, a.Statement)
		}
		return printResult(result, text)
	}
	return command
}

func loadVerifiedReceipt(command *cobra.Command, genesis *ledger.Genesis, receiptPath string) (*ledger.Receipt, error) {
	var err error
	var text []byte
	if receiptPath == "-" {
		text, err = config.ReadText(command.InOrStdin(), ledger.MaxDocumentSize)
	} else {
		text, err = config.ReadTextFile(receiptPath, ledger.MaxDocumentSize)
	}
	if err != nil {
		return nil, err
	}
	receipt, err := ledger.ParseReceipt(text)
	if err == nil {
		err = receipt.Verify(genesis)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid receipt: %w", err)
	}
	return receipt, nil
}
