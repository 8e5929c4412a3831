package sim

import (
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// recordSeedCount is the size of the default range of RunRecords.
const recordSeedCount = 20

// recordEvents has the coverage names that a range of each size must reach.
var recordEvents = map[int][]string{
	recordSeedCount: {
		"records/batch", "records/cancelled", "records/cancellation not confirmed", "records/delivered record repeated", "records/earlier copy", "records/proved",
		"records/failover to a second node", "records/pruned ledger", "records/omission/held_records", "change/rotate all keys of a member",
		"chain/entry", "chain/skipped round", "round/collision", "round/retry",
	},
	200: {
		"records/failed", "records/released without a predecessor", "records/unknown outcome", "records/unknown past", "records/omission/unscanned_blocks",
		"records/empty disk after an attempt", "records/old disk after an attempt", "records/power loss after an attempt", "fault/flipped bit/member",
	},
}

const apiDirectory = "internal/member/api/"

var recordMutations = []mutation{
	newRecordMutation("recipient holds no pack", PropertyRecordOrder, testutil.ReplaceSource(
		"internal/member/private/archive/parts.go", "order.Run != 0", "false",
	)),
	newRecordMutation("recipient reports no gap", PropertyRecordOrder, testutil.ReplaceSource(
		"internal/member/private/archive/parts.go", "FollowsGap: to.followsGap", "FollowsGap: false",
	)),
	newRecordMutation("restarted author forgets its saved copies", PropertyCopies, testutil.ReplaceSource(
		"internal/member/private/writer/recovery.go", "s.queue.updateMasks(r, r.computeMask(", "s.queue.updateMasks(r, 0&r.computeMask(",
	)),
	newRecordMutation("node ignores the order of records", PropertyRecordOrder, testutil.ReplaceSource(
		apiDirectory+"submit.go", "OrderingKey: item.OrderingKey", "OrderingKey: item.IdempotencyKey",
	)),
	newRecordMutation("node ignores idempotency keys", PropertyInbox, testutil.ReplaceSource(
		apiDirectory+"submit.go", "IdempotencyKey: item.IdempotencyKey, ", "",
	)),
	newRecordMutation("node adds a recipient", PropertyCopies, testutil.ReplaceSource(
		apiDirectory+"submit.go", `strings.Split(names, ",")`, `strings.Split(strings.Replace(names, "member-3", "member-0", 1-strings.Count(names, "member-0")), ",")`,
	)),
	newRecordMutation("node confirms a cancellation that came too late", PropertyCancellation, testutil.ReplaceSource(
		apiDirectory+"cancel.go", "if errors.Is(err, writer.ErrNotFound) {", "if errors.Is(err, writer.ErrUnconfirmed) || errors.Is(err, writer.ErrNotCancellable) { status, err = writer.Status{ID: id, RecordID: id, State: writer.StateCancelled}, nil }; $0",
	)),
	newRecordMutation("cursor of a page skips the rest of its block", PropertyCursor, testutil.ReplaceSource(
		apiDirectory+"records.go", "if len(page.Records) == limit ||", "if len(page.Records) == limit && limit < 100 { page.Cursor = archive.Cursor{Height: archived.Cursor.Height + 1}.String() }; $0",
	)),
	newRecordMutation("inbox changes the ID of a record", PropertyRecordID, testutil.ReplaceSource(
		apiDirectory+"records.go", "if archived.IsSent {", "if !archived.IsSent { record.ID[0] ^= h.node.GetHealth().Name[len(`member-`)] }; $0",
	)),
	newRecordMutation("receipt names another ID", PropertyProof, testutil.ReplaceSource(
		"client/read.go", "func (c *Client) GetReceipt(ctx context.Context, id ledger.Hash) (*ledger.Receipt, error) {",
		"func (c *Client) GetReceipt(ctx context.Context, id ledger.Hash) (receipt *ledger.Receipt, _ error) { defer func() { if receipt != nil { receipt.EntryID[0]++ } }()",
	)),
	newMutation("member ticks later while it has queued records", PropertyIndependence, testutil.AddSource("internal/member/planted.go", `package member
		import "time"
		func (m *Member) Tick() (time.Duration, error) {
			delay, err := m.Node.Tick()
			return delay + time.Duration(min(m.Writer().GetQueuedCount(), 1)), err
		}`,
	)).withScenario("TestIndependenceSeeds"),
}

func newRecordMutation(name string, property Property, edits ...testutil.Edit) mutation {
	return newMutation(name, property, edits...).withScenario("TestRecordSeeds")
}

// TestRecordSeeds is TestSeeds for RunRecords.
func TestRecordSeeds(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("-sim.count is not set")
	}
	total := runSeeds(t, newOptions(*firstSeed), *seedCount, RunRecords)
	for _, name := range slices.Sorted(maps.Keys(total.coverage)) {
		t.Logf("%9d %s", total.coverage[name], name)
	}
	t.Logf("trace hash %s", total.traceHash)
	for count, names := range recordEvents {
		for _, name := range names {
			if total.coverage["seeds"] >= count && total.coverage[name] == 0 {
				t.Errorf("coverage of %q is 0, expected at least 1", name)
			}
		}
	}
}

// TestIndependenceSeeds is TestSeeds for RunIndependence.
func TestIndependenceSeeds(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("-sim.count is not set")
	}
	coverage := runSeeds(t, newOptions(*firstSeed), *seedCount, RunIndependence).coverage
	frameCount, recordCount := coverage["records/compared frame"], coverage["records/delivered"]
	if t.Logf("compared %d frames, with %d delivered records", frameCount, recordCount); min(frameCount, recordCount) == 0 {
		t.Error("the runs have no frame or no delivered record")
	}
}

func TestRecordRange(t *testing.T) {
	binaryPath, count := filepath.Join(t.TempDir(), "sim.test"), recordSeedCount
	buildBinary(t, binaryPath)
	if testing.Short() {
		count = 2
	}
	t.Run("properties hold", func(t *testing.T) {
		output, err := runBinary(t, binaryPath, "-test.run=^TestRecordSeeds$", "-sim.count="+strconv.Itoa(count))
		if t.Log(output); err != nil {
			t.Error(err)
		}
	})
	t.Run("frames are independent of records", func(t *testing.T) {
		output, err := runBinary(t, binaryPath, "-test.run=^TestIndependenceSeeds$", "-sim.count="+strconv.Itoa(1+count/10))
		if t.Log(output); err != nil {
			t.Error(err)
		}
	})
	t.Run("seed determines trace", func(t *testing.T) {
		testutil.SkipIfShort(t)
		expected := RunRecords(Options{Log: io.Discard}).TraceHash
		if output, _ := runBinary(t, binaryPath, "-test.run=^TestRecordSeeds$", "-sim.count=1"); !strings.Contains(output, expected.String()) {
			t.Errorf("expected the trace hash %s in the output:\n%s", expected, output)
		}
	})
}
