// Package liveness derives from heartbeats which servers are reachable, which are slower than
// their peers, which replica aggregates for each group, and what the ledger time is.
//
// Servers that disagree on those void a round. The package also bounds the certified height, on
// which members' reads and start-up barriers rely.
package liveness

import (
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

const (
	// HeartbeatInterval is the time between two heartbeats to one peer.
	HeartbeatInterval = 100 * time.Millisecond
	// FailureTimeout is the least time for which a peer counts as live after it last proved that
	// it receives this server's heartbeats.
	FailureTimeout = 500 * time.Millisecond
	// UnknownHeight is the DecidedHeight of a replica that has not finished start-up
	// recovery, and may therefore have signed any block.
	UnknownHeight = ^uint64(0)
)

// Detector is the failure detector of one server. It is not safe for concurrent use.
type Detector struct {
	source      node.Clock
	clock       *clock.Clock
	incarnation uint64
	identity    *protocol.Identity
	ownStatus   protocol.ServerStatus
	ownLoad     protocol.ServerLoad
	// statusTime is when ownStatus was set.
	statusTime time.Duration
	// stepTime is that of the latest DiscountStall.
	stepTime time.Duration
	// hasBacklog and isSaturated are the arguments of SetOverload.
	hasBacklog, isSaturated bool
	// linkTimeout follows from SetLinkOverload.
	linkTimeout time.Duration
	// peers is keyed by public key, which outlasts a change of configuration.
	peers map[ledger.PublicKey]*peer
}

type peer struct {
	latest      protocol.Heartbeat
	receiveTime time.Duration
	// startTime is when the first heartbeat of the peer's current process arrived.
	startTime time.Duration
	// liveUntil moves only when the echo advances, which shows that the link
	// works in both directions, whatever its round-trip time.
	liveUntil time.Duration
	// hasExited is true from RecordExit until the next heartbeat.
	hasExited bool
	// isStalled follows from InspectSilence.
	isStalled bool
	bounds    clock.Bounds
	delay     pathDelay
}

// NewDetector returns a detector that has heard from nobody. incarnation must be
// random. Configure precedes all other calls.
func NewDetector(source node.Clock, ledgerClock *clock.Clock, incarnation uint64) *Detector {
	return &Detector{source: source, clock: ledgerClock, incarnation: incarnation, peers: map[ledger.PublicKey]*peer{}}
}

// Configure sets the server's role and forgets peers that left the configuration.
func (d *Detector) Configure(identity *protocol.Identity) {
	d.identity = identity
	for key := range d.peers {
		if _, ok := identity.Configuration.FindServer(key); !ok {
			delete(d.peers, key)
		}
	}
}

// SetStatus sets what this server reports about itself. It must be called between
// HandleHeartbeat and BuildHeartbeat, so that a status is newer than its echo.
func (d *Detector) SetStatus(status protocol.ServerStatus) {
	d.ownStatus, d.statusTime = status, d.source.Now()
}

// BuildHeartbeat returns the next heartbeat for the server that has recipient as its key.
func (d *Detector) BuildHeartbeat(recipient ledger.PublicKey) *protocol.Heartbeat {
	now := d.source.Now()
	heartbeat := &protocol.Heartbeat{
		Sent:       protocol.Timestamp{Incarnation: d.incarnation, Time: now},
		LedgerTime: d.clock.Now().UnixNano(),
		Status:     d.ownStatus,
		Load:       d.ownLoad,
	}
	if p := d.peers[recipient]; p != nil {
		heartbeat.Echo, heartbeat.EchoDelay = p.latest.Sent, now-p.receiveTime
	}
	return heartbeat
}

// HandleHeartbeat records a heartbeat from the server that has sender as its key.
func (d *Detector) HandleHeartbeat(sender ledger.PublicKey, heartbeat *protocol.Heartbeat) {
	p := d.peers[sender]
	if p == nil {
		p = &peer{}
		d.peers[sender] = p
	}
	now := d.source.Now()
	if heartbeat.Echo.Incarnation == d.incarnation {
		p.recordDelay(heartbeat, now)
	}
	if heartbeat.Echo.Incarnation == d.incarnation && heartbeat.Echo != p.latest.Echo {
		p.liveUntil = now + d.getFailureTimeout(p)
		p.bounds = clock.NewBounds(heartbeat.LedgerTime, now).Narrow(heartbeat.LedgerTime-int64(heartbeat.EchoDelay), heartbeat.Echo.Time)
	}
	if heartbeat.Sent.Incarnation != p.latest.Sent.Incarnation {
		p.startTime = now
	}
	p.latest, p.receiveTime, p.hasExited = *heartbeat, now, false
}

// GetStartTime returns the monotonic time of the first heartbeat from the current process
// of the server that has key as its key, or 0.
func (d *Detector) GetStartTime(key ledger.PublicKey) time.Duration {
	if p := d.peers[key]; p != nil {
		return p.startTime
	}
	return 0
}

func (d *Detector) findPeer(id ledger.ServerID) *peer {
	server, _ := d.identity.Configuration.GetServer(id)
	return d.peers[server.PublicKey]
}

func (d *Detector) findLivePeer(id ledger.ServerID) *peer {
	if p := d.findPeer(id); p != nil && d.isLive(p) {
		return p
	}
	return nil
}

// GetStatus returns the latest status of server id, or the zero status if it is not live.
func (d *Detector) GetStatus(id ledger.ServerID) protocol.ServerStatus {
	if id == d.identity.Self {
		return d.ownStatus
	}
	if p := d.findLivePeer(id); p != nil {
		return p.latest.Status
	}
	return protocol.ServerStatus{}
}

// IsLive reports whether server id is this one or exchanges heartbeats with it.
func (d *Detector) IsLive(id ledger.ServerID) bool {
	return id == d.identity.Self || d.findLivePeer(id) != nil
}

// CountAvailableServers returns the number of servers of this server's group that are live and not ejected.
func (d *Detector) CountAvailableServers() (count int) {
	for _, id := range d.identity.Configuration.ListServers(d.identity.Self.Group) {
		if d.IsLive(id) && !d.IsEjected(id) {
			count++
		}
	}
	return count
}

// IsReady reports whether server id is live and takes part in rounds.
func (d *Detector) IsReady(id ledger.ServerID) bool { return d.GetStatus(id).IsReady }

// IsOrdering reports whether replica id is ready and has finished start-up recovery.
func (d *Detector) IsOrdering(id ledger.ServerID) bool {
	status := d.GetStatus(id)
	return status.IsReady && status.DecidedHeight != UnknownHeight
}

// HasOrderingQuorum reports whether IsOrdering holds for a majority of every linked group.
func (d *Detector) HasOrderingQuorum() bool {
	_, isFound := d.findGroupWithoutMajority(d.IsOrdering)
	return !isFound
}

// listLinkedGroups returns the groups whose replicas this server is linked to.
func (d *Detector) listLinkedGroups() []uint8 {
	if d.identity.Configuration.IsReplica(d.identity.Self) {
		return []uint8{0, 1, 2}
	}
	return []uint8{d.identity.Self.Group}
}

// FindGroupWithoutQuorum returns a linked group in which no majority of the
// replicas is live.
func (d *Detector) FindGroupWithoutQuorum() (group uint8, isFound bool) {
	return d.findGroupWithoutMajority(d.IsLive)
}

// GetGroupsWithoutQuorum has bit g set if no majority of group g is live. A stand-alone worker
// has no link to the other groups, and takes their bits from most of its live replicas.
func (d *Detector) GetGroupsWithoutQuorum() uint8 {
	groups, self := d.getGroupsWithoutMajority(d.IsLive), d.identity.Self
	if d.identity.Configuration.IsReplica(self) {
		return groups
	}
	liveReplicas := slices.DeleteFunc(slices.Clone(d.identity.ListGroupReplicas(self.Group)), func(id ledger.ServerID) bool { return !d.IsLive(id) })
	for group := range uint8(ledger.GroupCount) {
		voteCount := 0
		for _, replica := range liveReplicas {
			voteCount += int(d.GetStatus(replica).GroupsWithoutQuorum >> group & 1)
		}
		if group != self.Group && 2*voteCount > len(liveReplicas) {
			groups |= 1 << group
		}
	}
	return groups
}

func (d *Detector) findGroupWithoutMajority(isIncluded func(ledger.ServerID) bool) (group uint8, isFound bool) {
	groups := d.getGroupsWithoutMajority(isIncluded)
	return uint8(bits.TrailingZeros8(groups)), groups != 0
}

func (d *Detector) getGroupsWithoutMajority(isIncluded func(ledger.ServerID) bool) (groups uint8) {
	for _, group := range d.listLinkedGroups() {
		replicas, includedCount := d.identity.ListGroupReplicas(group), 0
		for _, replica := range replicas {
			if isIncluded(replica) {
				includedCount++
			}
		}
		if 2*includedCount <= len(replicas) {
			groups |= 1 << group
		}
	}
	return groups
}

// MayBeCertified reports whether a majority of this server's group may have signed the block
// at height, counting the replicas without a status from the last protocol.MaxStatusAge.
func (d *Detector) MayBeCertified(height uint64) bool {
	hasNotSigned := func(id ledger.ServerID) bool {
		status, statusTime, isLive := d.getDatedStatus(id)
		return isLive && d.source.Now()-statusTime <= protocol.MaxStatusAge && status.SignedHeight < height
	}
	return d.getGroupsWithoutMajority(hasNotSigned)>>d.identity.Self.Group&1 != 0
}

// getDatedStatus is GetStatus with a monotonic time after which the server had that status.
func (d *Detector) getDatedStatus(id ledger.ServerID) (status protocol.ServerStatus, statusTime time.Duration, isLive bool) {
	if id == d.identity.Self {
		return d.ownStatus, d.statusTime, true
	}
	if p := d.findLivePeer(id); p != nil && p.latest.Echo.Incarnation == d.incarnation {
		return p.latest.Status, p.latest.Echo.Time, true
	}
	return protocol.ServerStatus{}, 0, false
}

// GetAttestedHeight returns the highest height that live replicas claim in most of the linked
// groups, so that one dishonest group cannot raise it in the others.
func (d *Detector) GetAttestedHeight() uint64 {
	var heights []uint64
	for _, group := range d.listLinkedGroups() {
		var height uint64
		for _, replica := range d.identity.ListGroupReplicas(group) {
			height = max(height, d.GetStatus(replica).Height)
		}
		heights = append(heights, height)
	}
	slices.Sort(heights)
	return heights[len(heights)/2]
}

// GetHighestHeight returns the highest height that a live replica claims.
func (d *Detector) GetHighestHeight() uint64 {
	var height uint64
	for _, replica := range d.identity.Configuration.ListReplicas() {
		height = max(height, d.GetStatus(replica).Height)
	}
	return height
}

// GetConfirmationTime returns the latest monotonic time at which no block above height,
// the server's certified height, is known to have been certified, or 0. After that time,
// a majority of this group's replicas reported that they had not signed the next block.
func (d *Detector) GetConfirmationTime(height uint64) time.Duration {
	replicas := d.identity.ListGroupReplicas(d.identity.Self.Group)
	times := make([]time.Duration, len(replicas))
	for index, replica := range replicas {
		if status, statusTime, _ := d.getDatedStatus(replica); status.IsReady && status.DecidedHeight <= height {
			times[index] = statusTime
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
