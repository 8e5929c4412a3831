package adversary

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	transcriptRoundCount                       = 100
	transcriptCapacity, transcriptAttemptCount = 24, 19
	seedSize                                   = 16
	// sessionLeadRounds is the number of rounds after RunRounds whose sessions have started.
	sessionLeadRounds = 2
)

// transcriptGeometry is small, so that entries often share a cell.
var transcriptGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 32, PointCount: 8}

// shareFields are subslices of an early and a late part, in the layout of docs/dpf.md,
// and the decoded key of the write. salt includes the master seed.
type shareFields struct {
	header, commitments, auditWords, earlyWords, salt, pairs, controls []byte
	earlyDigest, lateWords, keys, countProof, countShare               []byte
}

func splitShare(group int, early, late []byte) shareFields {
	g, buffer := transcriptGeometry, bytes.NewBuffer(early)
	s := shareFields{
		header: buffer.Next(2), commitments: buffer.Next(ledger.GroupCount * 32), auditWords: buffer.Next(g.ProjectionCount * g.PointCount * seedSize),
		earlyWords: buffer.Next((g.ProjectionCount - 1) * g.PointCount * dpf.CellSize),
	}
	s.setKey(dpftest.DecodeKey(dpf.Statement{Geometry: g, Group: group}, early))
	buffer = bytes.NewBuffer(late)
	s.earlyDigest, s.lateWords = buffer.Next(32), buffer.Next(g.PointCount*dpf.CellSize)
	s.keys, s.countProof, s.countShare = buffer.Next(len(attempt.Digest{})), buffer.Next(count.ProofSize), buffer.Next(count.ShareSize)
	return s
}

func (s *shareFields) setKey(key dpftest.DecodedKey) {
	s.salt = slices.Concat(key.Salt[:], key.MasterSeed[0][:], key.MasterSeed[1][:])
	for _, control := range slices.Concat(key.Controls...) {
		s.controls = append(s.controls, byte(control))
	}
	for _, pair := range slices.Concat(key.Pairs...) {
		s.pairs = append(append(s.pairs, pair[0][:]...), pair[1][:]...)
	}
}

func (s shareFields) getSeed(cell, position int) []byte {
	return s.pairs[(2*cell+position)*seedSize:][:seedSize]
}

// groupView is what one group receives from, and publishes about, one submission.
type groupView struct {
	shareFields
	uploadSize              int
	earlyOffset, lateOffset time.Duration
	item                    protocol.AuditItem
}

// position is the public position of one ciphertext.
type position struct {
	// cells has one index per projection, counted from the start of the table.
	cells []int
	// batchPosition is between 0 and 1, or 0 if the ciphertext collided.
	batchPosition float64
}

// observation is one submission. Only the test knows whose attempts are whose.
type observation struct {
	context  dpf.Context
	views    [ledger.GroupCount]groupView
	attempts []position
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
				o.views[group].header, o.views[group].pairs = slices.Clone(v.header), slices.Clone(v.pairs)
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

// roundMessages is what the servers received for one round.
type roundMessages struct {
	observations [memberCount]observation
	// frames are the messages from the audit bundles to the group sums.
	frames []*lockstep.Frame
	// table is the XOR of the three sums, and realTable that of the members' writes.
	table, realTable []byte
	round            uint64
	format           *cell.Format
	realCount        int
	block            *ledger.Block
}

// getMessageRound returns the round of a message from the audit lists to the group sums, or else 0.
func getMessageRound(m *protocol.Message) uint64 {
	switch {
	case m.AuditList != nil:
		return m.AuditList.Round
	case m.AuditBundle != nil:
		return m.AuditBundle.Round
	case m.Verdict != nil:
		return m.Verdict.Round
	case m.CountSum != nil:
		return m.CountSum.Round
	case m.SessionStep != nil:
		return m.SessionStep.Round
	case m.WorkerTable != nil:
		return m.WorkerTable.Round
	}
	return 0
}

// isStep reports whether f has that step of a session.
func isStep(f *lockstep.Frame, step combine.Step) bool {
	return f.SessionStep != nil && f.SessionStep.Message.Step == step
}

// getSum returns the table share in f, or nil.
func getSum(f *lockstep.Frame) []byte {
	const saltSize = 32
	if !isStep(f, combine.StepSum) {
		return nil
	}
	return f.SessionStep.Message.Body[saltSize:]
}

// combineSums returns the XOR of the first sum of each group in frames, or nil unless all three are there.
func combineSums(frames []*lockstep.Frame) (cells []byte) {
	for group := range uint8(ledger.GroupCount) {
		index := slices.IndexFunc(frames, func(f *lockstep.Frame) bool { return getSum(f) != nil && f.From.Server.Group == group })
		if index < 0 {
			return nil
		}
		sum := slices.Clone(getSum(frames[index]))
		subtle.XORBytes(sum, sum, cells)
		cells = sum
	}
	return cells
}

// recordMessages files every frame that a server receives. It fails on one that the analysis does not cover.
func recordMessages(c *coalition) map[uint64]*roundMessages {
	rounds := map[uint64]*roundMessages{}
	c.FilterReceived(func(frame *lockstep.Frame) {
		id, _, isPart := frame.GetSubmission()
		round := max(id.Round, getMessageRound(&frame.Message))
		if rounds[round] == nil {
			rounds[round] = &roundMessages{round: round, format: c.GetFormat(round)}
		}
		switch messages := rounds[round]; {
		case isPart:
			view, offset := &messages.observations[id.Member].views[frame.To.Server.Group], c.GetTime().Sub(c.GetInstant(round, 0))
			view.uploadSize += len(frame.Body)
			view.earlyOffset, view.lateOffset = min(view.earlyOffset, offset), offset
		case round != 0:
			messages.frames = append(messages.frames, frame)
		case !frame.To.IsServer, frame.Heartbeat != nil, frame.KeyAnnouncement != nil, frame.Endorsement != nil, frame.Height != nil:
			// These depend on members only through the combined table and the accepted set.
		default:
			c.t.Errorf("server %s received an unexpected frame of kind %d from %+v", frame.To.Server, frame.Kind, frame.From)
		}
	})
	return rounds
}

// recordTranscript runs rounds in which half of the members write one entry. In every
// second round one random member uses its whole allowance instead.
func recordTranscript(t *testing.T) (recorded transcript, rounds []*roundMessages) {
	parameters := ledgertest.GetVectorParameters()
	parameters.CellCount, parameters.RoundCapacity = transcriptGeometry.CellCount, transcriptCapacity
	c := &coalition{t: t, Cluster: lockstep.Start(t, lockstep.Options{MemberCount: memberCount, Parameters: parameters})}
	d, submissions, messagesByRound := recordDisclosures(c), c.RecordSubmissions(), recordMessages(c)
	c.RunRounds(sessionLeadRounds)
	random := rand.New(rand.NewPCG(1, 1))
	for roundIndex := range transcriptRoundCount {
		busyMember := random.IntN(memberCount)
		for member := range memberCount {
			if member == busyMember && roundIndex%2 == 0 {
				c.SubmitEntries(member, parameters.WriteCount)
			} else if random.IntN(2) == 0 {
				c.SubmitEntry(member)
			}
		}
		c.RunRounds(1)
		messages := messagesByRound[c.GetRound()]
		recorded, rounds = append(recorded, d.completeObservations(messages, submissions)), append(rounds, messages)
	}
	c.CheckLedger()
	return recorded, rounds
}

// completeObservations adds the shares, the audit items and the ground truth to the latest round.
func (d *disclosures) completeObservations(m *roundMessages, submissions lockstep.Submissions) (round []*observation) {
	m.table, m.realTable, m.block = combineSums(m.frames), make([]byte, transcriptGeometry.TableSize()), d.ReadLatestBlock()
	for member := range m.observations {
		o, id := &m.observations[member], lockstep.SubmissionID{Round: m.round, Member: member}
		for group := range o.views {
			o.views[group].shareFields = splitShare(group, submissions[id].Early[group], submissions[id].Late[group])
		}
		cells := d.ExpandWrite(id, submissions[id])
		subtle.XORBytes(m.realTable, m.realTable, cells)
		o.context, o.attempts = d.GetSubmissionRound(id.Round).GetShareContext(uint32(member)), d.locateAttempts(m, cells)
		m.realCount += d.reconstructCount(o)
		round = append(round, o)
	}
	for _, frame := range m.frames {
		if frame.AuditBundle == nil {
			continue
		}
		for _, list := range frame.AuditBundle.Lists {
			for _, item := range listItems(&list) {
				round[item.Member].views[frame.From.Server.Group].item = item
			}
		}
	}
	return round
}

// sumShareValues returns the low bits of the sum of the values of count shares or masked openings.
func sumShareValues(shares ...[]byte) uint64 {
	sum := edwards25519.NewScalar()
	for _, share := range shares {
		sum.Add(sum, must.Get(edwards25519.NewScalar().SetCanonicalBytes(share[:curve.ScalarSize])))
	}
	return binary.LittleEndian.Uint64(sum.Bytes())
}

func (d *disclosures) reconstructCount(o *observation) int {
	claimedCount := int(sumShareValues(o.views[0].countShare, o.views[1].countShare, o.views[2].countShare))
	// Only two or more attempts can collide with each other.
	if missingCount := claimedCount - len(o.attempts); missingCount < 0 || missingCount == 1 {
		d.t.Errorf("member %d claims %d writes and made %d", o.context.Member, claimedCount, len(o.attempts))
	}
	return claimedCount
}

// locateAttempts returns the positions of the ciphertexts in cells, the table of one member.
func (d *disclosures) locateAttempts(m *roundMessages, cells []byte) (attempts []position) {
	batch := d.decodeCandidate(m.round).Ciphertexts
	remaining := m.format.Decode(slices.Clone(cells)).Attempts
	for index := 0; len(remaining) > 0; index = (index + 1) % (len(cells) / cell.Size) {
		value := cell.Cell(cells[index*cell.Size:])
		found := slices.Index(remaining, attempt.Attempt(value[:]))
		if found < 0 {
			continue
		}
		batchIndex := slices.IndexFunc(batch, func(other []byte) bool { return bytes.Equal(other, remaining[found][:]) })
		attempts = append(attempts, position{cells: addValue(m.format, cells, value), batchPosition: float64(batchIndex+1) / float64(len(batch)+1)})
		remaining = slices.Delete(remaining, found, found+1)
	}
	return attempts
}

// addValue adds value to the cells of its slot, and returns their indexes in table.
func addValue(format *cell.Format, table []byte, value cell.Cell) (indexes []int) {
	for projection := range format.ProjectionCount {
		indexes = append(indexes, projection*format.CellCount+format.GetCellIndex(cell.GetSlot(&value), projection))
		target := table[indexes[projection]*cell.Size:]
		subtle.XORBytes(target, target, value[:])
	}
	return indexes
}
