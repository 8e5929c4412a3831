package workload

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
)

// trafficOverlapCount is the number of submissions that a recorded health repeats from
// the previous one, because their reports of acceptance may have arrived since.
const trafficOverlapCount = 4

func (d *driver) sendHTTPRequest(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, d.member.APIURL+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+d.member.APIToken)
	return d.member.Client.HTTPClient.Do(request)
}

// followEvents records one connection's events. It parses them itself, because
// client.StreamBlocks could hide a gap by reconnecting.
func (d *driver) followEvents(ctx context.Context) error {
	fromHeight, stream := d.streamHeight.Load()+1, history.GetTime()
	response, err := d.sendHTTPRequest(ctx, http.MethodGet, fmt.Sprint("/v1/events?from=", fromHeight), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			if response.StatusCode == http.StatusOK {
				d.recordOutage(0, err) // A restart can fall between two polls.
			}
			return err
		}
		data, isData := bytes.CutPrefix(line, []byte("data:"))
		if !isData {
			continue
		}
		var block client.Block
		if err := json.Unmarshal(data, &block); err != nil {
			d.recordEvent(history.Event{Kind: history.KindFailure, Error: "malformed event: " + err.Error()})
			return err
		}
		d.recordEvent(history.Event{Kind: history.KindBlock, Stream: stream, FromHeight: fromHeight, Block: &block})
		d.streamHeight.Store(block.Height)
	}
}

// readBlocks records the blocks from nextHeight to at least lastHeight, and returns
// the first height that it has not read.
func (d *driver) readBlocks(ctx context.Context, nextHeight, lastHeight uint64) (uint64, error) {
	for nextHeight <= lastHeight {
		page, startTime, err := callAPI(ctx, d, func(ctx context.Context) (client.BlockPage, error) {
			return d.member.Client.ListBlocks(ctx, nextHeight, 0)
		})
		if err != nil {
			return nextHeight, fmt.Errorf("list blocks from height %d: %w", nextHeight, err)
		}
		if len(page.Blocks) == 0 {
			return nextHeight, fmt.Errorf("the page at height %d is empty, expected blocks up to %d", nextHeight, lastHeight)
		}
		for _, block := range page.Blocks {
			d.recordEvent(history.Event{Kind: history.KindBlock, Stream: startTime, FromHeight: nextHeight, Block: &block})
		}
		nextHeight += uint64(len(page.Blocks))
	}
	return nextHeight, nil
}

// readTip records the tip and, once per round, the health.
func (d *driver) readTip(ctx context.Context) error {
	health, _, err := callAPI(ctx, d, d.member.Client.GetHealth)
	if err != nil {
		return err
	}
	tip, startTime, err := callAPI(ctx, d, d.member.Client.GetStatus)
	if err != nil {
		return err
	}
	event := history.Event{Kind: history.KindTip, StartTime: startTime, Tip: &tip}
	if health.Round != d.healthRound {
		health.Traffic = selectUnrecordedTraffic(health.Traffic, d.healthRound)
		d.healthRound, event.Health = health.Round, &health
	}
	d.recordEvent(event)
	return nil
}

// selectUnrecordedTraffic returns the submissions after recordedRound, with their overlap.
func selectUnrecordedTraffic(traffic []client.RoundTraffic, recordedRound uint64) []client.RoundTraffic {
	first := sort.Search(len(traffic), func(index int) bool { return traffic[index].Round > recordedRound })
	return traffic[max(0, first-trafficOverlapCount):]
}

func (d *driver) readCheckpoint(ctx context.Context, isStale bool) (height uint64, err error) {
	reader := *d.member.Client
	reader.AllowsStaleReads = isStale
	checkpoint, startTime, err := callAPI(ctx, d, reader.GetCheckpoint)
	if err != nil {
		return 0, fmt.Errorf("get checkpoint: %w", err)
	}
	d.recordEvent(history.Event{Kind: history.KindCheckpoint, StartTime: startTime, Checkpoint: checkpoint, IsStale: isStale})
	return checkpoint.Header.Height, nil
}

// followCheckpoints records the header, and so the allowance and the stride, of new blocks.
func (d *driver) followCheckpoints(ctx context.Context) error {
	for height := uint64(0); ; {
		err := devnet.WaitUntil(ctx, func() bool { return d.streamHeight.Load() > height })
		if err == nil {
			height, err = d.readCheckpoint(ctx, true)
		}
		if err != nil {
			return err
		}
	}
}

// probeBlock records a claim that the block at height does not exist.
func (d *driver) probeBlock(ctx context.Context, height uint64) error {
	_, startTime, err := callAPI(ctx, d, func(ctx context.Context) (client.Block, error) { return d.member.Client.GetBlock(ctx, height) })
	if height > 0 && client.GetStatusCode(err) == http.StatusNotFound {
		d.recordEvent(history.Event{Kind: history.KindAbsentBlock, StartTime: startTime, FromHeight: height})
	}
	return err
}

// readReceipt records a plain receipt or, with a statement, a proof of authorship.
func (d *driver) readReceipt(ctx context.Context, r *request, statement string) error {
	receipt, startTime, err := callAPI(ctx, d, func(ctx context.Context) (*ledger.Receipt, error) {
		if statement != "" {
			return d.member.Client.ProveAuthorship(ctx, d.listIDs(r)[0], statement)
		}
		return d.member.Client.GetReceipt(ctx, d.listIDs(r)[0])
	})
	if err == nil {
		d.recordEvent(history.Event{Kind: history.KindReceipt, StartTime: startTime, Key: r.key, Receipt: receipt, Statement: statement})
	} else if statement == "" && client.GetStatusCode(err) == http.StatusConflict {
		d.recordEvent(history.Event{Kind: history.KindUnsavedReceipt, StartTime: startTime, Key: r.key, Error: err.Error()})
	}
	return err
}

// inboxReader keeps its cursor across all faults, lost disks included.
type inboxReader struct {
	*driver
	stream int64
	cursor string
}

func (d *driver) newInboxReader() *inboxReader {
	return &inboxReader{driver: d, stream: history.GetTime()}
}

func (r *inboxReader) readPage(ctx context.Context, wait time.Duration) (client.InboxPage, error) {
	page, startTime, err := callAPI(ctx, r.driver, func(ctx context.Context) (client.InboxPage, error) {
		return r.member.Client.ReadInbox(ctx, client.InboxQuery{After: r.cursor, Wait: wait})
	})
	if err != nil {
		return page, fmt.Errorf("read inbox: %w", err)
	}
	if wait == 0 {
		if err := r.addEntryIDs(ctx, page.Records); err != nil {
			return page, err
		}
	}
	r.recordEvent(history.Event{
		Kind: history.KindInbox, StartTime: startTime, Stream: r.stream, IsFollower: wait > 0,
		ScannedHeight: page.ScannedHeight, Records: history.DescribeRecords(page.Records), Omissions: page.Omissions,
	})
	r.cursor = page.Cursor
	return page, nil
}

// addEntryIDs fetches what a page omits: the entries of this member's copy of each packed record of another member.
func (r *inboxReader) addEntryIDs(ctx context.Context, records []client.Record) error {
	for index, listed := range records {
		if len(listed.EntryIDs) == 0 && listed.Author != r.name {
			record, _, err := callAPI(ctx, r.driver, func(ctx context.Context) (client.Record, error) { return r.member.Client.GetRecord(ctx, listed.ID) })
			if err != nil {
				return fmt.Errorf("get the received record %s: %w", listed.ID, err)
			}
			records[index].EntryIDs = record.EntryIDs
		}
	}
	return nil
}

func (r *inboxReader) readToHeight(ctx context.Context, height uint64) error {
	for {
		switch page, err := r.readPage(ctx, 0); {
		case err != nil:
			return err
		case len(page.Records) > 0:
		case page.ScannedHeight < height:
			return fmt.Errorf("the inbox is scanned to height %d, expected %d", page.ScannedHeight, height)
		case slices.ContainsFunc(page.Omissions, func(o client.Omission) bool { return o.Kind == client.OmissionHeldRecords }):
			return fmt.Errorf("the inbox has the omissions %+v after the faults, expected no held records", page.Omissions)
		default:
			return nil
		}
	}
}
