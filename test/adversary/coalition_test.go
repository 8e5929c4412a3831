// Package adversary tests the protocol against dishonest servers, curious servers
// and dishonest members. Each is production logic whose frames the test rewrites.
package adversary

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	memberCount = 9
	// honestGroup has no dishonest server in oneWorker, oneAggregator and twoGroups.
	honestGroup = 2
	// attemptCount is K of lockstep.NewSmallParameters.
	attemptCount = 8
)

// role selects the dishonest servers, and the member that initially submits to them.
type role struct {
	name    string
	servers []ledger.ServerID
	target  int
}

var (
	oneWorker     = role{"one worker", []ledger.ServerID{{Index: 1}}, 1}
	oneAggregator = role{"one aggregator", []ledger.ServerID{{}}, 0}
	twoGroups     = newGroupRole(0, 1)

	eachGroup = []role{newGroupRole(0), newGroupRole(1), newGroupRole(2)}

	honestAggregator = ledger.ServerID{Group: honestGroup}
)

func newGroupRole(groups ...uint8) role {
	r := role{name: fmt.Sprintf("groups %d", groups)}
	for _, group := range groups {
		r.servers = append(r.servers, ledger.ServerID{Group: group}, ledger.ServerID{Group: group, Index: 1}, ledger.ServerID{Group: group, Index: 2})
	}
	return r
}

// coalition is a cluster in which the test controls the frames and keys of some servers.
type coalition struct {
	*lockstep.Cluster
	role
	t *testing.T
	// isStopped makes the servers honest again.
	isStopped bool
	// deviationCounts has, for each rewrite function, the number of frames that it changed.
	deviationCounts []int
	// originalSignatures maps the signature of a forged list to that of the true one.
	originalSignatures sync.Map
}

func startCoalition(t *testing.T, r role) *coalition {
	return newCoalition(t, r, lockstep.Start(t, lockstep.Options{MemberCount: memberCount}))
}

// newCoalition returns a coalition whose workers accept the verdicts on their forged lists.
func newCoalition(t *testing.T, r role, cluster *lockstep.Cluster) *coalition {
	c := &coalition{Cluster: cluster, role: r, t: t}
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Verdict == nil {
			return
		}
		if original, isForged := c.originalSignatures.Load(frame.Verdict.ListSignature); isForged {
			frame.Verdict.ListSignature = original.(ledger.Signature)
		}
	})
	return c
}

// runRoles runs test in parallel, on a new cluster for each role.
func runRoles(t *testing.T, test func(*testing.T, *coalition), roles ...role) {
	t.Parallel()
	for _, r := range roles {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			test(t, startCoalition(t, r))
		})
	}
}

func (c *coalition) isDishonest(peer lockstep.Peer) bool {
	return peer.IsServer && slices.Contains(c.servers, peer.Server)
}

// rewriteFunc may change a frame, and reports whether it deviated from the protocol.
type rewriteFunc func(*lockstep.Frame) bool

func (c *coalition) newFilter(getOwner func(*lockstep.Frame) lockstep.Peer, rewrite rewriteFunc) func(*lockstep.Frame) {
	index := len(c.deviationCounts)
	c.deviationCounts = append(c.deviationCounts, 0)
	return func(frame *lockstep.Frame) {
		if !c.isStopped && c.isDishonest(getOwner(frame)) && rewrite(frame) {
			c.deviationCounts[index]++
		}
	}
}

// rewriteSent passes the frames that dishonest servers send to rewrite.
func (c *coalition) rewriteSent(rewrite rewriteFunc) {
	c.FilterSent(c.newFilter(func(frame *lockstep.Frame) lockstep.Peer { return frame.From }, rewrite))
}

// rewriteReceived passes the frames that dishonest servers receive to rewrite.
func (c *coalition) rewriteReceived(rewrite rewriteFunc) {
	c.FilterReceived(c.newFilter(func(frame *lockstep.Frame) lockstep.Peer { return frame.To }, rewrite))
}

func (c *coalition) dropSent(isSelected func(*lockstep.Frame) bool) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		frame.IsDropped = isSelected(frame)
		return frame.IsDropped
	})
}

// rewriteReports edits every report to the target.
func (c *coalition) rewriteReports(edit func(*protocol.Report)) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		return frame.Kind == protocol.KindSummary && frame.To.Member == c.target && editHeader(frame, edit)
	})
}

func editHeader[T protocol.FixedHeader](frame *lockstep.Frame, edit func(*T)) bool {
	header, _, err := protocol.DecodeHeader[T](frame.Body)
	original := header
	edit(&header)
	copy(frame.Body, protocol.EncodeHeader(header))
	return err == nil && header != original
}

// stopDeviating makes the servers honest, and checks that every rewrite took effect.
func (c *coalition) stopDeviating() {
	c.t.Helper()
	if c.isStopped = true; slices.Contains(c.deviationCounts, 0) {
		c.t.Errorf("the rewrite functions changed %v frames, expected at least 1 each", c.deviationCounts)
	}
}

func listItems(list *protocol.AuditList) (items []protocol.AuditItem) {
	for index := range list.CountItems() {
		items = append(items, list.GetItem(index))
	}
	return items
}

// computeItems returns the true audit item of group for parts, whatever the allowance, or
// none if a part is missing.
func (c *coalition) computeItems(id lockstep.SubmissionID, group uint8, parts dishonest.Parts) []protocol.AuditItem {
	collection, member := submission.NewCollector(group).NewCollection(c.GetSubmissionRound(id.Round)), uint32(id.Member)
	defer collection.Erase()
	if collection.AddEarly(member, ledger.DefaultWriteCount, parts.Early[group], nil) != nil || collection.AddLate(member, parts.Late[group], nil) != nil {
		return nil
	}
	items, _ := collection.Close(c.GetAttemptContext(id.Round).GetDigest())
	return []protocol.AuditItem{{Member: items[0].Member, Digest: items[0].Digest, Tag: items[0].Tag}}
}

// findTargetIndex returns the index of the target's item, or -1. list may be nil.
func (c *coalition) findTargetIndex(list *protocol.AuditList) int {
	if list == nil {
		return -1
	}
	return slices.IndexFunc(listItems(list), func(item protocol.AuditItem) bool { return int(item.Member) == c.target })
}

// forgeList replaces the items of a dishonest worker's list and signs it for aggregator.
func (c *coalition) forgeList(list *protocol.AuditList, aggregator ledger.ServerID, items []protocol.AuditItem) {
	slices.SortFunc(items, func(a, b protocol.AuditItem) int { return int(a.Member) - int(b.Member) })
	list.Items = nil
	for _, item := range items {
		list.AppendItem(item)
	}
	original := list.Signature
	list.Signature = c.signDigest(ledger.ServerID{Group: aggregator.Group, Index: list.Worker}, list.ComputeHash(c.LedgerID, c.Configuration, aggregator))
	c.originalSignatures.LoadOrStore(list.Signature, original)
}

func (c *coalition) signDigest(signer ledger.ServerID, digest ledger.Hash) ledger.Signature {
	if !slices.Contains(c.servers, signer) {
		c.t.Errorf("the coalition has no key of server %s", signer)
	}
	return ledger.Sign(c.Servers[signer].Key, digest)
}

// forgeCertificate returns a certificate of the right shape, in which a dishonest
// server has signed in the name of every honest one.
func (c *coalition) forgeCertificate(digest ledger.Hash) ledger.Certificate {
	signatures := map[ledger.ServerID]ledger.Signature{}
	for _, id := range c.ListServers() {
		signatures[id] = c.signDigest(c.servers[max(0, slices.Index(c.servers, id))], digest)
	}
	certificate, _ := ledger.NewCertificate(c.Configuration, signatures)
	return certificate
}

// hasServerAlarm reports whether an honest server shows an alarm of the given kind.
func (c *coalition) hasServerAlarm(kind telemetry.AlarmKind) bool {
	return slices.ContainsFunc(c.ListServers(), func(id ledger.ServerID) bool {
		return !slices.Contains(c.servers, id) &&
			slices.ContainsFunc(c.Servers[id].Recorder().ListAlarms(), func(alarm telemetry.Alarm) bool { return alarm.Kind == kind })
	})
}
