// Package replica turns signed candidates into certified blocks.
//
// After start-up recovery (recovery.go), each height passes through three steps:
// order a candidate (candidates.go, order.go), decrypt its attempts, and certify the
// block (certify.go). The next height starts when the block is stored, so nothing
// later is ever certified before a decided candidate.
package replica

import (
	"io"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// resendInterval is the time between two copies of a message whose loss
	// would stop progress.
	resendInterval = 300 * time.Millisecond
	// maxEarlyMessageCount bounds the messages for the next height, per sender.
	maxEarlyMessageCount = 4
)

// Options are the dependencies of a Replica.
type Options struct {
	Storage  *Storage
	Repairer *catchup.Repairer
	Host     node.Clock
	Clock    *clock.Clock
	Random   io.Reader
	Recorder *telemetry.Recorder
	// FindGroupKey returns the secret key of publicKey, or nil if this replica lacks it.
	FindGroupKey func(publicKey envelope.PublicKey) *envelope.SecretKey
	// IsReady reports whether a replica is expected to take part in ordering.
	IsReady func(replica ledger.ServerID) bool
	// GetExpiredRound returns the highest round whose candidates are no longer proposed.
	GetExpiredRound func() uint64
	// IsEjected, if not nil, reports whether a replica is too slow to propose.
	IsEjected func(replica ledger.ServerID) bool
	// GetEchoTime and IsCongested are the methods of liveness.Detector.
	GetEchoTime func(replica ledger.ServerID) time.Duration
	IsCongested func() bool
}

// Replica is the ordering state of one server. It is not safe for concurrent use.
//
// Its inputs only record what has happened, and TakeOutput acts on them.
// A storage failure stops it for good: it sends nothing more, and Err reports the
// cause. Errors that its methods return describe invalid input from a peer.
type Replica struct {
	Options
	tip ledger.Tip
	// identity is nil while the replica only follows the chain.
	identity *protocol.Identity
	// history is nil until recovery has loaded it.
	history *history
	// recovery is nil once the replica may sign.
	recovery *recovery
	// hasCertified is true once this process has certified a block that keeps the replicas. A quorum
	// of them was then at that height, so no earlier process has voted among other replicas after it.
	hasCertified bool
	// current is nil unless the replica takes part in height tip.Height+1.
	current       *height
	candidates    candidatePool
	earlyMessages []earlyMessage
	// change is a valid configuration change that awaits ordering.
	change *ledger.Change
	// isSuspended is the argument of SetSuspended.
	isSuspended bool
	output      Output
	err         error
}

type earlyMessage struct {
	sender  ledger.ServerID
	message *protocol.HeightMessage
}

// New returns a replica in start-up recovery. identity may be nil.
func New(options Options, identity *protocol.Identity) *Replica {
	r := &Replica{Options: options, tip: options.Storage.Blocks.Tip(), identity: identity}
	r.Storage.timer.clock = options.Host
	r.recovery, r.err = newRecovery(options.Random)
	return r
}

// Err returns the storage failure that stopped the replica, if any.
func (r *Replica) Err() error { return r.err }

// IsRecovered reports whether the replica takes part in ordering.
func (r *Replica) IsRecovered() bool { return r.current != nil }

// HasIntactState reports whether the replica is recovered and its disk counts in the recovery
// of others. Until then, the loss of another disk can stop the ledger.
func (r *Replica) HasIntactState() bool {
	return r.current != nil && !r.current.instance.GetState().HasLostDisk
}

// GetDecidedHeight returns the highest height whose decision the replica has stored.
// It has signed no later block.
func (r *Replica) GetDecidedHeight() uint64 {
	state := &r.Storage.state.Consensus
	if state.Decision == nil && state.Height > 0 {
		return max(r.tip.Height, state.Height-1)
	}
	return max(r.tip.Height, state.Height)
}

// GetSignedHeight returns the highest height whose block the replica has stored, certified or not.
func (r *Replica) GetSignedHeight() uint64 {
	if block := r.Storage.state.Block; block != nil {
		return max(r.tip.Height, block.Header.Height)
	}
	return r.tip.Height
}

// AttachCertificate returns the stored, uncertified block of the next height with certificate, which
// it does not verify. The result is nil unless that block has header.
func (r *Replica) AttachCertificate(header *ledger.Header, certificate ledger.Certificate) *ledger.Block {
	saved := r.Storage.GetSignedBlock()
	if saved == nil || saved.Header.Hash() != header.Hash() {
		return nil
	}
	block := *saved
	block.Certificate = certificate
	return &block
}

// SetSuspended stops or resumes voting, decrypting and signing. The owner suspends a replica
// that knows of a certified block above its tip, or of a fork.
func (r *Replica) SetSuspended(isSuspended bool) {
	wasSuspended := r.isSuspended
	r.isSuspended = isSuspended
	if wasSuspended && r.isVoting() {
		r.offerCandidate(r.current)
	}
}

func (r *Replica) isVoting() bool { return r.current != nil && !r.isSuspended }

// SetIdentity sets the role under the tip's configuration, or nil for none. It follows a
// block with a change, before the next call of TakeOutput.
func (r *Replica) SetIdentity(identity *protocol.Identity) { r.identity = identity }

// checkStorage stops the replica if err is not nil, and reports whether it runs.
func (r *Replica) checkStorage(err error) bool {
	if err != nil && r.err == nil {
		r.err, r.current = err, nil
	}
	return r.err == nil
}

// Tick drives timeouts and resends. If isIdle is true it also syncs stored
// blocks, which otherwise delays the next height.
func (r *Replica) Tick(isIdle bool) {
	if r.err != nil || isIdle && !r.checkStorage(r.Storage.SyncBlocks()) {
		return
	}
	r.requestRecovery()
	if r.isVoting() {
		r.current.instance.Tick(r.Host.Now())
		r.resendCertification(r.current)
	}
}

// HandleHeightMessage processes a vote, decryption shares or a block signature.
func (r *Replica) HandleHeightMessage(sender ledger.ServerID, message *protocol.HeightMessage) {
	h := r.current
	switch {
	case h == nil:
	case message.Height == r.tip.Height+2:
		r.keepEarlyMessage(sender, message)
	case message.Height == r.tip.Height+1:
		if message.Consensus != nil && r.isVoting() {
			r.stepConsensus(h, sender, message)
		}
		if message.Shares != nil {
			h.unverifiedShares[sender] = message.Shares
		}
		if message.Signature != nil {
			h.unverifiedSignatures[sender] = *message.Signature
		}
	}
}

func (r *Replica) keepEarlyMessage(sender ledger.ServerID, message *protocol.HeightMessage) {
	count := 0
	for _, early := range r.earlyMessages {
		if early.sender == sender {
			count++
		}
	}
	if count < maxEarlyMessageCount {
		r.earlyMessages = append(r.earlyMessages, earlyMessage{sender, message})
	}
}

// SkipTo makes a replica of height 0 start after a verified checkpoint, and reports whether it did.
// Replies about the genesis configuration bound no later vote, so recovery begins again.
func (r *Replica) SkipTo(checkpoint *ledger.Checkpoint) bool {
	if r.err != nil || r.tip.Height > 0 || !r.checkStorage(r.Storage.Blocks.SkipTo(checkpoint)) {
		return false
	}
	r.tip, r.current, r.history = r.Storage.Blocks.Tip(), nil, nil
	r.candidates, r.change, r.earlyMessages = candidatePool{}, nil, nil
	r.recovery, r.err = newRecovery(r.Random)
	return true
}

// CommitBlock stores the verified next block, whose position is tip, and reports whether it did.
func (r *Replica) CommitBlock(block *ledger.Block, tip ledger.Tip) bool {
	if r.err != nil || !r.checkStorage(r.Storage.appendBlock(block, tip)) {
		return false
	}
	r.repeatRecoveryIfNeeded(tip.Configuration)
	r.tip, r.current = tip, nil
	if r.history != nil {
		r.history.addBlock(block)
	}
	if block.Change != nil {
		r.candidates, r.change, r.earlyMessages = candidatePool{}, nil, nil
	}
	return true
}

// HasChange reports whether a configuration change awaits ordering.
func (r *Replica) HasChange() bool { return r.change != nil }

// AddChange holds a configuration change until a block includes it.
func (r *Replica) AddChange(change *ledger.Change) error {
	if err := r.tip.Configuration.CheckNewChange(change); err != nil {
		return err
	}
	r.change = change
	return nil
}
