package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// operatorTest runs commands in a temporary working directory.
type operatorTest struct {
	*testing.T
	standardInput string
	standardError strings.Builder
}

func newOperatorTest(t *testing.T) *operatorTest {
	t.Chdir(t.TempDir())
	return &operatorTest{T: t}
}

func (t *operatorTest) executeCommand(line string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetIn(strings.NewReader(t.standardInput))
	root.SetOut(&output)
	root.SetErr(&t.standardError)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func (t *operatorTest) runCommand(format string, arguments ...any) string {
	t.Helper()
	line := fmt.Sprintf(format, arguments...)
	output, err := t.executeCommand(line)
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return output
}

func (t *operatorTest) expectFailure(line, expectedText string) string {
	t.Helper()
	output, err := t.executeCommand(line)
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%s: error is %v, expected one that contains %q", line, err, expectedText)
	}
	return output
}

func (t *operatorTest) expectText(output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func (t *operatorTest) requireSuccess(err error) {
	t.Helper()
	testutil.RequireSuccess(t, err)
}

func (t *operatorTest) readFile(path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	t.requireSuccess(err)
	return string(data)
}

func (t *operatorTest) writeFile(path, text string) {
	t.Helper()
	t.requireSuccess(os.WriteFile(path, []byte(text), 0o600))
}

// mockAdminEndpoint saves each posted change in a block of its chain.
type mockAdminEndpoint struct {
	mutex sync.Mutex
	chain *ledgertest.Chain
	// discardStatuses answer the next posts, whose changes are discarded.
	discardStatuses []int
	// savedStatus answers a post whose change is saved.
	savedStatus int
	presence    *admin.Presence
	servers     admin.Servers
}

func (m *mockAdminEndpoint) setPresence(presence *admin.Presence) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.presence = presence
}

func (m *mockAdminEndpoint) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tip, change := m.chain.Tip, new(ledger.Change)
	switch route := request.Method + " " + request.URL.Path; {
	case route == "GET /v1/checkpoint" && tip.Height > 0:
		_ = json.NewEncoder(response).Encode(m.chain.GetCheckpoint(tip.Height))
	case route == "GET /v1/presence" && m.presence != nil:
		_ = json.NewEncoder(response).Encode(m.presence)
	case route == "GET /v1/status":
		_ = json.NewEncoder(response).Encode(admin.Status{Height: tip.Height})
	case route == "GET /v1/servers":
		_ = json.NewEncoder(response).Encode(m.servers)
	case route != "POST /v1/changes":
		http.NotFound(response, request)
	case len(m.discardStatuses) > 0:
		http.Error(response, `{"error":"injected failure"}`, m.discardStatuses[0])
		m.discardStatuses = m.discardStatuses[1:]
	case request.Header.Get("Content-Type") != "application/json" || json.NewDecoder(request.Body).Decode(change) != nil:
		response.WriteHeader(http.StatusBadRequest)
	default:
		m.chain.CommitBlock(ledgertest.BuildBlock(tip, tip.Round+1, nil, change))
		response.WriteHeader(m.savedStatus)
	}
}

func (m *mockAdminEndpoint) getConfiguration() *ledger.Configuration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.chain.Tip.Configuration
}

// startEndpoint writes genesis.json and operator-GROUP.key, serves endpoint and
// returns the flags that select it.
func (t *operatorTest) startEndpoint(endpoint *mockAdminEndpoint) string {
	endpoint.chain = ledgertest.New(ledgertest.Options{WorkerCount: 1, MemberCount: 6}).NewChain()
	t.requireSuccess(config.SaveGenesis("genesis.json", endpoint.chain.Genesis))
	for index := range endpoint.chain.OperatorKeys {
		keyring := config.Keyring{SigningKeys: endpoint.chain.OperatorKeys[index : index+1]}
		t.requireSuccess(keyring.Save(fmt.Sprintf("operator-%d.key", index)))
	}
	server := httptest.NewServer(endpoint)
	t.Cleanup(server.Close)
	return " --genesis genesis.json --admin " + server.Listener.Addr().String()
}

func (t *operatorTest) proposeAndSign(path, proposalFlags, sourceFlags string) {
	t.Helper()
	t.runCommand("change propose %s %s %s", path, proposalFlags, sourceFlags)
	for index := range ledger.GroupCount {
		t.runCommand("change sign %s --key operator-%d.key %s", path, index, sourceFlags)
	}
}
