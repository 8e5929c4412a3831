package batch

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// jsonField selects the JSON value that is a record's ordering key or subject.
type jsonField struct {
	// role names the field in errors.
	role, text string
	// paths are the readings of text in the syntax of gjson, in order of precedence.
	paths []string
}

// parseJSONField reads text as names or indices that are separated by dots, and then as
// one name, such as "Container No.". In the first reading, a backslash makes the next
// character part of the name; no other is special.
func parseJSONField(role, text string) jsonField {
	names, isEscaped := []string{""}, false
	for _, character := range text {
		switch {
		case isEscaped || character != '.' && character != '\\':
			names[len(names)-1] += gjson.Escape(string(character))
		case character == '.':
			names = append(names, "")
		}
		isEscaped = !isEscaped && character == '\\'
	}
	if isEscaped || slices.Contains(names, "") {
		return jsonField{role, text, []string{gjson.Escape(text)}}
	}
	return jsonField{role, text, []string{strings.Join(names, "."), gjson.Escape(text)}}
}

func (f jsonField) readKey(record []byte) (string, error) {
	for _, path := range f.paths {
		switch value := gjson.GetBytes(record, path); {
		case value.Type == gjson.String:
			return value.Str, nil
		case value.Type == gjson.Number:
			return value.Raw, nil
		case value.Exists():
			return "", fmt.Errorf("%s %q is %.40s, expected a string or a number", f.role, f.text, value.Raw)
		}
	}
	return "", fmt.Errorf("%s %q is missing in %.100s", f.role, f.text, record)
}
