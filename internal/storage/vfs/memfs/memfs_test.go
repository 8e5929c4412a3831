package memfs

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
)

var contents = bytes.Repeat([]byte{0xff}, 8*sectorSize)

// listOutcomes returns the states of file "a" after 200 different power losses.
func listOutcomes(t *testing.T, disk *FS) string {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		disk.SetSeed(seed)
		first, second := disk.Clone(), disk.Clone()
		first.LosePower()
		second.LosePower()
		data, err := vfs.ReadFile(first, "a")
		if repeated, _ := vfs.ReadFile(second, "a"); !bytes.Equal(data, repeated) {
			t.Fatalf("seed %d gives two different results", seed)
		}
		switch {
		case err != nil:
			outcomes["absent"] = true
		case len(data) < len(contents):
			outcomes["short"] = true
		case bytes.Equal(data, contents):
			outcomes["intact"] = true
		default:
			outcomes["torn"] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(outcomes)), " ")
}

func TestPowerLossOutcomes(t *testing.T) {
	syncFile := func(disk *FS) error { return vfs.SyncFile(disk, "a") }
	syncAll := func(disk *FS) error { return errors.Join(syncFile(disk), disk.Sync()) }
	failFirstSync := func(fault Fault) func(*FS) error {
		return func(disk *FS) error {
			disk.FailCall(1, fault)
			if !errors.Is(syncFile(disk), ErrInjected) {
				return errors.New("no fault was injected")
			}
			return syncAll(disk)
		}
	}
	for name, test := range map[string]struct {
		prepareDisk func(*FS) error
		expected    string
	}{
		"file synced":      {syncFile, "absent intact"},
		"directory synced": {(*FS).Sync, "intact short torn"},
		"both synced":      {syncAll, "intact"},
		"sync repeated":    {failFirstSync(FaultLost), "intact"},
		"writeback failed": {failFirstSync(FaultWriteback), "torn"},
		"sync skipped":     {func(disk *FS) error { disk.SetSyncSkipped(true); return syncAll(disk) }, "absent intact short torn"},
	} {
		disk := New(0)
		err := errors.Join(vfs.WriteFile(disk, "a", contents), test.prepareDisk(disk))
		if outcomes := listOutcomes(t, disk); err != nil || outcomes != test.expected {
			t.Errorf("%s: outcomes are %q, expected %q; error %v", name, outcomes, test.expected, err)
		}
	}
}

func TestFailedWrites(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault  func(*FS)
		expectedErr  error
		expectedSize int64
	}{
		"lost":         {func(disk *FS) { disk.FailCall(0, FaultLost) }, syscall.EIO, 0},
		"applied":      {func(disk *FS) { disk.FailCall(0, FaultApplied) }, syscall.EIO, int64(len(contents))},
		"full disk":    {func(disk *FS) { disk.SetCapacity(100) }, syscall.ENOSPC, 100},
		"process exit": {(*FS).CloseFiles, fs.ErrClosed, 0},
		"power loss":   {(*FS).LosePower, fs.ErrClosed, 0},
	} {
		disk := New(0)
		file, err := disk.OpenOrCreate("a")
		if err == nil {
			test.injectFault(disk)
			_, err = file.WriteAt(contents, 0)
		}
		if size := disk.GetUsage().ByteCount; !errors.Is(err, test.expectedErr) || size != test.expectedSize {
			t.Errorf("%s: size is %d, error %v", name, size, err)
		}
	}
}

func TestBitFlipIsDurable(t *testing.T) {
	disk := New(0)
	err := vfs.ReplaceFile(disk, "a", contents)
	path := disk.FlipRandomBit()
	disk.LosePower()
	if data, readErr := vfs.ReadFile(disk, path); bytes.Count(data, contents[:1]) != len(contents)-1 {
		t.Fatalf("file %q does not differ in exactly one byte; errors %v, %v", path, err, readErr)
	}
}
