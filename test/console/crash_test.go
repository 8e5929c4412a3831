package console_test

import (
	"net/http"
	"net/http/httptest"
)

func testRepetitionAfterBrowserCrash(f *fixture) {
	const body = "once across a crash"
	f.openConsole(2)
	f.runScript(`IDBObjectStore.prototype.put = () => { throw new DOMException("", "QuotaExceededError") }`)
	f.postText("member-2", body)
	f.waitForText("#post-error", "could not store")
	f.requireSubmissions(2, body, 0)
	f.reloadPage()
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
		f.proxy.upstream.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	f.postText("member-2", body)
	f.waitForText("#post-error", "did not answer")
	// A crash loses the recent writes to local storage.
	f.runScript(`localStorage.clear()`)
	f.proxy.clearHandlers()
	f.reloadPage()
	f.waitForText("#unconfirmed", "is not confirmed")
	f.waitForExactText(latestPost+" pre", body)
	f.postText("member-2", body)
	f.waitForText("#post-result", "one copy of this post")
	f.requireSubmissions(2, body, 1)
	f.reloadPage()
	f.waitForExactText(latestPost+" pre", body)
	f.postText("member-2", body)
	f.waitForText("#post-result", "accepted")
	f.requireSubmissions(2, body, 2)
}
