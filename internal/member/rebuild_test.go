package member

import (
	"crypto/ecdh"
	"errors"
	"math"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newPairWithRecords returns processes whose prune limit covers the first segment, which has not
// expired yet. ids are the records of the inbox, in blocks 1 and 2.
func newPairWithRecords(t *testing.T) (p *processPair, disk *memfs.FS, ids []ledger.Hash) {
	p = newProcessPair(t)
	l := inboxtest.NewLedger()
	l.Chain = p.servers.Ledger
	p.options.Keyring.SealKeys = []*ecdh.PrivateKey{l.Members[0].SealKey}
	for range 2 {
		ids = append(ids, l.SaveMessage(1, 0, l.GenerateBytes(10)).IDs[0])
	}
	p.runPublicProcess(12, func() {})
	for range 2 { // Close stores the scanned height.
		testutil.RequireSuccess(t, p.private.closePrivateHalf())
		p.replacePrivateProcess()
		p.private.OpenArchives()
		testutil.RequireSuccess(t, p.private.ScanArchives())
	}
	p.private.private.outboxHeight.Store(math.MaxUint64)
	p.private.publishPruneLimit()
	testutil.RequireEqual(t, "the prune limit covers the first segment", p.exchange.pruneLimit.Load() >= 8, true)
	return p, p.options.Directory.(*memfs.FS), ids
}

func damageLastRecord(p *processPair, disk *memfs.FS, id ledger.Hash) {
	testutil.RequireSuccess(p, disk.FlipBit("inbox/log", 8*int64(len(must.Get(vfs.ReadFile(must.Get(disk.Sub("inbox")), "log")))-10)))
	_, err := p.private.Received().GetRecord(id)
	testutil.RequireEqual(p, "the record is damaged", errors.Is(err, archive.ErrDamaged), true)
}

func requireCompleteInbox(p *processPair, ids []ledger.Hash) {
	p.private.HandleWakeUp()
	testutil.RequireSuccess(p, inboxtest.ScanAllBlocks(p.private.Received()))
	for _, id := range ids {
		_, err := p.private.Received().GetRecord(id)
		testutil.RequireSuccess(p, err)
	}
	testutil.RequireEqual(p, "gaps", p.private.Received().GetGaps(), archive.Gaps{})
}

func TestRebuildSuspendsPruning(t *testing.T) {
	for _, fault := range []memfs.Fault{memfs.FaultNone, memfs.FaultNoDescriptors} {
		p, disk, ids := newPairWithRecords(t)
		damageLastRecord(p, disk, ids[1])
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Path != "inbox/"+archive.CommitFileName {
				return memfs.FaultNone
			}
			disk.SetInjector(nil)
			p.runPublicProcess(30, func() {})
			return fault
		})
		_, err := p.private.Received().ScanBlocks()
		testutil.RequireEqual(t, "the reset fails", err != nil, fault != memfs.FaultNone)
		if err != nil {
			p.runPublicProcess(3, p.private.publishPruneLimit)
		}
		requireCompleteInbox(p, ids)
		testutil.RequireSuccess(t, p.private.ScanArchives())
		p.runPublicProcess(3, p.private.publishPruneLimit)
		testutil.RequireEqual(t, "pruning resumes", p.public.Store().FirstHeight() > 1, true)
	}
}

func TestReplacementOfACommitFileSuspendsPruning(t *testing.T) {
	p, disk, ids := newPairWithRecords(t)
	testutil.RequireSuccess(t, must.Get(disk.Sub("inbox")).Remove(archive.CommitFileName))
	p.replacePrivateProcess()
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationRename && strings.HasPrefix(call.Path, "inbox/") {
			disk.SetInjector(nil)
			p.runPublicProcess(30, func() {})
		}
		return memfs.FaultNone
	})
	p.private.OpenArchives()
	requireCompleteInbox(p, ids)
}

func TestRebuildDoesNotStartAfterAnUnnoticedPruning(t *testing.T) {
	for name, pruneBlocks := range map[string]func(p *processPair){
		"announced": func(p *processPair) { p.exchange.pruningHeight.Store(8) },
		"completed": func(p *processPair) { p.runPublicProcess(30, func() {}) },
	} {
		p, disk, ids := newPairWithRecords(t)
		damageLastRecord(p, disk, ids[1])
		pruneBlocks(p)
		_, _ = p.private.Received().ScanBlocks() // The damage may fail the scan.
		_, err := p.private.Received().GetRecord(ids[0])
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, name+": the damaged log is kept", p.private.Received().GetDamage() != nil, true)
		testutil.RequireEqual(t, name+": pruning continues", p.private.getPruneLimit() >= 8, true)
	}
}
