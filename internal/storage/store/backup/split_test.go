package backup

import (
	"context"
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

// hookContext runs hook in the call of Err that decrements remainingCallCount to 0.
type hookContext struct {
	context.Context
	remainingCallCount int
	hook               func()
}

func (c *hookContext) Err() error {
	if c.remainingCallCount--; c.remainingCallCount == 0 {
		c.hook()
	}
	return c.Context.Err()
}

func TestSourceMayRestartWithALowerRetention(t *testing.T) {
	const blockCount = 140 // A check reads more than one batch.
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	for range blockCount {
		chain.AppendBlock()
	}
	layout := newLayout(chain.Genesis)
	for name, run := range map[string]func(context.Context, string) (*Report, error){
		"backup": func(ctx context.Context, path string) (*Report, error) {
			return layout.Create(ctx, path, "", t.TempDir())
		},
		"check":  layout.Check,
		"import": func(ctx context.Context, path string) (*Report, error) { return layout.Import(ctx, path, t.TempDir()) },
	} {
		t.Run(name, func(t *testing.T) {
			for callCount := 1; callCount <= 3; callCount++ {
				path := t.TempDir()
				runNode := func(retainBlocks uint64) {
					root := must.Get(vfs.OpenDirectory(path))
					blocks := must.Get(store.Open(must.Get(root.Sub(datadir.LedgerName)), store.Options{Genesis: chain.Genesis, RetainBlocks: retainBlocks}))
					for index := blocks.Tip().Height; index < blockCount; index++ {
						must.Succeed(blocks.Append(chain.Blocks[index], chain.Tips[index]))
					}
					must.Succeed(errors.Join(blocks.Sync(), blocks.Close(), root.Close()))
				}
				runNode(0)
				ctx := &hookContext{t.Context(), callCount, func() { runNode(blockCount) }}
				report, err := run(ctx, path)
				testutil.RequireSuccess(t, err)
				testutil.RequireEqual(t, "height", requireIntact(t, report).Ledger.Height, blockCount)
				testutil.RequireEqual(t, "the node has restarted", callCount > 1 || ctx.remainingCallCount <= 0, true)
			}
		})
	}
}
