package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// openRoute returns once the page has replaced the previous view.
func (f *fixture) openRoute(format string, arguments ...any) {
	f.Helper()
	f.awaitPromise(fmt.Sprintf(`new Promise((resolve) => {
		addEventListener("hashchange", resolve, {once: true})
		location.hash = %q
	})`, fmt.Sprintf(format, arguments...)))
}

func testMatchDisplay(f *fixture) {
	lines := listBodies("Göteborg M\xfcller ", 2000)
	lines[1401], lines[1899] = "EQD+CN+TSTU4100237", "FTX+TSTU 410023-7 dented"
	utf16Body := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("🚢\r\nMüller tstu4100237"))
	manifest := f.saveRecords(0, 2, utf16Body, strings.Join(lines, "\r\n"))
	row := selectRow(manifest.ID)
	expectVisibleMatch := func(index int, expectedLabel string) {
		f.Helper()
		f.waitForExactText("#records .matches span", expectedLabel)
		f.expectTrue(fmt.Sprintf(`((mark) => {
			const [inner, outer] = [mark, mark.closest("pre")].map((element) => element.getBoundingClientRect());
			return inner.top >= outer.top && inner.bottom <= outer.bottom;
		})(document.querySelectorAll(%q)[%d])`, row+" mark", index))
	}
	f.openConsole(2)
	f.openRoute("inbox?query=TSTU4100237")
	f.waitForExactText("#records mark", "TSTU4100237|TSTU 410023-7|tstu4100237")
	f.waitForExactText("#records > :last-child pre", "🚢\nMüller tstu4100237")
	expectVisibleMatch(0, "Match in line 1,402 of 2,000")
	f.checkLayout("matches")
	f.clickElement(row + " .next-match")
	expectVisibleMatch(1, "Match in line 1,900 of 2,000")

	f.setValue("#query", f.getText(row+" .id"))
	f.clickElement("#search-button")
	f.waitForExactText("#record-count, #records .id", "1 matching record|"+manifest.ID.String())
}

// At any time, the date in at least one of the two time zones differs from that in UTC.
func testDaysAreInUTC(f *fixture) {
	const body = "midnight gate move"
	saved := f.saveRecords(0, 2, body)
	midnight := saved.Time.UTC().Truncate(24 * time.Hour)
	setTimeZone := func(name string) {
		_, err := chromedp.Call(f.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
		testutil.RequireSuccess(f.T, err)
	}
	defer setTimeZone("")
	for _, timeZone := range []string{"Pacific/Kiritimati", "Pacific/Pago_Pago"} {
		setTimeZone(timeZone)
		for _, recordTime := range []time.Time{midnight.Add(-time.Millisecond), midnight} {
			f.openConsole(2)
			f.shiftInboxTimes(recordTime.Sub(saved.Time))
			for _, dayOffset := range []int{-1, 0, 1} {
				f.openRoute("inbox?query=midnight&since=%s&until=%[1]s", recordTime.AddDate(0, 0, dayOffset).Format(time.DateOnly))
				if dayOffset == 0 {
					f.waitForText("#records .status", formatTime(recordTime))
				} else {
					f.waitForExactText("#record-count", "0 matching records")
				}
			}
		}
	}
}

// shiftInboxTimes makes the node filter and report each record as if it was saved offset later.
func (f *fixture) shiftInboxTimes(offset time.Duration) {
	shiftResponse := newResponseModifier(f.proxy, func(page *client.RecordPage) {
		for index, record := range page.Records {
			page.Records[index].Time = record.Time.Add(offset)
		}
	})
	f.proxy.setHandler("/v1/inbox", func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		for _, name := range []string{"since", "until"} {
			if bound, err := time.Parse(time.RFC3339, query.Get(name)); err == nil {
				query.Set(name, bound.Add(-offset).Format(time.RFC3339Nano))
			}
		}
		r.URL.RawQuery = query.Encode()
		shiftResponse(w, r)
	})
}

func testIncompleteAnswers(f *fixture) {
	omissions := []client.Omission{{Kind: client.OmissionUnscannedBlocks, Detail: "blocks <b>1</b> to 9 are lost"}, {Kind: "later_kind", Detail: "2 records have no proof"}}
	const expected = "incomplete. Blocks <b>1</b> to 9 are lost. 2 records have no proof."
	f.saveRecords(0, 2, "partial delivery")
	f.openConsole(2)
	f.openRoute("inbox?counterparty=membr-0")
	f.waitForText("#view-error", "membr-0")
	f.waitForExactText("#record-count", "Not available")

	for view, path := range map[string]string{"inbox": "/v1/inbox", "outbox": "/v1/outbox", "timeline": "/v1/records"} {
		modifyResponses(f.proxy, path, func(page *client.RecordPage) { page.Omissions = omissions })
		f.openRoute("%s?query=no+such+text", view)
		f.waitForText(fmt.Sprintf("[data-view=%q] #records-warning", view), expected)
		f.waitForExactText("#record-count", "0 matching records found")
	}
	f.openView("overview")
	f.waitForText("#submissions-warning", expected)
	f.proxy.setHandler("/v1/disclosure", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.OmissionsHeader, string(must.Get(json.Marshal(omissions))))
		f.proxy.upstream.ServeHTTP(w, r)
	})
	f.openRoute("inbox?query=partial")
	f.downloadFile("#search-disclosure", "disclosure-search-incomplete.json")
	f.waitForText("#search-error", expected)
	f.checkLayout("incomplete")
}
