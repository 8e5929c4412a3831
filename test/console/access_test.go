package console_test

func testSignIn(f *fixture) {
	member := f.cluster.Members[0]
	f.openPage(0, "#inbox")
	f.typeText("#token", "wrong\r")
	f.waitForText("#sign-in-error", "refused the token")
	f.checkLayout("sign-in")
	f.typeText("#token", member.APIToken+"\r")
	f.waitForExactText("#record-count", "0 records")
	f.openView("overview")
	f.reloadPage()
	f.waitForText("#roster-size", "of 4 members")
	f.waitForText("#participant-count", "4")
	f.waitForText("#ledger-time", " UTC")
	f.waitForText("#groups .badge", "Connected|Connected|Connected")
	f.expectTrue(`localStorage.length === 0`)
}

func testRestrictedTokens(f *fixture) {
	f.openPage(0, "#inbox")
	f.typeText("#token", f.tokens["metrics"]+"\r")
	f.waitForText("#sign-in-error", "only for metrics")

	f.typeText("#token", f.tokens["post"]+"\r")
	f.waitForExactText("nav a", "Overview")
	f.postText("member-0", "with the post token")
	f.waitForExactText("#submissions :is(.badge, button)", "Saved|Download")
	f.waitForExactText(".alert.bad", "")

	f.openPage(0, "#token="+f.tokens["read"])
	f.waitForText("#read-only-hint", "cannot post")
	f.waitForExactText("#post-form, #submissions button", "Download|Receipt|Disclosure")
	f.openView("inbox")
	f.waitForExactText("#records pre", "with the post token")

	f.openPage(0, "")
	f.typeText("#token", f.tokens["post"]+"\t"+f.tokens["read"]+"\r")
	f.postText("member-0", "with both tokens")
	f.waitForExactText("#submissions :is(.badge, pre)", "Saved|with both tokens|Saved|with the post token")
}
