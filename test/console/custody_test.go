package console_test

import (
	"fmt"

	"meridian.example/meridian/internal/must"
)

func testCustody(f *fixture) {
	const subject = "<b>CSQU3054383"
	terminal, trucker := f.cluster.Members[0], f.cluster.Members[1]
	postForm := func(member int, body string) (row string) {
		f.setValue("#body", body)
		f.clickElement("#post-button")
		f.waitForText("#post-result", "accepted")
		f.expectTrue(`document.querySelector("#link-notice").hidden && !document.querySelector("#subject").value`)
		id := f.requireSubmissions(member, body, 1)[0].ID
		must.Get(f.cluster.Members[member].Client.WaitUntilSaved(f.Context(), id))
		return selectRow(id)
	}
	expectCustody := func(member int, expected string) {
		f.openConsole(member)
		f.openRoute("timeline?query=%s", subject)
		f.waitForExactText("#custody .holder, #custody .badge", expected)
	}
	f.openConsole(0)
	f.clickElement("#post-options summary")
	f.setValue("#recipients", trucker.Name)
	f.setValue("#subject", subject)
	f.setValue("#hands-to", trucker.Name)
	handover := postForm(0, "custody gate out")

	expectCustody(1, fmt.Sprintf("Held by %s.|Not acknowledged", terminal.Name))
	f.waitForText(handover+" .links", "Subject: "+subject)
	f.clickElement(handover + " .acknowledge")
	f.waitForText("#link-text", "This post acknowledges record")
	postForm(1, "custody accepted")

	expectCustody(0, fmt.Sprintf("Held by %s.|Acknowledged", trucker.Name))
	f.waitForText(handover+" .links", "Acknowledged by "+trucker.Name)
	f.checkLayout("custody")
	f.clickElement(handover + " .correct")
	postForm(0, "custody retracted")

	expectCustody(1, "No hand-over is in effect.|Corrected")
	f.waitForText(handover+" .alert.warning", "Its author has corrected this record")
	f.waitForExactText("#record-count", "3 matching records")
}
