package server

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// harness runs replica 0 of group 0, and plays the other replicas as far as the server
// needs to become ready: they answer its heartbeats and recovery requests.
type harness struct {
	*Server
	t       *testing.T
	fixture *ledgertest.Fixture
	host    *nodetest.Host
	// signedHeight is what the other replicas report.
	signedHeight uint64
	// sessionKey is the latest that the server has announced for protocoltest.Round.
	sessionKey attempt.SessionKey
	// incoming holds the connection from each other replica.
	incoming map[ledger.ServerID]*nodetest.Connection
}

// startAggregator returns a ready aggregator at the start of protocoltest.Round.
func startAggregator(t *testing.T, fixture *ledgertest.Fixture) *harness {
	configuration := fixture.Genesis.Configuration
	h := &harness{t: t, fixture: fixture, host: &nodetest.Host{StartTime: configuration.StartTime}, incoming: map[ledger.ServerID]*nodetest.Connection{}}
	storage, err := replica.OpenStorage(memfs.New(1), fixture.Genesis)
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { testutil.RequireSuccess(t, storage.Close()) })
	testutil.RequireSuccess(t, storage.Initialize())
	h.Server, err = New(Options{
		Genesis: fixture.Genesis, Keyring: &config.Keyring{SigningKeys: fixture.ServerKeys[0][:1], GroupKeys: fixture.GroupKeys[:1]},
		Storage: storage, Host: h.host, Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireSuccess(t, err)
	for _, id := range configuration.ListReplicas()[1:] {
		h.incoming[id] = h.connectPeer(fixture.GetServerKey(id))
	}
	h.advanceClock(configuration.RoundStart(protocoltest.Round).Sub(configuration.StartTime))
	testutil.RequireEqual(t, "IsAggregator", h.GetStatus().IsAggregator, true)
	return h
}

func (h *harness) connectPeer(key ed25519.PrivateKey) *nodetest.Connection {
	connection := new(nodetest.Connection)
	handler, err := h.Accept(ledger.GetPublicKey(key), connection)
	testutil.RequireSuccess(h.t, err)
	connection.Handler = handler
	return connection
}

func (h *harness) deliverMessage(sender ledger.ServerID, message protocol.Message) {
	testutil.RequireSuccess(h.t, h.incoming[sender].DeliverFrame(protocol.KindServerMessage, codec.Marshal(&message)))
}

func (h *harness) advanceClock(duration time.Duration) {
	for endTime := h.host.Elapsed + duration; h.host.Elapsed < endTime; h.host.Elapsed += maxTickDelay {
		_, err := h.Tick()
		testutil.RequireSuccess(h.t, err)
		for _, connection := range h.host.Dialed {
			peer, _ := h.fixture.Genesis.Configuration.FindServer(connection.Endpoint.RemoteKey)
			for _, frame := range connection.Sent {
				if frame.Kind == protocol.KindServerMessage {
					h.answerMessage(peer, frame.Body)
				}
			}
			connection.Sent = nil
		}
	}
}

// silencePeers runs the server for duration, while no peer answers.
func (h *harness) silencePeers(duration time.Duration) {
	for range duration / maxTickDelay {
		h.host.Elapsed += maxTickDelay
		_, err := h.Tick()
		testutil.RequireSuccess(h.t, err)
	}
}

func (h *harness) answerMessage(peer ledger.ServerID, encoded []byte) {
	var message protocol.Message
	testutil.RequireSuccess(h.t, codec.Unmarshal(encoded, &message))
	switch {
	case message.Heartbeat != nil:
		// The claim of a block makes the server open a catch-up connection.
		status := protocol.ServerStatus{Height: 1, SignedHeight: h.signedHeight, IsReady: true, TrustedReplicas: 0b111}
		h.deliverMessage(peer, protocol.Message{Heartbeat: &protocol.Heartbeat{Echo: message.Heartbeat.Sent, LedgerTime: h.host.WallTime().UnixNano(), Status: status}})
	case message.KeyAnnouncement != nil:
		h.sessionKey, _ = message.KeyAnnouncement.Find(protocoltest.Round)
	case message.RecoveryRequest != nil:
		h.deliverMessage(peer, protocol.Message{RecoveryReply: &consensus.RecoveryReply{Nonce: message.RecoveryRequest.Nonce, IsInitialized: true, Height: 1}})
	case message.Height != nil && (message.Height.Shares != nil || message.Height.Signature != nil):
		h.t.Fatalf("the server decrypts or signs height %d, for which no quorum has voted", message.Height.Height)
	}
}

// finishAudit has worker 1 of every group list all members, after which the server
// waits for tables and sums.
func (h *harness) finishAudit() {
	items := make([]protocol.AuditItem, len(h.fixture.Members))
	for index := range items {
		items[index] = protocol.AuditItem{Member: uint32(index), Digest: [32]byte{1}}
	}
	round := attempt.Round{LedgerID: h.fixture.Genesis.LedgerID(), ConfigurationHash: h.fixture.Genesis.Configuration.Hash(), Number: protocoltest.Round}
	keys := attempt.ComputeDigest(round, [ledger.GroupCount]attempt.PublicKey{h.sessionKey.PublicKey})
	busyWorker, idleWorker := ledger.ServerID{Index: 1}, ledger.ServerID{Index: 2}
	h.deliverMessage(busyWorker, protocol.Message{AuditList: protocoltest.SignAuditList(h.fixture, busyWorker, keys, items...)})
	h.deliverMessage(idleWorker, protocol.Message{AuditList: protocoltest.SignAuditList(h.fixture, idleWorker, keys)})
	for group := uint8(1); group < ledger.GroupCount; group++ {
		list := protocoltest.SignAuditList(h.fixture, ledger.ServerID{Group: group, Index: 1}, keys, items...)
		h.deliverMessage(ledger.ServerID{Group: group}, protocol.Message{AuditBundle: &protocol.AuditBundle{Round: list.Round, Lists: []protocol.AuditList{*list}}})
	}
	h.advanceClock(protocol.GetLatestClose(h.fixture.Genesis.Configuration.Parameters))
}
