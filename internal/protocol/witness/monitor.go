package witness

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// recentCount is the number of its latest headers that a monitor compares others with. An
	// older fork shows at the node on the shorter branch, which cannot extend its tip.
	recentCount = 8
	// maxBoundaryCount bounds chainView.boundaries.
	maxBoundaryCount = 32
)

// Monitor compares the certificates that a node receives with its own chain. It is safe
// for concurrent use. Its Get methods never block.
type Monitor struct {
	view atomic.Pointer[chainView]
	// witnessed is the highest verified header above the tip, or nil.
	witnessed atomic.Pointer[CertifiedHeader]
	fork      atomic.Pointer[Fork]
	// mismatchedView is the latest view that a later block or checkpoint did not extend.
	mismatchedView atomic.Pointer[chainView]
	// pageCount counts the transition proofs that GetEvidence has returned.
	pageCount atomic.Uint32
	genesis   *ledger.Genesis
	// savedFork belongs to the caller of SaveFork.
	savedFork *Fork

	// mutex serializes writers, and guards forks.
	mutex sync.Mutex
	forks []knownFork
}

type knownFork struct {
	*Fork
	// isAccepted means that the operator has chosen a branch. The node then ignores all
	// forks until the keys that signed this one are retired.
	isAccepted bool
}

// chainView is an immutable excerpt of the node's chain.
type chainView struct {
	tip ledger.Tip
	// recent ends with the tip, and transitions are all blocks with a change.
	recent, transitions []*CertifiedHeader
	// signerGroups[i] are the groups of the configuration that certified transitions[i].
	signerGroups [][ledger.GroupCount]ledger.Group
	// boundaries are the headers on both sides of each skip, which the blocks in between must fit.
	boundaries []*CertifiedHeader
}

// NewMonitor returns the monitor of a chain that ends at tip. checkpoint is that of tip,
// or nil at height 0.
func NewMonitor(genesis *ledger.Genesis, tip ledger.Tip, checkpoint *ledger.Checkpoint) *Monitor {
	m := &Monitor{genesis: genesis}
	m.view.Store(&chainView{tip: tip})
	m.SkipTo(tip, checkpoint)
	return m
}

// SkipTo is Advance for a node that jumps to a verified checkpoint.
func (m *Monitor) SkipTo(tip ledger.Tip, checkpoint *ledger.Checkpoint) {
	view := &chainView{tip: tip}
	if checkpoint != nil {
		view = m.view.Load().extend(tip, &CertifiedHeader{Header: checkpoint.Header, Certificate: checkpoint.Certificate})
		view.transitions, view.signerGroups = nil, nil
		groups := m.genesis.Configuration.Groups
		for _, block := range checkpoint.Transitions {
			view.transitions = append(view.transitions, new(NewCertifiedHeader(block)))
			view.signerGroups = append(view.signerGroups, groups)
			for index, group := range block.Change.Groups {
				if group != nil {
					groups[index] = *group
				}
			}
		}
	}
	m.setView(view)
}

// Advance records a later verified header, after which the node's position is tip. It may skip
// blocks without a change. Calls of Advance and SkipTo are sequential.
func (m *Monitor) Advance(tip ledger.Tip, next CertifiedHeader) {
	view := m.view.Load().extend(tip, &next)
	if next.Header.HasChange() {
		view.transitions = append(slices.Clip(view.transitions), &next)
		view.signerGroups = append(slices.Clip(view.signerGroups), m.view.Load().tip.Configuration.Groups)
	}
	m.setView(view)
}

// ListPastGroups returns the groups of each configuration that a change up to height has replaced.
func (m *Monitor) ListPastGroups(height uint64) (groups []ledger.Group) {
	view := m.view.Load()
	for index, transition := range view.transitions {
		if transition.Header.Height <= height {
			groups = append(groups, view.signerGroups[index][:]...)
		}
	}
	return groups
}

func (v *chainView) extend(tip ledger.Tip, next *CertifiedHeader) *chainView {
	appendBounded := func(headers []*CertifiedHeader, maxCount int, added ...*CertifiedHeader) []*CertifiedHeader {
		return slices.Concat(headers[max(0, len(headers)+len(added)-maxCount):], added)
	}
	extended := *v
	extended.tip, extended.recent = tip, appendBounded(v.recent, recentCount, next)
	if len(v.recent) > 0 && tip.Height > v.tip.Height+1 {
		extended.boundaries = appendBounded(v.boundaries, maxBoundaryCount, v.recent[len(v.recent)-1], next)
	}
	return &extended
}

func (m *Monitor) setView(view *chainView) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.view.Swap(view)
	if previous.tip.Configuration.Sequence != view.tip.Configuration.Sequence {
		m.selectFork()
	}
	if witnessed := m.witnessed.Load(); witnessed != nil {
		m.addFork(view.findConflict(witnessed))
		if !view.canVerifyLater(&witnessed.Header) {
			m.witnessed.Store(nil)
		}
	}
}

// canVerifyLater reports whether header is above the tip and names the tip's configuration.
func (v *chainView) canVerifyLater(header *ledger.Header) bool {
	return header.Height > v.tip.Height && header.ConfigurationHash == v.tip.Configuration.Hash()
}

func (v *chainView) findConflict(other *CertifiedHeader) *Fork {
	for _, headers := range [...][]*CertifiedHeader{v.recent, v.boundaries, v.transitions} {
		for _, own := range slices.Backward(headers) {
			if own.Header == other.Header {
				return nil
			}
			if fork := findFork(own, other); fork != nil {
				return fork
			}
		}
	}
	return nil
}

// isProven reports whether both headers of fork belong to this ledger, and are signed by
// keys that are still those of its replicas.
func (v *chainView) isProven(fork *Fork) bool {
	return fork != nil && v.isCertified(&fork.Second) && v.isCertified(&fork.First)
}

// isCertified verifies c under the configuration that it names, whose group sizes and replica
// indices may differ from the tip's, and requires that no signer has been retired since.
func (v *chainView) isCertified(c *CertifiedHeader) bool {
	latest := v.tip.Configuration
	if c.Header.ConfigurationHash == latest.Hash() {
		return c.Verify(latest) == nil
	}
	index := slices.IndexFunc(v.transitions, func(transition *CertifiedHeader) bool {
		return transition.Header.ConfigurationHash == c.Header.ConfigurationHash
	})
	if index < 0 {
		return false
	}
	named := &ledger.Configuration{Groups: v.signerGroups[index]}
	isRetired := func(signature ledger.ReplicaSignature) bool {
		signer, _ := named.GetServer(signature.Replica)
		id, isFound := latest.FindServer(signer.PublicKey)
		return !isFound || !latest.IsReplica(id) || id.Group != signature.Replica.Group
	}
	return !slices.ContainsFunc(c.Certificate, isRetired) && c.Verify(named) == nil
}

// addFork stops the node if fork, which may be nil, is proven. The caller holds the mutex.
func (m *Monitor) addFork(fork *Fork) {
	if m.GetFork() == nil && m.view.Load().isProven(fork) && m.findProvenFork(true) == nil {
		m.forks = append(m.forks, knownFork{Fork: fork})
		m.fork.Store(fork)
	}
}

func (m *Monitor) findProvenFork(isAccepted bool) *Fork {
	for _, known := range m.forks {
		if known.isAccepted == isAccepted && m.view.Load().isProven(findFork(&known.First, &known.Second)) {
			return known.Fork
		}
	}
	return nil
}

// selectFork judges the known forks by the current configuration. A node that was behind
// thus resumes once it learns that the keys which stopped it are retired.
func (m *Monitor) selectFork() {
	if m.findProvenFork(true) == nil {
		m.fork.Store(m.findProvenFork(false))
	} else {
		m.fork.Store(nil)
	}
}

// addHeader takes an untrusted header. It verifies the certificate only if the header
// conflicts with the chain, or is the highest one that the current configuration can verify.
func (m *Monitor) addHeader(other CertifiedHeader) error {
	view := m.view.Load()
	if fork := view.findConflict(&other); fork != nil {
		m.addEvidence(fork)
		return nil
	}
	if !view.canVerifyLater(&other.Header) || other.Header.Height <= m.GetWitnessedHeight() {
		return nil
	}
	if err := other.Verify(view.tip.Configuration); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The chain may have advanced during the verification.
	view = m.view.Load()
	m.addFork(view.findConflict(&other))
	if view.canVerifyLater(&other.Header) && other.Header.Height > m.GetWitnessedHeight() {
		m.witnessed.Store(&other)
	}
	return nil
}

// addEvidence takes untrusted evidence. It ignores what it cannot verify, which an honest
// sender under another configuration may have sent.
func (m *Monitor) addEvidence(evidence *Fork) {
	fork := findFork(&evidence.First, &evidence.Second)
	// Invalid evidence is rejected without the mutex, so it cannot delay Advance.
	if m.GetFork() == nil && m.view.Load().isProven(fork) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.addFork(fork)
	}
}

// CheckHeader looks for a fork between the chain and an untrusted header.
func (m *Monitor) CheckHeader(other CertifiedHeader) {
	if fork := m.view.Load().findConflict(&other); fork != nil {
		m.addEvidence(fork)
	}
}

// HandleEvidence takes the body of a frame of KindProof or KindFork, and returns the
// unverified height that a proof claims. After an error the caller closes the connection.
func (m *Monitor) HandleEvidence(kind node.Kind, body []byte) (claimedHeight uint64, err error) {
	if kind == KindFork {
		var fork Fork
		if err := codec.Unmarshal(body, &fork); err != nil {
			return 0, err
		}
		m.addEvidence(&fork)
		return 0, nil
	}
	var proof Proof
	if err := codec.Unmarshal(body, &proof); err != nil {
		return 0, err
	}
	if len(proof) == 0 || len(proof) > maxProofLength {
		return 0, fmt.Errorf("proof has %d headers, expected 1 to %d", len(proof), maxProofLength)
	}
	for _, header := range proof {
		if err := m.addHeader(header); err != nil {
			return 0, err
		}
	}
	return proof[len(proof)-1].Header.Height, nil
}

// RecordMismatch notes that an untrusted block or checkpoint above the tip does not extend it. If that is
// another branch, only its servers may be able to verify both, so GetEvidence presents this one until the tip advances.
func (m *Monitor) RecordMismatch() { m.mismatchedView.Store(m.view.Load()) }

// GetFork returns the fork that stops the node, or nil.
func (m *Monitor) GetFork() *Fork { return m.fork.Load() }

// SetFork adopts the result of GetFork of another process's Monitor.
func (m *Monitor) SetFork(fork *Fork) { m.fork.Store(fork) }

// GetWitnessed returns the highest verified header above the tip, or nil.
func (m *Monitor) GetWitnessed() *CertifiedHeader { return m.witnessed.Load() }

// GetWitnessedHeight returns the highest height that is known to be certified.
func (m *Monitor) GetWitnessedHeight() uint64 {
	if witnessed := m.witnessed.Load(); witnessed != nil {
		return witnessed.Header.Height
	}
	return m.view.Load().tip.Height
}

// GetEvidence returns the frames that a server needs whose latest known height is
// peerHeight: none if it has the tip and there is no fork or mismatch.
func (m *Monitor) GetEvidence(peerHeight uint64) []node.Frame {
	view := m.view.Load()
	var frames []node.Frame
	hasMismatch := m.mismatchedView.Load() == view
	if hasMismatch {
		frames = m.GetTransitionProof(int(m.pageCount.Add(1) - 1))
	}
	if fork := m.GetFork(); fork != nil {
		// A server on the other branch may lack the configuration of one header, and then needs the transitions.
		return append(frames, NewFrame(KindFork, fork))
	}
	if !hasMismatch && peerHeight >= view.tip.Height || len(view.recent) == 0 {
		return nil
	}
	var proof Proof
	for _, transition := range view.transitions {
		if height := transition.Header.Height; height > peerHeight && height < view.tip.Height && len(proof) < maxProofLength-1 {
			proof = append(proof, *transition)
		}
	}
	return append(frames, NewFrame(KindProof, append(proof, *view.recent[len(view.recent)-1])))
}

// IsDivergent reports whether the unverified header names a configuration that the chain does not have at its height.
func (m *Monitor) IsDivergent(header *ledger.Header) bool {
	view := m.view.Load()
	for _, transition := range view.transitions {
		hasSameConfiguration := transition.Header.ConfigurationHash == header.ConfigurationHash
		if header.Height <= transition.Header.Height {
			return !hasSameConfiguration
		} else if hasSameConfiguration {
			return true
		}
	}
	return header.Height <= view.tip.Height+1 && header.ConfigurationHash != view.tip.Configuration.Hash()
}

// GetTransitionProof returns a proof for a server on another branch, which can verify only the
// first change after the branches part. Successive values of pageIndex cycle through all changes, newest first.
func (m *Monitor) GetTransitionProof(pageIndex int) []node.Frame {
	pages := slices.Collect(slices.Chunk(m.view.Load().transitions, maxProofLength))
	if len(pages) == 0 {
		return nil
	}
	var proof Proof
	for _, transition := range pages[len(pages)-1-pageIndex%len(pages)] {
		proof = append(proof, *transition)
	}
	return []node.Frame{NewFrame(KindProof, proof)}
}
