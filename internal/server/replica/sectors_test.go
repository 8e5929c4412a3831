package replica

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

const sectorSize = 4096

// badSector fails every read of one sector of a file, until all of it is overwritten.
type badSector struct {
	nameSuffix    string
	start         int64
	isOverwritten bool
}

type badDirectory struct {
	vfs.FS
	*badSector
}

type badFile struct {
	vfs.File
	*badSector
}

func (d badDirectory) Sub(name string) (vfs.FS, error) {
	return badDirectory{must.Get(d.FS.Sub(name)), d.badSector}, nil
}

func (d badDirectory) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	if err == nil && strings.HasSuffix(name, d.nameSuffix) {
		file = badFile{file, d.badSector}
	}
	return file, err
}

func (d badDirectory) OpenOrCreate(name string) (vfs.File, error) {
	must.Succeed(must.Get(d.FS.OpenOrCreate(name)).Close())
	return d.Open(name)
}

func (f badFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.isOverwritten && offset < f.start+sectorSize && offset+int64(len(buffer)) > f.start {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badFile) WriteAt(buffer []byte, offset int64) (int, error) {
	f.isOverwritten = f.isOverwritten || offset <= f.start && offset+int64(len(buffer)) >= min(f.start+sectorSize, must.Get(f.Size()))
	return f.File.WriteAt(buffer, offset)
}

func TestUnreadableSectorIsHandledLikeAZeroedOne(t *testing.T) {
	chain, original := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(1)
	storage := must.Get(OpenStorage(original, chain.Genesis))
	for height := range uint64(4) {
		block := chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(height), 2, 1000)...)
		must.Succeed(storage.appendBlock(block, chain.Tip))
		must.Succeed(storage.saveState(consensus.State{Height: height + 2}, nil))
	}
	describeStorage := func(directory vfs.FS) string {
		storage, err := OpenStorage(directory, chain.Genesis)
		testutil.RequireSuccess(t, err)
		defer storage.Close()
		report := must.Get(storage.Blocks.Verify(t.Context()))
		return fmt.Sprint("state ", storage.state.Consensus.Height, ", tip ", report.Height, ", intact blocks ", report.BlockCount)
	}
	for _, sector := range []badSector{{"consensus", 0, false}, {"consensus", sectorSize, false}, {".blocks", 0, false}, {".blocks", 2 * sectorSize, false}} {
		zeroed := original.Clone()
		for _, directory := range []vfs.FS{zeroed, must.Get(zeroed.Sub("ledger"))} {
			for _, name := range must.Get(directory.List()) {
				if data := must.Get(vfs.ReadFile(directory, name)); strings.HasSuffix(name, sector.nameSuffix) {
					clear(data[sector.start:min(int(sector.start)+sectorSize, len(data))])
					must.Succeed(vfs.WriteFile(directory, name, data))
				}
			}
		}
		testutil.RequireEqual(t, fmt.Sprint(sector), describeStorage(badDirectory{original.Clone(), &sector}), describeStorage(zeroed))
		testutil.RequireEqual(t, "the sector is overwritten", sector.isOverwritten, true)
	}
}
