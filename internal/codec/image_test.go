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
	expected := &imageExample{flag: true, small: [3]uint8{1, 2, 3}, empty: []int{}, children: []*imageExample{child, nil, {}}}
	encoded, err := AppendImage([]byte{9}, expected)
	testutil.RequireSuccess(t, err)
	for size := 1; size < len(encoded); size++ {
		_, err := DecodeImage[imageExample](encoded[1:size])
		testutil.RequireErrorContains(t, err, "truncated")
	}
	actual, err := DecodeImage[imageExample](encoded[1:])
	if clear(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded value is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestImageRefusesAnInterface(t *testing.T) {
	_, err := AppendImage(nil, &imageExample{failure: errors.ErrUnsupported})
	testutil.RequireErrorContains(t, err, "error that is not nil has no image")
}
