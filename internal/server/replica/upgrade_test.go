package replica

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The files that the releases edd0bbd and b02b658 wrote. journal/patches/upgrade-data.patch made the second.
const version1Path, version3Path = "testdata/version1.tar.gz", "testdata/version3.tar.gz"

// readReleaseFiles returns a release's genesis, and for each stage of one height the nine data
// directories and the block that the release went on to certify.
func readReleaseFiles(t *testing.T, archivePath string) map[string][]byte {
	archive := tar.NewReader(must.Get(gzip.NewReader(strings.NewReader(testutil.ReadFile(t, archivePath)))))
	files := map[string][]byte{}
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		files[header.Name] = must.Get(io.ReadAll(archive))
	}
	return files
}

// cluster is nine replicas that get no candidate, and whose messages all take one tick.
type cluster struct {
	host     *nodetest.Host
	replicas map[ledger.ServerID]*Replica
	ids      []ledger.ServerID
	// heightMessageCount counts the votes, shares and signatures that were sent.
	heightMessageCount int
}

func openReleaseCluster(t *testing.T, files map[string][]byte, stage string) *cluster {
	genesis, keys := new(ledger.Genesis), ledgertest.New(ledgertest.Options{Seed: 1})
	testutil.RequireSuccess(t, json.Unmarshal(files["genesis.json"], genesis))
	c := &cluster{host: new(nodetest.Host), replicas: map[ledger.ServerID]*Replica{}, ids: genesis.Configuration.ListReplicas()}
	for _, id := range c.ids {
		disk := memfs.New(1)
		for name, content := range files {
			if name, isOwn := strings.CutPrefix(name, fmt.Sprintf("%s/%d-%d/", stage, id.Group, id.Index)); isOwn {
				var directory vfs.FS = disk
				if path.Dir(name) != "." {
					directory = must.Get(disk.Sub(path.Dir(name)))
				}
				testutil.RequireSuccess(t, vfs.ReplaceFile(directory, path.Base(name), content))
			}
		}
		c.startReplica(must.Get(OpenStorage(disk, genesis)), keys, id)
	}
	return c
}

// startReplica starts the replica that has id under the configuration of the tip in storage.
func (c *cluster) startReplica(storage *Storage, keys *ledgertest.Fixture, id ledger.ServerID) {
	tip, ledgerClock := storage.Blocks.Tip(), clock.New(c.host)
	server, _ := tip.Configuration.GetServer(id)
	c.replicas[id] = New(Options{
		Storage: storage, Repairer: catchup.NewRepairer(storage.Blocks), Host: c.host, Clock: ledgerClock, Random: rand.NewChaCha8([32]byte{}),
		Recorder:        telemetry.NewRecorder(slog.New(slog.DiscardHandler), ledgerClock),
		FindGroupKey:    func(envelope.PublicKey) *envelope.SecretKey { return keys.GroupKeys[id.Group] },
		IsReady:         func(ledger.ServerID) bool { return true },
		GetExpiredRound: func() uint64 { return 0 },
		GetEchoTime:     func(ledger.ServerID) time.Duration { return c.host.Now() },
	}, &protocol.Identity{LedgerID: tip.LedgerID, Configuration: tip.Configuration, Self: id, Key: keys.GetSigningKey(server.PublicKey)})
}

func (c *cluster) advanceClock(duration time.Duration) {
	for endTime := c.host.Elapsed + duration; c.host.Elapsed < endTime; c.host.Elapsed += 20 * time.Millisecond {
		outputs := map[ledger.ServerID][]Envelope{}
		for _, id := range c.ids {
			sender := c.replicas[id]
			sender.Tick(true)
			for output, isFound := sender.TakeOutput(); isFound; output, isFound = sender.TakeOutput() {
				outputs[id] = append(outputs[id], output.Messages...)
			}
		}
		for _, id := range c.ids {
			for _, sent := range outputs[id] {
				c.deliverMessage(c.replicas[id].identity, sent)
			}
		}
	}
}

func (c *cluster) deliverMessage(sender *protocol.Identity, sent Envelope) {
	for _, id := range sent.Recipients {
		switch r, m := c.replicas[id], sent.Message; {
		case m.RecoveryRequest != nil:
			r.HandleRecoveryRequest(sender.Self, m.RecoveryRequest)
		case m.RecoveryReply != nil:
			r.HandleRecoveryReply(ledger.GetPublicKey(sender.Key), m.RecoveryReply)
		default:
			c.heightMessageCount++
			r.HandleHeightMessage(sender.Self, m.Height)
		}
	}
}

func TestUpgradeCompletesTheVersion1Block(t *testing.T) { checkUpgrade(t, version1Path) }

func TestUpgradeCompletesTheVersion2Block(t *testing.T) { checkUpgrade(t, version3Path) }

func checkUpgrade(t *testing.T, archivePath string) {
	files := readReleaseFiles(t, archivePath)
	// The first three stages have one replica with a lock, a decision or a signed block.
	for _, stage := range []string{"locked", "decided", "partly-signed", "mostly-signed", "decided-change"} {
		t.Run(stage, func(t *testing.T) {
			c, expected := openReleaseCluster(t, files, stage), new(ledger.Block)
			testutil.RequireSuccess(t, expected.UnmarshalBinary(files[stage+"/block"]))
			for _, r := range c.replicas {
				testutil.RequireEqual(t, "stored height", r.tip.Height, expected.Header.Height-1)
			}
			c.advanceClock(3 * time.Second)
			for _, r := range c.replicas {
				actual, err := r.Storage.Blocks.ReadBlock(expected.Header.Height)
				testutil.RequireSuccess(t, err)
				actual.Certificate = expected.Certificate
				testutil.RequireEqual(t, "encoded block", string(must.Get(actual.MarshalBinary())), string(files[stage+"/block"]))
			}
		})
	}
}

func TestSuspendedReplicaSendsNoVoteShareOrSignature(t *testing.T) {
	files := readReleaseFiles(t, version1Path)
	for _, stage := range []string{"locked", "decided", "partly-signed"} {
		c := openReleaseCluster(t, files, stage)
		height := c.replicas[ledger.ServerID{}].tip.Height
		for _, isSuspended := range []bool{true, false} {
			for _, r := range c.replicas {
				r.SetSuspended(isSuspended)
			}
			c.advanceClock(3 * time.Second)
			testutil.RequireEqual(t, stage+": is silent", c.heightMessageCount == 0, isSuspended)
			testutil.RequireEqual(t, stage+": has no new block", c.replicas[ledger.ServerID{}].tip.Height == height, isSuspended)
		}
	}
}
