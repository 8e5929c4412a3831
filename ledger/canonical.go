package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"reflect"
)

// DecodeCanonicalJSON decodes data into value. Whitespace, field order and the escaping of
// strings are free. Any other deviation from the value's own encoding is an error, such as a
// repeated or unknown field, an omitted zero or nonzero padding bits in base64.
func DecodeCanonicalJSON(data []byte, value any) error {
	if err := decodeObject(data, value); err != nil {
		return err
	}
	return checkCanonicalJSON(data, value)
}

func checkCanonicalJSON(data []byte, value any) error {
	canonical, err := json.Marshal(value)
	if err != nil || bytes.Equal(data, canonical) {
		return err
	}
	actual, actualErr := decodeTree(data)
	expected, expectedErr := decodeTree(canonical)
	if err := cmp.Or(checkDocumentSyntax(data), actualErr, expectedErr); err != nil {
		return err
	}
	if !reflect.DeepEqual(actual, expected) {
		return errors.New("a field is missing or is not in its canonical form")
	}
	return nil
}

func decodeTree(data []byte) (tree any, err error) {
	input := json.NewDecoder(bytes.NewReader(data))
	input.UseNumber()
	err = input.Decode(&tree)
	return tree, err
}
