package console_test

import (
	"net/http"

	"meridian.example/meridian/client"
)

// overrideStatuses makes the node report every submission with the state, reason and detail of status.
func (f *fixture) overrideStatuses(status client.EntryStatus) {
	modifyResponses(f.proxy, "/v1/batch/status", func(response *client.BatchResponse) {
		for index := range response.Statuses {
			actual := &response.Statuses[index]
			actual.State, actual.Reason, actual.Detail = status.State, status.Reason, status.Detail
		}
	})
	modifyResponses(f.proxy, "/v1/outbox", func(page *client.RecordPage) {
		for index := range page.Records {
			page.Records[index].State = client.StateQueued // so that the console requests its status
		}
	})
}

func testRefusedCancellation(f *fixture) {
	f.openConsole(2)
	f.overrideStatuses(client.EntryStatus{State: client.StateSubmitted, Reason: "in_flight"})
	f.postText("member-2", "cancelled too late")
	f.waitForExactText(latestPost+" pre", "cancelled too late")
	id := f.requireSubmissions(2, "cancelled too late", 1)[0].ID
	f.proxy.setHandler("/v1/entries/"+id.String(), func(w http.ResponseWriter, _ *http.Request) {
		writeNodeError(w, http.StatusConflict, "an entry is in flight")
	})
	f.clickElement(latestPost + " .cancel")
	f.waitForText(latestPost+" .alert", "in flight")
	f.proxy.clearHandlers()
	f.waitForText(latestPost+" .status", "Too late to cancel.")
	f.waitForExactText(latestPost+" :is(.badge, .alert, .cancel)", "Saved")
}

func testUnsavedStates(f *fixture) {
	f.openConsole(2)
	for state, expected := range map[client.State]string{
		client.StateFailed:       "FailedIt will never be saved. The cause.",
		client.StateUnverifiable: "UnverifiableIt may have been saved, so it is not sent again: ask its readers. The cause.",
	} {
		f.overrideStatuses(client.EntryStatus{State: state, Detail: "the cause"})
		f.postText("member-2", string(state))
		f.waitForExactText(latestPost+` :is(.status, pre, button:not([aria-disabled="true"]))`, expected+"|"+string(state)+"|Download")
	}
	f.checkLayout("unsaved")

	f.overrideStatuses(client.EntryStatus{State: client.StateUnverifiable})
	f.postText("member-2", "found later")
	f.waitForExactText(latestPost+" :is(.badge, pre)", "Unverifiable|found later")
	f.proxy.clearHandlers()
	f.waitForExactText(latestPost+" .badge", "Saved")
}

// expectPostsAfterReload needs paused rounds, so that its posts stay queued.
func (f *fixture) expectPostsAfterReload() {
	f.openPage(0, "#token="+f.tokens["post"])
	for _, recipient := range []string{"member-1", "member-2"} {
		f.postText(recipient, "confidential rate")
		f.waitForExactText(latestPost+" strong", "To "+recipient)
	}
	f.clickElement(latestPost + " .cancel")
	f.waitForExactText(latestPost+" .badge", "Cancelled")
	f.reloadPage()
	f.waitForExactText("#submissions :is(strong, .badge, button)", "To member-2|Cancelled|To member-1|Queued|Cancel")
	f.checkLayout("post-only")
	f.clickElement("#submissions > :last-child .cancel")
	f.waitForExactText("#submissions .badge", "Cancelled|Cancelled")
	f.expectTrue(`!JSON.stringify(sessionStorage).includes(btoa("confidential rate"))`)
	f.openRoute("token=%s", f.tokens["read"])
	f.waitForText("#read-only-hint", "cannot post")
	f.expectTrue(`!JSON.stringify(sessionStorage).includes("member-1")`)
}
