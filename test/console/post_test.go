package console_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	htmlBody = `<img src=x onerror="window.isInjected=true"><script>window.isInjected=true</script></pre><h1>&amp;</h1>`
	// latestPost selects the first row of the overview's list.
	latestPost = "#submissions > :first-child"
)

func formatTime(value time.Time) string {
	return strings.TrimSuffix(value.UTC().Format(time.DateTime+".000"), ".000") + " UTC"
}

// waitForIdleForm waits until the form is shown, and has handled any response. Signing in clears the form, and
// so does a response, which can follow the post's row because it waits for the browser's disk.
func (f *fixture) waitForIdleForm() {
	f.Helper()
	f.waitForText("#post-button:not([aria-busy])", "P")
}

// postText submits the form, and waits until the page has handled the response or its absence.
func (f *fixture) postText(recipients, text string) {
	f.Helper()
	f.startTextPost(recipients, text)
	f.waitForIdleForm()
}

func (f *fixture) startTextPost(recipients, text string) {
	f.Helper()
	f.waitForIdleForm()
	f.setValue("#recipients", recipients)
	f.setValue("#body", text)
	f.clickElement("#post-button")
}

// postFile is postText for the result of chooseFile.
func (f *fixture) postFile(recipients string) {
	f.Helper()
	f.startFilePost(recipients)
	f.waitForIdleForm()
}

func (f *fixture) startFilePost(recipients string) {
	f.Helper()
	f.waitForIdleForm()
	f.setValue("#recipients", recipients)
	f.clickElement("#post-button")
}

func (f *fixture) downloadReceipt(rowSelector string) *ledger.Receipt {
	f.Helper()
	receipt, err := ledger.ParseReceipt(f.downloadFile(rowSelector+" .receipt", "receipt-*.json"))
	testutil.RequireSuccess(f.T, err)
	testutil.RequireSuccess(f.T, receipt.Verify(f.cluster.Genesis))
	return receipt
}

func (f *fixture) expectHTMLAsText(selector string) {
	f.Helper()
	f.waitForText(selector+" pre", htmlBody)
	f.expectTrue(`!window.isInjected && !document.querySelector("main :is(img, script, h1)")`)
}

// waitForKeyboardTargets waits until signing in has shown every element of the overview's tab order.
func (f *fixture) waitForKeyboardTargets() {
	f.Helper()
	f.waitForExactText("#navigation a, #sign-out, #post-button", "Overview|Inbox|Outbox|Timeline|Blocks|Sign out|Post")
}

func testSealedRecord(f *fixture) {
	f.openConsole(0)
	f.waitForKeyboardTargets()
	// The tab order is five links, sign-out, the audience, the recipients, the content, the options and the button.
	runAction(f.tab, chromedp.KeyEvent(strings.Repeat("\t", 8)+"member-\t"+htmlBody+"\t\t\r"))
	f.waitForText("#post-error", `"member-" is not a member`)
	f.waitForExactText("#unconfirmed", "")
	f.typeText("#recipients", "1\t\t\t\r")
	f.waitForExactText(latestPost+" :is(strong, .badge)", "To member-1|Saved")

	f.reloadPage()
	record := f.requireSubmissions(0, "isInjected", 1)[0]
	f.waitForText(latestPost, "To member-1posted "+formatTime(record.SubmissionTime))
	position := fmt.Sprintf("%s, block %d", formatTime(record.Time), record.Height)
	f.waitForText(latestPost+" .status", position)
	f.expectHTMLAsText(latestPost)
	if receipt := f.downloadReceipt(latestPost); receipt.EntryID != record.ID || bytes.Contains(receipt.Payload, []byte("isInjected")) {
		f.Errorf("receipt is for %s with the payload %q, expected a ciphertext with the ID %s", receipt.EntryID, receipt.Payload, record.ID)
	}

	f.openConsole(1)
	f.waitForKeyboardTargets()
	runAction(f.tab, chromedp.KeyEvent("\t\t\r"))
	f.waitForText("#records strong", "From member-0")
	f.waitForText("#records .status", position)
	f.expectHTMLAsText("#records")
	if id := f.downloadReceipt("#records").EntryID; id != record.ID {
		f.Errorf("the recipient's receipt is for %s, expected %s", id, record.ID)
	}
}

func testPublishing(f *fixture) {
	f.openConsole(1)
	f.postText(" , ", "without a recipient")
	f.waitForText("#post-error", "Name at least one recipient")
	f.clickElement("#is-public")
	f.waitForText("#public-warning", "competitors")
	f.waitForExactText("#post-button, #post-error", "Publish to every member")
	f.checkLayout("publish")
	f.postText("member-2", htmlBody)
	f.waitForExactText(latestPost+" :is(strong, .badge, button)", "Published to every member|Saved|Download|Receipt")
	f.postText("member-2", "after a public entry")
	f.waitForExactText(latestPost+" strong", "To member-2")
	if f.requireSubmissions(1, "after a public entry", 1)[0].IsPublic {
		f.Error("the post after a public entry is public, expected sealed")
	}
	f.proxy.setHandler("/v1/batch", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	f.clickElement("#is-public")
	// The page removes the error after 3 s, which a busy machine may not poll.
	f.runScript(`new MutationObserver(([{target}]) => { window.postError ||= target.textContent }).observe(document.querySelector("#post-error"), {childList: true})`)
	f.postText("", "without a response")
	f.waitForCondition(`window.postError === "The node did not answer."`)
	f.waitForExactText("#post-button, #public-warning", "Post")
	f.clickElement("#is-public")
	f.reloadPage()
	f.clickElement("#unconfirmed button")
	f.waitForExactText("#unconfirmed", "")
	f.expectTrue(`document.querySelector("#is-sealed").checked`)

	f.clickElement("#submissions > :nth-child(2) .status a")
	block, err := f.cluster.Members[1].Client.GetBlock(f.Context(), f.requireSubmissions(1, "isInjected", 1)[0].Height)
	testutil.RequireSuccess(f.T, err)
	f.waitForExactText("#block-list > :first-child summary > *",
		fmt.Sprintf("Block %d|%s|1 readable entry|%d sealed or decoy", block.Height, formatTime(block.Time), len(block.Entries)-1))
	f.waitForExactText("#block-list pre", htmlBody)
	f.expectHTMLAsText("#block-list")
	if receipt := f.downloadReceipt("#block-list"); string(receipt.Payload) != htmlBody {
		f.Errorf("receipt has the payload %q, expected %q", receipt.Payload, htmlBody)
	}
	f.checkLayout("blocks")
	f.clickElement("#block-list .show")
	f.waitForCondition(fmt.Sprintf(`document.querySelectorAll("#block-list .receipt").length === %d`, len(block.Entries)))
}

func testEnterDoesNotPost(f *fixture) {
	f.openConsole(2)
	f.typeText("#body", "for both recipients")
	f.typeText("#recipients", "member-2,\r")
	f.clickElement("#post-options summary")
	for _, selector := range []string{"#ordering-key", "#is-public", "#ordering-key", "#is-sealed"} {
		f.typeText(selector, " \r")
	}
	f.postText("member-0, member-2", "for both recipients")
	f.waitForExactText(latestPost+" :is(strong, pre)", "To member-0, member-2|for both recipients")
	f.requireSubmissions(2, "for both recipients", 1)
}

func testFailedPublicPost(f *fixture) {
	const body = "Berth 4 is closed"
	f.openConsole(2)
	f.postText("member-0", "earlier sealed post")
	f.waitForExactText(latestPost+" pre", "earlier sealed post")
	f.expectTrue(`document.querySelector("#recipients").value === ""`)
	f.proxy.setHandler("/v1/batch", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	f.clickElement("#is-public")
	f.postText("member-0", body)
	f.waitForText("#unconfirmed", "is not confirmed")
	f.proxy.clearHandlers()
	f.clickElement("#post-button")
	f.waitForText("#republish-hint", "was public")
	f.expectTrue(`document.activeElement.matches("#recipients:invalid")`)
	f.checkLayout("failed-public")
	f.clickElement("#is-public")
	f.clickElement("#post-button")
	f.waitForExactText("#republish-hint, #unconfirmed p, "+latestPost+" :is(strong, pre)", "Published to every member|"+body)
	f.requireSubmissions(2, body, 1)
}

func generateLargestFile() []byte {
	content := make([]byte, client.MaxRecordSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// testFilePosts does not wait for the 11 rounds that save its files. testSavedFiles must follow soon, because
// the chart ends 120 rounds back.
func testFilePosts(f *fixture) {
	f.openConsole(3)
	f.waitForExactText("#posts-summary", "0 entries")
	content := generateLargestFile()
	f.chooseFile("scan.bin", content)
	f.clickElement("#is-public")
	f.clickElement("#post-button")
	f.waitForText("#post-error", "has 65,536 bytes, and the limit is 1,024")
	f.clickElement("#is-sealed")
	f.postFile("member-3")
	f.waitForText(latestPost, "Binary data, 65,536 bytes")
	f.chooseFile("photo.bin", content[:5_200])
	f.typeText("#ordering-key", "photo")
	f.postFile("member-3")
	f.waitForText(latestPost, "Binary data, 5,200 bytes")
	f.waitForCondition(`document.querySelector("#posts-summary").textContent !== "0 entries"`)
}

func testSavedFiles(f *fixture) {
	f.openConsole(3)
	f.waitForExactText("#submissions .badge", "Saved|Saved")
	records := f.requireSubmissions(3, "", 2)
	entryCount := 0
	for _, record := range records {
		entryCount += len(must.Get(f.cluster.Members[3].Client.GetEntry(f.Context(), record.ID, 0)).EntryIDs)
	}
	if entryCount < 87 {
		f.Fatalf("the files have %d entries, expected at least 87", entryCount)
	}
	f.waitForExactText("#posts-summary", fmt.Sprint(entryCount, " entries"))
	f.reloadPage()
	f.waitForExactText("#posts-summary", fmt.Sprint(entryCount, " entries"))
	f.expectConstantUpload(f.cluster.Members[3].Client)
	f.checkLayout("overview")
	f.openView("inbox")
	if !bytes.Equal(f.downloadFile(selectRow(records[0].ID)+" .download", "record-"+records[0].ID.String()), generateLargestFile()) {
		f.Error("the downloaded record differs from the posted file")
	}
}

// expectConstantUpload requires equal bars for rounds with and without entries. A bar may differ only by what
// the node reports of the network: a miss, a change of workers or requests to standbys.
func (f *fixture) expectConstantUpload(member *client.Client) {
	heights := runAction(f.tab, chromedp.Evaluate[map[string]string](
		`Object.fromEntries([...document.querySelectorAll("#upload-chart div")].map((bar) => [bar.title.split(":")[0], bar.style.height]))`))
	heightsByKind, roundCounts := map[[2]int]string{}, map[bool]int{}
	for _, traffic := range must.Get(member.GetHealth(f.Context())).Traffic {
		kind, height := [2]int{traffic.AbandonedPartCount, traffic.StripeRequestCount}, heights[fmt.Sprint("Round ", traffic.Round)]
		if !traffic.IsAccepted || height == "" {
			continue
		}
		if kind == [2]int{} {
			roundCounts[traffic.SavedEntryCount > 0]++
		}
		if heightsByKind[kind] = cmp.Or(heightsByKind[kind], height); height != heightsByKind[kind] || height == "0%" {
			f.Errorf("the bar of %+v has the height %s, expected %s and more than 0%%", traffic, height, heightsByKind[kind])
		}
	}
	if len(roundCounts) != 2 {
		f.Errorf("the chart has %d regular rounds with entries and %d without, expected both", roundCounts[true], roundCounts[false])
	}
}

func testChangedFile(f *fixture) {
	f.openConsole(2)
	path := f.chooseFile("manifest.csv", bytes.Repeat([]byte("first version\n"), 100))
	// The size check makes Chromium record the file's modification time.
	f.clickElement("#is-public")
	f.clickElement("#post-button")
	f.waitForText("#post-error", "the limit is 1,024 bytes")
	f.clickElement("#is-sealed")
	testutil.RequireSuccess(f.T, os.WriteFile(path, []byte("second version"), 0o600))
	testutil.RequireSuccess(f.T, os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
	f.postFile("member-2")
	f.waitForText("#post-error", "The file was changed")
	f.chooseFile("manifest-2.csv", []byte("second version"))
	f.waitForExactText("#post-error", "")
	f.clickElement("#post-button")
	f.waitForExactText(latestPost+" pre", "second version")
	f.requireSubmissions(2, " version", 1)
}

func testSlowPost(f *fixture) {
	f.openConsole(2)
	release := make(chan struct{}, 1)
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-release:
			f.proxy.upstream.ServeHTTP(w, r)
		case <-f.Context().Done():
		}
	})
	f.startTextPost("member-2", "slow text")
	f.setValue("#body", "next text")
	release <- struct{}{}
	f.waitForExactText(latestPost+" pre", "slow text")
	f.waitForIdleForm()

	f.chooseFile("first.txt", []byte("slow file"))
	f.startFilePost("member-2")
	f.chooseFile("second.txt", []byte("next file"))
	f.typeText("#post-button", "\r")
	release <- struct{}{}
	f.waitForExactText(latestPost+" pre", "slow file")
	f.waitForExactText("#post-button:not([aria-busy])", "Post second.txt")
	f.expectTrue(`document.querySelector("#body").value === "next text"`)
	release <- struct{}{}
	f.postFile("member-2")
	f.waitForExactText("#post-button, "+latestPost+" pre", "Post|next file")
	f.requireSubmissions(2, "next file", 1)
}

func testRepetitionInAnotherTab(f *fixture) {
	const body = "once from two tabs"
	f.openConsole(2)
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
		f.proxy.upstream.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	f.postText("member-2", body)
	f.waitForText("#post-error", "did not answer")
	// This is all that a tab sees of another one's successful repetition.
	f.runScript(`localStorage.clear(); dispatchEvent(new StorageEvent("storage"))`)
	f.proxy.setHandler("/v1/batch", f.proxy.upstream.ServeHTTP)
	f.clickElement("#post-button")
	f.waitForText("#post-result", "one copy of this post")
	f.requireSubmissions(2, body, 1)
	f.waitForExactText("#unconfirmed", "")
}

func testLostResponse(f *fixture) {
	// The console adds the browser's time since the latest response to first_submission_time. With a
	// frozen clock it must therefore show exactly the time that it has sent.
	f.openConsole(2)
	f.runScript(`{ const now = Date.now(); Date.now = () => now }
		void import(new URL("api.js", document.querySelector("script[type=module]").src)).then((module) => { window.apiModule = module })`)
	f.waitForCondition(`"apiModule" in window && apiModule.estimateNodeTime().getTime() === apiModule.getNodeTime().getTime()`)
	f.checkLostResponse("one copy with a frozen clock", true)
	f.reloadPage()
	f.openConsole(2)
	f.checkLostResponse("exactly once", false)
}

func (f *fixture) checkLostResponse(body string, isClockFrozen bool) {
	requests := make(chan client.BatchRequest, 4)
	forwardRequest := func(w http.ResponseWriter, r *http.Request) {
		var batch client.BatchRequest
		encoded, _ := io.ReadAll(r.Body)
		_ = json.Unmarshal(encoded, &batch)
		requests <- batch
		r.Body = io.NopCloser(bytes.NewReader(encoded))
		f.proxy.upstream.ServeHTTP(w, r)
	}
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
		forwardRequest(httptest.NewRecorder(), r)
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	f.postText("member-2, member-0", body)
	f.waitForText("#post-error", "did not answer")
	first := (<-requests).Items[0]
	if age := f.requireSubmissions(2, body, 1)[0].SubmissionTime.Sub(first.FirstSubmissionTime); age < 0 || age > time.Minute {
		f.Errorf("first_submission_time precedes the submission by %v, expected 0 to %v", age, time.Minute)
	}
	storedTime := runAction(f.tab, chromedp.Evaluate[string](
		`JSON.parse(Object.entries(localStorage).find(([key]) => key.startsWith("meridian-unconfirmed"))[1]).postTime`))
	postTime, latest := must.Get(time.Parse(time.RFC3339, storedTime)), f.requireSubmissions(2, body, 1)[0].SubmissionTime
	if postTime.Before(first.FirstSubmissionTime) || postTime.After(latest) {
		f.Errorf("the stored time of the post is %v, expected %v to %v", postTime, first.FirstSubmissionTime, latest)
	}
	shownTime := formatTime(postTime)
	if isClockFrozen {
		shownTime = formatTime(first.FirstSubmissionTime)
	}

	// The refusal of a repetition must not discard the idempotency key.
	f.proxy.setHandler("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		writeNodeError(w, http.StatusTooManyRequests, "outbox is full")
	})
	f.clickElement("#post-button")
	f.waitForText("#post-error", "outbox is full")

	f.proxy.setHandler("/v1/batch", forwardRequest)
	f.reloadPage()
	f.waitForText("#unconfirmed", "Your post of "+shownTime+" is not confirmed")
	f.waitForExactText(latestPost+" pre", body)
	f.postText("member-2", "unrelated")
	f.waitForExactText(latestPost+" pre", "unrelated")
	<-requests
	f.checkLayout("unconfirmed")
	f.postText("member-0 member-2", body)
	f.waitForText("#post-result", "one copy of this post, which you first submitted at "+shownTime)
	if second := (<-requests).Items[0]; !second.FirstSubmissionTime.Equal(first.FirstSubmissionTime) {
		f.Errorf("first_submission_time of the repetition is %v, expected %v", second.FirstSubmissionTime, first.FirstSubmissionTime)
	}
	f.requireSubmissions(2, body, 1)
	f.waitForExactText("#unconfirmed", "")
	f.expectTrue(`localStorage.length === 0`)

	// After an acknowledgement, equal content is a new record.
	f.postText("member-0 member-2", body)
	f.waitForText("#post-result", "accepted")
	f.requireSubmissions(2, body, 2)
}
