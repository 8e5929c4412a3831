package console_test

import "net/http"

func testConfirmationBeforeBrowserCrash(f *fixture) {
	const body = "confirmed before a crash"
	f.openConsole(2)
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	f.postText("member-2", body)
	f.waitForText("#post-error", "did not answer")
	f.runScript(`sessionStorage.snapshot = JSON.stringify({ ...localStorage })`)
	f.proxy.clearHandlers()
	f.clickElement("#post-button")
	f.waitForText("#post-result", "one copy of this post")
	// A crash loses the recent removals from local storage.
	postAfterCrash := func(expectedResult string) {
		f.runScript(`void Object.assign(localStorage, JSON.parse(sessionStorage.snapshot))`)
		f.reloadPage()
		f.waitForExactText(latestPost+" pre", body) // The first refresh can scroll the button away from a click.
		f.postText("member-2", body)
		f.waitForText("#post-result", expectedResult)
		f.requireSubmissions(2, body, 2)
	}
	postAfterCrash("accepted")
	// The loss of IndexedDB confirms no post.
	f.awaitPromise(`new Promise((resolve) => { indexedDB.deleteDatabase("meridian").onsuccess = resolve })`)
	postAfterCrash("one copy of this post")
}
