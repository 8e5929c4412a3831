package console_test

// The page changes while a request is pending, or after it has failed.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/test/internal/proxytest"
)

// holdRequests delays the requests for path until release is called.
func (f *fixture) holdRequests(path string) (release func()) {
	released := make(chan struct{})
	f.proxy.setHandler(path, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-released:
			f.proxy.upstream.ServeHTTP(w, r)
		case <-f.Context().Done():
		}
	})
	return func() { close(released) }
}

func testSearchNarrowedDuringDownload(f *fixture) {
	f.saveRecords(0, 2, "narrowed wide", "narrowed close")
	f.openConsole(2)
	release := f.holdRequests("/v1/disclosure")
	f.openRoute("inbox?query=narrowed")
	f.clickElement("#search-disclosure")
	f.setValue("#query", "narrowed close")
	f.clickElement("#search-button")
	f.waitForText("#search-error", "No file was saved")
	f.waitForText("#disclosure-hint", "of 1 match")
	release()
	f.expectDisclosure("#search-disclosure", "member-0: narrowed close")
}

func testDisclosureCountOmitsPublicPosts(f *fixture) {
	author := f.cluster.Members[2].Client
	public := must.Get(author.Submit(f.Context(), client.Submission{Payload: []byte("counted notice"), IsPublic: true}))
	must.Get(author.WaitUntilSaved(f.Context(), public.ID))
	f.saveRecords(2, 0, "counted record")
	f.openConsole(2)
	f.openRoute("timeline?query=counted")
	f.waitForExactText("#record-count", "2 matching records")
	f.waitForText("#disclosure-hint", "of 1 of the 2 matches")
	f.expectDisclosure("#search-disclosure", "member-2: counted record")
	f.openRoute("timeline?query=counted+notice")
	f.waitForExactText("#record-count, #disclosure-toolbar", "1 matching record")
}

func testTextReplacedDuringPost(f *fixture) {
	f.openConsole(2)
	release := f.holdRequests("/v1/batch")
	f.startTextPost("member-2", "replaced first")
	f.setValue("#body", "replaced second")
	f.runScript(`document.querySelector("#post-button").click()`)
	f.waitForText("#post-error", "This one was not sent")
	release()
	f.waitForExactText("#post-result", "The node has accepted your earlier post of 14 bytes to member-2. What the form holds now has not been posted.")
	f.waitForExactText("#post-error", "")
	f.requireSubmissions(2, "replaced", 1)
}

func testGatewayAnswers(f *fixture) {
	f.openConsole(2)
	f.checkGatewayAnswers("direct")
}

func testGatewayAnswersBehindNginx(f *fixture) {
	f.openConsole(2)
	directory := f.TempDir()
	proxytest.WriteCertificate(f.T, filepath.Join(directory, "proxy"))
	_, address := proxytest.StartNginx(f.T, directory, f.proxy.url)
	f.openURL("https://" + address + "/#token=" + f.cluster.Members[2].APIToken)
	f.postText("no-such-member", "refused")
	f.waitForText("#post-error", "The node refused this")
	f.checkGatewayAnswers("nginx")
	f.openURL(f.proxy.url)
}

// checkGatewayAnswers replaces the node's acknowledgement by a gateway's own JSON.
func (f *fixture) checkGatewayAnswers(name string) {
	for _, statusCode := range []int{http.StatusOK, http.StatusNotFound, http.StatusRequestTimeout, http.StatusTooManyRequests} {
		body := fmt.Sprintf("gateway %s status %d", name, statusCode)
		f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
			f.proxy.upstream.ServeHTTP(httptest.NewRecorder(), r)
			http.Error(w, `{"error": "from the gateway"}`, statusCode)
		})
		f.postText("member-2", body)
		f.waitForText("#post-error", "did not answer")
		f.proxy.clearHandlers()
		f.clickElement("#post-button")
		f.waitForText("#post-result", "one copy of this post")
		f.requireSubmissions(2, body, 1)
	}
}

func testStaleViewEndsWithOutage(f *fixture) {
	f.saveRecords(0, 2, "outage passed")
	f.openConsole(2)
	modifyResponses(f.proxy, "/v1/health", func(health *client.Health) { health.IsCaughtUp = false })
	f.proxy.setHandler("/v1/inbox", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("stale") {
			f.proxy.upstream.ServeHTTP(w, r)
		} else {
			writeNodeError(w, http.StatusServiceUnavailable, "behind")
		}
	})
	f.openRoute("inbox?query=outage+passed")
	f.clickElement("#records-stale")
	f.waitForExactText("#records pre", "outage passed")
	f.proxy.clearHandlers()
	f.waitForExactText("#node-state", "Ready") // An alarm would hide that the page has yet to see the new health.
	f.waitForCondition(`!/catching up/i.test(document.body.innerText)`)
	f.proxy.setHandler("/v1/disclosure", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("stale") {
			f.Errorf("%s allows a stale answer of a node that has caught up", r.URL)
		}
		f.proxy.upstream.ServeHTTP(w, r)
	})
	f.downloadFile("#search-disclosure", "disclosure-search.json")
	f.clickElement("#search-button")
	f.waitForCondition(`!location.hash.includes("stale")`)
}

func testOverviewWarningEnds(f *fixture) {
	f.openConsole(2)
	f.openView("blocks")
	modifyResponses(f.proxy, "/v1/outbox", func(page *client.RecordPage) {
		page.Omissions = []client.Omission{{Kind: client.OmissionUnscannedBlocks, Detail: "the node is behind"}}
	})
	f.openView("overview")
	f.waitForText("#submissions-warning", "may be incomplete")
	f.proxy.clearHandlers()
	f.waitForExactText("#submissions-warning", "")
}

func testFailedDownloadStaysVisible(f *fixture) {
	saved := f.saveRecords(0, 2, "failed download")
	f.openConsole(2)
	f.proxy.setHandler("/v1/entries/"+saved.ID.String()+"/receipt", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "", http.StatusBadGateway)
	})
	f.openRoute("inbox?query=failed+download")
	f.clickElement(selectRow(saved.ID) + " .receipt")
	f.waitForText("#records .alert", "“Receipt” did not succeed")
	f.proxy.clearHandlers()
	f.downloadReceipt(selectRow(saved.ID))
	f.waitForExactText("#records .alert", "")
}

func testConfirmationInAnotherTab(f *fixture) {
	const body = "confirmed in another tab"
	f.openConsole(2)
	f.loseResponses("/v1/batch")
	f.postText("member-2", body)
	f.waitForText("#unconfirmed", "is not confirmed")
	f.proxy.clearHandlers()

	other := *f
	other.tab = f.openSecondTab()
	other.openURL(f.proxy.url + "/#token=" + f.cluster.Members[2].APIToken)
	other.postText("member-2", body)
	other.waitForText("#post-result", "one copy of this post")
	f.waitForText("#unconfirmed", "was confirmed in another tab")
	if text := f.getText("#unconfirmed"); strings.Contains(text, "not confirmed") {
		f.Errorf("the first tab still says %q", text)
	}
}

func testFormIsNotInherited(f *fixture) {
	const isFormEmpty = `["#body", "#recipients", "#ordering-key"].every((selector) => !document.querySelector(selector).value)`
	f.openConsole(0)
	f.setValue("#ordering-key", "inherited key")
	f.postText("member-0", "with an ordering key")
	f.waitForExactText("#post-result", "The node has accepted your post.")
	f.expectTrue(isFormEmpty)
	for _, selector := range []string{"#body", "#recipients", "#ordering-key"} {
		f.setValue(selector, "draft")
	}
	f.openRoute("token=%s", f.tokens["post"])
	f.waitForCondition(isFormEmpty)
}
