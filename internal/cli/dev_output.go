package cli

import (
	"fmt"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

// maxPrintedEntryCount bounds the entries that dev prints per block.
const maxPrintedEntryCount = 5

// formatDevBlock returns a line for block, which has only its readable entries, and for the first of those.
func formatDevBlock(block client.Block) string {
	var text strings.Builder
	fmt.Fprintf(&text, "round %d saved: height %d, entries %d (%d readable), participants %d, hash %.12s\n",
		block.Round, block.Height, block.EntryCount, len(block.Entries), block.ParticipantCount, block.Hash)
	for _, entry := range block.Entries[:min(len(block.Entries), maxPrintedEntryCount)] {
		fmt.Fprintf(&text, "  %.12s  %.100s\n", entry.ID, display.EscapeLine(strings.TrimSpace(describePayload(entry.Payload))))
	}
	return text.String()
}
