package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"meridian.example/meridian/client"
)

func (f *fixture) loseResponses(path string) {
	f.proxy.setHandler(path, func(w http.ResponseWriter, r *http.Request) {
		f.proxy.upstream.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, `{"error": "Bad Gateway"}`, http.StatusBadGateway)
	})
}

// expectCancelledRepetition needs paused rounds, so that its posts stay queued.
func (f *fixture) expectCancelledRepetition() {
	const body = "lost and cancelled"
	f.openConsole(0)
	f.loseResponses("/v1/batch")
	f.postText("member-1", body)
	f.waitForText("#post-error", "did not answer")
	f.proxy.clearHandlers()
	f.reloadPage()
	f.waitForExactText(latestPost+" pre", body)
	f.clickElement(latestPost + " .cancel")
	f.waitForExactText(latestPost+" .badge", "Cancelled")
	f.postText("member-1", body)
	f.waitForText("#post-error", "is cancelled. Nothing new was queued")
	f.waitForExactText("#post-result", "")
	f.clickElement("#post-button")
	f.waitForText("#post-result", "accepted")
	f.requireSubmissions(0, body, 2)
}

func testPendingCancellation(f *fixture) {
	const body = "cancellation is stored"
	f.openConsole(2)
	f.overrideStatuses(client.EntryStatus{State: client.StateQueued, Reason: "paused"})
	f.postText("member-2", body)
	f.waitForExactText(latestPost+" pre", body)
	f.proxy.setHandler("/v1/entries/"+f.requireSubmissions(2, body, 1)[0].ID.String(), func(w http.ResponseWriter, _ *http.Request) {
		f.overrideStatuses(client.EntryStatus{State: client.StateQueued, Reason: "cancelling"})
		writeNodeError(w, http.StatusConflict, "the node cannot confirm yet")
	})
	f.clickElement(latestPost + " .cancel")
	f.waitForText(latestPost+" .status", "Cancellation pending")
	f.waitForCondition(`!document.querySelector(".cancel[aria-busy]")`)
	f.waitForExactText(latestPost+" :is(.badge, .alert)", "Queued")
}

func testUnconfirmedPostNotice(f *fixture) {
	f.openConsole(2)
	// The node has not answered for two years.
	f.runScript(`window.fetch = () => Promise.reject(new TypeError())`)
	f.waitForText("#node-state", "Not answering")
	f.runScript(`{ const getNow = Date.now; Date.now = () => getNow() + 2 * 366 * 86400e3 }`)
	f.postText("member-2, member-0", "four")
	f.waitForText("#unconfirmed", "4 bytes to member-0, member-2")
	f.expectTrue(`Math.abs(Date.parse(document.querySelector("#unconfirmed").textContent.match(/of (.* UTC)/)[1]) - Date.now()) < 3600e3`)
}

func testRestoredListOfLargeRecords(f *fixture) {
	bodies := listBodies("bulky ", 10)
	for index := range 8 {
		bodies[index] += strings.Repeat(" ", 60_000)
	}
	f.saveRecords(1, 3, bodies...)
	f.openConsole(3)
	f.openRoute("inbox?query=bulky")
	f.waitForExactText("#record-count", "10 matching records")
	const selector = "#page-position, #records .id"
	expected := f.getText(selector)
	f.reloadPage()
	f.waitForExactText(selector, expected)
}

func testRepairedList(f *fixture) {
	f.saveRecords(0, 2, "repaired first", "repaired last")
	f.openConsole(2)
	var isRepaired, reportsOmission atomic.Bool
	addOmission := newResponseModifier(f.proxy, func(page *client.RecordPage) {
		if reportsOmission.Load() {
			page.Omissions = []client.Omission{{Kind: client.OmissionUnscannedBlocks, Detail: "block 1 is lost"}}
		}
	})
	f.proxy.setHandler("/v1/inbox", func(w http.ResponseWriter, r *http.Request) {
		if isRepaired.Load() {
			f.proxy.upstream.ServeHTTP(w, r)
			return
		}
		query := r.URL.Query()
		query.Set("query", "repaired last")
		r.URL.RawQuery = query.Encode()
		addOmission(w, r)
	})
	reportsOmission.Store(true)
	f.openRoute("inbox?query=repair")
	f.waitForExactText("#record-count", "1 matching record found")
	isRepaired.Store(true)
	f.waitForExactText("#record-count", "2 matching records")
	f.waitForExactText("#records-warning", "")

	// Without an omission, only the disclosure makes the page count again.
	isRepaired.Store(false)
	reportsOmission.Store(false)
	f.openRoute("inbox?query=repaired")
	f.waitForExactText("#record-count", "1 matching record")
	isRepaired.Store(true)
	f.runScript(`{ const createUrl = URL.createObjectURL; URL.createObjectURL = (blob) => { window.hasSavedFile = true; return createUrl(blob) } }`)
	f.clickElement("#search-disclosure")
	f.waitForText("#search-error", "No file was saved")
	f.waitForExactText("#record-count", "2 matching records")

	f.proxy.setHandler("/v1/disclosure", func(w http.ResponseWriter, r *http.Request) {
		response := httptest.NewRecorder()
		f.proxy.upstream.ServeHTTP(response, r)
		markAsNodeResponse(w)
		_, _ = w.Write(response.Body.Next(response.Body.Len() / 2))
	})
	f.clickElement("#search-disclosure")
	f.waitForText("#search-error", "did not answer")
	f.expectTrue(`!window.hasSavedFile`)
	f.proxy.clearHandlers()
	f.expectDisclosure("#search-disclosure", "member-0: repaired first", "member-0: repaired last")
}
