package batch

import (
	"strings"
	"testing"
)

func expectRecords(t *testing.T, options Options, format Format, text, expected string) {
	t.Helper()
	submissions, err := buildSubmissions(options, format, text)
	var records []string
	for _, submission := range submissions {
		records = append(records, string(submission.Payload))
	}
	if actual := strings.Join(records, " "); err != nil || actual != expected {
		t.Errorf("records of %q are %s with error %v, expected %s", text, actual, err, expected)
	}
}

func TestCSVAsSpreadsheetsSaveIt(t *testing.T) {
	const expected = `{"container":"007","note":"A&B, \"wet\"\nKöln"} {"container":"=2","note":""}`
	const text = "container~note\n007~\"A&B, \"\"wet\"\"\nKöln\"\n=2~\n"
	for _, delimiter := range csvDelimiters {
		for _, variant := range []string{
			text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), "sep=~\r\n" + text, "\n~\n" + text + "~~\n\n",
			strings.ReplaceAll(text, "\n", "\r"), strings.NewReplacer("note", "note~~", "=2~", "=2~~~").Replace(text),
			strings.NewReplacer("container", `"container"`, "007~", " 007 ~", "=2", "\ufeffcontainer~note\n=2").Replace(text),
		} {
			expectRecords(t, Options{}, FormatCSV, strings.ReplaceAll(variant, "~", string(delimiter)), expected)
		}
	}
	expectRecords(t, Options{Delimiter: ';'}, FormatCSV, "id;weight, t\nA;1,5", `{"id":"A","weight, t":"1,5"}`)
}

func TestJSONListsAreSplit(t *testing.T) {
	const list, expected = "[\r\n {\"n\": 1.50, \"a\": \"<ü>\"},\n {}\n]", `{"n":1.50,"a":"<ü>"} {}`
	for _, document := range []string{"LIST", `{"events": LIST}`, `{"epcisBody": {"eventList": LIST}}`, `{"epcisBody": {"queryResults": {"resultsBody": {"eventList": LIST}}}}`} {
		expectRecords(t, Options{}, FormatJSON, "\ufeff "+strings.Replace(document, "LIST", list, 1), expected)
	}
	expectRecords(t, Options{}, FormatJSON, `{"@context": ["a", {"x": "b"}], "epcisBody": {"eventList": [{"x:n": 1}, {"n": 2, "@context": {"y": "c"}}]}}`,
		`{"@context":["a",{"x":"b"}],"x:n":1} {"@context":["a",{"x":"b"},{"y":"c"}],"n":2}`)
}

func TestUnsplittableInputNamesTheCause(t *testing.T) {
	for format, errorsByText := range map[Format]map[string]string{
		FormatCSV: {
			"Discharge list\na;b\n1;2":        "remove titles",
			"Discharge list,\na,b\n1,2":       `line 2: the row has 2 cells and the header "Discharge list" has 1`,
			"id;weight, t\nA;1,5":             "pass --delimiter",
			"a,b\n1,2\nTotal":                 "line 3: the row has 1 cells",
			"a,a\n1,2":                        "column 2 of the header",
			"TSTU0000001,in\nTSTU0000002,out": "add a header row",
			"a,b\n1,M\xfcller":                "line 2: text has a NUL byte or is not UTF-8",
			"a,b\n1,\"2":                      "line 2",
			"a,b\n":                           "no records",
		},
		FormatJSON: {
			"[\n1,\n]":      "line 3: invalid JSON",
			"{}\n{}":        "expected one JSON document",
			`{"rows": [1]}`: "not an array",
			"[]":            "no records",
			`[1, "` + strings.Repeat("a", 1<<16) + `"]`: "element 2: size exceeds",
		},
		FormatDocument: {strings.Repeat("a", 1<<17): "--split csv, json or jsonl"},
	} {
		for text, expected := range errorsByText {
			if _, err := buildSubmissions(Options{}, format, text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%.40q: error is %v, expected %q", text, err, expected)
			}
		}
	}
}
