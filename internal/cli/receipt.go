package cli

import (
	"fmt"
	"io"
	"net/http"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

type receiptFlags struct {
	outputPath                        *string
	outputDirectory, statement        string
	shouldWait, shouldProveAuthorship bool
	allowsLinkedEntries               bool
}

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receipt ID",
		Short: "Write an offline proof that an entry or record is saved",
		Long: `Write the JSON receipt of any entry, or of a record that this member sent or
received. 'meridian verify' checks it with the genesis file alone and prints its time.
It does not show a sealed record's content; 'meridian disclose' does.

A receipt does not name the author unless you pass --prove-authorship; whoever obtains
such a receipt learns the author, and that cannot be undone. For a packed record, that
proof has the ID of the entry that completed its pack.

The files of --output-directory together show in which rounds one member wrote, which
can identify it. Pass on the record's own receipt instead.`,
		Example: `  meridian receipt ID -o receipt.json
  meridian receipt ID --prove-authorship --statement 'claim 4711' -o proof.json`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	f, flags := &receiptFlags{outputPath: addOutputFileFlag(command)}, command.Flags()
	flags.StringVar(&f.outputDirectory, "output-directory", "", "write `DIRECTORY`/ID.json for each entry of the record")
	flags.BoolVar(&f.shouldProveAuthorship, "prove-authorship", false, "also prove that this member wrote the entry")
	flags.StringVar(&f.statement, "statement", "", "`TEXT` that the authorship proof signs, such as the verifier's challenge")
	flags.BoolVar(&f.shouldWait, "wait", false, "wait until this node's submission is saved")
	flags.BoolVar(&f.allowsLinkedEntries, "allow-linked-entries", false, "for a pack of version 1: write a receipt that lists all its entries, which can identify their author")
	command.MarkFlagsMutuallyExclusive("output", "output-directory")
	cobra.CheckErr(command.MarkFlagDirname("output-directory"))
	addStaleFlag(command)
	trustedHeight := addTrustedHeightFlag(command)
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		s.client.AllowsLinkedEntries, s.client.TrustedHeight = f.allowsLinkedEntries, *trustedHeight
		ids, err := parseEntryIDs(arguments)
		switch {
		case err != nil:
			return err
		case f.statement != "" && !f.shouldProveAuthorship:
			return newInputError("--statement needs --prove-authorship, which discloses the author")
		case !utf8.ValidString(f.statement):
			return newInputError("--statement %q is not UTF-8", f.statement)
		case f.shouldWait:
			_, err = s.fetchStatuses(ids, true)
		}
		if err == nil {
			err = f.writeReceipts(s, ids[0])
		}
		if client.GetStatusCode(err) == http.StatusConflict {
			return s.explainMissingProof(ids[0], err)
		}
		return err
	})
	return command
}

func (f *receiptFlags) fetchReceipt(s *memberSession, id ledger.Hash) (*ledger.Receipt, error) {
	return callNode(s, func() (*ledger.Receipt, error) {
		if f.shouldProveAuthorship {
			return s.client.ProveAuthorship(s.ctx, id, f.statement)
		}
		return s.client.GetReceipt(s.ctx, id)
	})
}

func (f *receiptFlags) writeReceipts(s *memberSession, id ledger.Hash) error {
	if f.outputDirectory == "" {
		receipt, err := f.fetchReceipt(s, id)
		if err != nil {
			return err
		}
		return s.writeOutput(*f.outputPath, func(output io.Writer) error { return writeJSONLine(output, receipt) })
	}
	receipts, err := callNode(s, func() ([]*ledger.Receipt, error) { return s.client.GetRecordReceipts(s.ctx, id) })
	if err != nil {
		return err
	}
	for _, receipt := range receipts {
		if f.shouldProveAuthorship {
			if receipt, err = f.fetchReceipt(s, receipt.EntryID); err != nil {
				return err
			}
		}
		document, err := display.EncodeJSON(receipt)
		if err != nil {
			return err
		}
		path, err := writeInDirectory(f.outputDirectory, receipt.EntryID.String()+".json", func(output io.Writer) error {
			_, err := output.Write(document)
			return err
		})
		if err != nil {
			return err
		}
		fmt.Fprintln(s.command.OutOrStdout(), display.EscapeLine(path))
	}
	return nil
}

// explainMissingProof tells the causes of a refusal with status 409 apart.
func (s *memberSession) explainMissingProof(id ledger.Hash, refusal error) error {
	status, err := s.client.GetEntry(s.ctx, id, 0)
	if err == nil && status.State.IsPending() {
		return &exitError{exitCodeIncomplete, fmt.Errorf("%s is not saved yet: pass --wait to wait", id)}
	}
	return refusal
}
