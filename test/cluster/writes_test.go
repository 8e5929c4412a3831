package cluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// findCollidingCell encrypts a new entry until its cell has the slot of ciphertext.
func findCollidingCell(c *lockstep.Cluster, round uint64, ciphertext []byte) dpf.Cell {
	context := c.GetTableContext(round)
	getSlot := func(cell dpf.Cell) [2]int {
		return [2]int{table.GetCellIndex(context.Geometry, &cell, 0), table.GetCellIndex(context.Geometry, &cell, 1)}
	}
	_, key, err := ed25519.GenerateKey(nil)
	c.Require(err)
	for slot := getSlot(table.EncodeCell(context, ciphertext)); ; {
		other, err := envelope.Encrypt(c.GetEnvelopeContext(round), key, []byte("colliding entry"), rand.Reader)
		c.Require(err)
		if cell := table.EncodeCell(context, other); getSlot(cell) == slot {
			return cell
		}
	}
}

func TestForcedCollisionIsReportedAndSavedOnceOnRetry(t *testing.T) {
	t.Parallel()
	const author, collider = 0, 1
	parameters := ledgertest.GetVectorParameters()
	parameters.CellCount = 16
	c := lockstep.Start(t, lockstep.Options{MemberCount: 4, Parameters: parameters})
	round, submissions := c.GetRound()+1, c.RecordSubmissions()

	// The collider's frames wait until the author's three shares have revealed its slot.
	var delayed []*lockstep.Frame
	colliderID := lockstep.SubmissionID{Round: round, Member: collider}
	c.FilterSent(func(frame *lockstep.Frame) {
		if id, _, _ := frame.GetSubmission(); id == colliderID {
			frame.IsDropped, delayed = true, append(delayed, frame)
		}
	})
	c.Schedule(c.Configuration.RoundStart(round).Add(parameters.SendWindow+time.Millisecond), func() {
		authorID, context := lockstep.SubmissionID{Round: round, Member: author}, c.GetTableContext(round)
		authorShares := submissions[authorID]
		cells, _ := c.ExpandShares(authorID, authorShares[:]...)
		cell := findCollidingCell(c, round, table.Decode(context, cells).Ciphertexts[0])
		points, err := table.PlacePoints(context.Geometry, []dpf.Cell{cell}, rand.Reader)
		c.Require(err)
		shares := dishonest.Round{Geometry: context.Geometry, Context: c.GetShareContext(colliderID)}.GenerateShares(points)
		for _, frame := range delayed {
			_, share, _ := frame.GetSubmission()
			copy(share, shares[frame.To.Server.Group])
			frame.Send()
		}
	})
	entry := c.SubmitEntry(author)
	c.RunRounds(1)
	if header := c.ReadLatestBlock().Header; header.Round != round || header.ParticipantCount != 4 || header.EntryCount != 0 {
		t.Fatalf("header is %+v, expected round %d with 4 participants and no entry", header, round)
	}
	if status := c.GetStatus(entry); status.State != writer.StateSubmitted || status.Collisions != 1 {
		t.Fatalf("status after the collision is %+v, expected submitted with 1 collision", status)
	}
	c.RunRounds(4)
	c.CheckLedger()
	if status := c.GetStatus(entry); status.Location.Round != round+1 || status.Attempts != 2 || status.Collisions != 1 {
		t.Errorf("final status is %+v, expected round %d, 2 attempts and 1 collision", status, round+1)
	}
}

// deviationTest sends one deviation per round among honest writes.
type deviationTest struct {
	*lockstep.Cluster
	host *dishonest.Host
	// listedGroups has the groups that published a tag for the deviating member.
	listedGroups map[uint8]bool
}

const honestMemberCount = 4

func startDeviationTest(t *testing.T) *deviationTest {
	// More than 256 cells enable every malformed case. With three projections two
	// honest entries collide with a probability of 1 in 17 million.
	parameters := ledgertest.GetVectorParameters()
	parameters.ProjectionCount, parameters.CellCount = 3, 260
	d := &deviationTest{listedGroups: map[uint8]bool{}}
	d.Cluster = lockstep.Start(t, lockstep.Options{
		MemberCount: honestMemberCount + 1, Parameters: parameters,
		WrapMemberHost: func(genesis *ledger.Genesis, index int, host node.Host) node.Host {
			if index < honestMemberCount {
				return host
			}
			d.host = dishonest.NewHost(host, genesis.Tip(), index, dishonest.SendHonestly)
			return d.host
		},
	})
	d.FilterReceived(func(frame *lockstep.Frame) {
		if frame.AuditBundle == nil {
			return
		}
		for _, list := range frame.AuditBundle.Lists {
			if count := list.CountItems(); count > 0 && list.GetItem(count-1).Member == honestMemberCount {
				d.listedGroups[frame.From.Server.Group] = true
			}
		}
	})
	return d
}

func (d *deviationTest) checkDeviation(t *testing.T, category dishonest.Category, deviation dishonest.Deviation) {
	clear(d.listedGroups)
	d.host.SetStrategy(deviation.Strategy)
	entries := slices.Concat(d.SubmitEntries(0, 2), d.SubmitEntries(1, 1))
	previousShareCount := d.host.GetStatistics().ShareCount
	d.RunRounds(1)

	shareCount, listedCount := d.host.GetStatistics().ShareCount-previousShareCount, len(d.listedGroups)
	expectedParticipantCount, isAsPlanned := uint32(honestMemberCount), false
	switch category {
	case dishonest.Duplicated:
		expectedParticipantCount++
		isAsPlanned = shareCount > ledger.GroupCount
	case dishonest.Partial:
		isAsPlanned = shareCount > 0 && shareCount < ledger.GroupCount && listedCount == shareCount
	default:
		// A group whose local check fails must publish no tag.
		isAsPlanned = shareCount == ledger.GroupCount && (listedCount < ledger.GroupCount) == deviation.FailsLocalCheck
	}
	if !isAsPlanned {
		t.Errorf("%s: %d shares were sent and %d groups published a tag", deviation.Name, shareCount, listedCount)
	}
	if header := d.ReadLatestBlock().Header; header.Round != d.GetRound() || header.ParticipantCount != expectedParticipantCount || int(header.EntryCount) != len(entries) {
		t.Errorf("%s: header is %+v, expected round %d, %d participants and %d entries", deviation.Name, header, d.GetRound(), expectedParticipantCount, len(entries))
	}
	for _, entry := range entries {
		if status := d.GetStatus(entry); status.Location.Round != d.GetRound() || status.Attempts != 1 {
			t.Errorf("%s: honest entry has status %+v, expected one attempt, saved in round %d", deviation.Name, status, d.GetRound())
		}
	}
}

func TestInvalidSubmissionsAffectNoHonestEntry(t *testing.T) {
	t.Parallel()
	for name, category := range map[string]dishonest.Category{"malformed": dishonest.Malformed, "duplicated": dishonest.Duplicated, "partial": dishonest.Partial} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDeviationTest(t)
			geometry := d.GetTableContext(0).Geometry
			// Cases with undeclared points need a declared count below the maximum.
			deviations := dishonest.ListDeviations(category, geometry, geometry.PointCount-1)
			for _, deviation := range deviations {
				// This case is valid at the full allowance. Package adversary sends it at a reduced one.
				if deviation.Name != "point-count-above-allowance" {
					d.checkDeviation(t, category, deviation)
				}
			}
			d.CheckLedger()
			t.Logf("%d deviations", len(deviations))
		})
	}
}
