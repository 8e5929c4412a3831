package lockstep

import (
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// SubmissionID identifies the submission of one member for one round.
type SubmissionID struct {
	Round  uint64
	Member int
}

// Submissions holds the shares that members sent, by group.
type Submissions map[SubmissionID][ledger.GroupCount][]byte

// GetSubmission decodes a submission frame. isSubmission is false for other frames.
func (f *Frame) GetSubmission() (id SubmissionID, share []byte, isSubmission bool) {
	if f.Kind != protocol.KindSubmission {
		return id, nil, false
	}
	header, share, err := protocol.DecodeHeader[protocol.SubmissionHeader](f.Body)
	return SubmissionID{header.Round, f.From.Member}, share, err == nil
}

// RecordSubmissions returns a map that receives all later submissions. With all three
// shares a test knows the ground truth, which no coalition of two groups does.
func (c *Cluster) RecordSubmissions() Submissions {
	submissions := Submissions{}
	c.FilterSent(func(frame *Frame) {
		if id, share, isSubmission := frame.GetSubmission(); isSubmission {
			shares := submissions[id]
			shares[frame.To.Server.Group] = share
			submissions[id] = shares
		}
	})
	return submissions
}

// GetShareContext returns the DPF context of a submission.
func (c *Cluster) GetShareContext(id SubmissionID) dpf.Context {
	return dpf.Context{LedgerID: c.LedgerID, ConfigurationHash: c.Configuration.Hash(), Round: id.Round, Member: uint32(id.Member)}
}

// GetEnvelopeContext returns the encryption context of round.
func (c *Cluster) GetEnvelopeContext(round uint64) envelope.Context {
	return envelope.Context{LedgerID: c.LedgerID, Round: round, Key: c.Configuration.JointKey()}
}

// ExpandShares returns the XOR of the tables of shares, and their audit results
// under the highest allowance.
func (c *Cluster) ExpandShares(id SubmissionID, shares ...[]byte) (cells []byte, results []*dpf.Submission) {
	geometry := c.GetTableContext(id.Round).Geometry
	for _, share := range shares {
		results = append(results, &dpf.Submission{Context: c.GetShareContext(id), Share: share, Allowance: geometry.PointCount})
	}
	accumulator, cells := dpf.NewAccumulator(geometry), make([]byte, geometry.TableSize())
	accumulator.Add(results)
	accumulator.Drain(cells)
	return cells, results
}
