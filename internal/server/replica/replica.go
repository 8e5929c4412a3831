// Package replica turns signed candidates into certified blocks.
//
// After start-up recovery (recovery.go), each height passes through three steps:
// order a candidate (candidates.go, order.go), decrypt its batch, and certify the
// block (certify.go). The next height starts when the block is stored, so nothing
// later is ever certified before a decided batch.
package replica

import (
	"io"
	"slices"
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
	Send     protocol.SendFunc
	// FindGroupKey returns the secret key of publicKey, or nil if this replica lacks it.
	FindGroupKey func(publicKey envelope.PublicKey) *envelope.SecretKey
	// SendToWorkers sends message to the workers that this replica supplies, its own included.
	SendToWorkers func(message *protocol.Message)
	// IsReady reports whether a replica is expected to take part in ordering.
	IsReady func(replica ledger.ServerID) bool
	// OnDecision is called for each candidate that this replica sees decided.
	OnDecision func(candidate *protocol.Candidate)
	// OnBlock is called for each stored block. It returns the replica's identity
	// for the next height, or nil if the configuration does not name it.
	OnBlock func(block *ledger.Block, tip ledger.Tip) *protocol.Identity
}

// Replica is the ordering state of one server. It is not safe for concurrent use.
//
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
	// current is nil unless the replica takes part in height tip.Height+1.
	current       *height
	candidates    candidatePool
	earlyMessages []earlyMessage
	// change is a valid configuration change that awaits ordering.
	change *ledger.Change
	err    error
}

type earlyMessage struct {
	sender  ledger.ServerID
	message *protocol.HeightMessage
}

// New returns a replica in start-up recovery. identity may be nil.
func New(options Options, identity *protocol.Identity) *Replica {
	r := &Replica{Options: options, tip: options.Storage.Blocks.Tip(), identity: identity}
	r.recovery, r.err = newRecovery(options.Random)
	return r
}

// Err returns the storage failure that stopped the replica, if any.
func (r *Replica) Err() error { return r.err }

// IsRecovered reports whether the replica takes part in ordering.
func (r *Replica) IsRecovered() bool { return r.current != nil }

// IsWitness reports whether the replica is recovered and its disk counts in the recovery
// of others. Until then, the loss of another disk can stop the ledger.
func (r *Replica) IsWitness() bool {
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

// checkStorage stops the replica if err is not nil, and reports whether it runs.
func (r *Replica) checkStorage(err error) bool {
	if err != nil && r.err == nil {
		r.err, r.current = err, nil
	}
	return r.err == nil
}

func (r *Replica) broadcast(message *protocol.Message) {
	others := slices.DeleteFunc(r.tip.Configuration.ListReplicas(), func(id ledger.ServerID) bool { return id == r.identity.Self })
	r.Send(message, others...)
}

// Tick drives timeouts and resends. If isIdle is true it also syncs stored
// blocks, which otherwise delays the next height.
func (r *Replica) Tick(isIdle bool) {
	if r.err != nil || isIdle && !r.checkStorage(r.Storage.SyncBlocks()) {
		return
	}
	r.requestRecovery()
	if h := r.current; h != nil {
		h.instance.Tick(r.Host.Now())
		r.resendCertification(h)
		r.advanceHeight(h)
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
		if message.Consensus != nil {
			h.instance.Step(r.Host.Now(), sender, message.Consensus)
		}
		if message.Shares != nil {
			h.unverifiedShares[sender] = message.Shares
		}
		if message.Signature != nil {
			h.unverifiedSignatures[sender] = *message.Signature
		}
		r.advanceHeight(h)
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

// CommitBlock stores the verified next block, whose position is tip, and starts
// the height after it.
func (r *Replica) CommitBlock(block *ledger.Block, tip ledger.Tip) {
	if r.err != nil || !r.checkStorage(r.Storage.appendBlock(block, tip)) {
		return
	}
	early := r.earlyMessages
	r.tip, r.current, r.earlyMessages = tip, nil, nil
	if r.history != nil {
		r.history.addBlock(block)
	}
	if block.Change != nil {
		r.candidates, r.change, early = candidatePool{}, nil, nil
	}
	if r.identity = r.OnBlock(block, tip); r.identity == nil || r.recovery != nil {
		return
	}
	r.startHeight()
	for _, e := range early {
		r.HandleHeightMessage(e.sender, e.message)
	}
}

// AddChange holds a configuration change until a block includes it.
func (r *Replica) AddChange(change *ledger.Change) error {
	if _, err := r.tip.Configuration.Apply(change, r.tip.Round+1); err != nil {
		return err
	}
	r.change = change
	return nil
}
