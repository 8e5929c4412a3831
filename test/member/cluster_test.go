// Package member tests docs/api.md and docs/members.md with the meridian program, on one
// cluster of processes in which each test has its own member.
package member

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
	"meridian.example/meridian/test/internal/proxytest"
)

const (
	memberCount = 7
	// hangTimeout only ends a test that makes no progress.
	hangTimeout = 5 * time.Minute
)

var (
	executablePath string
	cluster        *devnet.Cluster
)

func TestMain(m *testing.M) {
	directory := must.Get(os.MkdirTemp("", "meridian-member-test-"))
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "meridian")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", executablePath, "../../cmd/meridian")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must.Succeed(build.Run())

	shape := devnet.DefaultShape()
	shape.MemberCount, shape.Parameters = memberCount, shape.Parameters.WithRoundDuration(500*time.Millisecond)
	cluster = must.Get(devnet.Open(filepath.Join(directory, "cluster"), devnet.Options{Shape: shape, Executable: executablePath}))
	defer cluster.Close()
	catchuptest.WrapMembers(cluster.Members)
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	defer cancel()
	must.Succeed(cluster.Start())
	must.Succeed(cluster.WaitUntilReady(ctx))
	m.Run()
}

// memberTest acts as the user of one member node. Member 0 is never stopped.
type memberTest struct {
	*testing.T
	ctx  context.Context
	node *devnet.Member
	// directory is the working directory of all commands.
	directory string
}

func newMemberTest(t *testing.T, memberIndex int) *memberTest {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	t.Cleanup(func() { testutil.CheckNoCrash(t, cluster.Members[memberIndex].LogFile) })
	return &memberTest{T: t, ctx: ctx, node: cluster.Members[memberIndex], directory: t.TempDir()}
}

func (t *memberTest) requireSuccess(err error) {
	t.Helper()
	testutil.RequireSuccess(t, err)
}

func (t *memberTest) waitUntil(condition func() bool) {
	t.Helper()
	t.requireSuccess(cluster.ListProcesses().WaitUntil(t.ctx, condition))
}

// writeFile returns the absolute path of the file.
func (t *memberTest) writeFile(name, content string) string {
	path := filepath.Join(t.directory, name)
	t.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// restartNode calls modify while the node is stopped, and returns once its API listens.
func (t *memberTest) restartNode(modify func()) {
	t.Helper()
	const minStopDuration = 2 * time.Second
	isRunning, startTime := proxytest.IsListening(t.getAddress()), time.Now()
	t.requireSuccess(t.node.Stop())
	if duration := time.Since(startTime); isRunning && duration < minStopDuration {
		t.Errorf("the node exits %v after SIGTERM, expected at least %v whatever its outbox holds", duration, minStopDuration)
	}
	modify()
	t.requireSuccess(t.node.Start())
	t.waitUntil(func() bool { return proxytest.IsListening(t.getAddress()) })
}

func (t *memberTest) getAddress() string { return strings.TrimPrefix(t.node.APIURL, "http://") }

func (t *memberTest) waitUntilReady() {
	t.Helper()
	t.waitUntil(func() bool {
		health, err := t.node.Client.GetHealth(t.ctx)
		return err == nil && health.IsCaughtUp && health.IsWritable
	})
}

func (t *memberTest) newCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.CommandContext(t.ctx, executablePath, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir, command.Env = t.directory, []string{"MERIDIAN_CONFIG=" + t.node.SettingsFile}
	return command
}

// expectExit runs the program, expects a text in its standard error, and returns its standard output.
func (t *memberTest) expectExit(expectedCode int, expectedText, format string, arguments ...any) string {
	t.Helper()
	var notices bytes.Buffer
	command := t.newCommand(format, arguments...)
	command.Stderr = &notices
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(notices.String(), expectedText) {
		t.Fatalf("%q ended with %v, expected code %d and %q:\n%.2000s%s", command.Args[1:], err, expectedCode, expectedText, output, &notices)
	}
	return string(output)
}

func (t *memberTest) runCommand(format string, arguments ...any) string {
	t.Helper()
	return t.expectExit(0, "", format, arguments...)
}

// fetchText returns the status code and the body for a GET request with the node's token.
func (t *memberTest) fetchText(path string) (int, string) {
	request := must.Get(http.NewRequestWithContext(t.ctx, http.MethodGet, t.node.APIURL+path, nil))
	request.Header.Set("Authorization", "Bearer "+t.node.APIToken)
	response, err := t.node.Client.HTTPClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

func (t *memberTest) expectResponse(path string, expectedCode int, expectedText string) {
	t.Helper()
	if code, text := t.fetchText(path); code != expectedCode || !strings.Contains(text, expectedText) {
		t.Errorf("%s: response is %d %.500s, expected %d with %q", path, code, text, expectedCode, expectedText)
	}
}

func (t *memberTest) saveSubmission(author *client.Client, submission client.Submission) client.EntryStatus {
	t.Helper()
	status, err := author.Submit(t.ctx, submission)
	t.requireSuccess(err)
	status, err = author.WaitUntilSaved(t.ctx, status.ID)
	t.requireSuccess(err)
	return status
}
