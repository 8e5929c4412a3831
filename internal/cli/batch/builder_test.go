package batch

import (
	"encoding/json"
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

func buildLines(options Options, text string) []client.Submission {
	builder := NewBuilder(options)
	err := builder.AddLines("input", strings.NewReader(text))
	return must.Get(builder.Submissions, err)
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
		err := NewBuilder(Options{OrderingField: "id"}).AddLines("input", strings.NewReader("{\"id\": 1}\r\n\r\n"+line))
		if err == nil || !strings.HasPrefix(err.Error(), "input, line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.20q: error is %v, expected line 3 and %q", line, err, expected)
		}
	}
}

func FuzzAddLines(f *testing.F) {
	f.Add(sampleLines, "ids.0")
	f.Add("\xff\xfe1\x00\n\x00", "")
	f.Fuzz(func(t *testing.T, text, field string) {
		builder := NewBuilder(Options{OrderingField: field})
		if builder.AddLines("input", strings.NewReader(text)) != nil {
			return
		}
		isUsed := map[string]bool{"": true}
		for _, submission := range builder.Submissions {
			if !json.Valid(submission.Payload) || submission.ValidateKeys() != nil || isUsed[submission.IdempotencyKey] {
				t.Errorf("submission %+v is invalid or repeats an idempotency key", submission)
			}
			isUsed[submission.IdempotencyKey] = true
		}
	})
}
