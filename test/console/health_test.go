package console_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

// alarmKindPattern matches a constant, the first field of an Alarm, and the first argument
// of a function that raises one.
const alarmKindPattern = `(?:[Aa]larm\w*(?:[ \w]*=|\(|\{\s*(?:Kind:)?)|(?:recordEvent|recordCondition|ReportFailure)\()\s*"(\w+)"`

// findConstants returns the distinct values that pattern captures in the member's source files.
func (f *fixture) findConstants(pattern string, minCount int) (values []string) {
	f.Helper()
	expression := regexp.MustCompile(pattern)
	testutil.RequireSuccess(f.T, filepath.WalkDir("../../internal/member", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range expression.FindAllSubmatch(source, -1) {
			values = append(values, string(match[1]))
		}
		return err
	}))
	slices.Sort(values)
	values = slices.Compact(values)
	if len(values) < minCount {
		f.Fatalf("pattern %s finds %q, expected at least %d values", pattern, values, minCount)
	}
	return values
}

func testAlarmTexts(f *fixture) {
	const unknownKind = "kind_without_text"
	var alarms []client.Alarm
	for _, kind := range append(f.findConstants(alarmKindPattern, 21), unknownKind) {
		alarms = append(alarms, client.Alarm{Kind: kind, Message: "<b>cause</b>"})
	}
	f.openConsole(0)
	modifyResponses(f.proxy, "/v1/health", func(health *client.Health) { health.Alarms = alarms })
	kindsByTitle := map[string]string{}
	for index, alarm := range alarms {
		notice := fmt.Sprintf("#alarms > :nth-child(%d)", index+1)
		var title string // One slow answer replaces the notices, so both texts are read at once.
		f.waitForMatch(notice+" :is(strong, small)", alarm.Kind+": "+alarm.Message, func(text, expected string) bool {
			title, text, _ = strings.Cut(text, "|")
			return text == expected
		})
		if title == "" || kindsByTitle[title] != "" || strings.Contains(title, "unknown alarm") != (alarm.Kind == unknownKind) {
			f.Errorf("alarm %s has the title %q, expected one of its own in ALARM_TEXTS", alarm.Kind, title)
		}
		kindsByTitle[title] = alarm.Kind
	}
	f.waitForExactText("#node-state, #alarm-count", fmt.Sprint("Alarm|", len(alarms)))
	f.checkLayout("alarms")
	f.proxy.clearHandlers()
	f.waitForExactText("#node-state, #alarms p", "Ready")
}

func testReasonTexts(f *fixture) {
	const detail = "Technical detail"
	failureReasons := []string{"author_revoked", "branch_discarded", "key_file_replaced", "ledger_pruned", "recipient_revoked", "round_replaced"}
	var records []client.Record
	for _, reason := range f.findConstants(`\bReason\w+ +Reason = "(\w+)"`, 10) {
		record := client.Record{Direction: client.DirectionSent, State: client.StateQueued, Reason: reason, Detail: detail}
		if slices.Contains(failureReasons, reason) {
			record.State = client.StateFailed
		}
		records = append(records, record)
	}
	f.openConsole(0)
	modifyResponses(f.proxy, "/v1/outbox", func(page *client.RecordPage) { page.Records, page.Count = records, new(len(records)) })
	f.holdRequests("/v1/batch/status") // The first refresh would show every row as unknown.
	f.openView("outbox")
	f.waitForText("#records", "Queued")
	for index, text := range strings.Split(f.getText("#records .status"), "|") {
		if strings.Contains(text, detail) != (records[index].State == client.StateFailed) {
			f.Errorf("reason %s has the text %q, expected one in REASON_TEXTS if pending, and the node's detail if failed", records[index].Reason, text)
		}
	}
	f.setDevice(360, "light")
	f.expectTrue(`new Set([...document.querySelectorAll("#records .status")].map((e) => e.getBoundingClientRect().height)).size === 1`)
	f.setDevice(1200, "light")
}

func testCatchingUp(f *fixture) {
	f.saveRecords(0, 0, "after catching up")
	f.openConsole(0)
	modifyResponses(f.proxy, "/v1/health", func(health *client.Health) {
		health.IsCaughtUp, health.BehindCause, health.Alarms = false, "verified round 3 of 90", []client.Alarm{}
	})
	for _, path := range []string{"/v1/inbox", "/v1/batch"} {
		f.proxy.setHandler(path, func(w http.ResponseWriter, _ *http.Request) {
			writeNodeError(w, http.StatusServiceUnavailable, "verified round 3 of 90")
		})
	}
	f.waitForExactText("#node-state, #alarms strong", "Catching up|The node is catching up with the ledger.")
	f.postText("member-1", "too early")
	f.waitForText("#post-error", "until it has caught up")
	f.openView("inbox")
	f.waitForText("#view-error", "until it has caught up")
	f.waitForExactText("#record-count", "Not available")
	f.checkLayout("catching-up")
	f.proxy.clearHandlers()
	f.waitForText("#records", "after catching up")
	f.waitForExactText("footer .alert, #records-stale", "")
	f.openView("overview")
	f.waitForExactText("#post-error", "")
}

// signalReplicas applies sendSignal to the first replicaCount replicas of group 1.
func (f *fixture) signalReplicas(replicaCount int, sendSignal func(*devnet.Process) error) {
	for _, server := range f.cluster.Servers {
		if server.ID.Group == 1 && int(server.ID.Index) < replicaCount {
			testutil.RequireSuccess(f.T, sendSignal(server.Process))
		}
	}
}

func testPausedRounds(f *fixture) {
	f.openConsole(0)
	f.signalReplicas(2, (*devnet.Process).Pause)
	defer f.signalReplicas(2, (*devnet.Process).Resume)
	f.waitForText("#alarms", "Rounds are paused. Too few servers of "+f.cluster.Genesis.Configuration.Groups[1].Name+" are working. Your records are safe")
	f.waitForExactText("#node-state, #groups .badge", "Paused|Connected|Pausing rounds|Connected")
	f.expectPostsAfterReload()
	f.expectCancelledRepetition()
	f.openConsole(0)
	for _, body := range []string{"Pause: release the cargo", "Pause: wrong consignee"} {
		f.postText("member-1", body)
		f.waitForExactText(latestPost+" pre", body)
	}
	f.checkLayout("paused")
	f.runScript(`new MutationObserver(() => window.alarmLog += document.querySelector("#alarms").textContent).observe(document.body, {childList: true, subtree: true})`)
	f.runScript(`location.hash = "outbox?query=Pause:&state=queued"`)
	f.waitForExactText("#records .status", "QueuedRounds are paused, or the node is disconnected.|QueuedRounds are paused, or the node is disconnected.")
	f.checkLayout("outbox")
	f.expectStableRows(func() {
		f.clickElement("#records > :first-child .cancel")
		f.waitForExactText("#records .badge", "Cancelled|Queued")
		f.signalReplicas(2, (*devnet.Process).Resume)
		f.waitForExactText("#records :is(.badge, .cancel)", "Cancelled|Saved")
		f.waitForCondition(`!document.querySelector("#alarms").textContent.includes("Rounds are paused")`)
	})
	f.expectTrue(`alarmLog.includes("Rounds are paused") && !alarmLog.includes("No new blocks")`)
	if state := f.requireSubmissions(0, "wrong consignee", 1)[0].State; state != client.StateCancelled {
		f.Errorf("state is %s, expected %s", state, client.StateCancelled)
	}
}

func testHangingNode(f *fixture) {
	const maxDetectionTime = 5 * time.Second
	member := f.cluster.Members[3]
	f.openConsole(3)
	testutil.RequireSuccess(f.T, member.Pause())
	startTime := time.Now()
	f.waitForExactText("#node-state, footer strong", "Not answering|The node does not answer.")
	if elapsed := time.Since(startTime); elapsed > maxDetectionTime {
		f.Errorf("the console reported the frozen node after %v, expected at most %v", elapsed, maxDetectionTime)
	}
	testutil.RequireSuccess(f.T, member.Resume())
	f.waitForCondition(`!/not answer/i.test(document.body.innerText) && !document.body.classList.contains("stale")`)
}

func testStoppedProcesses(f *fixture) {
	saved := f.saveRecords(0, 1, "before the outage")
	f.openConsole(1)
	f.openView("timeline")
	f.typeText("#query", "before the outage\r")
	f.waitForExactText("#records pre", "before the outage")
	f.openView("overview")
	f.signalReplicas(3, (*devnet.Process).Kill)
	f.waitForText("#alarms", "The node cannot reach a server group.")
	f.waitForText("#groups tr:nth-child(2)", "Disconnected")

	// Without any server, the node cannot know that it has the latest block.
	for _, server := range f.cluster.Servers {
		testutil.RequireSuccess(f.T, server.Kill())
	}
	testutil.RequireSuccess(f.T, waitUntil(f.T, func() bool {
		health, err := f.cluster.Members[1].Client.GetHealth(f.Context())
		return err == nil && !health.IsCaughtUp
	}))
	f.proxy.setHandler("/v1/inbox", f.proxy.directUpstream.ServeHTTP)
	f.openView("inbox")
	f.waitForText("#view-error", "until it has caught up")
	f.clickElement("#records-stale")
	f.waitForText("#records-warning", "This list may be incomplete")
	f.checkLayout("disconnected")

	testutil.RequireSuccess(f.T, f.cluster.Members[1].Kill())
	f.waitForExactText("#node-state, footer strong", "Not answering|The node does not answer.")
	f.clickElement(selectRow(saved.ID) + " .receipt")
	f.waitForText("#records .alert", "did not answer")
	testutil.RequireSuccess(f.T, f.cluster.Start())
	f.waitForCondition(`!/not answer/i.test(document.body.innerText)`)
	f.downloadReceipt(selectRow(saved.ID))
	f.openView("overview")
	f.waitForExactText("#groups .badge", "Connected|Connected|Connected")
}
