package machines

import (
	"io/fs"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestOnlyConsecutiveProbeErrorsFailAMachine(t *testing.T) {
	var probes ProbeHistory
	for range 2 {
		for range maxProbeErrorCount {
			testutil.RequireEqual(t, "HasFailed below maxProbeErrorCount", probes.HasFailed(), false)
			probes.RecordResult(fs.ErrNotExist)
		}
		testutil.RequireEqual(t, "HasFailed at maxProbeErrorCount", probes.HasFailed(), true)
		probes.RecordResult(nil)
	}
}
