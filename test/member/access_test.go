package member

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
	"meridian.example/meridian/test/internal/proxytest"
)

func TestTokensAndTLS(parent *testing.T) {
	parent.Parallel()
	t := newMemberTest(parent, 2)
	proxytest.WriteCertificate(t, filepath.Join(t.directory, "api"))
	settings := testutil.ReadFile(t, t.node.SettingsFile) + fmt.Sprintf("api_tls_certificate_file = '%[1]s/api.crt'\napi_tls_key_file = '%[1]s/api.key'\n", t.directory)
	for _, name := range []string{"read", "post", "metrics"} {
		settings += fmt.Sprintf("api_%s_token_file = '%s'\n", name, t.writeFile(name+".token", rand.Text()))
	}
	t.restartNode(func() {
		t.requireSuccess(os.WriteFile(t.node.SettingsFile, []byte(settings), 0o600))
		for _, path := range []string{t.node.APITokenFile, t.directory + "/metrics.token", t.directory + "/api.key"} {
			t.requireSuccess(os.Chmod(path, 0o644))
			t.expectExit(1, "every user", "member --config %s", t.node.SettingsFile)
			t.requireSuccess(os.Chmod(path, 0o640))
		}
	})
	t.waitUntil(func() bool { return t.newCommand("status").Run() == nil })
	t.writeFile("note.txt", "berth closed")
	remote := "--url https://" + t.getAddress() + " --token-file"
	t.expectExit(3, "--ca-file", "status %s read.token", remote)
	t.expectExit(3, "does not permit", "submit --to member-2 note.txt %s read.token --ca-file api.crt", remote)
	t.runCommand("submit --wait --to member-2 note.txt %s post.token --ca-file api.crt", remote)
	for _, name := range []string{"post", "metrics"} {
		t.expectExit(3, "does not permit", "inbox %s %s.token --ca-file api.crt", remote, name)
	}
	proxytest.WriteCertificate(t, filepath.Join(t.directory, "api")) // A renewal needs no restart.
	t.waitUntil(func() bool {
		output, err := t.newCommand("inbox %s read.token --ca-file api.crt", remote).Output()
		return err == nil && strings.Count(string(output), "berth closed") == 1
	})
}

func (t *memberTest) readUntil(lines *bufio.Reader, text string) {
	t.Helper()
	for line, err := "", error(nil); !strings.Contains(line, text); line, err = lines.ReadString('\n') {
		t.requireSuccess(err)
	}
}

func TestReverseProxy(parent *testing.T) {
	parent.Parallel()
	t := newMemberTest(parent, 0)
	roots := proxytest.WriteCertificate(t, filepath.Join(t.directory, "proxy"))
	proxy, address := proxytest.StartNginx(t, t.directory, t.node.APIURL)
	remote := must.Get(client.New("https://"+address, t.node.APIToken))
	remote.SetRootCertificates(roots)
	catchuptest.WrapClient(remote)
	for origin, expectedCode := range map[string]int{"https://" + address: http.StatusOK, "https://other.invalid": http.StatusForbidden} {
		request := must.Get(http.NewRequestWithContext(t.ctx, http.MethodGet, "https://"+address+"/v1/events?from=1000000", nil))
		request.Header = http.Header{"Authorization": {"Bearer " + t.node.APIToken}, "Origin": {origin}}
		response, err := remote.HTTPClient.Do(request)
		t.requireSuccess(err)
		testutil.RequireEqual(t, "status for "+origin, response.StatusCode, expectedCode)
		t.readUntil(bufio.NewReader(response.Body), map[int]string{http.StatusOK: "heartbeat", http.StatusForbidden: "cross-origin"}[expectedCode])
		t.requireSuccess(response.Body.Close())
	}
	large := client.Submission{Payload: make([]byte, client.MaxRecordSize), Recipients: []string{"member-1"}, OrderingKey: "large"}
	must.Get(remote.SubmitBatch(t.ctx, slices.Repeat([]client.Submission{large}, 20)))

	tail := t.newCommand("tail --url https://%s --token-file %s --ca-file proxy.crt", address, t.node.APITokenFile)
	lines := bufio.NewReader(must.Get(tail.StdoutPipe()))
	t.requireSuccess(tail.Start())
	t.readUntil(lines, "Block")
	t.requireSuccess(proxy.Kill())
	t.saveSubmission(t.node.Client, client.Submission{Payload: []byte("during the outage"), IsPublic: true})
	t.requireSuccess(proxy.Start())
	t.readUntil(lines, "during the outage")
	t.requireSuccess(errors.Join(tail.Process.Signal(os.Interrupt), tail.Wait()))
}

func TestClosedLogPipeStopsNoNode(parent *testing.T) {
	parent.Parallel()
	t := newMemberTest(parent, 1)
	server := cluster.Servers[len(cluster.Servers)-1]
	for url, process := range map[string]*devnet.Process{t.node.APIURL: t.node.Process, "http://" + server.Addresses.Admin: server.Process} {
		t.requireSuccess(process.Stop())
		command := t.newCommand("%s", strings.Join(process.Command[1:], " "))
		t.requireSuccess(must.Get(command.StderrPipe()).Close())
		t.requireSuccess(command.Start())
		t.waitUntil(func() bool {
			response, err := t.node.Client.HTTPClient.Get(url + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		t.requireSuccess(errors.Join(command.Process.Signal(os.Interrupt), command.Wait(), process.Start()))
	}
}

// TestExamplesRunInAnotherModule follows docs/api.md, with the module cache in place of the network.
func TestExamplesRunInAnotherModule(parent *testing.T) {
	t := newMemberTest(parent, 0)
	t.writeFile("example_test.go", testutil.ReadFile(t, "../../client/example_test.go"))
	for _, arguments := range [][]string{
		{"mod", "init", "example.com/port"},
		{"mod", "edit", "-require", "meridian.example/meridian@v0.0.0", "-replace", "meridian.example/meridian=" + must.Get(filepath.Abs("../.."))},
		{"test", "-mod=mod", "-vet=off", "-count=1"},
	} {
		command := exec.CommandContext(t.ctx, "go", arguments...)
		command.Dir, command.Env = t.directory, append(os.Environ(), "GOPROXY=off", "GOSUMDB=off",
			"MERIDIAN_URL="+catchuptest.StartProxy(t, t.node.APIURL), "MERIDIAN_TOKEN_FILE="+t.node.APITokenFile)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go %q: %v\n%s", arguments, err, output)
		}
	}
}
