package lockstep

import (
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
	"meridian.example/meridian/ledger"
)

// SubmissionID identifies the submission of one member for one round.
type SubmissionID struct {
	Round  uint64
	Member int
}

// Submissions holds the parts that members sent.
type Submissions map[SubmissionID]submissiontest.Parts

// GetSubmission decodes the frame of an early or a late part. isPart is false for other frames.
func (f *Frame) GetSubmission() (id SubmissionID, part []byte, isPart bool) {
	if !protocol.IsSharePart(f.Kind) {
		return id, nil, false
	}
	header, part, err := protocol.DecodeHeader[protocol.SubmissionHeader](f.Body)
	return SubmissionID{header.Round, f.From.Member}, part, err == nil
}

// RecordSubmissions returns a map that receives all later parts, except those of probes. The
// early parts of the next round have already left. With all three shares a test knows the
// ground truth, which no coalition of two groups does.
func (c *Cluster) RecordSubmissions() Submissions {
	submissions := Submissions{}
	c.FilterSent(func(frame *Frame) {
		id, part, isPart := frame.GetSubmission()
		if !isPart {
			return
		}
		if header, _, _ := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Body); header.ConfigurationSequence == protocol.ProbeSequence {
			return
		}
		parts := submissions[id]
		if frame.Kind == protocol.KindEarlyPart {
			parts.Early[frame.To.Server.Group] = part
		} else {
			parts.Late[frame.To.Server.Group] = part
		}
		submissions[id] = parts
	})
	return submissions
}

// GetSubmissionRound returns the context of the submissions of round.
func (c *Cluster) GetSubmissionRound(round uint64) submission.Round {
	return submission.Round{LedgerID: c.LedgerID, Configuration: c.Configuration, Number: round}
}

// recordKeys stores what a worker of group is about to tell a member, before any filter.
func (c *Cluster) recordKeys(group uint8, body []byte) {
	announced := must.Get(protocol.DecodeMemberKeys(body))
	for offset, key := range announced.Keys {
		if round := announced.FirstRound + uint64(offset); key.PublicKey != (attempt.PublicKey{}) {
			keys := c.sessionKeys[round]
			keys[group] = key.PublicKey
			c.sessionKeys[round] = keys
		}
	}
}

// ListSessionKeys returns the keys of round that workers have sent last.
func (c *Cluster) ListSessionKeys(round uint64) [ledger.GroupCount]attempt.PublicKey {
	return c.sessionKeys[round]
}

// GetAttemptContext returns the context of ListSessionKeys.
func (c *Cluster) GetAttemptContext(round uint64) *attempt.Context {
	return must.Get(attempt.NewContext(c.GetSubmissionRound(round).GetID(), c.sessionKeys[round]))
}

// ExpandWrite returns the table that a valid submission writes. Filters must not call it.
func (c *Cluster) ExpandWrite(id SubmissionID, parts submissiontest.Parts) []byte {
	c.t.Helper()
	round, member := c.GetSubmissionRound(id.Round), uint32(id.Member)
	geometry := round.GetGeometry()
	accumulator, cells := dpf.NewAccumulator(geometry), make([]byte, geometry.TableSize())
	for group, early := range parts.Early {
		share, err := dpf.ParseShare(dpf.Statement{
			Geometry: geometry, Context: round.GetShareContext(member), Group: group, Allowance: geometry.PointCount,
		}, early)
		c.Require(err)
		_, err = share.AttachLate(parts.Late[group][:geometry.GetLateSize()])
		c.Require(err)
		accumulator.AddEarly(share)
		accumulator.AddLate([]*dpf.Share{share})
	}
	accumulator.Drain(cells)
	return cells
}
