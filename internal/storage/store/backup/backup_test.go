package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

func newLayout(genesis *ledger.Genesis) Layout {
	checkOutbox := func(directory vfs.FS, _ *Report) error {
		_, err := outbox.CheckLog(directory, genesis.LedgerID())
		return err
	}
	return Layout{Genesis: genesis, PrivateDirectories: []PrivateDirectory{
		{Name: datadir.OutboxName, CommitFileNames: []string{"log"}, IndexNames: []string{datadir.PrunedIndexName}, Check: checkOutbox, IsEmptyUntilUsed: true},
		{Name: datadir.InboxName, CommitFileNames: []string{archive.CommitFileName}, Check: func(directory vfs.FS, _ *Report) error { return archive.CheckLog(directory) }},
	}}
}

// memberStorage is the open data directory of a member.
type memberStorage struct {
	blocks *store.Store
	outbox *outbox.Outbox
	inbox  *inbox.Scanner
}

func openMemberStorage(t *testing.T, path string, genesis *ledger.Genesis, retainBlocks uint64) (m memberStorage) {
	root := must.Get(vfs.OpenDirectory(path))
	m.blocks = must.Get(store.Open(must.Get(root.Sub(datadir.LedgerName)), store.Options{Genesis: genesis, IndexEntries: true, RetainBlocks: retainBlocks}))
	m.outbox = must.Get(outbox.Open(outbox.Options{FS: must.Get(root.Sub(datadir.OutboxName)), LedgerID: genesis.LedgerID()}))
	m.inbox = must.Get(inbox.OpenReceived(inbox.Options{
		FS: must.Get(root.Sub(datadir.InboxName)), Ledger: m.blocks, Genesis: genesis, Keyring: &config.Keyring{},
	}))
	t.Cleanup(func() {
		if err := errors.Join(m.inbox.Close(), m.outbox.Close(), m.blocks.Close(), root.Close()); err != nil {
			t.Error(err)
		}
	})
	return m
}

// runRound stores one block and one completed request, and returns the request's ID.
func (m memberStorage) runRound(chain *ledgertest.Chain) (ledger.Hash, error) {
	entry := ledgertest.NewEntry(fmt.Sprint(chain.Tip.Height))
	id := entry.ID()
	request := &outbox.Request{Entries: []outbox.Entry{{ID: id, Payload: entry.Payload}}, Submission: outbox.Submission{ID: id}, RecordID: id}
	must.Succeed(m.outbox.Append(0, request))
	block := chain.AppendBlock(entry)
	m.outbox.UpdateProgress(request.Number, func(p *outbox.Progress) { p.MarkCertified(id, outbox.Location{Height: chain.Tip.Height}, 0) })
	if err := m.blocks.Append(block, chain.Tip); err != nil {
		return id, err
	}
	_, err := m.inbox.ScanBlocks()
	return id, err
}

func TestCopyWhileMemberWritesAndPrunes(t *testing.T) {
	chain, path := ledgertest.New(ledgertest.Options{}).NewChain(), t.TempDir()
	running := openMemberStorage(t, path, chain.Genesis, 100)
	var requestIDs [600]ledger.Hash
	const roundsPerCopy = 40
	for acknowledgedCount := uint64(0); acknowledgedCount < uint64(len(requestIDs)); acknowledgedCount += roundsPerCopy {
		result := make(chan error)
		go func() {
			var err error
			for index := acknowledgedCount; index < acknowledgedCount+roundsPerCopy && err == nil; index++ {
				requestIDs[index], err = running.runRound(chain)
			}
			result <- err
		}()
		copyPath := t.TempDir()
		report, err := newLayout(chain.Genesis).Create(t.Context(), path, "", copyPath)
		if err := errors.Join(err, <-result); err != nil || len(report.Problems) > 0 || report.Ledger.Height < acknowledgedCount {
			t.Fatalf("after %d rounds: report %+v, error %v", acknowledgedCount, report, err)
		}
		restored := openMemberStorage(t, copyPath, chain.Genesis, 100)
		for index, id := range requestIDs[:acknowledgedCount] {
			_, outboxErr := restored.outbox.FindRequest(id)
			_, isFound, err := restored.blocks.FindEntry(chain.Blocks[index].Entries[0].ID())
			if err := errors.Join(outboxErr, err); err != nil || isFound != (uint64(index+1) >= restored.blocks.FirstHeight()) {
				t.Fatalf("round %d of %d: isFound is %t, error %v", index+1, acknowledgedCount, isFound, err)
			}
		}
	}
}

func createMemberDirectory(t *testing.T) (string, *ledger.Genesis) {
	chain, path := ledgertest.New(ledgertest.Options{}).NewChain(), t.TempDir()
	running := openMemberStorage(t, path, chain.Genesis, 0)
	for range 5 {
		must.Get(running.runRound(chain))
	}
	return path, chain.Genesis
}

func TestCheckFindsDamageInBackup(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	for _, test := range []struct {
		pattern    string
		damageData func([]byte)
	}{
		{"ledger/*.blocks", func(data []byte) { data[len(data)/2]++ }},
		{"ledger/*.blocks", func(data []byte) { data[len(data)-1]++ }},
		{"ledger/*.blocks", func(data []byte) { clear(data) }},
		{"outbox/log", func(data []byte) { clear(data[200:400]); clear(data[4096+200 : 4096+400]) }},
	} {
		copyPath := t.TempDir()
		must.Get(newLayout(genesis).Create(t.Context(), path, "", copyPath))
		filePath := must.Get(filepath.Glob(filepath.Join(copyPath, test.pattern)))[0]
		data := must.Get(os.ReadFile(filePath))
		test.damageData(data)
		err := errors.Join(os.WriteFile(filePath, data, 0o600), os.Remove(filepath.Join(copyPath, datadir.ManifestName)))
		if report := must.Get(newLayout(genesis).Check(t.Context(), copyPath)); len(report.Problems) != 1 {
			t.Errorf("%s: problems are %q, expected one; error %v", test.pattern, report.Problems, err)
		}
	}
}

func TestInterruptedCopyIsRefusedAndRepeatable(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	copyPath := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := newLayout(genesis).Create(ctx, path, "", copyPath); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
	if err := os.MkdirAll(filepath.Join(copyPath, datadir.StagingName, datadir.LedgerName), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := newLayout(genesis).Restore(t.Context(), copyPath, t.TempDir()); err == nil {
		t.Fatal("an incomplete backup was restored")
	}
	if report := must.Get(newLayout(genesis).Create(t.Context(), path, "", copyPath)); report.Ledger.BlockCount != 5 {
		t.Fatalf("report is %+v, expected 5 blocks", report)
	}
	if _, err := newLayout(genesis).Restore(t.Context(), copyPath, path); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("restoring over a running node returned %v, expected ErrLocked", err)
	}
}

func TestIncompleteBackupIsDamaged(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout := newLayout(genesis)
	must.Succeed(os.WriteFile(filepath.Join(path, "outbox/finished"), []byte("contents"), 0o600))
	// A backup by an earlier release has no manifest.
	for _, removedNames := range [][]string{
		{"outbox/finished"}, {"inbox", datadir.ManifestName}, {"inbox/commit", datadir.ManifestName}, {"outbox/log", datadir.ManifestName},
	} {
		copyPath := t.TempDir()
		must.Get(layout.Create(t.Context(), path, "", copyPath))
		for _, name := range removedNames {
			must.Succeed(os.RemoveAll(filepath.Join(copyPath, name)))
		}
		// RestoreDamaged fails unless Restore has left the directory empty.
		ctx, restoredPath := t.Context(), t.TempDir()
		reports := []*Report{must.Get(layout.Check(ctx, copyPath)), must.Get(layout.Restore(ctx, copyPath, restoredPath)), must.Get(layout.RestoreDamaged(ctx, copyPath, restoredPath))}
		if report := must.Get(layout.Check(ctx, restoredPath)); report.Ledger.BlockCount != 5 {
			t.Errorf("without %q, the damaged copy has the report %+v, expected 5 blocks", removedNames, report)
		}
		for _, report := range reports {
			if len(report.Problems) != 1 {
				t.Errorf("without %q, the problems are %q, expected one", removedNames, report.Problems)
			}
		}
	}
}
