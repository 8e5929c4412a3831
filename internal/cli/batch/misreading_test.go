package batch

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestSecondPlausibleDelimiterIsRefused(t *testing.T) {
	const text = "id~weight, t~remark\nA1~21,5~dented\nA2~18,2\nA3~19,7~wet\n"
	for _, delimiter := range ";\t|" {
		text := strings.ReplaceAll(text, "~", string(delimiter))
		expectError(t, Options{CSV: CSVOptions{ShouldPadRows: true}}, FormatCSV, text, "--delimiter")
		expectRecords(t, Options{CSV: CSVOptions{Delimiter: delimiter, ShouldPadRows: true}}, FormatCSV, text,
			`{"id":"A1","weight, t":"21,5","remark":"dented"} {"id":"A2","weight, t":"18,2","remark":""} {"id":"A3","weight, t":"19,7","remark":"wet"}`)
	}
	expectRecords(t, Options{}, FormatCSV, "id,tags\nA1,x|y\nA2,x;y", `{"id":"A1","tags":"x|y"} {"id":"A2","tags":"x;y"}`)
}

// encodeTextRows returns the records of rows under the header id~note~kg, with quotes as text.
func encodeTextRows(rows string) string {
	var records []string
	for row := range strings.FieldsFuncSeq(rows, func(character rune) bool { return character == '\n' }) {
		cells := append(strings.Split(row, "~"), "")
		records = append(records, fmt.Sprintf(`{"id":%q,"note":%q,"kg":%q}`, cells[0], cells[1], cells[2]))
	}
	return strings.Join(records, " ")
}

func TestQuotesThatMayBeTextAreRefused(t *testing.T) {
	for _, rows := range []string{
		"A2~\"~200\nA3~\"~350",
		"A2~x~\"\nA3~y~\"",
		"A2~\"~200\nA3~y~\"",
		"A2~x~\"\nA3~\"~350",
		"\"~x~200\n\"~y~350",
		"A2~\"~\"",
		"A2~\"Big~200\nA3~y~300\n\nA4~40\"~350",
		"A2~\"Big\nA3~y~300\nA4~40\"",
		"Acme~\"Big~200\nBolt~40\"~350",
		"A2~\"~200",
		"1002~\"Big\n1003~y\n1004~6\"",
		"Acme~x~\"urgent\nDelta~y~3\nBolt~6\"~",
		"Acme~\"pipe~4\nBolt~pipe~6\"",
	} {
		rows = "A1~Acme~100\n" + rows + "\nA9~Bolt~400\n"
		for _, delimiter := range csvDelimiters {
			text, options := strings.ReplaceAll("id~note~kg\n"+rows, "~", string(delimiter)), Options{CSV: CSVOptions{ShouldPadRows: true}}
			expectError(t, options, FormatCSV, text, "--quotes text")
			expectError(t, options, FormatCSV, text, "line 3")
			options.CSV.Quotes, options.CSV.HeaderLine, options.CSV.SummaryRows = QuotesText, new(1), PolicyKeep
			expectRecords(t, options, FormatCSV, text, encodeTextRows(rows))
		}
	}
	const address = "id,note,kg\nA1,\"Acme, Inc\nSpringfield, IL\",100"
	expectError(t, Options{}, FormatCSV, address, "--quotes enclose")
	expectRecords(t, Options{CSV: CSVOptions{Quotes: QuotesEnclose}}, FormatCSV, address, `{"id":"A1","note":"Acme, Inc\nSpringfield, IL","kg":"100"}`)
	expectError(t, Options{}, FormatCSV, "id,note,kg\nA1,x,1\nA2,marked \"wet, torn\"", "line 3")
}

func TestQuotesWithOneReadingNeedNoFlag(t *testing.T) {
	const rows = "A1~40\" reefer~100\nA2~9'6\"~8\"\nA3~marked \"wet\"~300\nA4~\"Nord Star\" voyage~400\n"
	for _, delimiter := range csvDelimiters {
		expectRecords(t, Options{}, FormatCSV, strings.ReplaceAll("id~note~kg\n"+rows, "~", string(delimiter)), encodeTextRows(rows))
	}
	expectRecords(t, Options{}, FormatCSV, "id,note,kg\nA1, \"Acme, Inc\n1 Main St, Springfield, IL\nUSA\" ,100", `{"id":"A1","note":"Acme, Inc\n1 Main St, Springfield, IL\nUSA","kg":"100"}`)
	expectRecords(t, Options{}, FormatCSV, strings.Repeat("\ufeff\"id\",\"kg\"\r\n\"A1\",\"5\"\r\n", 2), `{"id":"A1","kg":"5"} {"id":"A1","kg":"5"}`)
}

func TestLineBreakInAHeaderCellEndsNoRow(t *testing.T) {
	expectRecords(t, Options{}, FormatCSV, "id,\"gross\rkg\",note\r\nA1,5,\"dent\r\ndoor\"\r\n", `{"id":"A1","gross\rkg":"5","note":"dent\ndoor"}`)
	expectRecords(t, Options{}, FormatCSV, "id,\"gross\nkg\",note\rA1,5,\"dent\r\ndoor\"\r", `{"id":"A1","gross\nkg":"5","note":"dent\ndoor"}`)
}

func TestAppendedTableWithOtherColumnsIsRefused(t *testing.T) {
	table := "container,gross,tare\n" + strings.Repeat("TSTU1000001,21000,2200\n", 250)
	for _, header := range []string{"Container,Tare,Gross", "Container No.,Tare kg,Gross kg", "Behälter,Tara,Brutto", "container,volume m3,GROSS", "ISO6346,tare,gross"} {
		expectError(t, Options{CSV: CSVOptions{SummaryRows: PolicyOmit}}, FormatCSV, table+header+"\nTSTU1000002,2250,19000", "header of another table")
	}
	const respelled = "id,gross kg\nA1,5\nID,Gross_kg\nA2,6"
	expectError(t, Options{CSV: CSVOptions{HeaderLine: new(1)}}, FormatCSV, respelled, "--summary-rows omit")
	expectRecords(t, Options{CSV: CSVOptions{HeaderLine: new(1), SummaryRows: PolicyOmit}}, FormatCSV, respelled, `{"id":"A1","gross kg":"5"} {"id":"A2","gross kg":"6"}`)
	testutil.RequireEqual(t, "records", len(must.Get(buildSubmissions(Options{}, FormatCSV, table+"TSTU1000002,unknown,n/a"))), 251)
}

func TestRowCountIsNotARecord(t *testing.T) {
	for _, footer := range []string{"2 containers,,", "(2 rows)", "2,,", "Count,2,", "2,containers,", "TRL,000002,", "Rows:,2,complete", "No. of records,2,", "Rows:,3,",
		"2 rows exported,2027-01-09,", "2 containers,,end of report"} {
		text := "id,note,kg\nA1,x,100\nA2,y,200\n" + footer
		expectError(t, Options{}, FormatCSV, text, "--summary-rows omit")
		expectRecords(t, Options{CSV: CSVOptions{SummaryRows: PolicyOmit}}, FormatCSV, text, encodeTextRows("A1~x~100\nA2~y~200"))
	}
	expectError(t, Options{CSV: CSVOptions{Delimiter: ','}}, FormatCSV, "id\nA1\nA2\n(2 rows)", "--summary-rows omit")
	expectRecords(t, Options{}, FormatCSV, "line,ships\nNord,5\nSued,7\nMSX,2", `{"line":"Nord","ships":"5"} {"line":"Sued","ships":"7"} {"line":"MSX","ships":"2"}`)
}

func TestUnusualRecordsAreNeitherRefusedNorOmitted(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"ref,port,pallets,note\nBK1001,NLRTM,5,\nBK1002,DEHAM,4,\nBK1003A,BEANR,2,":        3,
		"booking,container,seal,kg\nBK-1001,TSTU4100237,S12345,1200\nBK-1002,TBA,pending,": 2,
		"ref,shipper,consignee,payer,notify\nA-1,Acme,Bolt,Shipper,Consignee":              1,
		"carrier,port,pallets,note\nNord,NLRTM,5,\nSued,DEHAM,4,\nOst Line,BEANR,2,":       3,
		"id,name,kg,\nA1,\"Acme, Inc\",100\nA2,Bolt,200":                                   2,
		"container,goods,size\nTSTU4100242,pipe ½\",3/4\"":                                 1,
	} {
		submissions, err := buildSubmissions(Options{}, FormatCSV, text)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, text, len(submissions), expectedCount)
	}
}

func TestPaddedOrReplacedHeaderStillShowsMisreadRows(t *testing.T) {
	for _, padding := range []struct{ header, row string }{{",", ","}, {",,", ",,"}, {"", ","}} {
		expectError(t, Options{}, FormatCSV, "id,port,line,kg"+padding.header+"\nA1,NLRTM,Nord,1200"+padding.row+"\nA2,\",\",1300"+padding.row, "--quotes text")
	}
	expectError(t, Options{CSV: CSVOptions{HeaderLine: new(1), Columns: []string{"origin", "destination", "weight"}}}, FormatCSV,
		"from,to,kg\nNLRTM,DEHAM,1200\nto,from,kg\nBEANR,NLRTM,4", "header of another table")
}

func TestInvalidUTF16IsRefused(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		text := must.Get(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("id,kg\nA1\ufffd😀,18250"))
		expectRecords(t, Options{}, FormatCSV, text, "{\"id\":\"A1\ufffd😀\",\"kg\":\"18250\"}")
		for _, damaged := range []string{text[:len(text)-1], text + "\xd8\xd8", text + "\xdc\xdc" + text[2:]} {
			expectError(t, Options{}, FormatCSV, damaged, "line 2: the UTF-16 text is cut short")
		}
	}
}

func measureAllocatedSize(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestSplittingAllocatesInProportionToItsInput(t *testing.T) {
	longRow := "id,kg\n" + strings.Repeat(strings.Repeat(",", 1000)+"\"\n\"", 4000)
	contexts := `{"@context":[` + strings.Repeat(`"a",`, 2000) + `"a"],"events":[` + strings.Repeat("{},", 2000) + "{}]}"
	for name, size := range map[string]uint64{
		"one row of 4 MB":   measureAllocatedSize(func() { expectError(t, Options{CSV: CSVOptions{Delimiter: ','}}, FormatCSV, longRow, "line 2") }),
		"repeated contexts": measureAllocatedSize(func() { must.Get(buildSubmissions(Options{}, FormatJSON, contexts)) }),
	} {
		if size > 100<<20 {
			t.Errorf("%s: %d MiB were allocated, expected at most 100", name, size>>20)
		}
	}
}

func TestFirstRowOfPlaceholdersOrCodesIsRefused(t *testing.T) {
	const rows = "\nTSTU1000001,DEHAM,18500\nTSTU1000002,BEANR,9000"
	for _, first := range []string{"TBN,NLRTM,unknown", "TBA,NLRTM,N/A", "Spare,NLRTM,light", "to be advised,Rotterdam,-", "tbn,tba,tbd"} {
		expectError(t, Options{}, FormatCSV, first+rows, "may be a record")
		for expectedCount, options := range map[int]CSVOptions{2: {HeaderLine: new(1)}, 3: {HeaderLine: new(0), RecordLines: []int{1}, Columns: []string{"id", "port", "kg"}}} {
			testutil.RequireEqual(t, first, len(must.Get(buildSubmissions(Options{CSV: options}, FormatCSV, first+rows))), expectedCount)
		}
	}
	for _, header := range []string{"Container,POL,kg", "CONTAINER,PLACE,GROSS", "Container,Port,Pending", "Container,LOCODE,Weight"} {
		testutil.RequireEqual(t, header, len(must.Get(buildSubmissions(Options{}, FormatCSV, header+rows))), 2)
	}
}

// The same bytes are also a table with the columns Spare, Rotterdam and light.
func TestKnownIssueFirstRowOfWordsIsTakenForAHeader(t *testing.T) {
	errFirstRowLost := errors.New("the first record became the header")
	submissions, err := buildSubmissions(Options{}, FormatCSV, "Spare,Rotterdam,light\nTSTU1000001,Hamburg,18500\nTSTU1000002,Antwerp,9000")
	var result error
	if err == nil && len(submissions) == 2 {
		result = errFirstRowLost
	}
	testutil.ExpectFailure(t, errFirstRowLost, result)
}

func TestUnquotedDelimiterBeforeAnEmptyLastCellIsRefused(t *testing.T) {
	const header, regular, shifted = "id,kg,port,note\n", "A1,870,DEHAM,\n", "A2,12,500,NOOSL,\n"
	expectError(t, Options{}, FormatCSV, header+regular+shifted, `line 3 "A2 | 12 | 500 | NOOSL" has 5 cells`)
	expectError(t, Options{}, FormatCSV, header+shifted+regular, `line 2 "A2 | 12 | 500 | NOOSL" has 5 cells`)
	expectError(t, Options{}, FormatCSV, strings.ReplaceAll(header+regular+shifted, "\n", ",,\n"), "has 7 cells")
	expectError(t, Options{}, FormatCSV, "id,kg,port,note,\n"+regular+shifted, "has 5 cells")
	const expected = `{"id":"A1","kg":"5"} {"id":"A2","kg":"6"}`
	expectRecords(t, Options{}, FormatCSV, "id,kg,\nA1,5,\nA2,6,", expected)
	expectRecords(t, Options{CSV: CSVOptions{HasTrailingDelimiters: true}}, FormatCSV, "id,kg\nA1,5\nA2,6,", expected)
	expectError(t, Options{CSV: CSVOptions{ShouldPadRows: true}}, FormatCSV, "id,port,note\nA1,Hamburg,ok\nA2,Rotterdam,NL,", "has 4 cells")
}

func TestSurplusCellAfterASplitValueIsRefused(t *testing.T) {
	for _, text := range []string{
		"id,kg,note\nA1,12,500,", "id,price,note\r\nA1,EUR 12,50,\r\nA2,$7,25,\r\n", "id,shipper,note\nA1,Acme, Inc,\nA2,Bolt, Ltd,", "id;goods;note\nA1;nuts; bolts;",
		"id,kg,port,note,\nA2,12,500,,\nA1,870,,", "id,kg,port,note,\nA2,12,500,,,\nA1,870,,,", "id,volume,note\nA1,12,500 m3,", "id,price,note\nA1,USD12,500,",
		"id,shipper,note\nA1,Acme,Inc,", "id,shipper,note,kg,\nA1,Acme,Inc,,\nA2,Bolt,,", "id,driver,note\nA1,Smith,John,\nA2,Meyer,Eva,", "id,kg,note\nA1,12,500,\nA2,7,5 t net,",
		"id;seals;note\nA1;4711;4712;", "id|tags|note\nA1|wet|torn|", "id\tgoods\tnote\n\"A1\"\t40\" pipe\tsteel\t",
	} {
		expectError(t, Options{}, FormatCSV, text, "line 2")
		expectError(t, Options{CSV: CSVOptions{ShouldPadRows: true}}, FormatCSV, text, "--trailing-delimiters")
		must.Get(buildSubmissions(Options{CSV: CSVOptions{HasTrailingDelimiters: true}}, FormatCSV, text))
	}
	expectError(t, Options{CSV: CSVOptions{ShouldPadRows: true}}, FormatCSV, "id,kg,note\nA1,870\nA2,12,500,", "line 3")
	for _, text := range []string{
		"id,count,kg,\nA1,12,500,", "id,count,kg\nA1,12,500,\nA2,,7,", "id,shipper,kg\nA1,\"Acme, Inc\",5,", "id, shipper, kg, \nA1, Acme, 5, ",
		"id;port;kg\r\n\"A1\";\"NLRTM\";500;\r\n",
	} {
		_, err := buildSubmissions(Options{}, FormatCSV, text)
		testutil.RequireSuccess(t, err)
	}
}

func TestRecordLinesDecideSingleRows(t *testing.T) {
	const text = "vessel,eta,berth,teu\nNord Star,2027-01-09,B5,100\nOst Star,2027-01-10,B6,200\nSued Star,TBA,unknown,\n\nRecords,,,40\nTotal,,,340"
	options := Options{CSV: CSVOptions{SummaryRows: PolicyOmit}}
	expectError(t, options, FormatCSV, text, "--record-lines 4")
	options.CSV.RecordLines = []int{6, 4, 4}
	expectRecords(t, options, FormatCSV, text, `{"vessel":"Nord Star","eta":"2027-01-09","berth":"B5","teu":"100"} {"vessel":"Ost Star","eta":"2027-01-10","berth":"B6","teu":"200"} `+
		`{"vessel":"Sued Star","eta":"TBA","berth":"unknown","teu":""} {"vessel":"Records","eta":"","berth":"","teu":"40"}`)
	expectRecords(t, Options{CSV: CSVOptions{SummaryRows: PolicyOmit, RecordLines: []int{4}}}, FormatCSV, "id,kg\nA1,5\nA2,6\n,7\n,18",
		`{"id":"A1","kg":"5"} {"id":"A2","kg":"6"} {"id":"","kg":"7"}`)
	for _, lineNumber := range []int{-1, 1, 5, 8} {
		options.CSV.RecordLines = []int{4, lineNumber}
		expectError(t, options, FormatCSV, text, fmt.Sprint("--record-lines has ", lineNumber))
	}
}

func TestReportFooterIsNotARecord(t *testing.T) {
	const table = "id,note,kg\nA1,x,100\nA2,y,200\n"
	for _, footer := range []string{
		"Printed 2027-01-09 08:00,,Page 1 of 1", "Average,,150", "Generated on,09/01/2027,", "Prepared by:,J. Jansen,", "Max.,,200", "Vessel:,Nord Star,", "Page 1 of 1,2027-01-09,", "Durchschnitt,,150",
	} {
		expectError(t, Options{}, FormatCSV, table+footer, "--summary-rows omit")
		expectRecords(t, Options{CSV: CSVOptions{SummaryRows: PolicyOmit}}, FormatCSV, table+footer, encodeTextRows("A1~x~100\nA2~y~200"))
	}
	for _, record := range []string{"Printed circuit boards,,150", "Max Bolt,,150", "MAX-4711,,150", "Created,at the gate,150", "Exported,2027-01-09 10:00,", "Max,3,1500"} {
		testutil.RequireEqual(t, record, len(must.Get(buildSubmissions(Options{}, FormatCSV, table+record))), 3)
	}
	testutil.RequireEqual(t, "records from the first row on", len(must.Get(buildSubmissions(Options{}, FormatCSV, "id,note,kg\nCreated by,,100\nA2,y,200\nA3,z,300"))), 3)
}

// Keskiarvo is Finnish for average. The same bytes are also a record with that ID.
func TestKnownIssueFooterWithAnUnknownLabelIsPosted(t *testing.T) {
	errFooterPosted := errors.New("a footer became a record")
	var result error
	if submissions, err := buildSubmissions(Options{}, FormatCSV, "id,note,kg\nA1,x,100\nA2,y,200\nKeskiarvo,,150"); err == nil && len(submissions) == 3 {
		result = errFooterPosted
	}
	testutil.ExpectFailure(t, errFooterPosted, result)
}
