package ledger_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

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
