package witness

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newChain returns a chain of the ledger with seed, in which block i has the entry payloads[i].
func newChain(seed uint64, payloads ...string) *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{Seed: seed, ReplicaCount: ledger.MaxReplicaCount}).NewChain()
	for _, payload := range payloads {
		chain.AppendBlock(ledgertest.NewEntry(payload))
	}
	return chain
}

// rotateGroupKeys appends a change that retires the replica keys of group 0.
func rotateGroupKeys(chain *ledgertest.Chain) {
	group := chain.Tip.Configuration.Groups[0].Clone()
	for index := range group.Replicas {
		group.Replicas[index].PublicKey = ledger.GetPublicKey(chain.DeriveSigningKey(fmt.Sprint(chain.Tip.Height, index)))
	}
	chain.AppendChange(&ledger.Change{Groups: [ledger.GroupCount]*ledger.Group{group}})
}

func getHeader(chain *ledgertest.Chain, height uint64) CertifiedHeader {
	return CertifiedHeader{Header: chain.Blocks[height-1].Header, Certificate: chain.Blocks[height-1].Certificate}
}

func newMonitorAt(chain *ledgertest.Chain, height uint64) *Monitor {
	m := NewMonitor(chain.Genesis, chain.Genesis.Tip(), nil)
	advanceTo(m, chain, height)
	return m
}

func advanceTo(m *Monitor, chain *ledgertest.Chain, lastHeight uint64) {
	for height := m.view.Load().tip.Height + 1; height <= lastHeight; height++ {
		m.Advance(chain.Tips[height-1], getHeader(chain, height))
	}
}

func deliverFrames(t *testing.T, m *Monitor, frames []node.Frame) {
	for _, frame := range frames {
		testutil.RequireEqual(t, "frame is within MaxEvidenceSize", len(frame.Body) <= MaxEvidenceSize, true)
		_, err := m.HandleEvidence(frame.Kind, frame.Body)
		testutil.RequireSuccess(t, err)
	}
}

func TestProofLeadsThroughEveryChange(t *testing.T) {
	chain := newChain(1, "a")
	for range 2 * maxProofLength {
		rotateGroupKeys(chain)
		chain.AppendBlock()
	}
	member, server := NewMonitor(chain.Genesis, chain.Tip, chain.GetCheckpoint(chain.Tip.Height)), newMonitorAt(chain, 0)
	for height := uint64(0); height < chain.Tip.Height; height = server.GetWitnessedHeight() {
		deliverFrames(t, server, member.GetEvidence(height))
		testutil.RequireEqual(t, "witnessed height", server.GetWitnessedHeight(), min(height+2, chain.Tip.Height))
		advanceTo(server, chain, server.GetWitnessedHeight())
		testutil.RequireEqual(t, "witnessed header", server.GetWitnessed(), nil)
	}
	testutil.RequireEqual(t, "frame count for a current server", len(member.GetEvidence(chain.Tip.Height)), 0)
}

func TestForkIsDetected(t *testing.T) {
	own, other := newChain(1, "a", "b", "c"), newChain(1, "a", "x", "y")
	for name, present := range map[string]func(*Monitor){
		"same height":   func(m *Monitor) { advanceTo(m, own, 2); m.CheckHeader(getHeader(other, 2)) },
		"next height":   func(m *Monitor) { advanceTo(m, own, 2); must.Succeed(m.addHeader(getHeader(other, 3))) },
		"witnessed":     func(m *Monitor) { must.Succeed(m.addHeader(getHeader(other, 3))); advanceTo(m, own, 3) },
		"from any peer": func(m *Monitor) { m.addEvidence(&Fork{First: getHeader(other, 3), Second: getHeader(own, 2)}) },
		"earlier height": func(m *Monitor) {
			advanceTo(m, own, 3)
			m.CheckHeader(getHeader(other, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, peer := newMonitorAt(own, 1), newMonitorAt(own, 3)
			present(m)
			deliverFrames(t, peer, m.GetEvidence(3))
			testutil.RequireEqual(t, "peer is stopped", peer.GetFork() != nil, true)
			for _, expected := range []string{"height 2 ", own.Tips[1].Hash.String(), other.Tips[1].Hash.String()} {
				testutil.RequireEqual(t, "alarm contains "+expected, strings.Contains(peer.GetFork().String(), expected), true)
			}
		})
	}
}

func TestForkIsDetectedBelowASkip(t *testing.T) {
	abandoned, other := newChain(1, "a", "b"), newChain(1, strings.Split("axcdefghijklmnopqrst", "")...)
	for _, hasCheckpoint := range []bool{false, true} {
		m := newMonitorAt(abandoned, 2)
		if hasCheckpoint {
			m.SkipTo(other.Tips[9], other.GetCheckpoint(10))
		} else {
			m.Advance(other.Tips[9], getHeader(other, 10))
		}
		advanceTo(m, other, other.Tip.Height)
		m.CheckHeader(getHeader(other, 3))
		testutil.RequireEqual(t, "is stopped by the first block of the gap", m.GetFork() != nil, true)
	}
}

func TestUnprovenEvidenceStopsNobody(t *testing.T) {
	own, retired, foreign := newChain(1, "a"), newChain(1, "x", "y", "z", "w", "v", "u"), newChain(2, "a", "b", "c", "d", "e", "f")
	rotateGroupKeys(own)
	own.AppendBlock()
	m := newMonitorAt(own, 3)
	var headers []CertifiedHeader
	for height := uint64(1); height <= 6; height++ {
		// One header names the current configuration under retired keys. The other has the
		// current keys and an unknown configuration, like a second ledger that shares them.
		renamed, shared := getHeader(retired, height), getHeader(foreign, height)
		renamed.Header.ConfigurationHash = own.Tip.Configuration.Hash()
		renamed.Certificate = retired.CertifyDigest(retired.Tip.Configuration, renamed.Header.Hash())
		shared.Certificate = own.CertifyDigest(own.Tip.Configuration, shared.Header.Hash())
		headers = append(headers, getHeader(own, min(height, 3)), getHeader(retired, height), getHeader(foreign, height), renamed, shared)
	}
	for _, first := range headers {
		_ = m.addHeader(first) // Only some of them are verified at all.
		for _, second := range headers {
			m.addEvidence(&Fork{First: first, Second: second})
		}
	}
	testutil.RequireEqual(t, "fork", m.GetFork(), nil)
	testutil.RequireEqual(t, "witnessed height", m.GetWitnessedHeight(), 3)
}

func TestOutdatedNodeResumesOnceItLearnsOfTheRotation(t *testing.T) {
	own, forged, disk := newChain(1, "a"), newChain(1, "x", "y", "z", "w"), memfs.New(1)
	rotateGroupKeys(own)
	m := newMonitorAt(own, 1)
	deliverFrames(t, m, []node.Frame{NewFrame(KindProof, Proof{getHeader(forged, 1), getHeader(forged, 4)})})
	testutil.RequireEqual(t, "is stopped", m.GetFork() != nil && m.GetWitnessedHeight() == 4, true)
	testutil.RequireSuccess(t, m.SaveFork(disk))
	advanceTo(m, own, 2)
	testutil.RequireSuccess(t, vfs.ReplaceFile(disk, "fork-2.json", []byte("damaged")))
	restarted := newMonitorAt(own, 2)
	testutil.RequireSuccess(t, restarted.LoadForks(disk))
	testutil.RequireEqual(t, "is stopped", m.GetFork() != nil || m.GetWitnessed() != nil || restarted.GetFork() != nil, false)
}

func TestForkOutlastsARestartUntilItIsAccepted(t *testing.T) {
	own, other, disk := newChain(1, "a", "b"), newChain(1, "x", "y"), memfs.New(1)
	// A change that retires no replica key leaves the evidence valid.
	admitted, _ := own.NewMember("new-member", 0)
	own.AppendChange(&ledger.Change{Admit: []ledger.Member{admitted}})
	restartNode := func() *Monitor {
		disk.LosePower()
		m := newMonitorAt(own, 3)
		testutil.RequireSuccess(t, m.LoadForks(disk))
		return m
	}
	m := restartNode()
	m.CheckHeader(getHeader(other, 1))
	testutil.RequireSuccess(t, m.SaveFork(disk))
	expected := &Fork{First: getHeader(other, 1), Second: getHeader(own, 2)}
	testutil.RequireEqual(t, "loaded fork", string(codec.Marshal(restartNode().GetFork())), string(codec.Marshal(expected)))

	testutil.RequireSuccess(t, disk.Rename("fork-1.json", "fork-1.json.accepted"))
	testutil.RequireSuccess(t, disk.Sync())
	m = restartNode()
	m.CheckHeader(getHeader(other, 2))
	testutil.RequireEqual(t, "fork after the acceptance", m.GetFork(), nil)

	rotateGroupKeys(own)
	conflicting := ledgertest.BuildBlock(own.Tip, own.Tip.Round+2, nil, nil).Header
	own.AppendBlock()
	advanceTo(m, own, 5)
	m.CheckHeader(CertifiedHeader{Header: conflicting, Certificate: own.CertifyDigest(own.Tip.Configuration, conflicting.Hash())})
	testutil.RequireEqual(t, "is stopped by the new keys", m.GetFork() != nil, true)

	testutil.RequireSuccess(t, vfs.ReplaceFile(disk, "fork-9.json", []byte(`{"version": 2}`)))
	testutil.RequireErrorContains(t, newMonitorAt(own, 3).LoadForks(disk), "fork-9.json: format version is 2")
}

func FuzzHandleEvidence(f *testing.F) {
	chain := newChain(1, "a", "b", "c")
	f.Add(uint8(KindProof), codec.Marshal(Proof{getHeader(chain, 3)}))
	f.Add(uint8(KindProof), codec.Marshal(Proof{}))
	f.Add(uint8(KindFork), codec.Marshal(Fork{First: getHeader(chain, 2), Second: getHeader(chain, 3)}))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		m := newMonitorAt(chain, 1)
		if _, err := m.HandleEvidence(node.Kind(kind), body); m.GetFork() != nil || m.GetWitnessedHeight() > 3 {
			t.Errorf("fork is %v and witnessed height is %d after error %v, expected none and at most 3", m.GetFork(), m.GetWitnessedHeight(), err)
		}
	})
}

func TestForkIsDetectedAfterAGroupIsResized(t *testing.T) {
	// Replicas 0 and 1 of each group have signed the lost branch. Indices from 3 are new replicas.
	for name, test := range map[string]struct {
		indices     []int
		expectsFork bool
	}{
		"same replicas":  {[]int{0, 1, 2}, true},
		"larger group":   {[]int{0, 1, 2, 3, 4}, true},
		"other order":    {[]int{2, 1, 0}, true},
		"retired signer": {[]int{0, 2, 3, 4}, false},
	} {
		fixture := ledgertest.New(ledgertest.Options{Seed: 1, ReplicaCount: 3})
		lost, current := fixture.NewChain(), fixture.NewChain()
		for range 3 {
			lost.AppendBlock()
		}
		group := current.Tip.Configuration.Groups[0].Clone()
		replicas := group.Replicas
		replicas[0].Address, group.Replicas = "moved.example:7000", nil
		for index := range 2 {
			replica, _ := fixture.NewServer(fmt.Sprint("added-", index))
			replicas = append(replicas, replica)
		}
		for _, index := range test.indices {
			group.Replicas = append(group.Replicas, replicas[index])
		}
		current.AppendChange(&ledger.Change{Groups: [ledger.GroupCount]*ledger.Group{group}})
		for _, server := range []*Monitor{newMonitorAt(current, 1), NewMonitor(current.Genesis, current.Tip, current.GetCheckpoint(1))} {
			deliverFrames(t, server, newMonitorAt(lost, lost.Tip.Height).GetEvidence(0))
			testutil.RequireEqual(t, name+": the server is stopped", server.GetFork() != nil, test.expectsFork)
		}
	}
}

func TestMonitorWithoutTheCertificateOfItsTipPresentsNothing(t *testing.T) {
	chain := newChain(1, "a")
	testutil.RequireEqual(t, "frame count", len(NewMonitor(chain.Genesis, chain.Tip, nil).GetEvidence(0)), 0)
}

func TestChangeOnALostBranchProvesAFork(t *testing.T) {
	appendChange := func(chain *ledgertest.Chain) {
		parameters := chain.Tip.Configuration.Parameters
		parameters.CellCount += int(chain.Tip.Height)
		chain.AppendChange(&ledger.Change{Parameters: &parameters})
		for range recentCount + 1 {
			chain.AppendBlock()
		}
	}
	for _, hasOwnChange := range []bool{false, true} {
		lost, current := newChain(1, "a"), newChain(1, strings.Split("abcdefghijkl", "")...)
		for range maxProofLength + 1 {
			appendChange(lost)
		}
		if hasOwnChange {
			appendChange(current)
		}
		member, server := newMonitorAt(lost, lost.Tip.Height), newMonitorAt(current, current.Tip.Height)
		for _, block := range lost.Blocks {
			testutil.RequireEqual(t, "IsDivergent of an own header", member.IsDivergent(&block.Header), false)
		}
		testutil.RequireEqual(t, "IsDivergent", member.IsDivergent(&current.Blocks[current.Tip.Height-1].Header), true)
		for pageIndex := range 2 {
			deliverFrames(t, server, member.GetTransitionProof(pageIndex))
		}
		testutil.RequireEqual(t, "the server is stopped", server.GetFork() != nil, true)
		deliverFrames(t, member, server.GetEvidence(0))
		testutil.RequireEqual(t, "the member is stopped", member.GetFork() != nil, true)
	}
}
