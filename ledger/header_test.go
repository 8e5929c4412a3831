package ledger_test

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestHeaderVersion2(t *testing.T) {
	expected := buildChain().Blocks[5].Header
	expected.SetRate(5 * ledger.RateOne / 2)
	expected.IsVersion2, expected.Table, expected.StrideShift = true, ledger.TableShort, 2
	expected.NamedRounds = 0
	encoded, _ := expected.MarshalBinary()
	text := encodeJSON(t, expected)
	checkVector(t, "header-2.hex", hex.AppendEncode(nil, encoded))
	checkVector(t, "header-2.json", text)
	var fromBinary, fromJSON ledger.Header
	testutil.RequireSuccess(t, fromBinary.UnmarshalBinary(encoded))
	testutil.RequireSuccess(t, json.Unmarshal(text, &fromJSON))
	testutil.RequireEqual(t, "header from binary", fromBinary, expected)
	testutil.RequireEqual(t, "header from JSON", fromJSON, expected)

	for _, edit := range [][3]string{
		{`"version": 2,`, ``, "or none of these"},
		{`"version": 2`, `"version": 1`, "must have version 2"},
		{`"table": "short",`, ``, "or none of these"},
		{`"short"`, `"full"`, `table is "full"`},
		{`"stride_shift": 2`, `"stride_shift": 18`, "stride_shift is 18"},
		{`"allowance": 2`, `"allowance": 3`, "admission is"},
		{`"rate": 163840`, `"rate": 0`, "contradicts admission"},
		{`"rate"`, `"other"`, "unknown field"},
	} {
		testutil.RequireErrorContains(t, json.Unmarshal([]byte(strings.Replace(string(text), edit[0], edit[1], 1)), &fromJSON), edit[2])
	}
	const stateOffset = 89
	for state, expectedText := range map[byte]string{0x05: "table is 5", 0x30: "stride_shift is 3"} {
		encoded[stateOffset] = state
		testutil.RequireErrorContains(t, fromBinary.UnmarshalBinary(encoded), expectedText)
	}
}

func TestHeaderVersion3(t *testing.T) {
	expected := buildChain().Blocks[5].Header
	expected.SetRate(5 * ledger.RateOne / 2)
	expected.Table, expected.Gap, expected.NamedRounds = ledger.TableShort, 3, 1<<31|0b10010
	expected.EntryCount, expected.ParticipantCount = ledger.MaxRoundCapacity, ledger.MaxMemberCount
	encoded, _ := expected.MarshalBinary()
	text := encodeJSON(t, expected)
	checkVector(t, "header-3.hex", hex.AppendEncode(nil, encoded))
	checkVector(t, "header-3.json", text)
	var fromBinary, fromJSON ledger.Header
	testutil.RequireEqual(t, "size", len(encoded), ledger.HeaderSize)
	testutil.RequireSuccess(t, fromBinary.UnmarshalBinary(encoded))
	testutil.RequireSuccess(t, json.Unmarshal(text, &fromJSON))
	testutil.RequireEqual(t, "header from binary", fromBinary, expected)
	testutil.RequireEqual(t, "header from JSON", fromJSON, expected)

	// A value that the binary form truncates would verify under another header's certificate.
	for _, edit := range [][3]string{
		{`"version": 3`, `"version": 2`, "must have version 2"},
		{`"gap_half_rounds": 3,`, ``, "or none of these"},
		{`"gap_half_rounds": 3`, `"gap_half_rounds": 3, "stride_shift": 0`, "or none of these"},
		{`"gap_half_rounds": 3`, `"gap_half_rounds": 19`, "gap_half_rounds is 19"},
		{`"entry_count": 4096`, `"entry_count": 69632`, "entry_count is 69632"},
		{`"participant_count": 250000`, `"participant_count": 17027216`, "participant_count is 17027216"},
	} {
		testutil.RequireErrorContains(t, json.Unmarshal([]byte(strings.Replace(string(text), edit[0], edit[1], 1)), &fromJSON), edit[2])
	}
}

func TestRateAndAdmissionAgree(t *testing.T) {
	for rate, admission := range map[uint32]ledger.Admission{
		655: {Allowance: 1, Probability: 655}, 65536: {Allowance: 1, Probability: 65536}, 524288: {Allowance: 8, Probability: 65536},
	} {
		testutil.RequireEqual(t, "admission", ledger.NewAdmission(rate), admission)
		testutil.RequireEqual(t, "rate", ledger.Header{IsVersion1: true, Admission: admission}.GetRate(), rate)
	}
}

func TestVersion1HeaderCannotCarryUnsignedFields(t *testing.T) {
	chain := buildChain()
	chain.Blocks[0].Header.Table = ledger.TableOverflowed
	_, err := chain.Genesis.Tip().Extend(chain.Blocks[0])
	testutil.RequireErrorContains(t, err, "table overflowed")
}
