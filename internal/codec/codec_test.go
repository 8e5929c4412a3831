package codec

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

type exampleItem[Digest any] struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Digest Digest
}

type exampleMessage[Digest any] struct {
	Direct  Digest                  `cbor:"1,keyasint,omitzero"`
	Items   []*exampleItem[Digest]  `cbor:"-2,keyasint,omitzero"`
	ByIndex map[uint64][1][1]Digest `cbor:",omitzero"`
}

func listMessages[Digest any](digest Digest) []exampleMessage[Digest] {
	return []exampleMessage[Digest]{
		{Direct: digest},
		{Items: []*exampleItem[Digest]{nil, {Round: 1 << 40, Digest: digest}}},
		{ByIndex: map[uint64][1][1]Digest{300: {{digest}}}},
	}
}

func TestArraysKeepTheirLength(t *testing.T) {
	for _, expected := range listMessages([4]byte{1, 2, 3, 4}) {
		var actual exampleMessage[[4]byte]
		testutil.RequireSuccess(t, Unmarshal(Marshal(expected), &actual))
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded value is %+v, expected %+v", actual, expected)
		}
	}
	for _, digest := range []any{[]byte{}, []byte{1, 2, 3}, []byte{1, 2, 3, 4, 5}, []int{1, 2, 3}, []int{1, 2, 3, 4, 5}, []byte(nil)} {
		for _, message := range listMessages(digest) {
			testutil.RequireErrorContains(t, Unmarshal(Marshal(message), new(exampleMessage[[4]byte])), "expected 4 elements")
		}
	}
}

func TestPointerToArrayMayBeNull(t *testing.T) {
	testutil.RequireSuccess(t, Unmarshal(Marshal(exampleItem[*[4]byte]{}), new(exampleItem[*[4]byte])))
	testutil.RequireErrorContains(t, Unmarshal(Marshal(nil), new([4]byte)), "expected 4 elements")
}

func FuzzUnmarshal(f *testing.F) {
	for _, message := range listMessages([4]byte{1}) {
		f.Add(Marshal(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var sliced exampleMessage[[]byte]
		if Unmarshal(data, new(exampleMessage[[4]byte])) == nil && Unmarshal(data, &sliced) == nil && sliced.Direct != nil && len(sliced.Direct) != 4 {
			t.Errorf("%d bytes were accepted for an array of 4", len(sliced.Direct))
		}
	})
}
