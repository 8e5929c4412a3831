package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"meridian.example/meridian/internal/must"
)

// These modes keep nanoseconds and invalid UTF-8.
var (
	fieldEncoder = must.Get(cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC}.EncMode())
	fieldDecoder = must.Get(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 24}.DecMode())
)

// AppendFields appends the values that fields point to, for another process of the same executable.
func AppendFields(buffer []byte, fields []any) ([]byte, error) {
	for _, field := range fields {
		data, err := fieldEncoder.Marshal(field)
		if err != nil {
			return nil, fmt.Errorf("encode %T: %w", field, err)
		}
		buffer = append(buffer, data...)
	}
	return buffer, nil
}

// UnmarshalFields decodes a result of AppendFields into the zero values that fields point to.
func UnmarshalFields(data []byte, fields []any) (err error) {
	for _, field := range fields {
		if data, err = fieldDecoder.UnmarshalFirst(data, field); err != nil {
			return fmt.Errorf("decode %T: %w", field, err)
		}
	}
	return nil
}
