package aggregator

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// A replica creates keys for keyBlockLength rounds at a time, keyLeadRounds ahead. Workers
	// therefore send each member only one frame of keys per block.
	keyBlockLength, keyLeadRounds = 8, 16
	// keyRepeatInterval replaces an announcement that a closed connection has lost.
	keyRepeatInterval = 500 * time.Millisecond
)

// sessionKeys is the keys of this replica, and those that the others have announced.
type sessionKeys struct {
	// store is nil until the first announcement.
	store *attempt.KeyStore
	// own keeps a key after store has retired it, because the round's other messages name it.
	own           map[uint64]attempt.SessionKey
	announcements map[ledger.ServerID]*protocol.KeyAnnouncement
	// sentKeys are the three keys of each round in the latest announcement, which left at sendTime.
	sentKeys map[uint64][ledger.GroupCount]attempt.SessionKey
	sendTime time.Time
	// mayBeLost is true if a server may lack that announcement.
	mayBeLost bool
	// own has no round outside of firstRound to endRound, which is exclusive.
	firstRound, endRound uint64
	limiter              protocol.KeyChangeLimiter
}

func (a *Aggregator) getRoundID(number uint64) attempt.Round {
	return attempt.Round{LedgerID: a.LedgerID, ConfigurationHash: a.Configuration.Hash(), Number: number}
}

// HandleKeyAnnouncement records the valid announcement of sender, a replica, for this configuration.
func (a *Aggregator) HandleKeyAnnouncement(sender ledger.ServerID, announcement *protocol.KeyAnnouncement) {
	previous := a.keys.announcements[sender]
	if previous == nil {
		// The sender has only now started, or applied this configuration, so it may lack this replica's keys.
		a.keys.sendTime, a.keys.mayBeLost = time.Time{}, true
	}
	a.keys.announcements[sender] = announcement
	if sender.Group != a.Self.Group && announcement.HasNewKeys(previous) {
		a.announceKeys(protocol.MaxKeyCount)
	}
}

// RecordDial states that a connection to another server has been replaced, with its queued messages.
func (a *Aggregator) RecordDial() { a.keys.mayBeLost = true }

// removeKeys gives the rounds for which isRemoved holds other keys, should they come again.
func (k *sessionKeys) removeKeys(isRemoved func(number uint64) bool) {
	maps.DeleteFunc(k.own, func(number uint64, _ attempt.SessionKey) bool { return isRemoved(number) })
	if k.store != nil {
		k.store.RemoveKeys(func(round attempt.Round) bool { return isRemoved(round.Number) })
	}
}

// announceKeys sends the keys of the unexpired and the coming rounds if they are due again, or have
// changed for the previous round or one of checkedCount rounds from the current one on.
func (a *Aggregator) announceKeys(checkedCount uint64) {
	k, now := &a.keys, a.Clock.Now()
	if a.GroupSecret == nil || k.store == nil && !a.createKeyStore(now) {
		return
	}
	current := a.Configuration.RoundAt(now)
	end := (current/keyBlockLength+1)*keyBlockLength + keyLeadRounds
	first := max(a.GetSchedule().GetExpiredRound(a.Configuration, now)+1, end-min(end, protocol.MaxKeyCount))
	if first != k.firstRound || end != k.endRound {
		k.removeKeys(func(number uint64) bool { return number < first || number >= end })
	}
	// Repetitions are over half of the traffic that does not shrink with the rate of rounds.
	isDue := now.Sub(k.sendTime).Abs() >= keyRepeatInterval && (k.mayBeLost || a.IsOverloaded == nil || !a.IsOverloaded()) || end != k.endRound || first < k.firstRound
	k.firstRound, k.endRound = first, end
	isChanged := false
	for number := max(first+1, current) - 1; !isDue && !isChanged && number < min(end, current+checkedCount); number++ {
		isChanged = a.listRoundKeys(number) != k.sentKeys[number]
	}
	if !isDue && (!isChanged || !k.limiter.AllowChange(current)) {
		return
	}
	keys := make(map[uint64][ledger.GroupCount]attempt.SessionKey, end-first)
	announcement := &protocol.KeyAnnouncement{ConfigurationSequence: a.Configuration.Sequence, FirstRound: first}
	for number := first; number < end; number++ {
		roundKeys, digest := a.listRoundKeys(number), attempt.Digest{}
		keys[number] = roundKeys
		if !slices.Contains(roundKeys[:], attempt.SessionKey{}) {
			digest = attempt.ComputeDigest(a.getRoundID(number), attempt.ListPublicKeys(roundKeys))
		}
		announcement.Keys, announcement.Digests = append(announcement.Keys, roundKeys[a.Self.Group]), append(announcement.Digests, digest)
	}
	k.sentKeys, k.sendTime, k.mayBeLost = keys, now, false
	workers := a.Configuration.ListServers(a.Self.Group)[len(a.ListGroupReplicas(a.Self.Group)):]
	a.Send(&protocol.Message{KeyAnnouncement: announcement}, slices.Concat(a.Configuration.ListReplicas(), workers)...)
}

func (a *Aggregator) createKeyStore(now time.Time) bool {
	var err error
	a.keys.store, err = attempt.NewKeyStore(binary.BigEndian.AppendUint64([]byte{a.Self.Index}, uint64(now.UnixNano())), a.Random)
	if err != nil {
		a.Recorder.Logger.Error("the replica cannot create session keys", "error", err)
	}
	return err == nil
}

// listRoundKeys returns this replica's key, and those of the other groups' aggregators or zeros.
func (a *Aggregator) listRoundKeys(number uint64) (keys [ledger.GroupCount]attempt.SessionKey) {
	if _, exists := a.keys.own[number]; !exists {
		a.keys.own[number] = a.keys.store.GetKey(a.GroupSecret, a.getRoundID(number))
	}
	for group := range uint8(ledger.GroupCount) {
		if group == a.Self.Group {
			keys[group] = a.keys.own[number]
		} else if elected, isElected := a.GetAggregator(group, number); isElected {
			keys[group], _ = a.keys.announcements[elected].Find(number)
		}
	}
	return keys
}
