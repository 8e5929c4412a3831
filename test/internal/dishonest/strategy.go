package dishonest

import (
	"crypto/rand"
	mathrand "math/rand/v2"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/must"
)

// Round describes the submission that a Strategy replaces.
type Round struct {
	Geometry  dpf.Geometry
	Context   dpf.Context
	Allowance int
}

// Shares has one share per group. A nil share is not sent.
type Shares = [dpf.GroupCount][]byte

// Plan is what a member sends in one round.
type Plan struct {
	// IsHonest keeps the submission of the member logic.
	IsHonest bool
	// Active goes to each group's active worker in order, and Standby to its standby.
	Active  []Shares
	Standby Shares
}

// Strategy returns the plan of a round.
type Strategy func(Round) Plan

// GenerateShares returns a well-formed submission of points.
func (r Round) GenerateShares(points [][]dpf.Point) (shares Shares) {
	for group := range shares {
		shares[group] = make([]byte, r.Geometry.ShareSize())
	}
	must.Succeed(dpf.Generate(r.Geometry, r.Context, points, rand.Reader, shares))
	return shares
}

// generateWrites returns a well-formed submission that writes random values, or
// zeros, to Allowance random cells of each projection.
func (r Round) generateWrites(isGarbage bool) Shares {
	points := make([][]dpf.Point, r.Geometry.ProjectionCount)
	for projection := range points {
		points[projection] = make([]dpf.Point, r.Allowance)
		for point, index := range mathrand.Perm(r.Geometry.CellCount)[:r.Allowance] {
			if points[projection][point].Index = index; isGarbage {
				rand.Read(points[projection][point].Value[:])
			}
		}
	}
	return r.GenerateShares(points)
}

// SendHonestly changes nothing.
func SendHonestly(Round) Plan { return Plan{IsHonest: true} }

// SendGarbage jams the table with well-formed random writes at the full allowance.
func SendGarbage(r Round) Plan { return Plan{Active: []Shares{r.generateWrites(true)}} }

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
	// FailsLocalCheck is true if some group rejects its share without the other groups.
	FailsLocalCheck bool
}

// ListDeviations returns all deviations of category that exist for allowance.
func ListDeviations(category Category, geometry dpf.Geometry, allowance int) (deviations []Deviation) {
	switch category {
	case Duplicated:
		return duplicatedDeviations
	case Partial:
		return partialDeviations
	}
	for _, malformed := range dpftest.ListCases(geometry, allowance) {
		deviations = append(deviations, Deviation{malformed.Name, func(r Round) Plan {
			shares, err := malformed.Build(r.Geometry, r.Context, allowance, rand.Reader)
			must.Succeed(err)
			return Plan{Active: []Shares{shares}}
		}, malformed.LocalErr != nil})
	}
	return deviations
}

// Duplicates write zeros: one accepted copy changes nothing, while a share that enters
// a group's sum twice, or not at all, randomizes the whole table.
var duplicatedDeviations = []Deviation{
	{Name: "twice-on-one-connection", Strategy: func(r Round) Plan {
		shares := r.generateWrites(false)
		return Plan{Active: []Shares{shares, {shares[0]}}}
	}},
	{Name: "two-workers-of-one-group", Strategy: func(r Round) Plan {
		shares := r.generateWrites(false)
		return Plan{Active: []Shares{shares}, Standby: Shares{1: shares[1]}}
	}},
	{Name: "two-workers-of-every-group", Strategy: func(r Round) Plan {
		shares := r.generateWrites(false)
		return Plan{Active: []Shares{shares}, Standby: shares}
	}},
	{Name: "two-distinct-submissions", Strategy: func(r Round) Plan {
		first, second := r.generateWrites(false), r.generateWrites(false)
		first[2], second[2] = second[2], first[2]
		return Plan{Active: []Shares{first}, Standby: second}
	}},
}

var partialDeviations = []Deviation{
	{Name: "without-group-0", Strategy: omitGroups(0)},
	{Name: "without-group-1", Strategy: omitGroups(1)},
	{Name: "without-group-2", Strategy: omitGroups(2)},
	{Name: "only-group-0", Strategy: omitGroups(1, 2)},
	{Name: "only-group-1", Strategy: omitGroups(0, 2)},
	{Name: "only-group-2", Strategy: omitGroups(0, 1)},
}

func omitGroups(groups ...int) Strategy {
	return func(r Round) Plan {
		plan := SendGarbage(r)
		for _, group := range groups {
			plan.Active[0][group] = nil
		}
		return plan
	}
}

// SendMixture cycles through the categories and their deviations, so that in every
// round a third of consecutive members uses each category.
func SendMixture(r Round) Plan {
	position := int(r.Context.Round) + int(r.Context.Member)
	deviations := ListDeviations(Category(position)%categoryCount, r.Geometry, r.Allowance)
	return deviations[(position/int(categoryCount)+7*int(r.Context.Member))%len(deviations)].Strategy(r)
}
