package operations

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

const memoryLimit = 256e6

// startClients sends text on clientCount connections from dial, which stay open until the test ends.
func startClients(t *testing.T, clientCount int, text string, dial func(index int) net.Conn) {
	var writers sync.WaitGroup
	for index := range clientCount {
		connection := dial(index)
		t.Cleanup(func() { connection.Close() })
		writers.Go(func() {
			// The server may refuse the connection, or stop reading it.
			_ = connection.SetDeadline(time.Now().Add(2 * time.Second))
			_, _ = io.WriteString(connection, text)
		})
	}
	writers.Wait()
}

func formatChangeRequest(body string, missingSize int) string {
	return fmt.Sprintf("POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body[:len(body)-missingSize])
}

func TestStalledClientsKeepAServerWithinItsMemory(t *testing.T) {
	testutil.SkipIfShort(t)
	const memberCount, connectionsPerMember = 200, 6
	cluster := must.Get(devnet.Open(t.TempDir(), devnet.Options{Executable: executable, Shape: devnet.Shape{SwarmMemberCount: memberCount, ReplicaCount: 3, Parameters: ledger.DefaultParameters()}}))
	defer cluster.Close()
	for _, server := range cluster.Servers {
		server.Environment = []string{"GOMAXPROCS=4"}
		testutil.RequireSuccess(t, server.Start())
	}
	server := cluster.Servers[0]
	requireResponses := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for _, path := range []string{"/readyz", "/metrics", "/v1/status"} {
			testutil.RequireSuccess(t, cluster.ListProcesses().WaitUntil(ctx, func() bool {
				_, err := (&node{Process: server.Process, httpAddress: server.Addresses.Admin}).fetchText(path)
				return err == nil
			}))
		}
	}
	dialAdmin := func(int) net.Conn { return must.Get(net.Dial("tcp", server.Addresses.Admin)) }
	dialListener := func(int) net.Conn { return must.Get(net.Dial("tcp", server.Addresses.Listen)) }
	dialAsMember := func(index int) net.Conn {
		key, template := must.Get(cluster.DeriveMemberKeyring(index % memberCount)).SigningKeys[0], &x509.Certificate{SerialNumber: big.NewInt(1)}
		certificate := tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
		return tls.Client(dialListener(index), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{transport.ApplicationProtocol}, Certificates: []tls.Certificate{certificate}})
	}
	partSize := submission.GetEarlySize(cluster.Genesis.Configuration.Parameters)
	incompletePart := string(binary.BigEndian.AppendUint32([]byte{byte(protocol.KindEarlyPart)}, uint32(partSize))) + strings.Repeat("a", partSize-1)
	formatChange := func(memberCount int) string { return `{"admit":[` + strings.Repeat("{},", memberCount-1) + "{}]}" }
	emptyMembers := formatChange(8*ledger.MaxChangeSize/3 - 10)
	requireResponses()
	for _, load := range []struct {
		name        string
		clientCount int
		text        string
		dial        func(int) net.Conn
	}{
		{"changes with empty members", 4, formatChangeRequest(emptyMembers, 0), dialAdmin},
		{"the most members that are decoded", 8, formatChangeRequest(formatChange(ledger.MaxChangeSize/4), 0), dialAdmin},
		{"incomplete changes", 40, formatChangeRequest(emptyMembers, 1), dialAdmin},
		{"incomplete headers", 1000, "GET / HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 3000), dialAdmin},
		{"unread metrics", 100, strings.Repeat("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n", 8), dialAdmin},
		{"incomplete parts", memberCount * connectionsPerMember, incompletePart, dialAsMember},
		{"incomplete handshakes", transport.MaxHandshakes + 100, "\x16\x03\x01\x40\x00" + strings.Repeat("a", 8000), dialListener},
	} {
		startClients(t, load.clientCount, load.text, load.dial)
		time.Sleep(300 * time.Millisecond) // The server reads as much as it is going to.
		requireResponses()
		peakSize := must.Get(must.Get(procfs.NewProc(server.GetPID())).NewStatus()).VmHWM
		t.Logf("peak resident memory after %s: %d MB", load.name, peakSize/1e6)
		if peakSize > memoryLimit {
			t.Errorf("the server used %d MB after %s, expected at most %v MB", peakSize/1e6, load.name, memoryLimit/1e6)
		}
	}
}
