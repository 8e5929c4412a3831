package devnet

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// Gigabyte is the unit of disk limits.
	Gigabyte = 1e9
	// minFreeSize is the space that a cluster leaves to the rest of the machine.
	minFreeSize       = Gigabyte / 2
	diskCheckInterval = 10 * time.Second
	// minMemberRetainBlocks leaves clients a minute to read a block.
	minMemberRetainBlocks = 64
)

// ComputeRetainBlocks returns the retain_blocks with which the ledger copies of all API
// members together take about totalSize bytes.
func (s Shape) ComputeRetainBlocks(totalSize int64) uint64 {
	// A copy exceeds retain_blocks by up to a quarter, and has an index.
	blockSize := int64(ledger.MaxBlockSize(s.Parameters.GetAttemptCount())) * 4 / 3
	return uint64(max(totalSize/int64(max(s.MemberCount, 1))/blockSize, minMemberRetainBlocks))
}

// measureDirectorySize counts each inode once, and skips files that a node removes meanwhile.
func measureDirectorySize(path string) (size int64) {
	isCounted := map[uint64]bool{}
	// The separator makes the walk follow a path that is a symbolic link.
	_ = filepath.Walk(path+string(filepath.Separator), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			if inode := info.Sys().(*syscall.Stat_t).Ino; !isCounted[inode] {
				isCounted[inode], size = true, size+info.Size()
			}
		}
		return nil
	})
	return size
}

// CheckDiskUsage returns an error if the files below path exceed maxSize bytes, or if their
// file system is nearly full.
func CheckDiskUsage(path string, maxSize int64) error {
	if size := measureDirectorySize(path); size > maxSize {
		return fmt.Errorf("%s holds %.3g GB, above the limit of %.3g GB", path, float64(size)/Gigabyte, float64(maxSize)/Gigabyte)
	}
	var status syscall.Statfs_t
	if err := syscall.Statfs(path, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	if freeSize := float64(status.Bavail) * float64(status.Bsize); status.Blocks > 0 && freeSize < minFreeSize {
		return fmt.Errorf("the file system of %s has %.3g GB free, expected at least %.3g GB", path, freeSize/Gigabyte, minFreeSize/Gigabyte)
	}
	return nil
}

// WatchDiskUsage returns the first error of periodic calls of CheckDiskUsage, or nil when ctx ends.
func WatchDiskUsage(ctx context.Context, path string, maxSize int64) (err error) {
	for err == nil && SleepUntil(ctx, time.Now().Add(diskCheckInterval)) == nil {
		err = CheckDiskUsage(path, maxSize)
	}
	return err
}
