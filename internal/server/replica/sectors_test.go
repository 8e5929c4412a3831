package replica

import (
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

const sectorSize = 4096

func createUsedDisk(entryCount int) (*ledgertest.Chain, *memfs.FS) {
	chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(1)
	storage := must.Get(OpenStorage(disk, chain.Genesis))
	for height := range uint64(4) {
		block := chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(height), entryCount, 1000)...)
		must.Succeed(storage.appendBlock(block, chain.Tip))
		must.Succeed(storage.saveState(consensus.State{Height: height + 2}, nil))
	}
	return chain, disk
}

func TestReadOutageErasesNothing(t *testing.T) {
	for _, outage := range []memfs.BadRange{{NameSuffix: "consensus"}, {NameSuffix: ".blocks"}, {NameSuffix: ".blocks", Start: sectorSize}} {
		chain, disk := createUsedDisk(16)
		outage.End = math.MaxInt64
		for range 3 {
			_, err := OpenStorage(outage.Wrap(disk), chain.Genesis)
			testutil.RequireErrorContains(t, err, syscall.EIO.Error())
		}
		storage := must.Get(OpenStorage(disk, chain.Genesis))
		testutil.RequireEqual(t, "height of the state", storage.state.Consensus.Height, 5)
		testutil.RequireEqual(t, "intact blocks", must.Get(storage.Blocks.Verify(t.Context())).BlockCount, 4)
	}
}

func TestUnreadableSectorIsHandledLikeAZeroedOne(t *testing.T) {
	chain, original := createUsedDisk(2)
	describeStorage := func(directory vfs.FS) string {
		storage, err := OpenStorage(directory, chain.Genesis)
		testutil.RequireSuccess(t, err)
		defer storage.Close()
		report := must.Get(storage.Blocks.Verify(t.Context()))
		return fmt.Sprint("state ", storage.state.Consensus.Height, ", tip ", report.Height, ", intact blocks ", report.BlockCount)
	}
	for _, sector := range []memfs.BadRange{
		{NameSuffix: "consensus"}, {NameSuffix: "consensus", Start: sectorSize}, {NameSuffix: ".blocks"}, {NameSuffix: ".blocks", Start: 2 * sectorSize},
	} {
		sector.End = sector.Start + sectorSize
		_, err := store.OpenReadOnly(sector.Wrap(must.Get(original.Sub("ledger"))), chain.Genesis)
		testutil.RequireEqual(t, "a check of the blocks fails", err != nil, sector.NameSuffix == ".blocks")
		zeroed := original.Clone()
		for _, directory := range []vfs.FS{zeroed, must.Get(zeroed.Sub("ledger"))} {
			for _, name := range must.Get(directory.List()) {
				if data := must.Get(vfs.ReadFile(directory, name)); strings.HasSuffix(name, sector.NameSuffix) {
					clear(data[sector.Start:min(int(sector.Start)+sectorSize, len(data))])
					must.Succeed(vfs.WriteFile(directory, name, data))
				}
			}
		}
		testutil.RequireEqual(t, fmt.Sprint(sector), describeStorage(sector.Wrap(original.Clone())), describeStorage(zeroed))
		testutil.RequireEqual(t, "the sector is overwritten", sector.IsOverwritten, true)
	}
}
