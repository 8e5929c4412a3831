// Package operations tests the procedures of docs/operators.md, docs/storage.md and
// docs/monitoring.md with the meridian program, on clusters of processes under load.
package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
)

const (
	roundDuration = 250 * time.Millisecond
	// timeoutRounds bounds every wait. It detects a stall and is not a speed limit: after a period
	// of starvation, the release rule can hold an entry for minutes.
	timeoutRounds = 1200
	// observerName is the member that never stops and retains every block.
	observerName = "port"
)

var (
	// groupNames is in the order of the groups' indices.
	groupNames          = []string{"east", "north", "west"}
	foundingMemberNames = []string{observerName, "carrier", "customs", "forwarder", "terminal"}
	executable          string
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "meridian-operations-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "meridian")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "../../cmd/meridian").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// node is a server or a member. Its files are in the directory that has its name.
type node struct {
	*devnet.Process
	listenAddress string
	// httpAddress is a server's admin_address or a member's api_address.
	httpAddress string
	// token and client are set for a member only. The client waits while the member is behind.
	token  string
	client *client.Client
	// privateExitCount counts the private processes that the test has ended.
	privateExitCount int
}

// deployment is a ledger that is created and operated through the program alone.
type deployment struct {
	*testing.T
	// directory is the working directory of all commands.
	directory string
	// executable runs the commands, and the nodes that are created.
	executable string
	ports      devnet.PortReservation
	nodes      map[string]*node
	workloads  map[string]*workload
	// sequence is the number of saved configuration changes.
	sequence uint64
	// hasSuccession means that a succession may have replaced rounds.
	hasSuccession bool
}

// startDeployment runs the genesis ceremony and starts all nodes.
func startDeployment(t *testing.T) *deployment {
	d := createDeployment(t)
	d.startFoundingNodes()
	return d
}

func (d *deployment) startFoundingNodes() {
	d.startNodes(slices.Concat(listReplicaNames(groupNames...), foundingMemberNames)...)
	d.waitForAllNodes()
}

// createDeployment runs the genesis ceremony.
func createDeployment(t *testing.T) *deployment {
	return createDeploymentWith(t, executable, roundDuration)
}

func createDeploymentWith(t *testing.T, executable string, roundDuration time.Duration) *deployment {
	d := &deployment{T: t, executable: executable, directory: t.TempDir(), nodes: map[string]*node{}, workloads: map[string]*workload{}}
	t.Cleanup(d.close)
	for _, group := range groupNames {
		d.requireSuccess(os.Mkdir(d.getPath(group), 0o700))
		d.runCommand("key generate operator %[1]s/operator.key --name %[1]s", group)
		d.runCommand("key generate group %[1]s/group.key --name %[1]s", group)
		for _, name := range listReplicaNames(group) {
			d.createServer("replica", name)
			d.copyFile(name+"/node.pub", group+"/"+name+".pub")
		}
	}
	for _, name := range foundingMemberNames {
		d.createMember(name)
	}
	d.createGenesis(slices.Concat(groupNames, foundingMemberNames), roundDuration)
	for _, name := range listReplicaNames(groupNames...) {
		d.runCommand("store init --config %s/settings.toml", name)
	}
	return d
}

// createGenesis has a coordinator, who gets only public files, assemble the genesis.
func (d *deployment) createGenesis(organizations []string, roundDuration time.Duration) {
	for _, organization := range organizations {
		paths, err := filepath.Glob(d.getPath(organization + "/*.pub"))
		d.requireSuccess(err)
		for _, path := range paths {
			d.copyFile(organization+"/"+filepath.Base(path), "coordinator/"+organization+"-"+filepath.Base(path))
		}
	}
	tableFlags := "" // An earlier release gets its default table.
	if d.executable == executable {
		tableFlags = "--cell-count 16 --round-capacity 21" // Many deployments run at once.
	}
	d.runCommand("genesis create --name freight --round-duration %v %s coordinator", roundDuration, tableFlags)
	var genesis struct {
		LedgerID string `json:"ledger_id"`
	}
	d.decodeJSON(d.runCommand("genesis show genesis.json --json"), &genesis)
	for _, organization := range organizations {
		d.runCommand("genesis check genesis.json %s --ledger-id %s", organization, genesis.LedgerID)
	}
}

func listReplicaNames(groups ...string) (names []string) {
	for _, group := range groups {
		names = append(names, group+"-1", group+"-2", group+"-3")
	}
	return names
}

func (d *deployment) createNode(command, name string) *node {
	d.nodes[name] = &node{httpAddress: d.reserveAddress(), Process: &devnet.Process{
		Name: name, Command: []string{d.executable, command, "--config", d.getPath(name + "/settings.toml")},
		Environment: []string{"GOMAXPROCS=2"}, LogFile: d.getPath(name + "/log"),
	}}
	// All settings have a byte order mark, CRLF line ends and blank lines.
	d.writeFile(name+"/settings.toml", "\ufeff")
	d.addSettings(name, "genesis = '../genesis.json'")
	return d.nodes[name]
}

// createServer writes the files of the replica or worker GROUP-SUFFIX.
func (d *deployment) createServer(role, name string) {
	group, _, _ := strings.Cut(name, "-")
	n := d.createNode("server", name)
	n.listenAddress = d.reserveAddress()
	d.runCommand("key generate %s %s/node.key --name %s --group %s --address %s", role, name, name, group, n.listenAddress)
	d.addSettings(name, "listen_address = '"+n.listenAddress+"'", "admin_address = '"+n.httpAddress+"'")
	if role == "replica" {
		d.addSettings(name, "key_files = ['node.key', '../"+group+"/group.key']", "data_dir = 'data'")
	} else {
		d.addSettings(name, "key_files = ['node.key']")
	}
}

func (d *deployment) createMember(name string) {
	n := d.createNode("member", name)
	d.Cleanup(func() { testutil.CheckPrivateExits(d, n.LogFile, n.privateExitCount) })
	d.runCommand("key generate member %[1]s/node.key --name %[1]s", name)
	n.token = rand.Text()
	d.writeFile(name+"/api.token", "\ufeff"+n.token+"\r\n\r\n")
	d.addSettings(name, "key_file = 'node.key'", "data_dir = 'data'", "api_token_file = 'api.token'", "api_address = '"+n.httpAddress+"'")
	n.client = catchuptest.WrapClient(n.newClient())
}

// newClient returns a client that reports every 503.
func (n *node) newClient() *client.Client {
	return must.Get(client.New("http://"+n.httpAddress, n.token))
}

func (d *deployment) addSettings(name string, lines ...string) {
	path := name + "/settings.toml"
	d.writeFile(path, d.readFile(path)+"\r\n"+strings.Join(lines, "\r\n")+"\r\n")
}

func (d *deployment) controlNodes(action func(*devnet.Process) error, names ...string) {
	d.Helper()
	for _, name := range names {
		d.requireSuccess(action(d.nodes[name].Process))
	}
}

func (d *deployment) startNodes(names ...string) { d.controlNodes((*devnet.Process).Start, names...) }
func (d *deployment) stopNodes(names ...string)  { d.controlNodes((*devnet.Process).Stop, names...) }
func (d *deployment) killNodes(names ...string)  { d.controlNodes((*devnet.Process).Kill, names...) }

// restartNodes is a rolling restart.
func (d *deployment) restartNodes(names ...string) {
	d.Helper()
	for _, name := range names {
		d.stopNodes(name)
		d.startNodes(name)
		d.waitForAllNodes()
	}
}

func (d *deployment) listRunningNodes() []*node {
	nodes := slices.SortedFunc(maps.Values(d.nodes), func(a, b *node) int { return strings.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(nodes, func(n *node) bool { return !n.IsRunning() })
}

func (d *deployment) listProcesses() (processes devnet.Processes) {
	for _, name := range slices.Sorted(maps.Keys(d.nodes)) {
		processes = append(processes, d.nodes[name].Process)
	}
	return processes
}

func (d *deployment) close() {
	const logLineCount = 6
	defer d.ports.Release()
	for _, process := range d.listProcesses() {
		if log, err := os.ReadFile(process.LogFile); d.Failed() && err == nil {
			lines := slices.Collect(strings.Lines(string(log)))
			d.Logf("end of the log of %s:\n%s", process.Name, strings.Join(lines[max(0, len(lines)-logLineCount):], ""))
		}
	}
	d.requireSuccess(d.listProcesses().Stop())
	d.checkBackupPolicies()
}

// waitUntil polls check until it returns nil. It fails the test if a node fails or
// timeoutRounds pass.
func (d *deployment) waitUntil(check func() error) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), timeoutRounds*roundDuration)
	defer cancel()
	var checkErr error
	err := d.listProcesses().WaitUntil(ctx, func() bool {
		checkErr = check()
		return checkErr == nil
	})
	d.requireSuccess(errors.Join(err, checkErr))
}

// runCommand runs the program, which must succeed, and returns its output.
func (d *deployment) runCommand(format string, arguments ...any) string {
	d.Helper()
	return d.expectExitCode(0, format, arguments...)
}

func (d *deployment) expectExitCode(expected int, format string, arguments ...any) string {
	d.Helper()
	line := fmt.Sprintf(format, arguments...)
	output, code := d.executeCommand(line)
	if code != expected {
		d.Fatalf("meridian %s has exit code %d, expected %d:\n%s", line, code, expected, output)
	}
	return output
}

func (d *deployment) executeCommand(line string) (output string, exitCode int) {
	ctx, cancel := context.WithTimeout(d.Context(), 2*timeoutRounds*roundDuration)
	defer cancel()
	command := exec.CommandContext(ctx, d.executable, strings.Fields(line)...)
	command.Dir = d.directory
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	text, err := command.Output()
	if err != nil || !slices.Contains(command.Args, "--json") {
		text = append(text, diagnostics.Bytes()...)
	}
	if command.ProcessState.ExitCode() < 0 {
		text = fmt.Append(text, err)
	}
	return string(text), command.ProcessState.ExitCode()
}

func (d *deployment) reserveAddress() string {
	address, err := d.ports.ReserveAddress()
	d.requireSuccess(err)
	return address
}

func (d *deployment) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *deployment) readFile(name string) string {
	d.Helper()
	content, err := os.ReadFile(d.getPath(name))
	d.requireSuccess(err)
	return string(content)
}

func (d *deployment) writeFile(name, content string) {
	d.Helper()
	d.requireSuccess(os.MkdirAll(filepath.Dir(d.getPath(name)), 0o700))
	d.requireSuccess(os.WriteFile(d.getPath(name), []byte(content), 0o600))
}

func (d *deployment) copyFile(source, target string) { d.writeFile(target, d.readFile(source)) }

func (d *deployment) decodeJSON(text string, value any) {
	d.Helper()
	d.requireSuccess(json.Unmarshal([]byte(text), value))
}

func (d *deployment) requireSuccess(err error) {
	d.Helper()
	testutil.RequireSuccess(d, err)
}
