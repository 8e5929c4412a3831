package aggregator

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// auditResult is what every aggregator derives from the same three bundles.
type auditResult struct {
	// acceptedHash covers the accepted submissions and the workers that hold
	// them. Honest members' digests are random, so no author can predict it.
	acceptedHash  ledger.Hash
	acceptedCount int
	// mutedCount of the accepted members could not write, and so hide no author.
	mutedCount int
	// isMuted means that the others are too few. The table then gets only decoys: members need blocks to pass their barriers.
	isMuted bool
	// members has an element for each member of the roster.
	members []acceptance
	// keys are those of the bundles. listDigests has one element for each list that names them,
	// and hasOtherKeys is set if a list does not. The members of such a list are not accepted.
	keys         [ledger.GroupCount]attempt.SessionKey
	listDigests  []attempt.Digest
	hasOtherKeys bool
	// outcomes[g][l][i] is the Outcome of item i of list l of group g.
	outcomes [ledger.GroupCount][][]byte
	// listedCounts[g] is the number of distinct members in the lists of group g.
	listedCounts [ledger.GroupCount]int
	// blameCounts[g][h] is the number of members listed by group g whose outcome
	// blames group h.
	blameCounts [ledger.GroupCount][ledger.GroupCount]int
}

// acceptance says whether a member's submission was accepted, and which worker of each group holds it.
type acceptance struct {
	isAccepted bool
	workers    [ledger.GroupCount]uint8
}

// listing is one item of one list.
type listing struct {
	protocol.AuditItem
	worker  uint8
	outcome *byte
}

// indexBundle returns the distinct listings of each member, and the outcomes of
// the bundle's lists, which the listings point into.
func (r *auditResult) indexBundle(bundle *protocol.AuditBundle, group uint8, digest attempt.Digest) (byMember [][]listing, outcomes [][]byte) {
	memberCount := len(r.members)
	byMember = make([][]listing, memberCount)
	firstListings := make([]listing, memberCount)
	for _, list := range bundle.Lists {
		if list.Keys != digest {
			r.hasOtherKeys, outcomes = true, append(outcomes, slices.Repeat([]byte{byte(protocol.BlameGroup(group))}, list.CountItems()))
			continue
		}
		r.listDigests = append(r.listDigests, list.Keys)
		listOutcomes := slices.Repeat([]byte{byte(protocol.OutcomeMismatch)}, list.CountItems())
		outcomes = append(outcomes, listOutcomes)
		for index := range listOutcomes {
			item := list.GetItem(index)
			known := byMember[item.Member]
			if known == nil {
				known = firstListings[item.Member:][:0:1]
			}
			if !slices.ContainsFunc(known, func(l listing) bool { return l.AuditItem == item }) {
				known = append(known, listing{item, list.Worker, &listOutcomes[index]})
			}
			byMember[item.Member] = known
		}
	}
	return byMember, outcomes
}

// findSubmission returns the first combination of one listing per group that
// passes the audit.
//
// A member that is listed twice in a group keeps one copy. Rejecting it instead
// would let any worker exclude any member by listing it falsely.
func findSubmission(listings [ledger.GroupCount][]listing) ([ledger.GroupCount]listing, bool) {
	for _, a := range listings[0] {
		for _, b := range listings[1] {
			if a.Digest != b.Digest || a.IsMuted != b.IsMuted {
				continue
			}
			for _, c := range listings[2] {
				if a.IsMuted == c.IsMuted && dpf.CheckAudit([3][32]byte{a.Digest, b.Digest, c.Digest}, [3][16]byte{a.Tag, b.Tag, c.Tag}) {
					return [ledger.GroupCount]listing{a, b, c}, true
				}
			}
		}
	}
	return [ledger.GroupCount]listing{}, false
}

// computeAudit derives the accepted set from verified bundles.
func computeAudit(round attempt.Round, bundles [ledger.GroupCount]*protocol.AuditBundle, memberCount int) *auditResult {
	result := &auditResult{members: make([]acceptance, memberCount)}
	for group, bundle := range bundles {
		result.keys[group] = bundle.Key
	}
	digest := attempt.ComputeDigest(round, attempt.ListPublicKeys(result.keys))
	var byMember [ledger.GroupCount][][]listing
	for group, bundle := range bundles {
		byMember[group], result.outcomes[group] = result.indexBundle(bundle, uint8(group), digest)
	}
	acceptedSet := sha256.New()
	var encoded []byte
	for member := range memberCount {
		listings := [ledger.GroupCount][]listing{byMember[0][member], byMember[1][member], byMember[2][member]}
		passing, isAccepted := findSubmission(listings)
		if !isAccepted {
			result.rejectMember(listings)
			continue
		}
		accepted := &result.members[member]
		accepted.isAccepted = true
		if result.acceptedCount++; passing[0].IsMuted {
			result.mutedCount++
		}
		for group, item := range passing {
			*item.outcome, accepted.workers[group] = byte(protocol.OutcomeAccepted), item.worker
			result.listedCounts[group]++
		}
		encoded = append(binary.BigEndian.AppendUint32(encoded[:0], uint32(member)), passing[0].Digest[:]...)
		encoded = append(encoded, accepted.workers[:]...)
		acceptedSet.Write(encoded)
	}
	result.acceptedHash = ledger.ComputeHash("accepted-set", acceptedSet.Sum(nil))
	return result
}

func (r *auditResult) rejectMember(listings [ledger.GroupCount][]listing) {
	var outcome protocol.Outcome
	for group := range uint8(ledger.GroupCount) {
		if len(listings[group]) == 0 {
			outcome |= protocol.BlameGroup(group)
		}
	}
	if outcome == protocol.OutcomeUnknown {
		outcome = protocol.OutcomeMismatch
	}
	for group, groupListings := range listings {
		if len(groupListings) == 0 {
			continue
		}
		for _, rejected := range groupListings {
			*rejected.outcome = byte(outcome)
		}
		r.listedCounts[group]++
		for other := range uint8(ledger.GroupCount) {
			if outcome.IsBlamed(other) {
				r.blameCounts[group][other]++
			}
		}
	}
}
