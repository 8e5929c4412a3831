package store

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

const stateFileName = "consensus"

func openState(t testing.TB, directory vfs.FS) (*StateFile, []byte) {
	t.Helper()
	file, data, err := OpenStateFile(directory, stateFileName)
	testutil.RequireSuccess(t, err)
	return file, data
}

func TestStateFileSurvivesFailureOfEveryCall(t *testing.T) {
	sizes := []int{700, 4072, 4073, 700, 30_000, 30_000, 30_000, 5000, 1}
	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback} {
		for seed := range 400 {
			disk := memfs.New(uint64(seed))
			file, acknowledged := openState(t, disk)
			disk.FailCall(seed%20, fault)
			var attempted []byte
			for index, size := range sizes {
				if attempted = bytes.Repeat([]byte{byte(index + 1)}, size); file.Save(attempted) != nil {
					break
				}
				acknowledged = attempted
			}
			requireError(t, file.Save(nil), ErrFailed)
			if seed < 200 {
				// A value that a restarted process has seen must not be lost afterwards.
				_, attempted = openState(t, disk)
				acknowledged = attempted
			}
			disk.LosePower()
			if _, data := openState(t, disk); !bytes.Equal(data, acknowledged) && !bytes.Equal(data, attempted) {
				t.Fatalf("seed %d: value has %d bytes, expected %d or %d", seed, len(data), len(acknowledged), len(attempted))
			}
		}
	}
}

func TestStateFileOverwritesPreallocatedSlots(t *testing.T) {
	disk := memfs.New(1)
	file, data := openState(t, disk)
	testutil.RequireEqual(t, "absence of a value", data == nil, true)
	testutil.RequireSuccess(t, file.Save(make([]byte, 300_000)))
	expected := disk.GetUsage()
	testutil.RequireEqual(t, "refusal", file.Save(make([]byte, MaxStateSize+1)) != nil, true)
	for _, size := range []int{300_000, 50_000, 200_000, 0} {
		testutil.RequireSuccess(t, file.Save(make([]byte, size)))
		expected.CallCount += 2
		testutil.RequireEqual(t, "usage", disk.GetUsage(), expected)
	}
	if _, data := openState(t, disk); data == nil || len(data) > 0 {
		t.Fatalf("value is %#v, expected an empty slice", data)
	}
}

func TestStateFileNeverReturnsDamagedValue(t *testing.T) {
	original := memfs.New(1)
	file, _ := openState(t, original)
	for _, value := range []string{"first", "older", "newer"} {
		testutil.RequireSuccess(t, file.Save([]byte(value)))
	}
	for bitIndex := range 8 * len(stateFormat.Append(nil, 0, []byte("newer"))) {
		disk := original.Clone()
		for slot, expected := range []string{"older", ""} {
			testutil.RequireSuccess(t, disk.FlipBit(stateFileName, 8*getSlotOffset(slot)+int64(bitIndex)))
			_, data := openState(t, disk)
			testutil.RequireEqual(t, "value", string(data), expected)
		}
	}
}
