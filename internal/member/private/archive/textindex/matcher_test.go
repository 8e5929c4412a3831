package textindex

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
)

// spellings maps a query to documents. The expected matches are enclosed in « and ».
var spellings = map[string][]string{
	"TSTU4100237": {
		"«TSTU 410023-7»", "Container «tstu 410023 7», «TSTU4100237» and «TSTU-410.023/7».", "«TSTU 410 023 [7»]", "«TSTU\u00a0410023\u20137»",
		"N7*«TSTU*4100237»*21450~", `"«TSTU","410023","7»"`, "«TSTU      4100237»  22G1", "«TSTU\r\n4100237»", "«ＴＳＴＵ４１００２３７»", "«TSTU\u200b4100237»",
		"«TSTU ٤١٠٠٢٣٧»", "<id>«TSTU&#160;410023&#x2d;7»</id>", `{"id":"«TSTU 410023\/7»"}`, "😀 «TSTU4100237»22G1",
		"TSTU410023 75 kg", "TSTU 410023-8", `"TSTU"},{"4100237"`,
	},
	"TSTU 410023 7": {
		"ST*315*0002~B4***VD*20270105*0930*NLRTM*«TSTU*410023»*L*45G1*NLRTM*UN*7~N9*BM*BL7700~", "N7*«TSTU*410023»*21000*G*******CN****4000***7****45G1~",
		"ST|322\nN7||«TSTU410023»||||||||||||||||7\n", "W2*«TSTU*410023»**CN*L********7~", "IC*«TSTU*410023»*3000*7~",
		"N7*TSTU*410023*21000*7*******CN****4000***8~", "N7*TSTU*410023*21000*7~", "B4***VD****TSTU*410023*L~N9*A*B*7~", "N7*TSTU*4100231****************7~",
	},
	// The check digits of these are valid, so they find a segment that states none.
	"TSTU4100238":   {"N7*«TSTU*410023»~", "N9*EQ*«TSTU410023»~", "EQD+CN+«TSTU410023»+22G1'", "N7*TSTU*410023****************7~", "N7*XTSTU*410023~", "N7*TSTU*410023.5~", "TSTU 410023"},
	"CSQU3054383":   {"N7*«CSQU*305438»*21000~", "N7*CSQU*305439~"},
	"MAEU0012348":   {"N7*«MAEU*1234»****************8~", "N7*«MAEU*001234»****************8~", "N7*MAEU*0001234****************8~"},
	"TSTU 410023-7": {"EQD+CN+«TSTU4100237»+22G1'", "TSTU4100236"},
	"TSTU 410023":   {"«TSTU410023»7"},
	"00237":         {"TSTU 41«0023-7»", "10023,7"},
	"BK100234":      {"«BK-100 234»", "BK10023;4", "BK1002\n34"},
	"Müller":        {"«MUELLER», «Muller», «MÜLLER», «Mu\u0308ller», «M&uuml;ller»", "Miller"},
	"Mueller":       {"«Müller» «Mu\u0308ller» «M\\u00fcller»", "Muller"},
	"Kühne + Nagel": {"NAD+FW+«KUEHNE ?+ NAGEL»'", "«Kuehne+Nagel»", "«KUHNE &amp; NAGEL»"},
	"moller maersk": {"A.P. «Møller - Mærsk» A/S"},
	"sao tome":      {"«São Tomé»", "«Sa\u0303o Tome\u0301»"},
	"Lodz":          {"«ŁÓDŹ»"},
	"Da Nang":       {"«Đà Nẵng»", "«DANANG»"},
	"OBrien":        {"«O’Brien»"},
	"insert":        {"cabin sertao"},
	"-18":           {"«-18» C", "18 C"},
	" member-1 ":    {"«member-1»", "a member-10 ", "nonmember-1 "},
	`"kg":12.500`:   {`{«"kg":12.500»}`, `{"kg":12500}`},
	"부산":            {"«부산»ㆍ인천"},
	"부사":            {"부산"},

	"Kühne Nagel Göteborg": {"NAD+CN+++«KUEHNE NAGEL GOTEBORG»'", "«KUHNE+NAGEL, GOETEBORG»"},
	"Søren Müller":         {"«SOREN MUELLER»", "«Soeren Muller»", "«Sören Mueller»"},
	"Buehler Goteborg":     {"«Bühler Göteborg»", "Buhler Göteborg", "Bühler Goeteborg"},
	"Bøe":                  {"«BOE», «BOEE», «Böe»", "BO"},
	"Malmö":                {"«MALMOE»", "«MALMO» E 5"},
	"Ålesund Tromsø":       {"«AALESUND TROMSO»", "«ALESUND-TROMSOE»"},
	"Eller":                {"Müller"},
	"Nuku'alofa":           {"«Nuku\u02bbalofa»", "«NUKUALOFA»", "«Nuku‘alofa»"},
	"D\u02bcOr":            {"«D'Or», «d’or», «D´OR»"},
	"12500 kg":             {"«12 500 kg»", "«12500KG»", "1250.0 kg", "12.500 kg", "1250,0 kg", "0.12500kg", "-12500kg"},
	"gross weight 12500":   {"«Gross weight: 12500»", "gross weight 1250,0", "gross weight -12500", "gross weight .12500"},
	"1250.0 kg":            {"«1250,0 KG»", "12500 kg", "125.00 kg", "1250 0 kg"},
	"1.250 kg":             {"«1.250kg»", "1,250 kg"},
	"-18.5 degC":           {"«\u221218.5 degC»", "-«18,5degC»", `"18.5 degC"`, "+18.5 degC"},
	"+18.5 degC":           {"-18.5 degC"},
	"TSTU4100237 22G1":     {"«TSTU4100237,22G1»,NLRTM", "«TSTU 410023.7 22G1»", "«TSTU,410023,7;22G1»"},
	"1,250.50 USD":         {"«1250.50 USD»", "125050 USD"},
	"refund 500":           {"«refund $500»", "refund -$500", "refund -€500"},
	"84713000":             {"HS «8471.30.00»", "847130.00"},
	"HS 847130":            {"«HS 8471.30»", "«HS: 8471 30»", "«hs 847130»00", "HS 847.130", "HS 84713.0"},
	"HS code 8471.30":      {"«HS-Code 847130»", "«HS code: 8471,30»"},
	"tariff 125000 EUR":    {"tariff 1250.00 EUR"},
	"HSN 847131":           {"«HSN 8471.31»"},
	"months 847130":        {"months 8471.30"},
	"847130":               {"HS «8471.30»", `{"hsCode":"«8471.30»"}`, "H.S. Code: «8471.30»", "Tariff No. «8471.30»", "USD 8471.30", "months 8471.30", "HS 18471.30", "HS 8471.305"},
	"8471.30":              {"HS «847130»", "HS «8471,30»", "USD 847130"},
	"345075":               {"Freight,HS,3450.75,EUR", "paid to H.S. 3450.75 EUR", "delay 12 HS, 3450.75 USD", "HS code: - ; $3450.75", "HS $3450.75", "HS|3450.75", "HS 3450.75 kg, dry", "HS code: - 3450.75€"},
	"610910":               {"HS «6109.10» T-shirts", "HS «6109.10» USD 950", "HS «6109.10» $950", "<hs_code>«6109.10»</hs_code>", "HS (No.) = «6109.10»", "HS «6109.10» european"},
	"8471.30 EUR":          {"HS 847130 EUR 950"},
	"227-114C":             {"voyage «227114C»", "«227 114C»", "«227/114C»", "227.114C"},
	"114/227F":             {"«114227F»"},
	"18-22C":               {"«18 - 22 C»", "1822C", "18.22C"},
	"80-100C":              {"80.100C", "80,100C"},
	"027014C":              {"voyage «027-014C»"},
	"127-014C":             {"«127014C»"},
	"BK 100234-7":          {"«BK100234 7»", "BK100234 75 kg"},
	"\u0301":               {"e\u0301"},

	"TSTU 410027-9":  {"«TSTU 410027-9»22G1"},
	"1250,50 EUR":    {"«1.250,50 EUR»", "12.50,50 EUR", "1.25050 EUR"},
	"24.500,00 kg":   {"«24500,00 kg»", "«24 500.00 kg»", "2450000 kg"},
	"net 12500":      {"net 12.500,22G1", "net 12.500,50", "net 12 500,5"},
	"net 1250000,5":  {"«net 1.250.000,5»", "net 1250.000,5"},
	"net 250,5":      {"net .250,5"},
	"TEMP+18C":       {"«TEMP 18 C»", "TEMP-18C"},
	"TEMP-18C":       {"«TEMP -18 C»", "TEMP+18C", "TEMP +18C"},
	"BK-100234":      {"RFF+«BK+100234»'"},
	"-EUR 1250.00":   {"-«EUR1250,00»", "«EUR -1250.00»", "paid EUR 1250.00", "freight-EUR1250.00"},
	"refund EUR 500": {"«refund-EUR 500»", "«refund - EUR 500»", "refund -EUR 500"},
	"28 degC":        {"«28degC»", "2-8 degC", "2 \u2013 8 degC", "2~8 degC"},
	"2-8 degC":       {"«2 - 8degC»", "28 degC"},
	"12 tons":        {"1/2 tons"},
	"2027-01-09T":    {"«20270109T»1015"},
	"BK1002347C":     {"«BK 100234-7 C»"},
	"Suez 1250000":   {"«Suez 1.250.000»", "Suez 12500.00"},
	"Suez 12500.00":  {"«Suez 12,500.00»", "Suez 1250000"},

	`"temperature":-18`:     {"{\n  «\"temperature\": -18»\n}", "«\"temperature\"\t:\r\n-18»", `"temperature": 18`, `"temperature": - 18`, `"temperature": -1 8`, `"tempera ture":-18`},
	`"port": "Malmö", "kg"`: {`{«"port":"MALMOE","kg"»:5}`, "«\"port\": \"Malmo\",\n    \"kg\"»", `"port":"Malmo e","kg"`, `"port";"Malmö";"kg"`},
	`"kg":[1,5]`:            {"«\"kg\": [\n 1,\n 5\n]»", `"kg":[15]`},
	"kg=12,500":             {"«kg = 12,500»", "kg=12, 500 cartons"},
	"<a><b>x y</b>":         {"«<a>\n  <b>x\n y</b>»", "<a><b>xy</b>"},
	"RETURN = -11":          {"«RETURN    = -11»", "«RETURN=-11»", "RETURN = 11"},
	`A1    12" pipe`:        {"«A1\t12\" pipe»", `A112" pipe`},
	" kg=5 ":                {"x\t«kg = 5»\n", "a «kg = 5»", "-kg = 5", "kg = 5.5", "kg = 50"},
	"gate 4":                {"«gate\r\n\r\n\r\n4»"},
	"B 5":                   {"«B\t5»", "B5", "B -5"},
	" \t":                   {"gate"},
	`EQD\x1dCN\u001d4`:      {"«EQD\x1dCN\x1d4»", `«EQD\x1dCN\u001d4»`},
	`broken\r\nat`:          {"«broken\r\nat»", `«broken\r\nat»`, "broken\r\ngate"},
	`\tom`:                  {`CORP«\tom»`, "seal omitted"},
}

// encodeDocument converts a document of spellings with encode.
func encodeDocument(marked, prefix string, encode func(string) (string, error)) (document []byte, matches []Range) {
	document = []byte(prefix)
	for index, part := range strings.Split(strings.ReplaceAll(marked, "»", "«"), "«") {
		start := len(document)
		document = append(document, must.Get(encode(part))...)
		if index%2 == 1 {
			matches = append(matches, Range{start, len(document)})
		}
	}
	return document, matches
}

func TestSpellingsAreFoundInEveryEncoding(t *testing.T) {
	segment := Segment{File: must.Get(memfs.New(1).OpenOrCreate("text"))}
	builder := segment.NewBuilder()
	var indexedQueries []string
	for prefix, encode := range map[string]func(string) (string, error){
		"":             unicode.UTF8.NewEncoder().String,
		"\xef\xbb\xbf": unicode.UTF8.NewEncoder().String,
		"\xff\xfe":     unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String,
		"\xfe\xff":     unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String,
	} {
		for query, documents := range spellings {
			for _, marked := range documents {
				document, expected := encodeDocument(marked, prefix, encode)
				matcher := NewMatcher(query)
				if actual := matcher.FindMatches(document, 10); !slices.Equal(actual, expected) || matcher.Matches(document) != (expected != nil) {
					t.Errorf("%q after prefix %q contains %q at %v, expected %v", marked, prefix, query, actual, expected)
				}
				if expected != nil && builder.AddDocument(document) {
					indexedQueries = append(indexedQueries, query)
				}
			}
		}
	}
	must.Succeed(builder.WriteSegment())
	for index, query := range indexedQueries {
		if !must.Get(segment.FindCandidates(NewMatcher(query))).Contains(index) {
			t.Errorf("a document that contains %q is no candidate", query)
		}
	}
}

func BenchmarkMatches(b *testing.B) {
	event := string(sealtest.GenerateEvent(1))
	for name, document := range map[string]string{
		"ascii": event, "umlaut": event + "Müller", "escaped": strings.ReplaceAll(event, `"`, `\"`), "chinese": strings.Repeat("上海洋山港", len(event)/15),
		"binary": string(generateBinaryDocument()),
	} {
		b.Run(name, func(b *testing.B) {
			matcher, body := NewMatcher("TSTU4100237"), []byte(document)
			for b.Loop() {
				matcher.Matches(body)
			}
		})
	}
}

func TestContainerNumberSpellingsMatchTheSameDocuments(t *testing.T) {
	queries := []string{
		"TSTU4100237", "TSTU 410023-7", "tstu 410023 7", "TSTU410023 7", "TSTU 410 023 [7]", "TSTU-410.023/7", "TSTU 410023.7", "TSTU,410023,7", "TSTU*4100237", " TSTU4100237\n",
	}
	documents := map[string]bool{
		"D20270109TSTU410023745G1NLRTM024500": true, "TSTU4100237,5": true, "TSTU 410023-7,5": true, "TSTU,410023,7,5": true, "TSTU 410023 7.": true,
		"TSTU 410023 7,22G1": true, "TSTU 410023 7,21500": true, "TSTU 410023 7,21.5": true, "TSTU 410023 7,40HC,NLRTM": true,
		"TSTU 410023 7,40HC\r\n": true, "BK1,TSTU 410023 7,9 Jan 2027,NLRTM": true, "TSTU 410023 7,12 pallets,NLRTM": true,
		`TSTU 410023 7,40,"Acme, Inc"`: true, "TSTU 410023 7,21": true, "TSTU 410023 7,950 kg,NLRTM": true,
		"TSTU 410023 7,950 kg": true, "BK1,TSTU 410023 7,21 t\r\n": true, "TSTU 410023-722G1": true, "TSTU 410023 745R1NLRTM": true, "TSTU 410023 740HC": true,
		"TSTU410023 720kg": false, "TSTU410023 740m3": false,
		"TSTU410023 75 kg": false, "TSTU410023 7.5 t": false, "TSTU410023 7,5 t": false, "TSTU410023;7,5t": false, "TSTU410023,7.5": false, "TSTU410023 -7 degC": false,
	}
	for _, query := range queries {
		documents[query] = true
	}
	for _, query := range queries {
		for document, expected := range documents {
			expected = expected || strings.Contains(document, query) // Every literal part of a document matches.
			if actual := NewMatcher(query).Matches([]byte(document)); actual != expected {
				t.Errorf("%q contains %q: %t, expected %t", document, query, actual, expected)
			}
		}
	}
}
