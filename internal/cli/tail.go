package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail",
		Short: "Follow the ledger block by block",
		Long: `Print each verified block and its entries until interrupted. The command resumes
without a gap after a restart of the node. Entries of sealed records appear as binary
data; 'meridian inbox --follow' shows those that this member can read.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	fromHeight := command.Flags().Uint64("from-height", 0, "`HEIGHT` of the first block (default: the next block)")
	limit := command.Flags().Uint("limit", 0, "stop after `N` blocks (default: no limit)")
	command.Flags().Bool("json", false, "print one JSON object per block")
	setMemberAction(command, func(s *memberSession, _ []string) error {
		var blockCount uint
		for block, err := range s.client.StreamBlocks(s.ctx, *fromHeight) {
			if err == nil {
				err = s.printResult(block, formatBlock(block))
			}
			if blockCount++; err != nil || blockCount == *limit {
				return s.ignoreSignal(err)
			}
		}
		return nil
	})
	return command
}

func formatBlock(block client.Block) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Block %d: round %d, entries %d, participants %d, hash %.12s\n", block.Height, block.Round, len(block.Entries), block.ParticipantCount, block.Hash)
	for _, entry := range block.Entries {
		fmt.Fprintf(&text, "  %s  %s\n", entry.ID, display.EscapeLine(describePayload(entry.Payload)))
	}
	return text.String()
}
