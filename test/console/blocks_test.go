package console_test

import "meridian.example/meridian/client"

func testBlockPages(f *fixture) {
	const firstAndLastRow = "#block-list > :is(:first-child, :last-child) strong"
	goToHeight := func(height string) {
		f.setValue("#block-height", height)
		f.clickElement("#height-form button")
	}
	f.openConsole(0)
	f.openView("blocks")
	f.waitForText(`#blocks-older[aria-disabled="false"]`, "Older")
	goToHeight("13")
	f.waitForExactText(firstAndLastRow, "Block 13|Block 2")
	f.clickElement("#blocks-older")
	f.waitForExactText(firstAndLastRow, "Block 1")
	f.reloadPage()
	f.waitForExactText(firstAndLastRow, "Block 1")
	f.clickElement("#blocks-newer")
	f.waitForExactText(firstAndLastRow, "Block 13|Block 2")
	f.runScript(`history.go(-2)`)
	f.waitForExactText("#block-list [open] strong", "Block 13")

	goToHeight("999999")
	f.waitForExactText("#blocks-error, #block-list li", "Block 999999 does not exist yet.")
	modifyResponses(f.proxy, "/v1/status", func(status *client.Status) { status.FirstHeight = 10 })
	goToHeight("9")
	f.waitForText("#blocks-error", "does not keep block 9")
	f.waitForExactText("#block-list li", "")
	goToHeight("11")
	f.waitForExactText("#blocks-error, "+firstAndLastRow, "Block 11|Block 10")

	f.clickElement("#blocks-latest")
	f.waitForText("#blocks-mode", "Following")
	f.waitForText(firstAndLastRow, "Block")
	f.runScript(`document.querySelector("#block-list summary").focus()`)
	f.waitForText("#blocks-mode", "Not following")
	f.waitForText(`#blocks-newer[aria-disabled="false"]`, "Newer")
	f.expectTrue(`location.hash === document.querySelector("#block-list strong").textContent.replace("Block ", "#blocks?top=")`)
}
