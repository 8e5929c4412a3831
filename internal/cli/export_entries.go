package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/parallel"
)

// An export of entries fetches and encodes exportRangeCount ranges of
// exportRangeLength blocks concurrently, since JSON coding dominates its time.
const exportRangeCount, exportRangeLength = 8, 25

// entryOutput is the JSON form of a ledger entry.
type entryOutput struct {
	client.Entry
	Height uint64    `json:"height"`
	Round  uint64    `json:"round"`
	Time   time.Time `json:"time"`
	// Text is the result of display.DecodeText.
	Text string `json:"text,omitempty"`
}

func (f *exportFlags) selectHeights(s *memberSession) (firstHeight, lastHeight uint64, _ error) {
	// Unlike its status, a node's latest page of blocks is refused while it is behind.
	latest, err := callNode(s, func() (client.BlockPage, error) {
		return s.client.ReadBlocks(s.ctx, client.BlockQuery{Limit: 1, IsReadableOnly: true})
	})
	if err != nil {
		return 0, 0, err
	}
	status, err := callNode(s, func() (client.Status, error) { return s.client.GetStatus(s.ctx) })
	if err != nil {
		return 0, 0, err
	}
	firstHeight, lastHeight = cmp.Or(f.fromHeight, status.FirstHeight, 1), cmp.Or(f.toHeight, latest.NextHeight-1)
	if f.toHeight != 0 && firstHeight > f.toHeight {
		return 0, 0, newInputError("--to-height is %d, expected at least the first height, %d", f.toHeight, firstHeight)
	} else if highest := max(f.fromHeight, f.toHeight); highest >= latest.NextHeight {
		return 0, 0, &exitError{exitCodeNotFound, fmt.Errorf("height %d is above the verified height, %d", highest, latest.NextHeight-1)}
	}
	return firstHeight, lastHeight, nil
}

func (f *exportFlags) writeEntryRows(s *memberSession, output io.Writer) error {
	firstHeight, lastHeight, err := f.selectHeights(s)
	if err != nil {
		return err
	}
	var buffers [exportRangeCount]bytes.Buffer
	var failures [exportRangeCount]error
	var omittedCount atomic.Int64
	for height := firstHeight; height <= lastHeight; height += exportRangeCount * exportRangeLength {
		parallel.ForEach(exportRangeCount, func(index int) {
			first := height + uint64(index)*exportRangeLength
			failures[index] = f.writeBlockRange(s, &buffers[index], first, min(first+exportRangeLength-1, lastHeight), &omittedCount)
		})
		for index := range buffers {
			if _, err := buffers[index].WriteTo(output); err != nil || failures[index] != nil {
				return cmp.Or(err, failures[index])
			}
		}
	}
	s.printNotice("Exported heights %d to %d.", firstHeight, lastHeight)
	if f.fromHeight == 0 && firstHeight > 1 {
		f.listing.omissions = append(f.listing.omissions, client.Omission{
			Kind: client.OmissionUnscannedBlocks, FirstHeight: 1, LastHeight: firstHeight - 1,
			Detail: fmt.Sprintf("The node does not retain heights 1 to %d; --from-height selects only later ones.", firstHeight-1),
		})
	}
	if count := omittedCount.Load(); count > 0 {
		s.printNotice("Omitted %d entries that look random, which are decoys or sealed; --all includes them.", count)
	}
	return nil
}

func (f *exportFlags) writeBlockRange(s *memberSession, output io.Writer, height, lastHeight uint64, omittedCount *atomic.Int64) error {
	for height <= lastHeight {
		query := client.BlockQuery{FromHeight: height, Limit: int(min(lastHeight-height+1, client.MaxPageLength)), IsReadableOnly: !f.includesAll}
		page, err := callNode(s, func() (client.BlockPage, error) { return s.client.ReadBlocks(s.ctx, query) })
		if err != nil {
			return err
		} else if len(page.Blocks) == 0 {
			return &exitError{exitCodeIncomplete, fmt.Errorf("the node no longer has height %d: run the command again once it has caught up", height)}
		}
		for _, block := range page.Blocks {
			omittedCount.Add(int64(block.EntryCount - len(block.Entries)))
			for _, entry := range block.Entries {
				e := entryOutput{entry, block.Height, block.Round, block.Time, display.DecodeText(entry.Payload)}
				if err := f.writeRow(output, e, e.ID, e.Height, e.Round, e.Index, e.Text, e.Payload, e.Time); err != nil {
					return err
				}
			}
		}
		height = page.NextHeight
	}
	return nil
}
