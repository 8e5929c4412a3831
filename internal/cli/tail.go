package cli

import (
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail",
		Short: "Follow the ledger block by block",
		Long: `Print each verified block and its readable entries until interrupted. The command
resumes without a gap after a restart of the node or a lost connection.

Most entries are decoys or belong to sealed records, and look like random bytes. Only
--all and --json print those; 'meridian inbox --follow' shows this member's records.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	fromHeight := command.Flags().Uint64("from-height", 0, "`HEIGHT` of the first block (default: the next block)")
	limit := command.Flags().Uint("limit", 0, "stop after `N` blocks (default: no limit)")
	includesAll := command.Flags().Bool("all", false, "also print the entries that look random")
	command.Flags().Bool("json", false, "print one JSON object per block, with all entries")
	setMemberAction(command, func(s *memberSession, _ []string) error {
		blocks := s.client.FollowBlocks(s.ctx, client.BlockQuery{FromHeight: *fromHeight, IsReadableOnly: !*includesAll && !s.isJSON})
		return followSequence(s, blocks, *limit, func(block client.Block) error { return s.printResult(block, formatBlock(block)) })
	})
	return command
}

// followSequence visits elements until a signal arrives, or up to a limit other than 0.
func followSequence[T any](s *memberSession, elements iter.Seq2[T, error], limit uint, visit func(T) error) error {
	var visitedCount uint
	for element, err := range elements {
		if err == nil {
			err = visit(element)
		}
		visitedCount++
		if err != nil || visitedCount == limit {
			return s.ignoreSignal(err)
		}
	}
	return nil
}

func formatBlock(block client.Block) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Block %d: %s, round %d, entries %d, participants %d, hash %.12s",
		block.Height, formatLedgerTime(block.Time), block.Round, block.EntryCount, block.ParticipantCount, block.Hash)
	if block.Table != ledger.TableDecoded.String() {
		text.WriteString(", table " + display.EscapeLine(block.Table))
	}
	text.WriteString("\n")
	for _, entry := range block.Entries {
		fmt.Fprintf(&text, "  %s\n    %s\n", entry.ID, display.EscapeLine(describePayload(entry.Payload)))
	}
	return text.String()
}
