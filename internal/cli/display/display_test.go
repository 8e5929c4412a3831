package display

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestEscapeLines(t *testing.T) {
	actual := EscapeLines("Göteborg\r\n\t\x1b[2J\r\u009b\u202e\x9b\n", "> ")
	if expected := "> Göteborg\n>     \\x1b[2J\\r\\u009b\\u202e\\x9b\n"; actual != expected {
		t.Errorf("result is %q, expected %q", actual, expected)
	}
}

func TestDecodeText(t *testing.T) {
	for payload, expected := range map[string]string{
		"NAD+CN+M\xfcller\x1d'\r\n": "NAD+CN+M\\xfcller\x1d'\r\n", "Müller \ufffd\x00": "Müller \ufffd\x00", "\x89PNG\x00": "",
		"\xff\xfeM\x00\xfc\x00": "Mü", "\xfe\xff\x00M\x00\xfc": "Mü", "\xff\xfe\x00\x00": "",
	} {
		if actual := DecodeText([]byte(payload)); actual != expected {
			t.Errorf("DecodeText(%q) is %q, expected %q", payload, actual, expected)
		}
	}
}

func TestRightToLeftTextIsUnchanged(t *testing.T) {
	const text = "حاوية \u200eTSTU-1\u200f، \u061c2026-03-01 می\u200cرود"
	if line, cell := EscapeLine(text), EscapeCells(text)[0]; line != text || cell != text {
		t.Errorf("line is %q and cell is %q, expected %q", line, cell, text)
	}
}

func TestEscapeCell(t *testing.T) {
	expectedCells := map[string]string{"a;=1+1": "a;'=1+1", `a;"=1"`: `a;'"=1"`, "a\n=1": `a\n=1`, "\t=1": `'\t=1`}
	for _, text := range []string{"=1+1", "+1", "-1", "@SUM(A1)", " =1", "＝1", "007", "1-2", "'quoted", "TRUE", "Mar 5", "SEPT2"} {
		expectedCells[text] = "'" + text
	}
	for _, text := range []string{"", "member-1", "Århus", `{"count": -1}`, "[1]", "true story"} {
		expectedCells[text] = text
	}
	for text, expected := range expectedCells {
		if actual := EscapeCells(text)[0]; actual != expected {
			t.Errorf("EscapeCells(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func FuzzOutputHasNoControlCharacters(f *testing.F) {
	controlPattern := regexp.MustCompile(`[\x00-\x1f\x7f-\x{9f}\x{2028}-\x{202e}\x{2066}-\x{2069}]`)
	f.Add("\x00\a\b\n\x1b]0;title\x7f\u0085\u009b\u2028\u202e\u2066 <é> \\")
	f.Add("\x9b\xff")
	f.Fuzz(func(t *testing.T, text string) {
		line, err := EncodeJSON(text)
		var decoded string
		if err != nil || json.Unmarshal(line, &decoded) != nil || (utf8.ValidString(text) && decoded != text) {
			t.Errorf("JSON %q decodes to %q, expected %q; error %v", line, decoded, text, err)
		}
		for _, output := range []string{EscapeLine(text), strings.Join(EscapeCells(text), ","), strings.TrimSuffix(string(line), "\n")} {
			if !utf8.ValidString(output) || controlPattern.MatchString(output) {
				t.Errorf("output %q has a control character or invalid UTF-8", output)
			}
		}
	})
}
