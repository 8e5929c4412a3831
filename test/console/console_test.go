// Package console_test drives the web console in Chromium against a cluster of processes.
package console_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
)

// TestMain runs the test binary as meridian if its first argument is a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	m.Run()
}

// shortSubtestCount is the number of subtests that run with -short.
const shortSubtestCount = 4

// fixture is one subtest's use of the shared cluster and browser tab.
type fixture struct {
	*tab
	cluster *devnet.Cluster
	// tokens has the restricted tokens of member 0, by permission.
	tokens map[string]string
	// proxy is that of the latest openPage, and ports holds the addresses of all earlier ones.
	proxy *faultProxy
	ports *devnet.PortReservation
}

func TestConsole(t *testing.T) {
	findChromium(t)
	shape := devnet.DefaultShape()
	shape.MemberCount = 4
	shape.Parameters = shape.Parameters.WithRosterSize(shape.MemberCount)
	cluster, err := devnet.Open(t.TempDir(), devnet.Options{Shape: shape})
	testutil.RequireSuccess(t, err)
	for _, member := range cluster.Members {
		defer testutil.CheckNoCrash(t, member.LogFile)
	}
	defer func() { testutil.RequireSuccess(t, cluster.Close()) }()
	catchuptest.WrapMembers(cluster.Members)
	tokens := addRestrictedTokens(t, cluster.Members[0])
	testutil.RequireSuccess(t, cluster.Start())
	sharedTab, ports := openTab(t), new(devnet.PortReservation)
	defer ports.Release()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	testutil.RequireSuccess(t, cluster.WaitUntilReady(ctx))

	for index, subtest := range []struct {
		name string
		run  func(*fixture)
	}{
		{"sign-in", testSignIn},
		{"restricted tokens", testRestrictedTokens},
		{"sealed HTML by keyboard", testSealedRecord},
		{"publishing", testPublishing},
		{"file posts", testFilePosts},
		{"custody", testCustody},
		{"saved files and chart", testSavedFiles},
		{"documents and sharing", testDocumentsAndSharing},
		{"changed file", testChangedFile},
		{"slow post", testSlowPost},
		{"lost response", testLostResponse},
		{"repetition in another tab", testRepetitionInAnotherTab},
		{"repetition after a browser crash", testRepetitionAfterBrowserCrash},
		{"confirmation before a browser crash", testConfirmationBeforeBrowserCrash},
		{"enter key", testEnterDoesNotPost},
		{"failed public post", testFailedPublicPost},
		{"refused cancellation", testRefusedCancellation},
		{"unsaved states", testUnsavedStates},
		{"stable pages", testStablePages},
		{"search and disclosure", testSearchAndDisclosure},
		{"text display", testTextDisplay},
		{"restored list", testRestoredList},
		{"restored block", testRestoredBlock},
		{"match display", testMatchDisplay},
		{"days in UTC", testDaysAreInUTC},
		{"incomplete answers", testIncompleteAnswers},
		{"repaired list", testRepairedList},
		{"restored list of large records", testRestoredListOfLargeRecords},
		{"pending cancellation", testPendingCancellation},
		{"unconfirmed post notice", testUnconfirmedPostNotice},
		{"waits delay no refresh", testWaitsDelayNoRefresh},
		{"search narrowed during a download", testSearchNarrowedDuringDownload},
		{"disclosure count omits public posts", testDisclosureCountOmitsPublicPosts},
		{"text replaced during a post", testTextReplacedDuringPost},
		{"gateway answers", testGatewayAnswers},
		{"gateway answers behind nginx", testGatewayAnswersBehindNginx},
		{"stale view ends with the outage", testStaleViewEndsWithOutage},
		{"overview warning ends", testOverviewWarningEnds},
		{"failed download stays visible", testFailedDownloadStaysVisible},
		{"confirmation in another tab", testConfirmationInAnotherTab},
		{"form is not inherited", testFormIsNotInherited},
		{"block pages", testBlockPages},
		{"alarm texts", testAlarmTexts},
		{"reason texts", testReasonTexts},
		{"catching up", testCatchingUp},
		{"paused rounds", testPausedRounds},
		{"hanging node", testHangingNode},
		{"blocked sender", testBlockedSender},
		{"stopped processes", testStoppedProcesses},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			if index >= shortSubtestCount {
				testutil.SkipIfShort(t)
			}
			subtestTab := *sharedTab
			subtestTab.T = t
			subtest.run(&fixture{tab: &subtestTab, cluster: cluster, tokens: tokens, ports: ports})
		})
	}
}

func addRestrictedTokens(t *testing.T, member *devnet.Member) map[string]string {
	settings, err := os.ReadFile(member.SettingsFile)
	testutil.RequireSuccess(t, err)
	tokens := map[string]string{"read": rand.Text() + rand.Text(), "post": rand.Text() + rand.Text(), "metrics": rand.Text() + rand.Text()}
	for permission, token := range tokens {
		path := filepath.Join(t.TempDir(), "token")
		testutil.RequireSuccess(t, os.WriteFile(path, []byte(token), 0o600))
		settings = fmt.Appendf(settings, "api_%s_token_file = %q\n", permission, path)
	}
	testutil.RequireSuccess(t, os.WriteFile(member.SettingsFile, settings, 0o600))
	return tokens
}

// openPage loads a member's console through a new proxy, whose origin has empty storage.
func (f *fixture) openPage(memberIndex int, fragment string) {
	f.Helper()
	f.proxy = startProxy(f.T, f.ports, f.cluster.Members[memberIndex].APIURL)
	f.openURL(f.proxy.url + "/" + fragment)
}

// openConsole signs in with all permissions.
func (f *fixture) openConsole(memberIndex int) {
	f.Helper()
	f.openPage(memberIndex, "#token="+f.cluster.Members[memberIndex].APIToken)
	f.waitForText("#member-name", f.cluster.Members[memberIndex].Name)
	f.expectTrue(`location.hash === ""`)
}

func (f *fixture) openView(name string) {
	f.Helper()
	f.clickElement(fmt.Sprintf(`nav a[href="#%s"]`, name))
	f.waitForCondition(fmt.Sprintf(`document.querySelector("nav [aria-current]").hash === "#%s"`, name))
}

// saveRecords seals bodies in order, and returns the status of the last one when all are saved.
func (f *fixture) saveRecords(authorIndex, recipientIndex int, bodies ...string) (status client.EntryStatus) {
	f.Helper()
	var submissions []client.Submission
	for _, body := range bodies {
		submissions = append(submissions, client.Submission{Payload: []byte(body), Recipients: []string{f.cluster.Members[recipientIndex].Name}})
	}
	author := f.cluster.Members[authorIndex].Client
	ctx, cancel := context.WithTimeout(f.Context(), stepTimeout)
	defer cancel()
	statuses, err := author.SubmitBatch(ctx, submissions)
	testutil.RequireSuccess(f.T, err)
	for _, queued := range statuses {
		status, err = author.WaitUntilSaved(ctx, queued.ID)
		testutil.RequireSuccess(f.T, err)
	}
	return status
}

// requireSubmissions returns the member's submissions that contain text.
func (f *fixture) requireSubmissions(memberIndex int, text string, expectedCount int) []client.Record {
	f.Helper()
	page, err := f.cluster.Members[memberIndex].Client.ReadOutbox(f.Context(), client.RecordQuery{Filter: client.RecordFilter{Text: text}})
	testutil.RequireSuccess(f.T, err)
	if len(page.Records) != expectedCount {
		f.Fatalf("%d submissions contain %q, expected %d", len(page.Records), text, expectedCount)
	}
	return page.Records
}
