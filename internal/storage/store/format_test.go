package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestFormatVersion1(t *testing.T) {
	const goldenPath = "testdata/v1"
	disk := createDisk(t, Options{}, 66)
	stateFile, _ := openState(t, disk)
	testutil.RequireSuccess(t, errors.Join(stateFile.Save([]byte("older")), stateFile.Save([]byte("newer"))))
	if testutil.ShouldUpdate() {
		testutil.RequireSuccess(t, errors.Join(os.RemoveAll(goldenPath), os.MkdirAll(goldenPath, 0o755)))
		for _, name := range disk.ListPaths() {
			testutil.RequireSuccess(t, os.WriteFile(filepath.Join(goldenPath, name), readFile(t, disk, name), 0o644))
		}
	}
	golden, err := vfs.OpenReadOnly(goldenPath)
	testutil.RequireSuccess(t, err)
	names, err := golden.List()
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "file names", fmt.Sprint(disk.ListPaths()), fmt.Sprint(names))
	for _, name := range names {
		testutil.RequireEqual(t, "equality of "+name, bytes.Equal(readFile(t, disk, name), readFile(t, golden, name)), true)
	}
	s, err := OpenReadOnly(golden, getChain().Genesis)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "height", s.Tip().Height, 66)
	testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
	state, err := ReadStateFile(golden, stateFileName)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "state", string(state), "newer")
}

// FuzzOpen overwrites a range of one file. The store must recover completely.
func FuzzOpen(f *testing.F) {
	options := Options{RetainBlocks: 264, IndexEntries: true}
	original := createDisk(f, options, 72)
	paths := original.ListPaths()
	for index := range paths {
		f.Add(uint8(index), uint16(20), make([]byte, 2000))
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, offset uint16, data []byte) {
		disk := original.Clone()
		testutil.RequireSuccess(t, vfs.WriteFileAt(disk, paths[int(pathIndex)%len(paths)], data, int64(offset)))
		workload{options: options, finalHeight: 75}.checkRecovery(t, disk, 0)
	})
}

// FuzzFramePayloads gives arbitrary payloads valid checksums.
func FuzzFramePayloads(f *testing.F) {
	original := createDisk(f, Options{}, 66)
	f.Add(encodeFrame(f, getChain().Blocks[1])[framing.HeaderSize:])
	f.Add(bytes.Repeat([]byte{0x7f}, offsetFormat.MaxPayloadSize))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for suffix, format := range map[string]framing.Format{blocksSuffix: BlockFormat, offsetsSuffix: offsetFormat, ".transitions": transitionFormat} {
			disk := original.Clone()
			frame := format.Append(nil, 1, payload[:min(len(payload), format.MaxPayloadSize)])
			testutil.RequireSuccess(t, vfs.WriteFileAt(disk, listPaths(disk, suffix)[0], frame, 0))
			s := openStore(t, disk, Options{})
			for height := uint64(1); height <= s.Tip().Height; height++ {
				if block, err := s.ReadBlock(height); !errors.Is(err, ErrCorrupt) {
					testutil.RequireSuccess(t, err)
					testutil.RequireEqual(t, "height", block.Header.Height, height)
				}
			}
		}
	})
}

func FuzzStateFile(f *testing.F) {
	f.Add(stateFormat.Append(nil, 7, []byte("value")))
	f.Fuzz(func(t *testing.T, contents []byte) {
		disk := memfs.New(1)
		testutil.RequireSuccess(t, vfs.WriteFile(disk, stateFileName, contents))
		file, data := openState(t, disk)
		testutil.RequireEqual(t, "presence of the value in the file", bytes.Contains(contents, data), true)
		testutil.RequireSuccess(t, file.Save([]byte("next")))
		_, data = openState(t, disk)
		testutil.RequireEqual(t, "value", string(data), "next")
	})
}

func TestVersion3HeadersChangeTheFilePrefixes(t *testing.T) {
	for height, expectedCount := range map[uint64]int{66: 0, 67: 1} {
		backup := memfs.New(1)
		testutil.RequireSuccess(t, openStore(t, createDisk(t, Options{}, height), Options{}).CopyFiles(t.Context(), backup, 0, nil))
		testutil.RequireEqual(t, "count of names that earlier releases refuse", strings.Count(fmt.Sprint(backup.ListPaths()), " v3-"), expectedCount)
	}
}
