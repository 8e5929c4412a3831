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
	expectRecords(t, Options{CSV: CSVOptions{Delimiter: ';'}}, FormatCSV, "id;weight, t\nA;1,5", `{"id":"A","weight, t":"1,5"}`)
}

func TestUnambiguousCSVNeedsNoFlag(t *testing.T) {
	for text, expected := range map[string]string{
		"container,2027-01-05\nTSTU4100237,12":      `{"container":"TSTU4100237","2027-01-05":"12"}`,
		"port,20ft\nNLRTM,3":                        `{"port":"NLRTM","20ft":"3"}`,
		"port,state\nNLRTM,open":                    `{"port":"NLRTM","state":"open"}`,
		"Port,State\nNLRTM,open":                    `{"Port":"NLRTM","State":"open"}`,
		"箱号,港口\nTSTU4100237,上海":                     `{"箱号":"TSTU4100237","港口":"上海"}`,
		"id;weight, t\nA1;1,5\nA2;2":                `{"id":"A1","weight, t":"1,5"} {"id":"A2","weight, t":"2"}`,
		",id,kg\n,A1,1":                             `{"id":"A1","kg":"1"}`,
		"id,kg\r\r\nA1,1\r\r\n":                     `{"id":"A1","kg":"1"}`,
		"sep=^\nid^kg\nA1^1":                        `{"id":"A1","kg":"1"}`,
		"id,kg\nA1,\nA2,2\nA3,":                     `{"id":"A1","kg":""} {"id":"A2","kg":"2"} {"id":"A3","kg":""}`,
		"id,kg\nA1,1\nA2,2\nA3,3":                   `{"id":"A1","kg":"1"} {"id":"A2","kg":"2"} {"id":"A3","kg":"3"}`,
		"shipper,port,kg\nTotal Lubricants,FRLEH,7": `{"shipper":"Total Lubricants","port":"FRLEH","kg":"7"}`,
		"claim,damage\n17,dent\n18,total loss":      `{"claim":"17","damage":"dent"} {"claim":"18","damage":"total loss"}`,
	} {
		expectRecords(t, Options{}, FormatCSV, text, expected)
	}
}

func expectError(t *testing.T, options Options, format Format, text, expected string) {
	t.Helper()
	if _, err := buildSubmissions(options, format, text); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%.200q: error is %v, expected %q", text, err, expected)
	}
}

func TestAmbiguousCSVNamesTheFlagThatResolvesIt(t *testing.T) {
	const (
		header   = "booking~port~kg~state\n"
		rows     = "BK100234~NLRTM~21450~in\nBK100235~DEHAM~3900~\n"
		expected = `{"booking":"BK100234","port":"NLRTM","kg":"21450","state":"in"} {"booking":"BK100235","port":"DEHAM","kg":"3900","state":""}`
	)
	columns, omission := []string{"booking", "port", "kg", "state"}, CSVOptions{SummaryRows: PolicyOmit}
	for _, test := range []struct {
		text, expectedFlag string
		options            CSVOptions
	}{
		{rows, "--columns", CSVOptions{Columns: columns}},
		{"Vessel:~NORD STAR~Voyage:~014W\n" + header + rows, "--header-line 2", CSVOptions{HeaderLine: new(2)}},
		{"Vessel~NORD STAR~Voyage~014W\nPort~NLRTM~7~berth\n\n" + header + rows, "--header-line 4", CSVOptions{HeaderLine: new(4)}},
		{"Vessel~NORD STAR~Voyage~014W~Berth~North\n" + header + rows, "--header-line 2", CSVOptions{HeaderLine: new(2)}},
		{"Discharge list, week 2; final\n" + header + rows, "--header-line 2", CSVOptions{HeaderLine: new(2)}},
		{"# Exported: 2027-01-05\n# Source: TOS\n" + header + rows, "--header-line 3", CSVOptions{HeaderLine: new(3)}},
		{"Discharge list~~~\n~~~\n" + header + rows, "--header-line 3", CSVOptions{HeaderLine: new(3)}},
		{"booking~port~kg~port\n" + rows, "--header-line 1 and --columns", CSVOptions{HeaderLine: new(1), Columns: columns}},
		{"~port~kg~state\n" + rows, "--columns", CSVOptions{HeaderLine: new(1), Columns: columns}},
		{header + strings.TrimSuffix(rows, "~\n"), "--pad-rows", CSVOptions{ShouldPadRows: true}},
		{header + rows + "Total~~25350~", "--summary-rows", omission},
		{header + rows + "TOTAL:~2 ports~25 t", "--summary-rows", omission},
		{header + rows + "~~25350~", "--summary-rows", omission},
		{header + rows + "~Total~25~t", "--summary-rows", omission},
		{header + rows + `Yhteensä~kaikki~"25.350,00"~ok`, "--summary-rows", omission},
		{header + strings.Replace(rows, "\n", "\nSubtotal NLRTM~~21450~\n", 1), "--summary-rows", omission},
		{header + rows + "\nPrinted on 2027-01-05~~~", "--summary-rows", omission},
		{header + "~UN/LOCODE~gross~\n" + rows, "--summary-rows", omission},
	} {
		for _, delimiter := range csvDelimiters {
			text := strings.ReplaceAll(test.text, "~", string(delimiter))
			expectError(t, Options{}, FormatCSV, text, test.expectedFlag)
			expectRecords(t, Options{CSV: test.options}, FormatCSV, text, expected)
		}
	}
}

func TestFlagsOverrideEveryCSVCheck(t *testing.T) {
	for _, test := range []struct {
		text, expectedFlag, expected string
		options                      CSVOptions
	}{
		{"Carrier,Port\nMaersk,Rotterdam", "--header-line 1", `{"Carrier":"Maersk","Port":"Rotterdam"}`, CSVOptions{HeaderLine: new(1)}},
		{"id,2026\nA1,7", "--header-line 1", `{"id":"A1","2026":"7"}`, CSVOptions{HeaderLine: new(1)}},
		{"shipper,kg\nTotal,7", "--summary-rows keep", `{"shipper":"Total","kg":"7"}`, CSVOptions{SummaryRows: PolicyKeep}},
		{"a,b\n1,2\nb,a", "--summary-rows keep", `{"a":"1","b":"2"} {"a":"b","b":"a"}`, CSVOptions{SummaryRows: PolicyKeep}},
		{"id;weight, t\nA;1,5", "--delimiter", `{"id":"A","weight, t":"1,5"}`, CSVOptions{Delimiter: ';'}},
		{"id\nA1", "--delimiter ,", `{"id":"A1"}`, CSVOptions{Delimiter: ','}},
	} {
		expectError(t, Options{}, FormatCSV, test.text, test.expectedFlag)
		expectRecords(t, Options{CSV: test.options}, FormatCSV, test.text, test.expected)
	}
	const text = "unknown,none\nA1,many"
	options := Options{CSV: CSVOptions{Columns: []string{"id", "kg"}}}
	expectError(t, options, FormatCSV, text, "--header-line 0")
	options.CSV.HeaderLine = new(0)
	expectRecords(t, options, FormatCSV, text, `{"id":"unknown","kg":"none"} {"id":"A1","kg":"many"}`)
}

func TestEnvelopeIsNeverOmittedSilently(t *testing.T) {
	for document, expectedPaths := range map[string]string{
		`{"type":"EPCISDocument","sender":"a","epcisHeader":{"n":[1.0]},"epcisBody":{"eventList":[LIST]},"receiver":"b"}`: "sender, epcisHeader, receiver",
		`{"epcisBody":{"queryResults":{"queryName":"a","resultsBody":{"eventList":[LIST],"vocabularyList":[]}}}}`:         "epcisBody.queryResults.resultsBody.vocabularyList",
		`{"id":"BK100234","events":[LIST]}`: "id",
		`{"events":[LIST],"events":[3]}`:    "events",
	} {
		text := " " + strings.Replace(document, "LIST", "\n{\"n\": 1},\n{\"n\": 2}\n", 1)
		expectError(t, Options{}, FormatJSON, text, "has "+expectedPaths+" outside its events: pass --envelope keep")
		expectRecords(t, Options{Envelope: PolicyOmit}, FormatJSON, text, `{"n":1} {"n":2}`)
		expectRecords(t, Options{Envelope: PolicyKeep, OrderingField: "n"}, FormatJSON, text,
			strings.Replace(document, "LIST", `{"n":1}`, 1)+" "+strings.Replace(document, "LIST", `{"n":2}`, 1))
	}
}

func TestInheritedContextHasNoRepetition(t *testing.T) {
	expectRecords(t, Options{}, FormatJSON, `{"@context":["a","b"],"events":[{"@context":"a"}]}`, `{"@context":["b","a"]}`)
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
			"a,b\n1,M\xfcller":         "line 2: text has a NUL byte or is not UTF-8",
			"a,b\n1,\"2":               "line 2",
			strings.Repeat(",", 1<<19): "line 1 has 524288 bytes",
			"a,b\n1,2,3":               "has a value in column 3",
			"a,b\n":                    "no records",
		},
		FormatJSON: {
			"[\n1,\n]":      "line 3: invalid JSON",
			"{}\n{}":        "expected one JSON document",
			`{"rows": [1]}`: "not an array",
			"[]":            "no records",
			`[1, "` + strings.Repeat("a", 1<<16) + `"]`: "element 2: size exceeds",
		},
		FormatDocument: {strings.Repeat("a", 16<<20+1): "--split posts its rows"},
	} {
		for text, expected := range errorsByText {
			expectError(t, Options{}, format, text, expected)
		}
	}
}
