package member

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

const (
	memoryLimit = 256 << 20
	// untouchedDataSize is that of the array drbg.memory, which Go uses only in FIPS mode. It is
	// in the data segment of both processes, and counts against memoryLimit once.
	untouchedDataSize = 32 << 20
	// starvationTimeout is below the 30 seconds after which every stalled transfer ends anyway.
	starvationTimeout = 20 * time.Second
)

// formatRequest returns an HTTP request that lacks the last missingSize bytes of its body.
func (t *memberTest) formatRequest(line, body string, missingSize int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		line, t.node.APIToken, len(body), body[:len(body)-missingSize])
}

// startClients sends text on new connections, which stay open until the test ends. Unless
// expectedCode is 0, it also waits for that status on each.
func (t *memberTest) startClients(clientCount int, text string, expectedCode int) {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range clientCount {
		connection := must.Get(net.Dial("tcp", t.getAddress()))
		t.Cleanup(func() { connection.Close() })
		clients.Go(func() {
			_, writeErr := io.WriteString(connection, text)
			if expectedCode == 0 {
				return
			}
			if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.HasPrefix(line, fmt.Sprint("HTTP/1.1 ", expectedCode)) {
				t.Errorf("status line is %q with errors %v and %v, expected status %d", line, writeErr, err, expectedCode)
			}
		})
	}
	if expectedCode != 0 {
		clients.Wait()
	} else {
		time.Sleep(300 * time.Millisecond) // The node reads as much as it is going to.
	}
}

func TestNoKindOfClientStarvesAnother(parent *testing.T) {
	testutil.SkipIfShort(parent)
	t := newMemberTest(parent, 1)
	for _, pid := range t.node.ListPIDs() {
		t.requireSuccess(unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryLimit, Max: memoryLimit}, nil))
	}
	record := strings.Repeat("a", client.MaxRecordSize)
	submission := client.Submission{Payload: []byte(record), Recipients: []string{t.node.Name}}
	statuses := must.Get(t.node.Client.SubmitBatch(t.ctx, slices.Repeat([]client.Submission{submission}, 4)))
	must.Get(t.node.Client.WaitUntilSaved(t.ctx, statuses[3].ID))
	batch := `{"items":[{"payload":"eA==","to":[` + strings.Repeat(`"",`, client.MaxBatchBodySize/3-20) + `""]}]}`
	for _, load := range []struct {
		name         string
		clientCount  int
		text         string
		expectedCode int
	}{
		{"empty recipient names", 4, t.formatRequest("POST /v1/batch", batch, 0), http.StatusBadRequest},
		{"stalled batches", 12, t.formatRequest("POST /v1/batch", batch, 1), 0},
		{"stalled records", 1100, t.formatRequest("POST /v1/records?to=member-1", record, 1), 0},
		{"long polls", 1024, t.formatRequest("GET /v1/blocks?from=1000000&wait=10m", "", 0), 0},
		{"unread responses", 50, strings.Repeat(t.formatRequest("GET /v1/inbox", "", 0), 4), 0},
		{"silent connections", 4000, "", 0},
		{"incomplete headers", 1000, "GET / HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 3000), 0},
		{"concurrent records", 1000, t.formatRequest("POST /v1/records?to=member-1", record, 0), http.StatusAccepted},
	} {
		t.Run(load.name, func(parent *testing.T) {
			t := newMemberTest(parent, 1)
			t.node = new(*t.node) // A load that makes the node fall behind starves its readers, so this client repeats no 503.
			t.node.Client = must.Get(client.New(t.node.APIURL, t.node.APIToken))
			defer t.node.Client.Close()
			t.startClients(load.clientCount, load.text, load.expectedCode)
			var cancel context.CancelFunc
			t.ctx, cancel = context.WithTimeout(t.ctx, starvationTimeout)
			defer cancel()
			for _, path := range []string{"/healthz", "/metrics", "/v1/health", "/v1/status", "/v1/inbox"} {
				t.expectResponse(path, http.StatusOK, "")
			}
			_, recordErr := t.node.Client.Submit(t.ctx, submission)
			_, batchErr := t.node.Client.SubmitBatch(t.ctx, []client.Submission{submission})
			t.requireSuccess(errors.Join(recordErr, batchErr, t.node.GetFailure()))
			var peakSize, dataSize uint64
			for _, pid := range t.node.ListPIDs() {
				status := must.Get(must.Get(procfs.NewProc(pid)).NewStatus())
				t.Logf("process %d has %d MiB of data, and a resident peak of %d MiB", pid, status.VmData>>20, status.VmHWM>>20)
				peakSize, dataSize = peakSize+status.VmHWM, dataSize+status.VmData
			}
			// RLIMIT_DATA bounds the VmData of one process. Go never unmaps its heap, so this is also the peak.
			if dataSize -= untouchedDataSize; dataSize > memoryLimit {
				t.Errorf("the data segments of the node's processes add up to %d bytes without untouchedDataSize, limit is %d", dataSize, memoryLimit)
			}
			if peakSize > memoryLimit {
				t.Errorf("the resident peaks of the node's processes add up to %d bytes, limit is %d", peakSize, memoryLimit)
			}
		})
	}
}
