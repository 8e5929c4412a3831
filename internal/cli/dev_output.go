package cli

import (
	"fmt"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

// maxPrintedEntryCount bounds the entries that dev prints per block.
const maxPrintedEntryCount = 5

// formatDevBlock returns a line for block, and one for each of its first entries that are
// text. Sealed entries and decoys are indistinguishable, and are only counted.
func formatDevBlock(block client.Block) string {
	var lines []string
	for _, entry := range block.Entries {
		if text := display.DecodeText(entry.Payload); text != "" {
			lines = append(lines, fmt.Sprintf("  %.12s  %.100s\n", entry.ID, display.EscapeLine(strings.TrimSpace(text))))
		}
	}
	return fmt.Sprintf("round %d saved: height %d, entries %d (%d readable), participants %d, hash %.12s\n%s", block.Round, block.Height,
		len(block.Entries), len(lines), block.ParticipantCount, block.Hash, strings.Join(lines[:min(len(lines), maxPrintedEntryCount)], ""))
}
