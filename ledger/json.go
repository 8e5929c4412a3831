package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// MaxDocumentSize is the size limit, in bytes, of an encoded genesis,
// checkpoint or receipt.
const MaxDocumentSize = 128 << 20

const (
	maxJSONDepth      = 16
	maxJSONFieldCount = 32
)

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
	if err := checkFieldNames(input, 0); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if offset := input.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return fmt.Errorf("trailing data at offset %d", offset)
	}
	return nil
}

// checkFieldNames consumes one value and refuses field names that repeat or are
// not lower case. encoding/json accepts both, so a document could otherwise
// show one value to its reader and another to the verifier.
func checkFieldNames(input *json.Decoder, depth int) error {
	token, err := input.Token()
	delimiter, isContainer := token.(json.Delim)
	if !isContainer {
		return err
	}
	if depth == maxJSONDepth {
		return fmt.Errorf("nesting depth exceeds %d", maxJSONDepth)
	}
	names := make([]string, 0, maxJSONFieldCount)
	for input.More() {
		if delimiter == '{' {
			if token, err = input.Token(); err != nil {
				return err
			}
			name, _ := token.(string)
			if slices.Contains(names, name) {
				return fmt.Errorf("duplicate field %.64q", name)
			}
			if len(names) == maxJSONFieldCount || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_") != "" {
				return fmt.Errorf("unknown field %.64q", name)
			}
			names = append(names, name)
		}
		if err := checkFieldNames(input, depth+1); err != nil {
			return err
		}
	}
	_, err = input.Token()
	return err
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
