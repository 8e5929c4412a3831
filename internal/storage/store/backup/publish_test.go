package backup

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// interruptPublication runs c up to stepCount steps of its publication, and reports whether steps remain.
func interruptPublication(t *testing.T, c copier, stepCount int) bool {
	source, blocks, err := openSource(c.sourcePath, c.layout.Genesis)
	testutil.RequireSuccess(t, err)
	destination := must.Get(vfs.OpenDirectory(c.destinationPath))
	defer destination.Close()
	must.Get(c.stageAndCheck(t.Context(), source, destination, blocks))
	steps := must.Get(c.listPublicationSteps(destination))
	for _, runStep := range steps[:stepCount] {
		must.Succeed(runStep())
	}
	return stepCount < len(steps)
}

func TestCopyIsRepeatableAfterEveryStepOfItsPublication(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, ctx, backupPath := newLayout(genesis), t.Context(), t.TempDir()
	must.Succeed(os.WriteFile(filepath.Join(path, "outbox/finished"), make([]byte, 1200), 0o600))
	must.Get(copier{layout: layout, sourcePath: path, destinationPath: backupPath, partSize: 500}.copyAndCheck(ctx))
	for _, c := range []copier{{layout: layout, sourcePath: path, partSize: 500}, {layout: layout, sourcePath: backupPath, isDamageRefused: true}} {
		for stepCount, hasMore := 0, true; hasMore; stepCount++ {
			c.destinationPath = t.TempDir()
			hasMore = interruptPublication(t, c, stepCount)
			if isVerified(c.destinationPath) {
				for _, name := range []string{datadir.ManifestName, datadir.LedgerName, datadir.InboxName, datadir.OutboxName} {
					must.Get(os.Stat(filepath.Join(c.destinationPath, name)))
				}
			}
			report, err := c.copyAndCheck(ctx)
			if err != nil {
				t.Fatalf("partSize %d: the repetition after %d steps failed: %v", c.partSize, stepCount, err)
			}
			requireIntact(t, report)
			testutil.RequireEqual(t, "blocks", requireIntact(t, must.Get(layout.Check(ctx, c.destinationPath))).Ledger.BlockCount, 5)
		}
	}
}

func TestRepeatedCopyKeepsWhatItDidNotPublish(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	for stepCount := range 3 {
		c := copier{layout: newLayout(genesis), sourcePath: path, destinationPath: t.TempDir()}
		interruptPublication(t, c, stepCount)
		keptPath := filepath.Join(c.destinationPath, datadir.OutboxName)
		must.Succeed(os.Mkdir(keptPath, 0o700))
		_, err := c.copyAndCheck(t.Context())
		testutil.RequireErrorContains(t, err, "not empty")
		must.Get(os.Stat(keptPath))
	}
}

func TestOlderBackupDoesNotPassForANewOne(t *testing.T) {
	chain, path := ledgertest.New(ledgertest.Options{}).NewChain(), t.TempDir()
	running, layout, id := openMemberStorage(t, path, chain.Genesis, 0), newLayout(chain.Genesis), ledger.Hash{1}
	must.Get(running.runRound(chain))
	for _, changeSource := range []func(){
		func() {
			block := chain.AppendBlock()
			must.Succeed(running.blocks.Append(block, chain.Tip))
		},
		func() {
			must.Succeed(running.outbox.Append(0, &outbox.Request{Entries: []outbox.Entry{{ID: id}}, Submission: outbox.Submission{ID: id}, RecordID: id}))
		},
	} {
		backupPath := t.TempDir()
		requireIntact(t, must.Get(layout.Create(t.Context(), path, "", backupPath)))
		changeSource()
		_, err := layout.Create(t.Context(), path, "", backupPath)
		testutil.RequireErrorContains(t, err, "holds a finished backup")
	}
}
