package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

func newSendersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "senders",
		Short:             "Show who fills the inbox",
		Long:              "List the space that each member's records take, largest first. That includes incomplete records and\ndocuments, which no list shows. The node reads the whole inbox.",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().Bool("json", false, "print JSON")
	addStaleFlag(command)
	setMemberAction(command, func(s *memberSession, _ []string) error {
		list, err := callNode(s, func() (client.SenderList, error) { return s.client.ListSenders(s.ctx) })
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, sender := range list.Senders {
			fmt.Fprintf(&text, "%s\t%s\t%d\n", display.EscapeLine(sender.Name), formatFileSize(sender.Size), sender.RecordCount)
		}
		return s.printResult(list, "SENDER\tSIZE\tRECORDS\n"+text.String())
	})
	return command
}

func newBlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "block [NAME]",
		Short: "Discard the records of a sender, or list the blocked senders",
		Long: `Discard every later record from the member NAME, which is not told. Lists then say that they
lack its records. Without NAME, list the blocked senders.

--purge also deletes all records that NAME has sent so far, with their proofs. It copies the
other records, so it needs free space for them, and the inbox answers no reads until it has
indexed them again.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	shouldPurge := command.Flags().Bool("purge", false, "also delete the sender's earlier records")
	command.Flags().Bool("json", false, "print JSON")
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		if len(arguments) == 0 && !*shouldPurge {
			return s.printBlockedSenders(func() (client.BlockedSenderList, error) { return s.client.ListBlockedSenders(s.ctx) })
		} else if len(arguments) == 0 || arguments[0] == "" {
			return newInputError("NAME is missing")
		}
		return s.printBlockedSenders(func() (client.BlockedSenderList, error) {
			return s.client.BlockSender(s.ctx, arguments[0], *shouldPurge)
		})
	})
	return command
}

func newUnblockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "unblock NAME",
		Short:             "Keep the later records of a blocked sender again",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().Bool("json", false, "print JSON")
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		return s.printBlockedSenders(func() (client.BlockedSenderList, error) { return s.client.UnblockSender(s.ctx, arguments[0]) })
	})
	return command
}

func (s *memberSession) printBlockedSenders(request func() (client.BlockedSenderList, error)) error {
	list, err := callNode(s, request)
	if err != nil {
		return err
	}
	var text string
	for _, sender := range list.Senders {
		text += fmt.Sprintf("%s is blocked from height %d on.\n", display.EscapeLine(sender.Name), sender.FirstHeight)
	}
	return s.printResult(list, cmp.Or(text, "No sender is blocked.\n"))
}
