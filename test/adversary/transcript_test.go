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

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	transcriptRoundCount                       = 100
	transcriptCapacity, transcriptAttemptCount = 24, 19
	seedSize                                   = 16
)

// transcriptGeometry is small, so that entries often share a cell.
var transcriptGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 32, PointCount: 8}

// shareFields are subslices of an early and a late part, in the layout of docs/dpf.md,
// and the decoded key of the write. salt includes the master seed.
type shareFields struct {
	header, commitments, auditWords, earlyWords, salt, pairs, controls, decoys []byte
	earlyDigest, lateWords, countProof, countShare                             []byte
	decoyKeys                                                                  []dpftest.DecodedKey
}

func splitShare(group int, early, late []byte) shareFields {
	g, buffer := transcriptGeometry, bytes.NewBuffer(early)
	s := shareFields{
		header: buffer.Next(2), commitments: buffer.Next(ledger.GroupCount * 32), auditWords: buffer.Next(g.ProjectionCount * g.PointCount * seedSize),
		earlyWords: buffer.Next((g.ProjectionCount - 1) * g.PointCount * dpf.CellSize),
	}
	decoyCount := (len(early) - g.GetEarlySize(0)) / (g.GetEarlySize(1) - g.GetEarlySize(0))
	keys := dpftest.DecodeKeys(dpf.Statement{Geometry: g, Group: group, DecoyCount: min(decoyCount, 1)}, early)
	s.setKey(keys[0])
	s.decoyKeys, s.decoys, buffer = keys[1:], early[g.GetEarlySize(0):], bytes.NewBuffer(late)
	s.earlyDigest, s.lateWords, s.countProof, s.countShare = buffer.Next(32), buffer.Next(g.PointCount*dpf.CellSize), buffer.Next(count.ProofSize), buffer.Next(count.ShareSize)
	return s
}

func (s *shareFields) setKey(key dpftest.DecodedKey) {
	s.salt, s.controls = slices.Concat(key.Salt[:], key.MasterSeed[0][:], key.MasterSeed[1][:]), slices.Concat(key.Controls...)
	for _, pair := range slices.Concat(key.Pairs...) {
		s.pairs = append(append(s.pairs, pair[0][:]...), pair[1][:]...)
	}
}

// splitFirstDecoy returns the two keys that a group has of the share's first decoy.
func (s shareFields) splitFirstDecoy() (keys [2]groupView) {
	keys[0].setKey(s.decoyKeys[0])
	keys[1].setKey(s.decoyKeys[1])
	return keys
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
	context          table.Context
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
	case m.PaddingStep != nil:
		return m.PaddingStep.Round
	case m.Selection != nil:
		return m.Selection.Round
	case m.WorkerTable != nil:
		return m.WorkerTable.Round
	case m.SumCommitment != nil:
		return m.SumCommitment.Round
	case m.GroupSum != nil:
		return m.GroupSum.Round
	}
	return 0
}

// combineSums returns the XOR of the first sum of each group in frames, or nil unless all three are there.
func combineSums(frames []*lockstep.Frame) (cells []byte) {
	for group := range uint8(ledger.GroupCount) {
		index := slices.IndexFunc(frames, func(f *lockstep.Frame) bool { return f.GroupSum != nil && f.From.Server.Group == group })
		if index < 0 {
			return nil
		}
		sum := slices.Clone(frames[index].GroupSum.Cells)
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
			rounds[round] = &roundMessages{context: c.GetTableContext(round)}
		}
		switch messages := rounds[round]; {
		case isPart:
			view, offset := &messages.observations[id.Member].views[frame.To.Server.Group], c.GetTime().Sub(c.GetInstant(round, 0))
			view.uploadSize += len(frame.Body)
			view.earlyOffset, view.lateOffset = min(view.earlyOffset, offset), offset
		case round != 0:
			messages.frames = append(messages.frames, frame)
		case !frame.To.IsServer, frame.Heartbeat != nil, frame.Endorsement != nil, frame.Height != nil:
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
	c.RunRounds(1)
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
		o, id := &m.observations[member], lockstep.SubmissionID{Round: m.context.Round, Member: member}
		for group := range o.views {
			o.views[group].shareFields = splitShare(group, submissions[id].Early[group], submissions[id].Late[group])
		}
		cells := d.ExpandWrite(id, submissions[id])
		subtle.XORBytes(m.realTable, m.realTable, cells)
		o.context, o.attempts = d.GetSubmissionRound(id.Round).GetShareContext(uint32(member)), d.locateAttempts(m.context, cells)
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
func (d *disclosures) locateAttempts(context table.Context, cells []byte) (attempts []attempt) {
	batch, cellCount := d.decodeCandidate(context.Round).Ciphertexts, context.Geometry.CellCount
	remaining := table.Decode(context, slices.Clone(cells)).Ciphertexts
	for index := 0; len(remaining) > 0; index = (index + 1) % (len(cells) / dpf.CellSize) {
		value := dpf.Cell(cells[index*dpf.CellSize:])
		slot := table.GetSlot(&value)
		found := slices.IndexFunc(remaining, func(ciphertext []byte) bool { return bytes.Contains(value[:], ciphertext) })
		if found < 0 {
			continue
		}
		batchIndex := slices.IndexFunc(batch, func(other []byte) bool { return bytes.Equal(other, remaining[found]) })
		next := attempt{batchPosition: float64(batchIndex+1) / float64(len(batch)+1)}
		for projection := range context.Geometry.ProjectionCount {
			next.cells = append(next.cells, projection*cellCount+int(slot[projection]))
			cell := cells[next.cells[projection]*dpf.CellSize:]
			subtle.XORBytes(cell, cell, value[:])
		}
		attempts, remaining = append(attempts, next), slices.Delete(remaining, found, found+1)
	}
	return attempts
}
