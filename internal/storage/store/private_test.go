package store

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestPrivateReadDoesNotReportDamage(t *testing.T) {
	t.Parallel()
	disk := createDisk(t, Options{}, 4)
	s := openStore(t, disk, Options{HasPrivateReads: true})
	flipRecordBit(t, disk, getChain().Blocks[2], 100)
	_, err := s.ReadBlock(3)
	requireError(t, err, ErrCorrupt)
	for _, expectedHeights := range []string{"[]", "[3]"} {
		heights, err := s.Scrub(2)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "damaged heights", fmt.Sprint(heights), expectedHeights)
	}
}
