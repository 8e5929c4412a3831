package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/strictjson"
)

// MaxDocumentSize is the size limit, in bytes, of an encoded genesis,
// checkpoint or receipt.
const MaxDocumentSize = 128 << 20

// decodeObject decodes part of a document and refuses unknown fields.
func decodeObject(data []byte, value any) error {
	input := json.NewDecoder(bytes.NewReader(data))
	input.DisallowUnknownFields()
	return input.Decode(value)
}

// decodeDocument decodes a versioned JSON object. version points into value.
func decodeDocument(kind string, data []byte, value any, version *int, maxVersion int) error {
	err := checkDocumentSyntax(data)
	if err == nil {
		err = decodeObject(data, value)
		// An unsupported version explains any unknown field.
		if err == nil || *version != 0 {
			err = cmp.Or(checkVersion(*version, maxVersion), err)
		}
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", kind, err)
	}
	return nil
}

func checkDocumentSyntax(data []byte) error {
	if err := checkRange("size in bytes", len(data), 1, MaxDocumentSize); err != nil {
		return err
	}
	input := json.NewDecoder(bytes.NewReader(data))
	if err := strictjson.CheckFieldNames(input); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if offset := input.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return fmt.Errorf("trailing data at offset %d", offset)
	}
	return nil
}

// groupArray is a JSON array with exactly one element per group. A plain Go
// array would silently ignore further elements.
type groupArray[T any] [GroupCount]T

func (a *groupArray[T]) UnmarshalJSON(data []byte) error {
	var items []T
	if err := decodeObject(data, &items); err != nil {
		return err
	}
	if len(items) != GroupCount {
		return fmt.Errorf("array has %d elements, expected one for each of the %d groups", len(items), GroupCount)
	}
	copy(a[:], items)
	return nil
}
