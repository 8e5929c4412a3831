package codec

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

type imageExample struct {
	flag     bool
	Number   uint64
	text     string
	small    [3]uint8
	names    [2]string
	time     time.Time
	empty    []int
	children []*imageExample
	failure  error
}

func TestImageRoundTrips(t *testing.T) {
	child := &imageExample{Number: 1 << 60, text: "not UTF-8: \xff", names: [2]string{"", "b"}, time: time.Unix(1e9, 123456789).UTC()}
	expected, count := imageExample{flag: true, small: [3]uint8{1, 2, 3}, empty: []int{}, children: []*imageExample{child, nil, {}}}, 7
	encoded, err := AppendFields([]byte{9}, []any{&expected, &count})
	testutil.RequireSuccess(t, err)
	var actual imageExample
	var actualCount int
	testutil.RequireSuccess(t, UnmarshalFields(encoded[1:], []any{&actual, &actualCount}))
	for size := 1; size < len(encoded); size++ {
		testutil.RequireErrorContains(t, UnmarshalFields(encoded[1:size], []any{new(imageExample), new(int)}), "truncated")
	}
	clear(encoded)
	if !reflect.DeepEqual(actual, expected) || actualCount != count {
		t.Errorf("decoded values are %+v and %d, expected %+v and %d", actual, actualCount, expected, count)
	}
}

func TestImageRefusesAnInterface(t *testing.T) {
	_, err := AppendFields(nil, []any{&imageExample{failure: errors.ErrUnsupported}})
	testutil.RequireErrorContains(t, err, "error that is not nil has no image")
}
