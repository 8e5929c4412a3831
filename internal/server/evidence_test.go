package server

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// startOutdatedServer returns a server at height 0, a chain of 10 blocks, and a member's connection.
func startOutdatedServer(t *testing.T) (*harness, *ledgertest.Chain, *nodetest.Connection) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	for _, entry := range ledgertest.NewEntries("entry", 10, 10) {
		chain.AppendBlock(entry)
	}
	h := startAggregator(t, chain.Fixture)
	return h, chain, h.connectPeer(chain.Members[0].SigningKey)
}

func encodeProof(block *ledger.Block) []byte {
	return codec.Marshal(witness.Proof{{Header: block.Header, Certificate: block.Certificate}})
}

func encodeUpload(blocks ...*ledger.Block) []byte {
	var upload protocol.BlockResponse
	for _, block := range blocks {
		upload.Blocks = append(upload.Blocks, must.Get(block.MarshalBinary()))
	}
	return codec.Marshal(&upload)
}

func (h *harness) hasAlarm(kind telemetry.AlarmKind) bool {
	return slices.ContainsFunc(h.recorder.ListAlarms(), func(a telemetry.Alarm) bool { return a.Kind == kind })
}

func TestServerIsNotReadyUntilItHasTheWitnessedBlocks(t *testing.T) {
	h, chain, member := startOutdatedServer(t)
	testutil.RequireErrorContains(t, member.DeliverFrame(witness.KindUpload, encodeUpload(chain.Blocks...)), "limit")
	testutil.RequireSuccess(t, member.DeliverFrame(witness.KindProof, encodeProof(chain.Blocks[9])))
	h.advanceClock(2 * liveness.HeartbeatInterval)
	testutil.RequireErrorContains(t, h.GetStatus().CheckReadiness(), "height 0 of 10")
	testutil.RequireEqual(t, "DecidedHeight", h.detector.GetStatus(h.identity.Self).DecidedHeight, 10)

	altered := *chain.Blocks[0]
	altered.Entries = chain.Blocks[1].Entries
	h.advanceClock(restoreDelay)
	testutil.RequireEqual(t, "has the missing_blocks alarm", h.hasAlarm(telemetry.AlarmMissingBlocks), true)
	testutil.RequireErrorContains(t, member.DeliverFrame(witness.KindUpload, encodeUpload(&altered)), "entries_root")
	for _, blocks := range [][]*ledger.Block{chain.Blocks[5:], chain.Blocks[:5]} {
		testutil.RequireEqual(t, "height", h.GetStatus().Tip.Height, 0)
		h.advanceClock(queryRounds * time.Second)
		testutil.RequireSuccess(t, member.DeliverFrame(witness.KindUpload, encodeUpload(blocks...)))
	}
	h.advanceClock(2 * liveness.HeartbeatInterval)
	testutil.RequireEqual(t, "hash of the tip", h.GetStatus().Tip.Hash, chain.Tip.Hash)
	testutil.RequireSuccess(t, h.GetStatus().CheckReadiness())
	testutil.RequireEqual(t, "has the missing_blocks alarm", h.hasAlarm(telemetry.AlarmMissingBlocks), false)
}

func TestServerBecomesReadyOnlyWithEveryWitnessedBlock(t *testing.T) {
	h, chain, member := startOutdatedServer(t)
	testutil.RequireSuccess(t, member.DeliverFrame(witness.KindProof, encodeProof(chain.Blocks[3])))
	for _, block := range chain.Blocks[:4] {
		h.advanceClock(liveness.HeartbeatInterval)
		testutil.RequireErrorContains(t, h.GetStatus().CheckReadiness(), "of 4")
		h.deliverMessage(ledger.ServerID{Index: 1}, protocol.Message{Block: block})
	}
	h.advanceClock(liveness.HeartbeatInterval)
	testutil.RequireSuccess(t, h.GetStatus().CheckReadiness())
}

// The server cannot tell that the keys of its configuration are retired, and that the blocks are forged.
func TestServerWithoutQuorumTakesNoBlockFromMembers(t *testing.T) {
	h, chain, member := startOutdatedServer(t)
	testutil.RequireSuccess(t, member.DeliverFrame(witness.KindProof, encodeProof(chain.Blocks[9])))
	h.advanceClock(2 * restoreDelay)
	h.silencePeers(liveness.FailureTimeout)
	testutil.RequireSuccess(t, member.DeliverFrame(witness.KindUpload, encodeUpload(chain.Blocks...)))
	testutil.RequireEqual(t, "height", h.GetStatus().Tip.Height, 0)
}

func TestFalseOrFrequentProofsCloseOnlyTheirConnection(t *testing.T) {
	h, chain, member := startOutdatedServer(t)
	forged := *chain.Blocks[9]
	forged.Header.Height++
	for range evidenceBurst {
		testutil.RequireErrorContains(t, member.DeliverFrame(witness.KindProof, encodeProof(&forged)), "invalid signature")
	}
	testutil.RequireErrorContains(t, member.DeliverFrame(witness.KindProof, encodeProof(&forged)), "rate limit")
	h.advanceClock(2 * restoreDelay)
	testutil.RequireSuccess(t, h.GetStatus().CheckReadiness())
}

// Replicas in another partition may have all signatures, and have released the block.
func TestReportNamesASignedBlock(t *testing.T) {
	for signedHeight, expected := range []bool{false, true} {
		h, _, member := startOutdatedServer(t)
		h.signedHeight = uint64(signedHeight)
		header := protocol.SubmissionHeader{Round: protocoltest.Round, ConfigurationSequence: protocol.ProbeSequence}
		testutil.RequireSuccess(t, member.DeliverFrame(protocol.KindLatePart, protocol.EncodeHeader(header)))
		h.advanceClock(time.Second)
		report, _, err := protocol.DecodeHeader[protocol.Report](member.Sent[len(member.Sent)-1].Prefix)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "IsNextBlockSigned", report.IsNextBlockSigned, expected)
		testutil.RequireEqual(t, "PausedGroups", report.PausedGroups, 0)
	}
}

func TestServerAwaitsFurtherProofsAfterARestoredChange(t *testing.T) {
	for _, source := range []string{"member", "peer"} {
		t.Run(source, func(t *testing.T) {
			chain := ledgertest.New(ledgertest.Options{}).NewChain()
			rotated, _ := chain.NewMember("member-1", 1)
			chain.AppendBlock()
			chain.CommitBlock(ledgertest.BuildBlock(chain.Tip, chain.Tip.Round+1, nil, chain.SignChange(chain.Tip.Configuration, &ledger.Change{Rotate: []ledger.Member{rotated}})))
			h := startAggregator(t, chain.Fixture)
			h.advanceClock(witnessRounds * time.Second)
			member := h.connectPeer(chain.Members[0].SigningKey)
			testutil.RequireSuccess(t, member.DeliverFrame(witness.KindProof, encodeProof(chain.Blocks[1])))
			if source == "member" {
				h.advanceClock(restoreDelay + 2*liveness.HeartbeatInterval)
				testutil.RequireSuccess(t, member.DeliverFrame(witness.KindUpload, encodeUpload(chain.Blocks...)))
			} else {
				for _, block := range chain.Blocks {
					h.deliverMessage(ledger.ServerID{Index: 1}, protocol.Message{Block: block})
				}
			}
			h.advanceClock(time.Second)
			testutil.RequireEqual(t, "height", h.GetStatus().Tip.Height, 2)
			testutil.RequireEqual(t, "is ready at once", h.GetStatus().CheckReadiness() == nil, false)
			h.advanceClock(5 * time.Second)
			testutil.RequireSuccess(t, h.GetStatus().CheckReadiness())
		})
	}
}

func TestReplicaWithoutTheGroupKeyKeepsItsAlarmAndIsNotReady(t *testing.T) {
	h, chain, _ := startOutdatedServer(t)
	h.deliverMessage(ledger.ServerID{Index: 1}, protocol.Message{Block: chain.Blocks[0]})
	h.options.Keyring.GroupKeys = h.fixture.GroupKeys[1:]
	for range 2 {
		h.advanceClock(time.Second)
		testutil.RequireEqual(t, "has the missing_key alarm", h.hasAlarm(telemetry.AlarmMissingKey), true)
		testutil.RequireErrorContains(t, h.GetStatus().CheckReadiness(), "encryption key")
		h.host.Elapsed += time.Hour
	}
}
