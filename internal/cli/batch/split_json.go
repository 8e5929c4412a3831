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

// epcisFormatPaths are the fields that describe an EPCIS file, and say nothing about its events.
var epcisFormatPaths = []string{"type", "schemaVersion", "creationDate", "id", "epcisBody.queryResults.queryName"}

// splitLines adds each nonblank line of JSON Lines, without surrounding white space.
func splitLines(text []byte, _ Options, sink recordSink) error {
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
		if err := sink.addRecord("line", lineNumber, line, line); err != nil {
			return err
		}
	}
	return nil
}

// splitJSON adds each element of an array or of a document's event list, without white space.
func splitJSON(text []byte, options Options, sink recordSink) error {
	var compacted bytes.Buffer
	if json.Compact(&compacted, text) != nil {
		offset, err := validateJSON(text)
		return fmt.Errorf("line %d: %w; expected one JSON document", 1+bytes.Count(text[:offset], []byte("\n")), err)
	}
	document := gjson.Parse(compacted.String())
	list := document
	for _, path := range eventListPaths {
		if !list.IsArray() {
			list = document.Get(path)
		}
	}
	if !list.IsArray() {
		return fmt.Errorf("the document is not an array and has none at %s: --split none posts it as one record", strings.Join(eventListPaths, " or "))
	}
	if paths := listEnvelopePaths(document, list, ""); len(paths) > 0 && options.Envelope != PolicyKeep {
		sink.reportOmission(fmt.Sprintf("the document's fields %.200s", strings.Join(paths, ", ")))
		if document.Get("epcisBody").Exists() {
			paths = slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(epcisFormatPaths, path) })
		}
		if len(paths) > 0 && options.Envelope != PolicyOmit {
			return fmt.Errorf("the document has %.200s outside its events: pass --envelope keep to post each event in a copy of the document, or --envelope omit to post the events alone",
				strings.Join(paths, ", "))
		}
	}
	prefix, suffix := document.Raw[:list.Index+1], document.Raw[list.Index+len(list.Raw)-1:]
	context, elementNumber := document.Get(`\@context`), 0
	contexts := appendContexts(nil, context)
	for _, element := range list.ForEach {
		elementNumber++
		event := []byte(element.Raw)
		if element.IsObject() && context.Exists() {
			event = []byte(inheritContexts(element, contexts))
		}
		payload := event
		if options.Envelope == PolicyKeep && document.IsObject() {
			payload = []byte(prefix + element.Raw + suffix)
		}
		if err := sink.addRecord("element", elementNumber, payload, event); err != nil {
			return err
		}
	}
	return nil
}

// listEnvelopePaths returns the fields of parent that the elements of list neither contain nor inherit.
func listEnvelopePaths(parent, list gjson.Result, pathPrefix string) (paths []string) {
	if !parent.IsObject() {
		return nil
	}
	for name, value := range parent.ForEach {
		path := pathPrefix + name.Str
		if value.Index <= list.Index && list.Index < value.Index+len(value.Raw) {
			paths = append(paths, listEnvelopePaths(value, list, path+".")...)
		} else if path != "@context" {
			paths = append(paths, path)
		}
	}
	return paths
}

// appendContexts returns earlier and the elements of context. The EPCIS schema forbids repetitions,
// so only the last one stays, which is the one that takes precedence.
func appendContexts(earlier []string, context gjson.Result) (contexts []string) {
	all, isListed := slices.Clone(earlier), map[string]bool{}
	for _, element := range context.Array() {
		all = append(all, element.Raw)
	}
	for _, element := range slices.Backward(all) {
		if !isListed[element] {
			contexts, isListed[element] = append(contexts, element), true
		}
	}
	slices.Reverse(contexts)
	return contexts
}

// inheritContexts gives an event the JSON-LD contexts of its document, which define the
// prefixes of its extension fields. The event's own context follows them.
func inheritContexts(event gjson.Result, contexts []string) string {
	fields := []string{`"@context":[` + strings.Join(appendContexts(contexts, event.Get(`\@context`)), ",") + "]"}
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
