package combine

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"github.com/zeebo/blake3"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/ledger"
)

// computeCommitment hashes fields of fixed sizes. The group keeps one from copying another's commitment.
func (s *Session) computeCommitment(group uint8, salt, table []byte) []byte {
	hash := blake3.NewDeriveKey("meridian/v1/combine/commitment")
	for _, part := range [][]byte{s.context[:], {group}, salt, table} {
		_, _ = hash.Write(part) // Write never fails.
	}
	return hash.Sum(nil)
}

func (s *Session) sendCommitment() error {
	if err := s.decoys.AddTo(s.table, s.maskedBundles); err != nil {
		return &AbortError{Suspect: UnknownSuspect, Err: err}
	}
	s.broadcastStep(StepCommitment, s.computeCommitment(s.group, s.salt[:], s.table))
	return nil
}

// sendSum runs once no other group can adapt its sum to the attempts.
func (s *Session) sendSum() error {
	s.broadcastStep(StepSum, s.salt[:], s.table)
	return nil
}

func (s *Session) openTable() error {
	peers := listPeers(s.group)
	var isCommitted [len(peers)]bool
	parallel.ForEach(len(peers), func(side int) {
		body := s.getBody(StepSum, peers[side])
		isCommitted[side] = bytes.Equal(s.computeCommitment(peers[side], body[:secretSize], body[secretSize:]), s.getBody(StepCommitment, peers[side]))
	})
	for side, peer := range peers {
		if !isCommitted[side] {
			return newAbortError(int(peer), "sum does not match its commitment")
		}
		subtle.XORBytes(s.table, s.table, s.getBody(StepSum, peer)[secretSize:])
	}
	s.result = &Result{Content: s.format.Decode(s.table)}
	s.result.Attempts = sortAttempts(s.context, s.result.Attempts)
	return nil
}

func sortAttempts(seed ledger.Hash, attempts []attempt.Attempt) []attempt.Attempt {
	ranks, indices := make([]ledger.Hash, len(attempts)), make([]int, len(attempts))
	for index := range attempts {
		ranks[index], indices[index] = ledger.ComputeHash("combine/order", seed[:], attempts[index][:]), index
	}
	slices.SortFunc(indices, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	sorted := make([]attempt.Attempt, len(attempts))
	for position, index := range indices {
		sorted[position] = attempts[index]
	}
	return sorted
}
