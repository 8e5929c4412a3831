package consensus

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// voteSet holds the first vote of each replica for one kind and view.
type voteSet map[ledger.ServerID]*receivedVote

type receivedVote struct {
	Vote
	isVerified, isInvalid bool
}

func (s voteSet) addVote(sender ledger.ServerID, vote *Vote) {
	if vote != nil && s[sender] == nil {
		s[sender] = &receivedVote{Vote: *vote}
	}
}

func (s voteSet) getVote(sender ledger.ServerID) *Vote {
	if vote := s[sender]; vote != nil {
		return &vote.Vote
	}
	return nil
}

// findQuorum returns a verified quorum for valueHash. It verifies a signature at
// most once, and only when that signature is part of a complete quorum.
func (s voteSet) findQuorum(o *Options, kind voteKind, view uint32, valueHash ledger.Hash) (ledger.Certificate, bool) {
	isUsable := func(id ledger.ServerID) bool {
		return s[id] != nil && s[id].ValueHash == valueHash && !s[id].isInvalid
	}
	for o.Configuration.HasQuorum(isUsable) {
		signatures := map[ledger.ServerID]ledger.Signature{}
		for id, vote := range s {
			if isUsable(id) {
				signatures[id] = vote.Signature
			}
		}
		certificate, isValid := ledger.NewCertificate(o.Configuration, signatures)
		digest := o.computeDigest(kind, view, valueHash)
		for _, item := range certificate {
			if vote := s[item.Replica]; isValid && !vote.isVerified {
				signer, _ := o.Configuration.GetServer(item.Replica)
				isValid = signer.PublicKey.Verify(digest, item.Signature)
				vote.isVerified, vote.isInvalid = isValid, !isValid
			}
		}
		if isValid {
			return certificate, true
		}
	}
	return nil, false
}

// countIntersectingGroups returns the number of groups in which every majority
// contains at least overlap of the included replicas.
func countIntersectingGroups(c *ledger.Configuration, overlap int, isIncluded func(ledger.ServerID) bool) int {
	var excludedCounts [ledger.GroupCount]int
	for _, id := range c.ListReplicas() {
		if !isIncluded(id) {
			excludedCounts[id.Group]++
		}
	}
	groupCount := 0
	for group, excludedCount := range excludedCounts {
		if c.Groups[group].MajoritySize()-excludedCount >= overlap {
			groupCount++
		}
	}
	return groupCount
}

func includesAllReplicas(c *ledger.Configuration, isIncluded func(ledger.ServerID) bool) bool {
	return !slices.ContainsFunc(c.ListReplicas(), func(id ledger.ServerID) bool { return !isIncluded(id) })
}
