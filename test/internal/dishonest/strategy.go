package dishonest

import (
	"bytes"
	"io"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
)

// Author builds replacements for one submission.
type Author = submissiontest.Author

// Parts has an early and a late part per group. A nil part is not sent.
type Parts = submissiontest.Parts

// Plan is what a member sends in one round.
type Plan struct {
	// IsHonest keeps the submission of the member logic.
	IsHonest bool
	// Active goes to each group's active worker in order, and Standby to its standby.
	Active  []Parts
	Standby Parts
}

// NewPlan returns the plan that sends the result of a method of Author. It panics on an error.
func NewPlan(parts Parts, err error) Plan { return Plan{Active: []Parts{must.Get(parts, err)}} }

// Strategy returns the plan of a round.
type Strategy func(Author) Plan

// SendHonestly changes nothing.
func SendHonestly(Author) Plan { return Plan{IsHonest: true} }

// SendGarbage jams the table with well-formed random writes at the full allowance, and claims none.
func SendGarbage(a Author) Plan { return NewPlan(a.BuildGarbage(0)) }

// SendBadProof sends a count proof that parses and fails verification.
func SendBadProof(a Author) Plan { return NewPlan(a.BuildBadProof()) }

// SendOtherKeys names session keys that the groups have not announced.
func SendOtherKeys(a Author) Plan {
	a.Keys[0] ^= 1
	return SendGarbage(a)
}

// ClaimFullAllowance writes nothing, and claims the full allowance.
func ClaimFullAllowance(a Author) Plan { return NewPlan(a.BuildFalseCount(nil, a.Allowance)) }

// Category is a class of deviations.
type Category int

// The categories. Servers accept one copy of a Duplicated submission, and reject the others.
const (
	Malformed Category = iota
	Duplicated
	Partial
	categoryCount
)

// Deviation is one way to break the submission protocol.
type Deviation struct {
	Name     string
	Strategy Strategy
	// FailsLocalCheck is true if some group rejects a late part without the other groups.
	FailsLocalCheck bool
}

// ListDeviations returns all deviations of category that exist for the allowance of author.
func ListDeviations(category Category, author Author) []Deviation {
	switch category {
	case Duplicated:
		return duplicatedDeviations
	case Partial:
		return partialDeviations
	}
	deviations := []Deviation{
		{"bad-count-proof", SendBadProof, true}, {"bad-count-share", sendBadCountShare, true}, {"unequal-count-proofs", sendUnequalProofs, false},
		{"other-keys", SendOtherKeys, true},
	}
	for _, malformed := range author.ListCases() {
		deviations = append(deviations, Deviation{malformed.Name, func(a Author) Plan {
			a.Allowance = author.Allowance
			return NewPlan(a.BuildMalformed(malformed))
		}, malformed.LocalErr != nil})
	}
	return deviations
}

func sendBadCountShare(a Author) Plan {
	plan := SendGarbage(a)
	late := plan.Active[0].Late[1]
	late[len(late)-count.ShareSize] ^= 1
	return plan
}

// sendUnequalProofs gives group 2 a valid proof and share of another count for the same write.
func sendUnequalProofs(a Author) Plan {
	seed := make([]byte, 32)
	must.Get(io.ReadFull(a.Random, seed))
	a.Random = bytes.NewReader(bytes.Repeat(seed, 4))
	plan := SendGarbage(a)
	plan.Active[0].Late[2] = must.Get(a.BuildGarbage(1)).Late[2]
	return plan
}

func selectGroups(parts Parts, groups ...int) (selected Parts) {
	for _, group := range groups {
		selected.Early[group], selected.Late[group] = parts.Early[group], parts.Late[group]
	}
	return selected
}

// Duplicates write zeros: one accepted copy changes nothing, while a share that enters
// a group's sum twice, or not at all, randomizes the whole table.
var duplicatedDeviations = []Deviation{
	{Name: "twice-on-one-connection", Strategy: func(a Author) Plan {
		parts := must.Get(a.BuildHonest(nil))
		return Plan{Active: []Parts{parts, selectGroups(parts, 0)}}
	}},
	{Name: "two-workers-of-one-group", Strategy: func(a Author) Plan {
		parts := must.Get(a.BuildHonest(nil))
		return Plan{Active: []Parts{parts}, Standby: selectGroups(parts, 1)}
	}},
	{Name: "two-workers-of-every-group", Strategy: func(a Author) Plan {
		parts := must.Get(a.BuildHonest(nil))
		return Plan{Active: []Parts{parts}, Standby: parts}
	}},
	{Name: "two-distinct-submissions", Strategy: func(a Author) Plan {
		first, second := must.Get(a.BuildHonest(nil)), must.Get(a.BuildHonest(nil))
		first.Early[2], second.Early[2] = second.Early[2], first.Early[2]
		first.Late[2], second.Late[2] = second.Late[2], first.Late[2]
		return Plan{Active: []Parts{first}, Standby: second}
	}},
	{Name: "early-part-at-two-workers", Strategy: func(a Author) Plan {
		parts := must.Get(a.BuildHonest(nil))
		return Plan{Active: []Parts{parts, {Late: parts.Late}}, Standby: Parts{Early: selectGroups(parts, 1).Early}}
	}},
}

var partialDeviations = []Deviation{
	{Name: "without-group-0", Strategy: sendToGroups(1, 2)},
	{Name: "without-group-1", Strategy: sendToGroups(0, 2)},
	{Name: "without-group-2", Strategy: sendToGroups(0, 1)},
	{Name: "only-group-0", Strategy: sendToGroups(0)},
	{Name: "only-group-1", Strategy: sendToGroups(1)},
	{Name: "only-group-2", Strategy: sendToGroups(2)},
	{Name: "without-one-late-part", Strategy: func(a Author) Plan {
		plan := SendGarbage(a)
		plan.Active[0].Late[1] = nil
		return plan
	}},
	{Name: "without-one-early-part", FailsLocalCheck: true, Strategy: func(a Author) Plan {
		plan := SendGarbage(a)
		plan.Active[0].Early[1] = nil
		return plan
	}},
}

func sendToGroups(groups ...int) Strategy {
	return func(a Author) Plan {
		return Plan{Active: []Parts{selectGroups(SendGarbage(a).Active[0], groups...)}}
	}
}

// SendMixture cycles through the categories and their deviations, so that in every
// round a third of consecutive members uses each category.
func SendMixture(a Author) Plan {
	position := int(a.Round.Number) + int(a.Member)
	deviations := ListDeviations(Category(position)%categoryCount, a)
	return deviations[(position/int(categoryCount)+7*int(a.Member))%len(deviations)].Strategy(a)
}
