package public

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// maxKeyChangeCount bounds the changes of one round's keys: each group's key can arrive, and be replaced.
// The writer encrypts its entries again at each, which a group must not be able to repeat without limit.
const maxKeyChangeCount = 2 * ledger.GroupCount

// roundKeys are the three groups' session keys for one round. A missing one is zero.
type roundKeys struct {
	round attempt.Round
	keys  [ledger.GroupCount]attempt.PublicKey
}

// sessionKeys holds the keys that workers have announced. It is safe for concurrent use.
type sessionKeys struct {
	mutex sync.Mutex
	// newer[g] is the latest frame of group g, which is from senders[g]. older[g] is the latest
	// from any other worker, so no worker can hide the others' keys.
	older, newer [ledger.GroupCount]*protocol.MemberKeys
	senders      [ledger.GroupCount]*workerRecord
	// selected is what the writer has been given, under the configuration with sequence.
	selected roundKeys
	sequence uint64
	// changeCount is the number of changes of selected within its round. isFinal is from the latest selectKeys.
	changeCount int
	isFinal     bool
	// changeTime is the monotonic time of the latest frame that changed the keys of changedRound.
	changeTime   time.Duration
	changedRound attempt.Round
}

func (c *connection) handleSessionKeys(body []byte) error {
	keys, err := protocol.DecodeMemberKeys(body)
	if err != nil {
		return err
	}
	k := &c.links.keys
	k.mutex.Lock()
	if k.senders[c.group] != c.worker {
		k.older[c.group], k.senders[c.group] = k.newer[c.group], c.worker
	}
	k.newer[c.group] = keys
	changesView := !k.isFinal && k.changeCount < maxKeyChangeCount && k.findBestKeys(k.selected.round) != k.selected
	if changesView {
		k.changeTime, k.changedRound = c.links.host.Now(), k.selected.round
	}
	k.mutex.Unlock()
	if changesView {
		c.links.onChange()
	}
	return nil
}

// selectKeys returns the keys for round number. If isFinal is set, it keeps the previous result for that round.
func (k *sessionKeys) selectKeys(tip ledger.Tip, number uint64, isFinal bool) roundKeys {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	round := attempt.Round{LedgerID: tip.LedgerID, ConfigurationHash: tip.Configuration.Hash(), Number: number}
	k.sequence, k.isFinal = tip.Configuration.Sequence, isFinal
	if isFinal && k.selected.round == round {
		return k.selected
	}
	if best := k.findBestKeys(round); k.selected.round != round {
		k.selected, k.changeCount = best, 0
	} else if best != k.selected && k.changeCount < maxKeyChangeCount {
		k.selected, k.changeCount = best, k.changeCount+1
	}
	return k.selected
}

// findBestKeys requires the mutex.
func (k *sessionKeys) findBestKeys(round attempt.Round) roundKeys {
	var announced [2][ledger.GroupCount]protocol.MemberKey
	for group := range ledger.GroupCount {
		announced[0][group], announced[1][group] = k.older[group].Find(k.sequence, round.Number), k.newer[group].Find(k.sequence, round.Number)
	}
	return selectByHints(round, announced[0], announced[1])
}

// selectByHints takes each group's key from older or from newer, so that the most hints agree. One
// dishonest worker is outvoted. A tie goes to newer, since failed workers name replaced aggregators.
func selectByHints(round attempt.Round, older, newer [ledger.GroupCount]protocol.MemberKey) (best roundKeys) {
	bestCount := -1
	for usesNewer := range 1 << ledger.GroupCount {
		candidate, isRepeated := roundKeys{round: round}, false
		for group := range candidate.keys {
			candidate.keys[group] = cmp.Or(older[group].PublicKey, newer[group].PublicKey)
			if usesNewer>>group&1 == 1 {
				isRepeated = isRepeated || newer[group].PublicKey == candidate.keys[group] || newer[group].PublicKey == attempt.PublicKey{}
				candidate.keys[group] = newer[group].PublicKey
			}
		}
		if isRepeated {
			continue
		}
		digest, count := candidate.computeDigest(), 0
		for _, key := range slices.Concat(older[:], newer[:]) {
			if key.Hint == protocol.KeysHint(digest[:]) {
				count++
			}
		}
		if count >= bestCount {
			best, bestCount = candidate, count
		}
	}
	return best
}

// selectWriterKeys returns the keys under which the writer encrypts for round number.
func (n *Node) selectWriterKeys(tip ledger.Tip, number uint64) [ledger.GroupCount]attempt.PublicKey {
	if number == 0 {
		return [ledger.GroupCount]attempt.PublicKey{}
	}
	configuration := tip.Configuration
	margin := n.sender.getLead() + getPrepareLead(configuration) + protocol.GetKeyMargin(configuration.Parameters)
	return n.links.keys.selectKeys(tip, number, configuration.RoundAt(n.clock.Now().Add(margin)) >= number).keys
}

// selectFinalDigest returns the digest that the late parts of round number name. It is zero if dials may have
// paused the writer ever since the keys changed, because its offer would then have the earlier keys. The
// member is told of a miss, whereas an accepted, empty share would mute it unseen. It is also zero for a withheld share.
func (n *Node) selectFinalDigest(tip ledger.Tip, number uint64) attempt.Digest {
	k := &n.links.keys
	selected := k.selectKeys(tip, number, true)
	if n.withholdIfMuted(number) {
		return attempt.Digest{}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	// A pause begins getPrepareLead before the maintenance that dials.
	minDuration := protocol.GetKeyMargin(tip.Configuration.Parameters)/2 + getPrepareLead(tip.Configuration)
	if k.changedRound == selected.round && n.dials.mayHavePausedSince(k.changeTime, minDuration) {
		return attempt.Digest{}
	}
	return selected.computeDigest()
}

// computeDigest returns zero if a key is missing. No audit accepts such a submission.
func (k roundKeys) computeDigest() attempt.Digest {
	if slices.Contains(k.keys[:], attempt.PublicKey{}) {
		return attempt.Digest{}
	}
	return attempt.ComputeDigest(k.round, k.keys)
}
