// Package codec is the encoding of server messages and internal state:
// deterministic CBOR (RFC 8949, section 4.2.1) with bounded, strict decoding.
package codec

import (
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

const (
	maxNestingDepth = 16
	maxArrayLength  = 1 << 16
)

var encoder, decoder = newModes()

func newModes() (cbor.EncMode, cbor.DecMode) {
	encodeMode, err := cbor.CoreDetEncOptions().EncMode()
	if err != nil {
		panic(err)
	}
	decodeMode, err := cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		MaxNestedLevels:   maxNestingDepth,
		MaxArrayElements:  maxArrayLength,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encodeMode, decodeMode
}

// Marshal returns the encoding of value. It panics if the type of value has no
// encoding, which is a programming error.
func Marshal(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Unmarshal decodes data into the value that target points to. The result shares
// no memory with data. Every Go array in it must be encoded with its exact length.
func Unmarshal(data []byte, target any) error {
	err := decoder.Unmarshal(data, target)
	if err == nil {
		err = new(lengthChecker(data)).checkItem(reflect.TypeOf(target).Elem())
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", target, err)
	}
	return nil
}
