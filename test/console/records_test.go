package console_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func selectRow(id ledger.Hash) string { return fmt.Sprintf(`#records [data-id="%s"]`, id) }

// expectStableRows fails if action moves a button of the record list.
func (f *fixture) expectStableRows(action func()) {
	f.Helper()
	getPositions := chromedp.Evaluate[string](`[...document.querySelectorAll("#records button")].map((e) => [e.closest("li").dataset.id, e.offsetLeft, e.offsetTop]).join(" ")`)
	expected := runAction(f.tab, getPositions)
	action()
	if positions := runAction(f.tab, getPositions); positions != expected || expected == "" {
		f.Errorf("button positions are %q, expected %q", positions, expected)
	}
}

// expectDisclosure downloads and verifies a disclosure. Each of expected is "AUTHOR: BODY".
func (f *fixture) expectDisclosure(selector string, expected ...string) {
	f.Helper()
	var disclosed []string
	_, err := disclosure.Verify(f.cluster.Genesis, bytes.NewReader(f.downloadFile(selector, "disclosure-*.json")), func(record disclosure.Record) error {
		disclosed = append(disclosed, record.Author+": "+string(record.Body))
		return nil
	})
	testutil.RequireSuccess(f.T, err)
	if !slices.Equal(disclosed, expected) {
		f.Errorf("disclosure has %q, expected %q", disclosed, expected)
	}
}

// The page's clock advances only by the node's waits, so any delay for them would never end.
func testWaitsDelayNoRefresh(f *fixture) {
	f.saveRecords(0, 1, "before the list")
	f.openConsole(1)
	f.runScript(`window.waitedMs = 0; performance.now = () => waitedMs; const fetchUpstream = fetch;
		window.fetch = async (...request) => {
			const response = await fetchUpstream(...request);
			if (request[0].startsWith("v1/inbox")) {
				for (const [, ms] of (response.headers.get("Server-Timing") ?? "").matchAll(/dur=(\d+)/g)) waitedMs += Number(ms);
			}
			return response;
		}`)
	f.openView("inbox")
	f.waitForText("#records", "before the list")
	f.waitForCondition(`waitedMs > 0`)
	f.saveRecords(0, 1, "after the list")
	f.waitForText("#arrival-notice", "1 new record")
}

func testStablePages(f *fixture) {
	bodies := listBodies("pallet ", 40)
	waitForPage := func(newestIndex, oldestIndex int) {
		f.Helper()
		expected := slices.Clone(bodies[oldestIndex : newestIndex+1])
		slices.Reverse(expected)
		f.waitForExactText("#records pre", strings.Join(expected, "|"))
	}
	newest := f.saveRecords(0, 3, bodies[:25]...)
	f.openConsole(3)
	f.openView("inbox")
	waitForPage(24, 15)
	f.expectStableRows(func() {
		f.saveRecords(0, 3, bodies[25:]...)
		f.waitForText("#arrival-notice", "15 new records")
	})
	f.checkLayout("inbox")
	if id := f.downloadReceipt("#records > :first-child").EntryID; id != newest.ID {
		f.Errorf("the first row's receipt is for %s, expected %s", id, newest.ID)
	}
	f.clickElement("#records-older")
	waitForPage(14, 5)
	f.reloadPage()
	waitForPage(14, 5)
	f.waitForExactText("#page-position", ", showing 26 to 35")
	for _, page := range [][2]int{{24, 15}, {34, 25}, {39, 35}} {
		f.clickElement("#records-newer")
		waitForPage(page[0], page[1])
	}
	f.waitForExactText(`#records-toolbar [aria-disabled="false"]`, "Older")
	f.runScript(`history.back()`)
	waitForPage(34, 25)
	f.clickElement("#records-latest")
	waitForPage(39, 30)

	f.openConsole(0)
	f.openView("outbox")
	waitForPage(39, 30)
	f.clickElement("#records-older")
	waitForPage(29, 20)
	f.reloadPage()
	f.clickElement("#records-newer")
	waitForPage(39, 30)
}

func testSearchAndDisclosure(f *fixture) {
	const (
		loaded     = "MSKU9070323 loaded at Rotterdam, seal 4471 intact"
		unrelated  = "TGHU8812340 loaded at Rotterdam"
		discharged = "MSKU9070323 discharged at Jeddah, door dented"
		claimed    = "Claim 88 for MSKU9070323: water damage"
	)
	first := f.saveRecords(0, 1, unrelated, loaded)
	sent := f.saveRecords(1, 2, discharged)
	last := f.saveRecords(2, 1, claimed)
	applyFilter := func(selector, value string, expected ...string) {
		f.Helper()
		f.setValue(selector, value)
		f.clickElement("#search-button")
		f.waitForText("#record-count", fmt.Sprint(len(expected), " matching record"))
		f.waitForExactText("#records pre", strings.Join(expected, "|"))
	}
	formatDate := func(value time.Time, dayOffset int) string {
		return value.UTC().AddDate(0, 0, dayOffset).Format(time.DateOnly)
	}

	f.openConsole(1)
	f.openView("outbox")
	applyFilter("#query", "msku9070323", discharged)
	f.expectDisclosure(selectRow(sent.ID)+" .disclosure", "member-1: "+discharged)
	applyFilter("#counterparty", "member-0")
	applyFilter("#counterparty", "member-2", discharged)

	f.openView("inbox")
	applyFilter("#query", "a&limit=0#?%+")
	applyFilter("#query", " msku9070323 ", claimed, loaded)
	f.expectDisclosure("#search-disclosure", "member-0: "+loaded, "member-2: "+claimed)
	// A filter that is typed but not applied, even a partial date, blocks the disclosure.
	for selector, text := range map[string]string{"#counterparty": "member-2", "#until": "12"} {
		f.proxy.setHandler("/v1/disclosure", func(http.ResponseWriter, *http.Request) { f.Errorf("a disclosure ignored %s", selector) })
		f.typeText(selector, text)
		f.runScript(`document.querySelector("#search-disclosure").click()`)
		f.waitForText(`#search-disclosure[aria-disabled="true"]:not([aria-busy]) + span`, "Choose Search first")
		f.reloadPage()
		f.waitForText("#disclosure-hint", "of 2 matches")
	}
	f.proxy.clearHandlers()
	applyFilter("#since", formatDate(last.Time, 1))
	applyFilter("#since", "", claimed, loaded)
	applyFilter("#until", formatDate(first.Time, -1))
	applyFilter("#until", formatDate(last.Time, 0), claimed, loaded)
	applyFilter("#since", formatDate(first.Time, 0), claimed, loaded)
	applyFilter("#counterparty", "member-0", loaded)
	f.reloadPage()
	f.waitForExactText("#records pre", loaded)
	f.expectTrue(`document.querySelector("#query").value === "msku9070323"`)
	f.expectDisclosure(selectRow(first.ID)+" .disclosure", "member-0: "+loaded)

	f.clickElement("#records pre a")
	f.waitForExactText("#records strong", "From member-0|To member-2|From member-2")
	f.waitForText(selectRow(sent.ID)+" .status", formatTime(sent.Time))
	// A disclosure has only the matches that the user has seen counted.
	f.saveRecords(0, 1, "MSKU9070323 confidential settlement")
	f.waitForText("#arrival-notice", "1 new record")
	f.checkLayout("timeline")
	f.reloadPage()
	f.expectDisclosure("#search-disclosure", "member-0: "+loaded, "member-1: "+discharged, "member-2: "+claimed)
	applyFilter("#counterparty", "member-2", discharged, claimed)
	applyFilter("#direction", "sent", discharged)
	f.expectDisclosure("#search-disclosure", "member-1: "+discharged)
}

func testTextDisplay(f *fixture) {
	const rightToLeft = "وصلت الحاوية MSKU1111111 إلى جدة\u200f!"
	cases := []struct{ body, expected string }{
		{"\x1b" + rightToLeft, `\u001b` + rightToLeft},
		{"UNB+UNOC:3'\r\nNAD+CN+M\xfcller Spedition'\x1c", "UNB+UNOC:3'\n" + `NAD+CN+M\xfcller Spedition'\u001c`},
		{"Müller 港 🚢 \xed\xa0\x80 \xc0\xaf \xf4\x90\x80\x80 \xe6\xb8", `Müller 港 🚢 \xed\xa0\x80 \xc0\xaf \xf4\x90\x80\x80 \xe6\xb8`},
		{"gate\u202e21", `gate\u202e21`},
		{"\xff\x00", "Binary data, 2 bytes"},
	}
	var bodies, expected []string
	for _, testCase := range cases {
		bodies, expected = append(bodies, testCase.body), append(expected, testCase.expected)
	}
	f.saveRecords(3, 2, bodies...)
	f.openConsole(2)
	f.runScript(`location.hash = "timeline?counterparty=member-3"`)
	f.waitForExactText("#records pre", strings.Join(expected, "|"))
	// The words before the container number are on its right, and those after it on its left.
	f.expectTrue(`[...document.querySelector("#records pre").childNodes].filter((node) => node.textContent).map((node) => {
		const range = new Range();
		range.selectNode(node);
		return range.getBoundingClientRect().left;
	}).every((left, index, all) => all.length === 4 && (index === 0 || left < all[index - 1]))`)
	f.checkLayout("text")
	f.typeText("#query", `M\xfcller Sped`+"\r")
	f.waitForExactText("#records pre", cases[1].expected)
}
