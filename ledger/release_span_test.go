package ledger_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestReleaseSpanFollowsTheTable(t *testing.T) {
	for _, test := range []struct {
		memberCount, peakRate, capacity int
		expectedSpan                    time.Duration
	}{
		{6000, 40, 200, 2000}, {6000, 40, 260, 2950}, {6000, 80, 200, 1250}, {12, 1, 120, 7550},
		// Without a peak rate: the default tables of all releases, and a table that an operator has enlarged.
		{6000, 0, 200, 2000}, {6000, 0, 170, 1250}, {6000, 0, 160, 1250}, {6000, 0, 80, 1250}, {6000, 0, 720, 2000}, {12, 0, 40, 2000},
	} {
		c := ledgerSize{test.memberCount, 0, 3, 128, test.capacity, time.Second}.buildConfiguration()
		c.Parameters.PeakRate = test.peakRate
		if span := c.GetReleaseSpan(); span != test.expectedSpan*time.Millisecond {
			t.Errorf("%+v: the span is %s", test, span)
		}
	}
}

func TestPeakRateHasOneEncoding(t *testing.T) {
	undeclared, declared := ledger.DefaultParameters(), ledger.DefaultParameters()
	declared.PeakRate, declared.MinDecoyRosterSize = 0x1234, 1000
	for _, parameters := range []ledger.Parameters{undeclared, declared} {
		change := &ledger.Change{Parameters: &parameters}
		var fromBinary, fromJSON ledger.Change
		text := must.Get(json.Marshal(change))
		testutil.RequireSuccess(t, errors.Join(fromBinary.UnmarshalBinary(must.Get(change.MarshalBinary())), json.Unmarshal(text, &fromJSON)))
		testutil.RequireEqual(t, "decoded parameters", [2]ledger.Parameters{*fromBinary.Parameters, *fromJSON.Parameters}, [2]ledger.Parameters{parameters, parameters})
		testutil.RequireEqual(t, "presence of peak_rate", bytes.Contains(text, []byte("peak_rate")), parameters.PeakRate > 0)
	}
	zeroed := bytes.Replace(must.Get((&ledger.Change{Parameters: &declared}).MarshalBinary()), []byte{0x12, 0x34}, []byte{0, 0}, 1)
	testutil.RequireErrorContains(t, new(ledger.Change).UnmarshalBinary(zeroed), "peak_rate is present and 0")
}
