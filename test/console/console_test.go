// Package console_test drives the web console in Chromium against a cluster of processes.
package console_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const htmlBody = `<img src=x onerror="window.isInjected=true"><script>window.isInjected=true</script></pre><h1>&amp;</h1>`

// TestMain runs the test binary as meridian if its first argument is a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	m.Run()
}

func TestConsole(t *testing.T) {
	findChromium(t)
	shape := devnet.DefaultShape()
	shape.MemberCount = 4
	cluster, err := devnet.Open(t.TempDir(), devnet.Options{Shape: shape})
	testutil.RequireSuccess(t, err)
	defer func() { testutil.RequireSuccess(t, cluster.Close()) }()
	testutil.RequireSuccess(t, cluster.Start())
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	testutil.RequireSuccess(t, cluster.WaitUntilReady(ctx))

	t.Run("sign-in", func(t *testing.T) { testSignIn(t, cluster.Members[0]) })
	t.Run("sealed HTML by keyboard", func(t *testing.T) { testSealedRecord(t, cluster) })
	t.Run("entry and blocks", func(t *testing.T) { testBlocks(t, cluster) })
	t.Run("file and inbox pages", func(t *testing.T) { testInboxPages(t, cluster.Members[3]) })
	t.Run("lost response", func(t *testing.T) { testLostResponse(t, cluster.Members[2]) })
	t.Run("outages", func(t *testing.T) { testOutages(t, cluster) })
}

func openConsole(t *testing.T, member *devnet.Member) *tab {
	b := openTab(t, member.APIURL)
	runAction(b, chromedp.Navigate(member.APIURL+"/#token="+member.APIToken))
	b.waitForText("#member-name", member.Name)
	b.expectTrue(`location.hash === ""`)
	return b
}

func (b *tab) downloadReceipt(selector string, genesis *ledger.Genesis) *ledger.Receipt {
	b.Helper()
	receipt, err := ledger.ParseReceipt(b.downloadFile(selector+" .receipt", "receipt-*.json"))
	testutil.RequireSuccess(b.T, err)
	testutil.RequireSuccess(b.T, receipt.Verify(genesis))
	return receipt
}

func (b *tab) expectHTMLAsText(selector string) {
	b.Helper()
	b.waitForText(selector+" pre", htmlBody)
	b.expectTrue(`!window.isInjected && !document.querySelector("main :is(img, script, h1)")`)
}

func testSignIn(t *testing.T, member *devnet.Member) {
	b := openTab(t, member.APIURL)
	runAction(b, chromedp.Navigate(member.APIURL))
	b.typeText("#token", "wrong\r")
	b.waitForText("#connection-error", "refused the token")
	b.checkLayout("sign-in")
	b.typeText("#token", member.APIToken+"\r")
	b.waitForText("#member-name", member.Name)
	runAction(b, chromedp.Reload())
	b.waitForText("#roster-size", "of 4 members")
	b.waitForText("#participant-count", "4")
	b.waitForText("#groups .badge", "Connected|Connected|Connected")
	b.clickElement(`a[href="#inbox"]`)
	b.waitForText("#inbox-empty", "No records yet")
}

func testSealedRecord(t *testing.T, cluster *devnet.Cluster) {
	author := openConsole(t, cluster.Members[0])
	runAction(author, chromedp.Evaluate[chromedp.Void](`window.states = [];
		new MutationObserver(() => states.push(document.querySelector("#submissions .badge").textContent))
			.observe(document.querySelector("#submissions"), {childList: true})`))
	// The tab order is three links, the audience, the recipients, the content, the options and the button.
	runAction(author, chromedp.KeyEvent("\t\t\t\t\tmember-\t"+htmlBody+"\t\t\r"))
	author.waitForText("#post-error", `"member-" is not a member`)
	author.typeText("#recipients", "1\r")
	author.waitForText("#submissions", "saved")
	author.expectTrue(`states[0] === "queued" && states.at(-1) === "saved"`)
	author.waitForText("#posts-summary", "1 entry")
	author.expectTrue(`new Set([...document.querySelectorAll("#upload-chart div")].map((bar) => bar.style.height).filter((h) => h !== "0%")).size === 1`)
	receipt := author.downloadReceipt("#submissions", cluster.Genesis)
	if bytes.Contains(receipt.Payload, []byte("isInjected")) {
		t.Error("the sealed record is saved unencrypted")
	}
	author.checkLayout("overview")

	recipient := openConsole(t, cluster.Members[1])
	recipient.waitForText("#posts-summary", "0 entries")
	runAction(recipient, chromedp.KeyEvent("\t\t\r"))
	recipient.waitForText("#records strong", "member-0")
	recipient.expectHTMLAsText("#records")
	if id := recipient.downloadReceipt("#records", cluster.Genesis).EntryID; id != receipt.EntryID {
		t.Errorf("the recipient's receipt is for %s, expected %s", id, receipt.EntryID)
	}
	recipient.checkLayout("inbox")
}

func testBlocks(t *testing.T, cluster *devnet.Cluster) {
	b := openConsole(t, cluster.Members[0])
	b.clickElement("#is-public")
	b.typeText("#body", htmlBody+"\t\t\r")
	b.waitForText("#submissions", "saved")
	height := runAction(b, chromedp.Evaluate[int](`Number(document.querySelector("#submissions").textContent.match(/height (\d+)/)[1])`))
	b.clickElement(`a[href="#blocks"]`)
	b.waitForText("#blocks-mode", "Following")
	b.waitForText(`#blocks-older[aria-disabled="false"]`, "Older")
	b.typeText("#block-height", fmt.Sprint(height, "\r"))
	b.expectHTMLAsText("#block-list")
	if receipt := b.downloadReceipt("#block-list", cluster.Genesis); string(receipt.Payload) != htmlBody {
		t.Errorf("receipt has the payload %q, expected %q", receipt.Payload, htmlBody)
	}
	b.checkLayout("blocks")
	b.typeText("#block-height", "\b\b\b\b13\r")
	b.waitForText("#block-list > :is(:first-child, :last-child) strong", "Block 13|Block 2")
	b.clickElement("#blocks-older")
	b.waitForText("#block-list > :only-child strong", "Block 1")
	b.clickElement("#blocks-newer")
	b.waitForText("#block-list > :first-child strong", "Block 13")
	b.clickElement("#blocks-latest")
	b.waitForText("#blocks-mode", "Following")
}

func testInboxPages(t *testing.T, member *devnet.Member) {
	b := openConsole(t, member)
	content, path := bytes.Repeat([]byte{0xff, 0, '\r', '\n'}, client.MaxRecordSize/4), filepath.Join(t.TempDir(), "scan.bin")
	testutil.RequireSuccess(t, os.WriteFile(path, content, 0o600))
	runAction(b, chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{path}))
	b.clickElement("#is-public")
	b.clickElement("#post-button")
	b.waitForText("#post-error", "has 65,536 bytes, expected 1 to 1,024")
	b.clickElement("#is-sealed")
	b.typeText("#recipients", member.Name+"\r")
	b.waitForText("#submissions", "saved")
	var last client.EntryStatus
	for index := range 10 {
		var err error
		last, err = member.Client.Submit(t.Context(), client.Submission{Payload: []byte("gate\u202e\x1b"), Recipients: []string{member.Name}, OrderingKey: fmt.Sprint(index)})
		testutil.RequireSuccess(t, err)
	}
	b.clickElement(`a[href="#inbox"]`)
	b.waitForText(fmt.Sprintf(`#records [data-key="%s"]`, last.ID), `gate\u202e\u001b`)
	b.clickElement(`#inbox-older[aria-disabled="false"]`)
	b.waitForText("#records > :only-child", "Binary data, 65,536 bytes")
	if !bytes.Equal(b.downloadFile("#records .download", "record-"+strings.Repeat("?", 64)), content) {
		t.Error("the downloaded record differs from the posted file")
	}
	b.clickElement("#inbox-newer")
	b.waitForText("#records > :nth-child(10)", "gate")
}

func testLostResponse(t *testing.T, member *devnet.Member) {
	b := openConsole(t, member)
	runAction(b, chromedp.Evaluate[chromedp.Void](`const realFetch = fetch;
		window.fetch = async (url, options) => {
			const response = await realFetch(url, options);
			if (url !== "/v1/batch" || window.firstId) return response;
			window.firstId = (await response.json()).statuses[0].id;
			throw new TypeError("connection reset");
		}; undefined`))
	b.typeText("#recipients", member.Name+"\tonce\t\t\r")
	b.waitForText("#post-error", "Post again")
	b.clickElement("#post-button")
	b.waitForText("#submissions", "saved")
	b.expectTrue(`document.querySelector("#submissions code").title === firstId`)
	// After an acknowledgement, equal content is a new record.
	b.typeText("#body", "once\t\t\r")
	b.waitForText("#submissions .badge", "saved|saved")
}

func testOutages(t *testing.T, cluster *devnet.Cluster) {
	member := cluster.Members[0]
	b := openConsole(t, member)
	for _, server := range cluster.Servers {
		if server.ID.Group == 1 {
			testutil.RequireSuccess(t, server.Kill())
		}
	}
	b.waitForText("#groups tr:nth-child(2)", "Disconnected")
	b.waitForText("#alarms", "disconnected: no worker of group")
	b.checkLayout("alarm")
	testutil.RequireSuccess(t, member.Kill())
	b.waitForText("#node-state", "Unreachable")
	b.waitForText("#connection-error", "does not answer")
	testutil.RequireSuccess(t, cluster.Start())
	b.waitForText("#groups tr:nth-child(2)", "Connected")
	b.expectTrue(`document.querySelector("#node-state").textContent !== "Unreachable"`)
}
