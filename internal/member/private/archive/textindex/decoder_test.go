package textindex

import (
	"testing"

	"golang.org/x/text/encoding/charmap"

	"meridian.example/meridian/internal/must"
)

func TestWindows1252ThatIsAlsoUTF8IsFound(t *testing.T) {
	for query, document := range map[string]string{
		"Weiß": "„Gebrüder Weiß“", "Nestlé": "AT NESTLÉ’S RISK", "endommagé": "«\u00a0endommagé\u00a0»", "scelle": "SCELLÉ\u00a0: 4711", "výška": "VÝŠKA", "Voss": "Voß’ Lager",
		"Umeå": "UMEÅ’S", "Malmö": "„MALMÖ“", "Luleå": "“LULEÅ”", "Tromsø": "TROMSØ’S", "Bodø": "«BODØ»", "Bogotá": "“BOGOTÁ”", "Mänttä": "MÄNTTÄ–KOTKA",
		"Perú": "PERÚ…", "Paraná": "PARANÁ—SANTOS", "Città": "CITTÀ\u00a0: ROMA", "Maceió": "‘MACEIÓ’", "Sjö": "Sjö”\u00a0AB", "café": "«un café…»", "Piteå": "‘PITEÅ’",
		"Umeå Vaasa": "UMEÅ–VAASA", "Maracanã": "“MARACANÃ”",
	} {
		if !NewMatcher(query).Matches(must.Get(charmap.Windows1252.NewEncoder().Bytes([]byte(document)))) {
			t.Errorf("%q does not find %q in Windows-1252", query, document)
		}
	}
	for query, document := range map[string]string{
		"Malma": "MALMÖ", "KOA": "KOŠICE", "d": "Одесса", "ESI": "GALAȚI", "16A": "\xff 16°C",
		"CA": "CŒUR", "SA": "Sœur", "KLAIPA": "KLAIPĖDA", "MALMA": "\xff MALMÖ", "MSCA": "\xff MSC\u00a0ANNA", "Maerska": "Maersk兄弟", "Cafea": "\xff Cafe—Bar",
	} {
		if NewMatcher(query).Matches([]byte(document)) {
			t.Errorf("%q finds %q in UTF-8", query, document)
		}
	}
}
