// Package cluster tests the main job on separate processes, through the HTTP API.
package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/catchuptest"
)

// hangTimeout only ends a test that makes no progress.
const hangTimeout = 5 * time.Minute

var executablePath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "meridian-cluster-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "meridian")
	if output, err := exec.Command("go", "build", "-o", executablePath, "meridian.example/meridian/cmd/meridian").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build meridian: %v\n%s", err, output))
	}
	m.Run()
}

// processCluster is a devnet cluster and the entries that the test has submitted to it.
type processCluster struct {
	*devnet.Cluster
	t       *testing.T
	ctx     context.Context
	entries []submittedEntry
}

type submittedEntry struct {
	author  *client.Client
	id      ledger.Hash
	payload []byte
}

func newShape(replicaCount, workerCount int) devnet.Shape {
	// One member per server of a group gives every server a member to serve.
	return devnet.Shape{
		MemberCount: replicaCount + workerCount, ReplicaCount: replicaCount, WorkerCount: workerCount,
		Parameters: ledgertest.GetVectorParameters().WithRosterSize(replicaCount + workerCount).WithRoundDuration(500 * time.Millisecond),
	}
}

func startProcesses(t *testing.T, shape devnet.Shape) *processCluster {
	c := openProcesses(t, shape, hangTimeout)
	c.startAndWait()
	return c
}

func openProcesses(t *testing.T, shape devnet.Shape, timeout time.Duration) *processCluster {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	c := &processCluster{t: t, ctx: ctx}
	var err error
	c.Cluster, err = devnet.Open(t.TempDir(), devnet.Options{Shape: shape, Executable: executablePath})
	c.requireSuccess(err)
	catchuptest.WrapMembers(c.Members)
	for _, member := range c.Members {
		t.Cleanup(func() { testutil.CheckNoCrash(t, member.LogFile) })
	}
	t.Cleanup(func() { c.requireSuccess(c.Close()) })
	return c
}

func (c *processCluster) startAndWait() {
	c.requireSuccess(c.Start())
	c.requireSuccess(c.WaitUntilReady(c.ctx))
}

func (c *processCluster) requireSuccess(err error) {
	c.t.Helper()
	testutil.RequireSuccess(c.t, err)
}

func (c *processCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	c.requireSuccess(c.ListProcesses().WaitUntil(c.ctx, condition))
}

func (c *processCluster) killServers(group uint8, indices ...uint8) {
	c.t.Helper()
	for _, index := range indices {
		server := c.GetServer(ledger.ServerID{Group: group, Index: index})
		if !server.IsRunning() {
			c.t.Fatalf("%s is not running: %v", server.Name, server.GetFailure())
		}
		c.requireSuccess(server.Kill())
	}
}

// waitUntilUnready waits until each running server of group has reported that it is not ready.
func (c *processCluster) waitUntilUnready(group uint8) {
	for _, server := range c.Servers {
		if server.ID.Group != group || !server.IsRunning() {
			continue
		}
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+server.Addresses.Admin+"/readyz", nil)
		c.requireSuccess(err)
		c.waitUntil(func() bool {
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
		})
	}
}

// submitEntries gives every member one entry with the default ordering key.
func (c *processCluster) submitEntries() (added []submittedEntry) {
	for _, member := range c.Members {
		payload := make([]byte, ledger.MaxPayloadSize)
		rand.Read(payload)
		status, err := member.Client.Submit(c.ctx, client.Submission{Payload: payload, IsPublic: true})
		c.requireSuccess(err)
		added = append(added, submittedEntry{member.Client, status.ID, payload})
	}
	c.entries = append(c.entries, added...)
	return added
}

func (c *processCluster) getHealth() client.Health {
	health, err := c.Members[0].Client.GetHealth(c.ctx)
	c.requireSuccess(err)
	return health
}

// waitForRounds waits until member 0 has sent roundCount more submissions.
func (c *processCluster) waitForRounds(roundCount uint64) {
	expected := c.getHealth().SentRoundCount + roundCount
	c.waitUntil(func() bool { return c.getHealth().SentRoundCount >= expected })
}

func (c *processCluster) readChain(member *devnet.Member, height uint64) (chain []client.Block) {
	for block, err := range member.Client.StreamBlocks(c.ctx, 1) {
		c.requireSuccess(err)
		if chain = append(chain, block); block.Height == height {
			break
		}
	}
	return chain
}

// checkLedger waits until all entries are saved, and for one more block. It checks
// that all members have one chain, with each entry once and in its author's order.
func (c *processCluster) checkLedger() []client.Block {
	c.t.Helper()
	var lastHeight uint64
	statuses := make([]client.EntryStatus, len(c.entries))
	for index, entry := range c.entries {
		var err error
		statuses[index], err = entry.author.WaitUntilSaved(c.ctx, entry.id)
		c.requireSuccess(err)
		lastHeight = max(lastHeight, statuses[index].Height+1)
	}
	chain, entryCount := c.readChain(c.Members[0], lastHeight), 0
	for _, member := range c.Members[1:] {
		if actual, expected := c.readChain(member, lastHeight)[lastHeight-1].Hash, chain[lastHeight-1].Hash; actual != expected {
			c.t.Errorf("%s has hash %s at height %d, expected %s", member.Name, actual, lastHeight, expected)
		}
	}
	for _, block := range chain {
		for _, saved := range block.Entries {
			if slices.ContainsFunc(c.entries, func(entry submittedEntry) bool { return bytes.Equal(entry.payload, saved.Payload) }) {
				entryCount++
			}
		}
		if attemptCount := c.Genesis.Configuration.Parameters.GetAttemptCount(); len(block.Entries) > attemptCount {
			c.t.Errorf("block %d has %d entries, expected at most %d", block.Height, len(block.Entries), attemptCount)
		}
	}
	if entryCount != len(c.entries) {
		c.t.Errorf("the ledger has %d submitted entries, expected %d", entryCount, len(c.entries))
	}
	previousHeights := map[*client.Client]uint64{}
	for index, entry := range c.entries {
		status := statuses[index]
		if !bytes.Equal(chain[status.Height-1].Entries[status.Index].Payload, entry.payload) || status.Height <= previousHeights[entry.author] {
			c.t.Errorf("entry %d with status %+v is altered or out of order", index, status)
		}
		previousHeights[entry.author] = status.Height
	}
	return chain
}
