package adversary

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	transcriptRoundCount = 100
	seedSize, saltSize   = 16, 32
)

// transcriptGeometry is small, so that entries often share a cell.
var transcriptGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 32, PointCount: 8}

// shareFields are subslices of a share, in the layout of docs/dpf.md.
type shareFields struct {
	header, commitments, auditWords, correctionWords, salt, pairs, controls []byte
}

func splitShare(share []byte) shareFields {
	g, buffer := transcriptGeometry, bytes.NewBuffer(share)
	pointCount, cellCount := g.ProjectionCount*g.PointCount, g.ProjectionCount*g.CellCount
	return shareFields{
		buffer.Next(3), buffer.Next(ledger.GroupCount * 32), buffer.Next(pointCount * seedSize), buffer.Next(pointCount * dpf.CellSize),
		buffer.Next(saltSize), buffer.Next(cellCount * 2 * seedSize), buffer.Next(cellCount),
	}
}

func (s shareFields) getSeed(cell, position int) []byte {
	return s.pairs[(2*cell+position)*seedSize:][:seedSize]
}

// groupView is what one group receives from, and publishes about, one submission.
type groupView struct {
	shareFields
	uploadSize    int
	arrivalOffset time.Duration
	item          protocol.AuditItem
}

// attempt is the public position of one ciphertext.
type attempt struct {
	// cells has one index per projection, counted from the start of the table.
	cells []int
	// batchPosition is between 0 and 1, or 0 if the ciphertext collided.
	batchPosition float64
}

// observation is one submission. Only the test knows whose attempts are whose.
type observation struct {
	context  dpf.Context
	views    [ledger.GroupCount]groupView
	attempts []attempt
}

func (o *observation) isTarget(cell int) bool {
	return o.views[0].controls[cell]^o.views[1].controls[cell]^o.views[2].controls[cell] != 0
}

// transcript has the observations of each round, by member.
type transcript [][]*observation

func (t transcript) clone() (cloned transcript) {
	for _, round := range t {
		var copies []*observation
		for _, original := range round {
			o := *original
			for group, v := range o.views {
				o.views[group].shareFields = splitShare(slices.Concat(v.header, v.commitments, v.auditWords, v.correctionWords, v.salt, v.pairs, v.controls))
			}
			o.attempts = slices.Clone(o.attempts)
			for index := range o.attempts {
				o.attempts[index].cells = slices.Clone(o.attempts[index].cells)
			}
			copies = append(copies, &o)
		}
		cloned = append(cloned, copies)
	}
	return cloned
}

// recordFrame files a frame that enters a group. It fails on one that the analysis
// does not cover.
func recordFrame(t *testing.T, frame *lockstep.Frame, offset time.Duration, round []*observation, sums *[ledger.GroupCount][]byte) {
	switch id, share, isSubmission := frame.GetSubmission(); {
	case isSubmission:
		view := &round[id.Member].views[frame.To.Server.Group]
		view.shareFields, view.arrivalOffset = splitShare(share), offset
		view.uploadSize += len(frame.Body)
	case frame.AuditBundle != nil:
		for _, list := range frame.AuditBundle.Lists {
			for _, item := range listItems(&list) {
				round[item.Member].views[frame.From.Server.Group].item = item
			}
		}
	case frame.GroupSum != nil:
		sums[frame.From.Server.Group] = frame.GroupSum.Cells
	case frame.Heartbeat != nil, frame.Endorsement != nil, frame.Height != nil:
		// These depend on members only through the combined table and the accepted set.
	default:
		t.Errorf("server %s received an unexpected frame of kind %d from %+v", frame.To.Server, frame.Kind, frame.From)
	}
}

// recordTranscript runs rounds in which half of the members write one entry. In every
// second round one random member uses its whole allowance instead.
func recordTranscript(t *testing.T) (recorded transcript) {
	parameters := ledgertest.GetVectorParameters()
	parameters.CellCount, parameters.RoundCapacity = transcriptGeometry.CellCount, 24
	c := &coalition{t: t, Cluster: lockstep.Start(t, lockstep.Options{MemberCount: memberCount, Parameters: parameters})}
	d, submissions := recordDisclosures(c), c.RecordSubmissions()
	var sums [ledger.GroupCount][]byte
	c.FilterReceived(func(frame *lockstep.Frame) {
		if frame.To.IsServer && (!frame.From.IsServer || frame.From.Server.Group != frame.To.Server.Group) {
			recordFrame(t, frame, c.GetTime().Sub(c.GetInstant(c.GetRound(), 0)), recorded[len(recorded)-1], &sums)
		}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for roundIndex := range transcriptRoundCount {
		round, busyMember := make([]*observation, memberCount), random.IntN(memberCount)
		for member := range round {
			if round[member] = new(observation); member == busyMember && roundIndex%2 == 0 {
				c.SubmitEntries(member, parameters.WriteCount)
			} else if random.IntN(2) == 0 {
				c.SubmitEntry(member)
			}
		}
		recorded = append(recorded, round)
		c.RunRounds(1)

		residue := sums[0]
		subtle.XORBytes(residue, residue, sums[1])
		subtle.XORBytes(residue, residue, sums[2])
		for member, o := range round {
			id := lockstep.SubmissionID{Round: c.GetRound(), Member: member}
			o.context, o.attempts = c.GetShareContext(id), d.subtractAttempts(residue, id, submissions[id])
		}
		if slices.Max(residue) != 0 {
			t.Fatalf("the sums of round %d differ from the XOR of the members' writes", c.GetRound())
		}
	}
	c.CheckLedger()
	return recorded
}

// subtractAttempts removes the writes of one submission from the combined table
// and returns the positions of its ciphertexts.
func (d *disclosures) subtractAttempts(combined []byte, id lockstep.SubmissionID, shares [ledger.GroupCount][]byte) (attempts []attempt) {
	context, batch := d.GetTableContext(id.Round), d.decodeCandidate(id.Round).Ciphertexts
	cells, _ := d.ExpandShares(id, shares[:]...)
	subtle.XORBytes(combined, combined, cells)
	for _, ciphertext := range table.Decode(context, cells).Ciphertexts {
		batchIndex := slices.IndexFunc(batch, func(other []byte) bool { return bytes.Equal(other, ciphertext) })
		next, value := attempt{batchPosition: float64(batchIndex+1) / float64(len(batch)+1)}, table.EncodeCell(context, ciphertext)
		for projection := range context.Geometry.ProjectionCount {
			next.cells = append(next.cells, projection*context.Geometry.CellCount+table.GetCellIndex(context.Geometry, &value, projection))
		}
		attempts = append(attempts, next)
	}
	return attempts
}
