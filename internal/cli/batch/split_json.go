package batch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// eventListPaths locate the events of an EPCIS document, of an EPCIS query result and of a
// DCSA response.
var eventListPaths = []string{"epcisBody.eventList", "epcisBody.queryResults.resultsBody.eventList", "events"}

// splitLines yields each nonblank line of JSON Lines, without surrounding white space.
func splitLines(text []byte, _ Options, yield recordConsumer) error {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		// Concatenated files have byte order marks on later lines too.
		line = bytes.TrimSpace(bytes.TrimLeft(line, "\ufeff"))
		if len(line) == 0 {
			continue
		}
		if _, err := validateJSON(line); err != nil {
			return fmt.Errorf("line %d: %w; expected one complete JSON value per line, ended by LF or CRLF", lineNumber, err)
		}
		if err := yield("line", lineNumber, line); err != nil {
			return err
		}
	}
	return nil
}

// splitJSON yields each element of an array or of a document's event list, without white space.
func splitJSON(text []byte, _ Options, yield recordConsumer) (err error) {
	if offset, err := validateJSON(text); err != nil {
		return fmt.Errorf("line %d: %w; expected one JSON document", 1+bytes.Count(text[:offset], []byte("\n")), err)
	}
	document := gjson.ParseBytes(text)
	list := document
	for _, path := range eventListPaths {
		if !list.IsArray() {
			list = document.Get(path)
		}
	}
	if !list.IsArray() {
		return fmt.Errorf("the document is not an array and has none at %s", strings.Join(eventListPaths, " or "))
	}
	context, elementNumber := document.Get(`\@context`), 0
	list.ForEach(func(_, element gjson.Result) bool {
		elementNumber++
		var record bytes.Buffer
		err = json.Compact(&record, []byte(inheritContext(element, context)))
		if err == nil {
			err = yield("element", elementNumber, record.Bytes())
		}
		return err == nil
	})
	return err
}

// inheritContext gives an event the JSON-LD context of its document, which defines the
// prefixes of its extension fields. The event's own context follows it.
func inheritContext(event, context gjson.Result) string {
	if !event.IsObject() || !context.Exists() {
		return event.Raw
	}
	var contexts, fields []string
	for _, element := range append(context.Array(), event.Get(`\@context`).Array()...) {
		contexts = append(contexts, element.Raw)
	}
	fields = append(fields, `"@context":[`+strings.Join(contexts, ",")+"]")
	for name, value := range event.ForEach {
		if name.Str != "@context" {
			fields = append(fields, name.Raw+":"+value.Raw)
		}
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// validateJSON also returns the offset of an error.
func validateJSON(text []byte) (int, error) {
	if json.Valid(text) {
		return 0, nil
	}
	err := json.Unmarshal(text, new(json.RawMessage))
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return max(int(syntax.Offset)-1, 0), fmt.Errorf("invalid JSON at byte %d: %w", syntax.Offset, err)
	}
	return 0, err
}

// escapeFieldPath converts names or indices that are separated by dots to the syntax of
// gjson. A backslash makes the next character part of the name; no other is special.
func escapeFieldPath(path string) (string, error) {
	names, isEscaped := []string{""}, false
	for _, character := range path {
		switch {
		case isEscaped || character != '.' && character != '\\':
			names[len(names)-1] += gjson.Escape(string(character))
		case character == '.':
			names = append(names, "")
		}
		isEscaped = !isEscaped && character == '\\'
	}
	if isEscaped || slices.Contains(names, "") {
		return "", fmt.Errorf("ordering field %q has an empty name or ends with a backslash", path)
	}
	return strings.Join(names, "."), nil
}

func readOrderingField(text []byte, path, escapedPath string) (string, error) {
	switch value := gjson.GetBytes(text, escapedPath); {
	case value.Type == gjson.String:
		return value.Str, nil
	case value.Type == gjson.Number:
		return value.Raw, nil
	case value.Exists():
		return "", fmt.Errorf("ordering field %q is %.40s, expected a string or a number", path, value.Raw)
	}
	return "", fmt.Errorf("ordering field %q is missing in %.100s", path, text)
}
