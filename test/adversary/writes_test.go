package adversary

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// buildCollidingParts returns a submission of collider with a new attempt in the slot of the only attempt in cells.
func buildCollidingParts(c *lockstep.Cluster, collider lockstep.SubmissionID, cells []byte) dishonest.Parts {
	for slices.Max(cells[:cell.Size]) == 0 {
		cells = cells[cell.Size:]
	}
	slot, format, context := cell.GetSlot((*cell.Cell)(cells)), c.GetFormat(collider.Round), c.GetAttemptContext(collider.Round)
	_, key, err := ed25519.GenerateKey(c.Random)
	c.Require(err)
	encrypted := must.Get(attempt.NewEncrypter(context).Encrypt(key, []byte("colliding entry"), c.Random))
	author := dishonest.Author{Round: c.GetSubmissionRound(collider.Round), Member: uint32(collider.Member), Allowance: 1, Keys: context.GetDigest(), Random: c.Random}
	parts, err := author.BuildPoints([]dpf.Point{{Slot: submission.ConvertSlot(format.Geometry, slot), Value: format.Encode(&encrypted, slot)}}, 1)
	c.Require(err)
	return parts
}

func TestForcedCollisionIsReportedAndSavedOnceOnRetry(t *testing.T) {
	t.Parallel()
	checkForcedCollision(t, lockstep.Start(t, lockstep.Options{MemberCount: 4}), 4)
}

func TestForcedCollisionAmongInvalidSubmissionsCostsOneRound(t *testing.T) {
	t.Parallel()
	const honestCount, dishonestCount = 12, 9
	c, _ := startDishonestMembers(t, lockstep.Options{MemberCount: honestCount + dishonestCount}, dishonestCount, dishonest.SendMixture)
	checkForcedCollision(t, c, honestCount+dishonestCount/3)
}

// checkForcedCollision has member 1 write into the slot of an attempt of member 0.
func checkForcedCollision(t *testing.T, c *lockstep.Cluster, participantCount uint32) {
	const author, collider = 0, 1
	parameters := c.Configuration.Parameters
	round, submissions := c.GetRound()+2, c.RecordSubmissions()

	// The collider's frames wait until the author's three shares have revealed its slot.
	var delayed []*lockstep.Frame
	colliderID := lockstep.SubmissionID{Round: round, Member: collider}
	c.FilterSent(func(frame *lockstep.Frame) {
		if id, _, _ := frame.GetSubmission(); id == colliderID {
			frame.IsDropped, delayed = true, append(delayed, frame)
		}
	})
	c.Schedule(c.Configuration.RoundStart(round).Add(parameters.SendWindow+time.Millisecond), func() {
		authorID := lockstep.SubmissionID{Round: round, Member: author}
		parts := buildCollidingParts(c, colliderID, c.ExpandWrite(authorID, submissions[authorID]))
		for _, frame := range delayed {
			replacements := parts.Late
			if frame.Kind == protocol.KindEarlyPart {
				replacements = parts.Early
			}
			copy(frame.Body[protocol.SubmissionHeaderSize:], replacements[frame.To.Server.Group])
			frame.Send()
		}
	})
	c.RunRounds(1)
	entry := c.SubmitEntry(author)
	c.RunRounds(1)
	if header := c.ReadLatestBlock().Header; header.Round != round || header.ParticipantCount != participantCount || int(header.EntryCount) != parameters.GetAttemptCount()-2 {
		t.Fatalf("header is %+v, expected round %d with %d participants and only its decoys", header, round, participantCount)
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
	// attempts collide with a probability of 1 in 134 million.
	parameters := lockstep.NewSmallParameters()
	parameters.ProjectionCount, parameters.CellCount, parameters.WriteCount = 3, 512, ledger.DefaultWriteCount
	d := &deviationTest{listedGroups: map[uint8]bool{}}
	d.Cluster = lockstep.Start(t, lockstep.Options{
		MemberCount: honestMemberCount + 1, Parameters: parameters,
		WrapMemberHost: func(genesis *ledger.Genesis, index int, host node.Host) node.Host {
			if index < honestMemberCount {
				return host
			}
			d.host = dishonest.NewHost(host, genesis.Tip(), index, dishonest.SendHonestly, lockstep.NewRandomSource(t, "strategy"))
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
		isAsPlanned = listedCount > 0 && listedCount < ledger.GroupCount && (listedCount < shareCount) == deviation.FailsLocalCheck
	default:
		// A group whose local check fails must publish no tag. An oversized early part ends its connection.
		isOversized := deviation.Name == "oversized-early-part"
		isAsPlanned = (shareCount == ledger.GroupCount) != isOversized && (listedCount < ledger.GroupCount) == deviation.FailsLocalCheck
	}
	if !isAsPlanned {
		t.Errorf("%s: %d shares were sent and %d groups published a tag", deviation.Name, shareCount, listedCount)
	}
	attemptCount := d.Configuration.Parameters.GetAttemptCount()
	if header := d.ReadLatestBlock().Header; header.Round != d.GetRound() || header.ParticipantCount != expectedParticipantCount || int(header.EntryCount) != attemptCount {
		t.Errorf("%s: header is %+v, expected round %d, %d participants and %d entries", deviation.Name, header, d.GetRound(), expectedParticipantCount, attemptCount)
	}
	for _, entry := range entries {
		if status := d.GetStatus(entry); status.Location.Round != d.GetRound() || status.Attempts != 1 {
			t.Errorf("%s: honest entry has status %+v, expected one attempt, saved in round %d", deviation.Name, status, d.GetRound())
		}
	}
}

func TestInvalidSubmissionsAffectNoHonestEntry(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, category := range map[string]dishonest.Category{"malformed": dishonest.Malformed, "duplicated": dishonest.Duplicated, "partial": dishonest.Partial} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDeviationTest(t)
			// Cases with undeclared points need a declared count below the maximum.
			author := dishonest.Author{Round: d.GetSubmissionRound(0), Member: honestMemberCount, Allowance: ledger.DefaultWriteCount - 1}
			deviations := slices.DeleteFunc(slices.Clone(dishonest.ListDeviations(category, author)), func(deviation dishonest.Deviation) bool {
				// The first case is valid at the full allowance. Package adversary sends it at a reduced one.
				return deviation.Name == "point-count-above-allowance"
			})
			// A strategy applies from the next early part, which is two rounds ahead.
			d.host.SetStrategy(deviations[0].Strategy)
			d.RunRounds(1)
			for index, deviation := range deviations {
				d.host.SetStrategy(deviations[(index+1)%len(deviations)].Strategy)
				d.checkDeviation(t, category, deviation)
			}
			d.CheckLedger()
			t.Logf("%d deviations", len(deviations))
		})
	}
}
