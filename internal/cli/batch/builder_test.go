package batch

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
)

const sampleLines = `{"ids":["A"],"port":"Göteborg"}
{"ids":[12345678901234567890]}
{"ids":["A"],"port":"Göteborg"}
`

func buildSubmissions(options Options, format Format, text string) ([]client.Submission, error) {
	builder, err := NewBuilder(options)
	if err == nil {
		err = builder.AddInput(Input{Name: "input", Reader: strings.NewReader(text), Format: format})
	}
	return builder.Submissions, err
}

func buildLines(options Options, text string) []client.Submission {
	return must.Get(buildSubmissions(options, FormatJSONLines, text))
}

// The vector pins the idempotency keys: with other keys, a batch that is resumed after
// an upgrade would be posted twice.
func TestEveryTextEncodingMatchesTheVector(t *testing.T) {
	var expected []client.Submission
	if err := json.Unmarshal(must.Get(os.ReadFile("testdata/submissions.json")), &expected); err != nil {
		t.Fatal(err)
	}
	windowsText := strings.ReplaceAll(sampleLines, "\n", "\r\n")
	for name, text := range map[string]string{
		"LF":               sampleLines,
		"CRLF":             windowsText,
		"no final LF":      strings.TrimSpace(sampleLines),
		"blank lines":      "\n" + strings.ReplaceAll(sampleLines, "\n", " \n\t\n\n"),
		"byte order marks": "\ufeff" + strings.ReplaceAll(sampleLines, "\n", "\n\ufeff"),
		"UTF-16LE":         must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)),
		"UTF-16BE":         must.Get(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(sampleLines)),
	} {
		actual := buildLines(Options{Recipients: []string{"port", "carrier", "port"}, OrderingField: "ids.0"}, text)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: submissions are %s", name, must.Get(json.Marshal(actual)))
		}
	}
}

func TestIdempotencyKeys(t *testing.T) {
	original, named := buildLines(Options{}, sampleLines), buildLines(Options{BatchID: "call-7"}, sampleLines)
	for name, test := range map[string]struct {
		first, second client.Submission
		isEqual       bool
	}{
		"equal lines of one file":     {original[0], original[2], false},
		"equal lines of two files":    {original[0], buildLines(Options{}, sampleLines+"1")[0], false},
		"other recipients":            {original[0], buildLines(Options{Recipients: []string{"port"}}, sampleLines)[0], false},
		"other batch ID":              {named[0], buildLines(Options{BatchID: "call-8"}, sampleLines)[0], false},
		"other ordering":              {original[0], buildLines(Options{IsUnordered: true}, sampleLines)[0], true},
		"edited file with a batch ID": {named[2], buildLines(Options{BatchID: "call-7"}, "1\n"+sampleLines)[3], true},
	} {
		if isEqual := test.first.IdempotencyKey == test.second.IdempotencyKey; isEqual != test.isEqual {
			t.Errorf("%s: key equality is %t, expected %t", name, isEqual, test.isEqual)
		}
	}
}

func TestInvalidLinesAreNamed(t *testing.T) {
	for line, expected := range map[string]string{
		`{"id": 1,}`:                 "invalid JSON at byte 10",
		"{\"id\": \"G\xf6teborg\"}":  "is not UTF-8",
		`{"other": 1}`:               `ordering field "id" is missing`,
		`{"id": null}`:               "is null, expected a string or a number",
		`{"id": "a\nb"}`:             "without control characters",
		strings.Repeat("1", 1025):    "seal up to 65536 bytes with --to",
		strings.Repeat("1", 200_000): "exceeds 65536 bytes",
	} {
		_, err := buildSubmissions(Options{IsPublic: true, OrderingField: "id"}, FormatJSONLines, "{\"id\": 1}\r\n\r\n"+line)
		if err == nil || !strings.HasPrefix(err.Error(), "input, line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.20q: error is %v, expected line 3 and %q", line, err, expected)
		}
	}
}

func TestOrderingFieldIsLiteral(t *testing.T) {
	const record = `{"oks":"wrong","ok?":"1","a":{"b":"2"},"a.b":"3","*":"4","@id":"5","a|b":"6","#":"7","list":["8"],"[a]":"9","!":"10"}`
	for index, path := range []string{"ok?", "a.b", `a\.b`, "*", "@id", "a|b", "#", "list.0", "[a]", "!"} {
		if key := buildLines(Options{OrderingField: path}, record)[0].OrderingKey; key != fmt.Sprint(index+1) {
			t.Errorf("ordering key for %s is %q, expected %d", path, key, index+1)
		}
	}
	for _, path := range []string{"o?s", "list.#", "@this.oks", "..0.oks", `oks\`} {
		if _, err := buildSubmissions(Options{OrderingField: path}, FormatJSONLines, record); err == nil {
			t.Errorf("ordering field %s is accepted", path)
		}
	}
}

func TestOrderingFieldNamesAnyColumn(t *testing.T) {
	const text = "Container No.,B.L. No,in\\out,Wt. (kg)\nA1,A2,A3,A4"
	for field, expected := range map[string]string{"Container No.": "A1", `Container No\.`: "A1", "B.L. No": "A2", `in\out`: "A3", "Wt. (kg)": "A4"} {
		submissions, err := buildSubmissions(Options{OrderingField: field}, FormatCSV, text)
		if err != nil || submissions[0].OrderingKey != expected {
			t.Errorf("ordering field %s gives %+v and error %v, expected the key %s", field, submissions, err, expected)
		}
	}
}

func FuzzAddInput(f *testing.F) {
	f.Add(uint8(0), sampleLines, "ids.0")
	f.Add(uint8(0), "\xff\xfe1\x00\n\x00", "")
	f.Add(uint8(1), `{"@context":"a","events":[{},{"@context":["b"],"c":1}]}`, "")
	f.Add(uint8(2), "a;b\n1;\"2\n\"\n", "a")
	f.Fuzz(func(t *testing.T, formatIndex uint8, text, field string) {
		submissions, err := buildSubmissions(Options{OrderingField: field}, []Format{FormatJSONLines, FormatJSON, FormatCSV}[formatIndex%3], text)
		if err != nil {
			return
		}
		isUsed := map[string]bool{"": true}
		for _, submission := range submissions {
			if !json.Valid(submission.Payload) || submission.ValidateKeys() != nil || isUsed[submission.IdempotencyKey] {
				t.Errorf("submission %+v is invalid or repeats an idempotency key", submission)
			}
			isUsed[submission.IdempotencyKey] = true
		}
	})
}
