package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

func newCustodyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "custody SUBJECT",
		Short: "Show who holds a container, and its hand-overs",
		Long: `Show who holds SUBJECT according to the records that this member has sent or received.
A hand-over is a record from 'meridian submit --hands-to NAME'. It moves the custody once
that member has acknowledged it, unless its author has corrected it. It is conflicting if
its author was not the receiver of the previous one, which this member may just lack.`,
		Example: `  meridian custody TSTU0000001
  meridian custody TSTU0000001 --at 2026-03-01T08:00:00Z`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	var at time.Time
	command.Flags().Var(timeFlag{value: &at, isEndOfDay: true}, "at", "use only the records up to and including this UTC date or `TIME`")
	command.Flags().Bool("json", false, "print JSON")
	addStaleFlag(command)
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		if strings.TrimSpace(arguments[0]) == "" {
			return newInputError("SUBJECT is empty")
		}
		custody, err := callNode(s, func() (client.Custody, error) { return s.client.GetCustody(s.ctx, arguments[0], at) })
		if err == nil {
			err = s.printResult(custody, formatCustody(custody))
		}
		if err != nil {
			return err
		}
		return s.checkOmissions(custody.Omissions)
	})
	return command
}

func formatCustody(custody client.Custody) string {
	text := fmt.Sprintf("%s is held by %s.", custody.Subject, custody.Holder)
	if custody.Holder == "" {
		text = fmt.Sprintf("No hand-over of %s is in effect.", custody.Subject)
	} else if custody.IsDisputed {
		text = fmt.Sprintf("The custody of %s is disputed. It was last held by %s.", custody.Subject, custody.Holder)
	}
	for _, handover := range custody.Handovers {
		text += fmt.Sprintf("\n\nRecord %s\nFrom %s to %s, %s, %s", handover.ID, handover.From, handover.To, formatLedgerTime(handover.Time), handover.State)
		text += formatLinkLine("Acknowledged by record", handover.AcknowledgedBy) + formatLinkLine("Corrected by record", handover.CorrectedBy)
	}
	return display.EscapeLines(text, "")
}

// formatLinks returns a line feed and a line for each field and link of record.
func formatLinks(record client.Record) (text string) {
	if record.Subject != "" {
		text = "\nSubject: " + record.Subject
	}
	if record.HandsTo != "" {
		text += "\nHands over to " + record.HandsTo
	}
	text += formatLinkLine("Acknowledges record", record.Acknowledges) + formatLinkLine("Corrects record", record.Corrects) +
		formatLinkLine("Warning: only an author can correct a record, but this one claims to correct", record.InvalidCorrection)
	for _, link := range record.AcknowledgedBy {
		text += formatLinkLine("Acknowledged by "+link.Author+" in record", link.ID)
	}
	for _, link := range record.CorrectedBy {
		text += formatLinkLine("Warning: corrected by its author in record", link.ID)
	}
	return text
}

// formatLinkLine returns "" if id is zero.
func formatLinkLine(label string, id ledger.Hash) string {
	if id == (ledger.Hash{}) {
		return ""
	}
	return fmt.Sprintf("\n%s %s", label, id)
}
