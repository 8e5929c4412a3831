package console_test

import (
	"bytes"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
)

func testDocumentsAndSharing(f *fixture) {
	const name, subject = "Konnossement <b>ü.txt", "Müller 7"
	content := bytes.Repeat([]byte("40 pallets of coffee\n"), 5000) // It compresses, so it takes few rounds.
	recipient, surveyor := f.cluster.Members[1], f.cluster.Members[2]
	f.openConsole(0)
	f.chooseFile(name, content)
	f.waitForText("#file-notice", "Sending it takes about")
	f.setValue("#subject", subject)
	f.postFile(recipient.Name)
	f.waitForText(latestPost+" .file", "Document: "+name)
	document := f.requireSubmissions(0, "Konnossement", 1)[0]
	must.Get(f.cluster.Members[0].Client.WaitUntilSaved(f.Context(), document.ID))

	f.chooseFile("scan.tif", content)
	f.clickElement("#is-hash-only")
	f.waitForText("#file-notice", "is observable")
	f.postFile(recipient.Name)
	f.waitForText(latestPost+" .file", "Salted hash of the file: scan.tif")
	f.expectTrue(`!document.querySelector("#is-hash-only").checked`)

	f.openConsole(1)
	f.openRoute("timeline?query=%s", subject)
	f.waitForText("#records .file", name+" text/plain, 105,000 bytes")
	f.setValue("#share-recipients", surveyor.Name)
	f.clickElement("#share-preview")
	f.waitForText("#share-summary", "sends 1 record, with proofs, to "+surveyor.Name)
	f.checkLayout("share")
	f.typeText("#query", "x")
	f.waitForExactText("#share-summary", "")
	f.openRoute("timeline?query=%s", "Konnossement")
	f.waitForExactText("#record-count", "1 matching record")
	f.clickElement("#share-preview")
	f.clickElement("#share-confirm")
	f.waitForText("#share-result", "is sending 1 record")
	must.Get(recipient.Client.WaitUntilSaved(f.Context(), f.requireSubmissions(1, "shared-records", 1)[0].ID))

	f.openConsole(2)
	f.openRoute("inbox?query=%s", subject)
	f.waitForText("#records strong", "From member-0, shared by member-1")
	if downloaded := f.downloadFile("#records .download", "Konnossement*.txt"); !bytes.Equal(downloaded, content) {
		f.Errorf("the download has %d bytes, which differ from the document's %d", len(downloaded), len(content))
	}

	progress := &client.Progress{SavedSize: 1 << 20, Size: 4 << 20, RemainingSeconds: 1000}
	modifyResponses(f.proxy, "/v1/outbox", func(page *client.RecordPage) {
		page.Records, page.Count = []client.Record{{Direction: client.DirectionSent, State: client.StateQueued, Reason: "transferring", Progress: progress}}, new(1)
	})
	modifyResponses(f.proxy, "/v1/batch/status", func(response *client.BatchResponse) {
		response.Statuses = []client.EntryStatus{{State: client.StateQueued, Reason: "transferring", Progress: progress}}
	})
	f.openView("outbox")
	f.waitForMatch("#records .status", "about 17 minutes left", strings.HasSuffix)
	f.expectTrue(`document.querySelector("#records progress").position === 0.25`)
}

// testBlockedSender must follow the subtests that expect complete lists of member 2.
func testBlockedSender(f *fixture) {
	f.saveRecords(3, 2, "unwanted offer")
	f.openConsole(2)
	f.openRoute("inbox?counterparty=member-3")
	f.waitForText("#records pre", "unwanted offer")
	f.clickElement("#sender-block")
	f.waitForText("#records-warning", "has blocked member-3")
	f.waitForText("#records pre", "unwanted offer")
	f.clickElement("#sender-purge")
	f.checkLayout("blocked-sender")
	f.clickElement("#sender-purge-confirm")
	f.waitForExactText("#record-count", "0 matching records found")
	f.clickElement("#sender-unblock")
	f.waitForText("#records-warning", "had blocked member-3")
	f.waitForExactText("#sender-block, #sender-unblock", "Block member-3")
}
