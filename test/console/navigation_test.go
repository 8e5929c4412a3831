package console_test

import (
	"fmt"
	"strings"

	"github.com/chromedp/chromedp"
)

// expectRestoredView follows a link and returns, and then reloads. Both must restore the
// scroll offset and the text of contentSelector. It calls checkView after each.
func (f *fixture) expectRestoredView(linkSelector, contentSelector string, checkView func()) {
	f.Helper()
	f.runScript(fmt.Sprintf(`document.querySelector(%q).scrollIntoView({block: "center"})`, linkSelector))
	f.expectTrue(`scrollY > 0`)
	expectedText, expectedOffset := f.getText(contentSelector), runAction(f.tab, chromedp.Evaluate[float64](`scrollY`))
	f.clickElement(linkSelector)
	f.waitForText(`[data-view="timeline"] #record-count`, "matching")
	for _, restoreView := range []func(){func() { f.runScript(`history.back()`) }, f.reloadPage} {
		restoreView()
		f.waitForExactText(contentSelector, expectedText)
		f.waitForCondition(fmt.Sprintf(`scrollY === %v`, expectedOffset))
		checkView()
	}
}

func listBodies(prefix string, count int) (bodies []string) {
	for index := range count {
		bodies = append(bodies, fmt.Sprint(prefix, index))
	}
	return bodies
}

func testRestoredList(f *fixture) {
	bodies := listBodies("TSTU5550001 move ", 24)
	f.saveRecords(1, 3, bodies[:12]...)
	f.openConsole(3)
	f.openView("inbox")
	f.waitForExactText("#records > :first-child pre", bodies[11])
	f.saveRecords(1, 3, bodies[12:]...)
	expectNotice := func() { f.waitForText("#arrival-notice", "12 new records") }
	expectNotice()
	f.expectRestoredView("#records > :nth-child(7) pre a", "#record-count, #page-position, #records pre", expectNotice)
	f.openView("inbox")
	f.waitForExactText("#arrival-notice, #records > :first-child pre", "|"+bodies[23])
}

func testRestoredBlock(f *fixture) {
	f.openConsole(2)
	f.clickElement("#is-public")
	f.postText("", strings.Repeat("\n", 8)+"TSTU5550002 is on hold")
	f.waitForText(latestPost+" pre", "on hold")
	f.clickElement(latestPost + " .status a")
	f.waitForText("#block-list pre", "on hold")
	// A block that closes a void round has no entry to show.
	row := fmt.Sprintf("#block-list > :nth-child(%d)", 1+runAction(f.tab, chromedp.Evaluate[int](
		`[...document.querySelectorAll("#block-list summary > :last-child")].findIndex((count, index) => index > 0 && parseInt(count.textContent) > 0)`)))
	f.clickElement(row + " summary")
	f.clickElement(row + " .show")
	f.waitForText(row+" .receipt", "Receipt")
	f.expectRestoredView("#block-list pre a", "#block-list [open]", func() {})
}
