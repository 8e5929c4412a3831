package history

import (
	"math"
	"slices"

	"meridian.example/meridian/ledger"
)

// findMemberChange returns the height of the first change after which isChanged holds for the
// author or a recipient of r, or math.MaxUint64.
func (c *checker) findMemberChange(r *request, isChanged func(original, current ledger.Member) bool) uint64 {
	original := c.genesis.Configuration
	for _, tip := range c.tips[1:] {
		if slices.ContainsFunc(append([]string{r.Node}, r.Request.Recipients...), func(name string) bool {
			index, exists := original.FindMemberByName(name)
			return exists && isChanged(original.Members[index], tip.Configuration.Members[index])
		}) {
			return tip.Height
		}
	}
	return math.MaxUint64
}

func (c *checker) findRevocation(r *request) uint64 {
	return c.findMemberChange(r, func(_, current ledger.Member) bool { return current.Revoked })
}

func (c *checker) hasRevokedParty(r *request) bool { return c.findRevocation(r) != math.MaxUint64 }

func (c *checker) hasRotatedParty(r *request) bool {
	return c.findMemberChange(r, func(original, current ledger.Member) bool { return original.PublicKey != current.PublicKey }) != math.MaxUint64
}

// checkRosterChanges requires that no record is completed after the revocation of one of its
// parties, or under a key that its author has replaced.
func (c *checker) checkRosterChanges() {
	for _, r := range c.requests {
		if !c.hasRevokedParty(r) {
			continue
		}
		c.countCase(RuleRevoked)
		if height := c.findRevocation(r); r.isSaved && r.last.height > height {
			c.reportViolation(RuleRevoked, "%s is saved at %+v, after the revocation at height %d", r.Key, r.last, height)
		}
	}
	for _, event := range c.events[KindInbox] {
		for _, record := range event.Records {
			if r := c.requestsByBody[record.BodyHash]; r != nil && c.hasRotatedParty(r) {
				c.countCase(RuleRotated)
			}
			if record.IsAuthorKeyRetired {
				c.reportViolation(RuleRotated, "%s did not seal record %s again after its rotation", record.Author, record.ID)
			}
		}
	}
}
