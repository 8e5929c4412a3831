// Package strictjson refuses JSON that different parsers would read differently.
package strictjson

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

const (
	maxJSONDepth      = 16
	maxJSONFieldCount = 32
)

// CheckFieldNames consumes one value and refuses field names that repeat or are
// not lower case. encoding/json accepts both, so a document could otherwise
// show one value to its reader and another to the program.
func CheckFieldNames(input *json.Decoder) error { return checkFieldNames(input, 0) }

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
			if len(names) == maxJSONFieldCount || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_0123456789") != "" {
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
