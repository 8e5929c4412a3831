// Package clients installs the Python and TypeScript clients from the checkout, and runs their examples against meridian dev.
package clients

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

// startGateway forwards every request, but replaces every second response by a JSON error of its own.
func startGateway(t *testing.T, nodeURL string) string {
	upstream := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(nodeURL)))
	var requestCount atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			upstream.ServeHTTP(w, r)
			return
		}
		upstream.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, `{"error": "from the gateway"}`, http.StatusNotFound)
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func startDevMember(t *testing.T) (apiURL, tokenFile string) {
	directory := t.TempDir()
	dev := exec.CommandContext(t.Context(), testutil.BuildExecutable(t), "dev", "--dir", directory, "--members", "3")
	dev.Cancel = func() error { return dev.Process.Signal(syscall.SIGTERM) }
	lines := bufio.NewScanner(must.Get(dev.StdoutPipe()))
	testutil.RequireSuccess(t, dev.Start())
	t.Cleanup(func() { _ = dev.Wait() })
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "Ready") {
		continue
	}
	var manifest struct{ Members []map[string]any }
	testutil.RequireSuccess(t, devnet.ReadJSON(filepath.Join(directory, "cluster.json"), &manifest))
	return manifest.Members[0]["api_url"].(string), manifest.Members[0]["api_token_file"].(string)
}

func TestExamplesPostAndReceiveOnce(t *testing.T) {
	testutil.SkipIfShort(t) // npm downloads the TypeScript compiler.
	apiURL, tokenFile := startDevMember(t)
	for language, test := range map[string]struct{ installation, example, body, documentExample string }{
		"python": {"/usr/bin/python3 -m pip install --no-build-isolation --no-index --target packages ./source && mypy --strict source/meridian_client source/*example.py",
			"cp source/example.py . && PYTHONPATH=packages /usr/bin/python3 example.py", "gate-in",
			"cp source/document_example.py . && PYTHONPATH=packages /usr/bin/python3 document_example.py"},
		"typescript": {`(cd source && npm install --no-audit) && echo {} >package.json && npm install --no-audit "$(npm pack --silent ./source)"`,
			"cp source/example.mjs . && node example.mjs", "gate-out", "cp source/document-example.mjs . && node document-example.mjs"},
	} {
		t.Run(language, func(t *testing.T) {
			directory, gatewayURL := t.TempDir(), startGateway(t, apiURL)
			testutil.RequireSuccess(t, os.CopyFS(filepath.Join(directory, "source"), os.DirFS("../../clients/"+language)))
			runScript := func(script string) (string, error) {
				shell := exec.CommandContext(t.Context(), "sh", "-c", script)
				shell.Dir, shell.Env = directory, append(os.Environ(), "MERIDIAN_URL="+gatewayURL, "MERIDIAN_TOKEN_FILE="+tokenFile)
				output, err := shell.CombinedOutput()
				return string(output), err
			}
			if output, err := runScript(test.installation); err != nil {
				t.Fatalf("installation: %v\n%s", err, output)
			}
			// The second run would print a duplicate of the first post, or the first record if that was not acknowledged.
			for range 2 {
				output, _ := runScript(test.example + " member-0")
				testutil.RequireEqual(t, "output", output, "state: saved\nmember-0: TSTU0000001 "+test.body+"\n")
			}
			output, _ := runScript(`yes cargo | head -c 100000 >"B&L ü.pdf" && ` + test.documentExample + ` member-0 "B&L ü.pdf" 2>log && cmp received "B&L ü.pdf" || cat log`)
			testutil.RequireEqual(t, "output of the document's example", output, "state: saved\nB&L ü.pdf application/pdf\n")
			if output, err := runScript(test.example + " no-such-member"); err == nil || !strings.Contains(output, "status 400") {
				t.Errorf("an unknown recipient gave %v, expected the node's refusal:\n%s", err, output)
			}
		})
	}
}
