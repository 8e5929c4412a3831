package inbox_test

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// secondReleaseLedger makes a scan accept retired keys, as the second release did.
type secondReleaseLedger struct{ *inboxtest.Ledger }

func (l secondReleaseLedger) GetTransitions(height uint64) (transitions []*ledger.Block) {
	for _, block := range l.Ledger.GetTransitions(height) {
		copied := *block
		copied.Header.IsVersion1 = true
		transitions = append(transitions, &copied)
	}
	return transitions
}

func TestRebuildKeepsOnlyTheArchivedRecordsOfARetiredKey(t *testing.T) {
	for member, open := range map[int]func(inbox.Options) (*inbox.Scanner, error){0: inbox.OpenSent, ownIndex: inbox.OpenReceived} {
		l, disk := newTestLedger(t), memfs.New(1)
		l.Version2Height = 5
		sealOld := func(size int) inboxtest.Message { return l.SealOldRecord(0, ownIndex, l.GenerateBytes(size)) }
		before, long, short, forged := l.saveRecords(0, 10), sealOld(1000), sealOld(10), sealOld(10)
		l.RotateKeys(0, 1)
		l.AppendBlock(long.Entries...)
		l.AppendBlock(short.Entries...)
		options := l.GetOptions(member, disk)
		options.Ledger = secondReleaseLedger{l.Ledger}
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, open, options).Close())
		l.AppendBlock(forged.Entries...)
		after := l.saveRecords(0, 10)
		scanner := inboxtest.OpenAndScan(t, open, l.GetOptions(member, disk))
		expected := requireRecords(t, scanner, before, long, short, after)
		testutil.RequireEqual(t, "is_author_key_retired", expected[1].IsAuthorKeyRetired && expected[2].IsAuthorKeyRetired, true)
		testutil.RequireSuccess(t, scanner.Close())

		// Each frame in turn is damaged, and the node restarts after the reset.
		log, format := must.Get(vfs.ReadFile(disk, "log")), framing.Format{Kind: 'A', Version: archive.FormatVersion, MaxPayloadSize: 1 << 20}
		for offset := 0; offset < len(log); {
			offset += int(must.Get(format.Decode(log[offset:])).End())
			damaged := disk.Clone()
			testutil.RequireSuccess(t, damaged.FlipBit("log", 8*int64(offset-1)))
			scanner := must.Get(open(l.GetOptions(member, damaged)))
			testutil.RequireSuccess(t, scanner.Reset())
			damaged.LosePower()
			scanner = inboxtest.OpenAndScan(t, open, l.GetOptions(member, damaged))
			if !reflect.DeepEqual(requireRecords(t, scanner, before, long, short, after), expected) {
				t.Fatalf("the records differ after damage before offset %d", offset)
			}
			// The second rebuild follows the loss of the commit file.
			testutil.RequireSuccess(t, scanner.Close())
			testutil.RequireSuccess(t, damaged.Remove(archive.CommitFileName))
			requireRecords(t, inboxtest.OpenAndScan(t, open, l.GetOptions(member, damaged)), before, long, short, after)
		}
	}
}
