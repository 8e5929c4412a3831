package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// ErrUntrusted reports a block that cannot be in the chain of the trusted checkpoint,
// whatever keys certified it.
var ErrUntrusted = errors.New("contradicts the trusted checkpoint")

// trustedHeaders are the headers of a trusted checkpoint in ascending order of height:
// every transition, and then the checkpoint's own header unless it is a transition.
type trustedHeaders []Header

// WithTrustedCheckpoint returns a genesis of the same ledger under which every
// verification also refuses, with [ErrUntrusted], blocks that contradict checkpoint.
//
// With the genesis alone, a quorum of retired replica keys can certify a block of any
// height and time by omitting the later transitions. With the result, keys that checkpoint
// shows to be retired are valid only for the heights and rounds in which they were in force.
func (g *Genesis) WithTrustedCheckpoint(checkpoint *Checkpoint) (*Genesis, error) {
	if _, err := checkpoint.Verify(g); err != nil {
		return nil, err
	}
	if checkpoint.Header.Height <= g.GetTrustedHeight() {
		return g, nil
	}
	c := g.Configuration.Clone()
	c.trusted = nil
	for _, block := range checkpoint.Transitions {
		c.trusted = append(c.trusted, block.Header)
	}
	if !checkpoint.Header.HasChange() {
		c.trusted = append(c.trusted, checkpoint.Header)
	}
	return &Genesis{Name: g.Name, Configuration: c, trustedTransitions: slices.Clone(checkpoint.Transitions)}, nil
}

// OmitTrustedTransitions returns the transitions above trustedHeight, and the number of the others. A
// verifier whose trusted checkpoint has that height has those already.
func OmitTrustedTransitions(transitions []*Block, trustedHeight uint64) (remaining []*Block, omittedCount int) {
	omittedCount = sort.Search(len(transitions), func(index int) bool { return transitions[index].Header.Height > trustedHeight })
	return transitions[omittedCount:], omittedCount
}

// GetTrustedTransitions returns count transitions of the trusted checkpoint, from the index start on.
func (g *Genesis) GetTrustedTransitions(start, count int) ([]*Block, error) {
	switch availableCount := len(g.trustedTransitions) - start; {
	case count == 0:
		return nil, nil
	case count < 0 || count > availableCount:
		return nil, fmt.Errorf("omitted_transition_count is %d, but a trusted checkpoint supplies %d: pass the checkpoint for which the proof was made, or a later one",
			count, max(availableCount, 0))
	}
	return g.trustedTransitions[start:][:count], nil
}

// GetTrustedHeight returns the height of the trusted checkpoint, or 0 without one.
func (g *Genesis) GetTrustedHeight() uint64 {
	if headers := g.Configuration.trusted; len(headers) > 0 {
		return headers[len(headers)-1].Height
	}
	return 0
}

// GetTrustedHash returns the hash of the trusted checkpoint's header, or the zero hash without one.
func (g *Genesis) GetTrustedHash() Hash {
	if headers := g.Configuration.trusted; len(headers) > 0 {
		return headers[len(headers)-1].Hash()
	}
	return Hash{}
}

// CheckTrust returns an error that matches [ErrUntrusted] if a header that configuration sequence
// certified contradicts the trusted checkpoint. It is for a chain that was verified without that
// checkpoint, whose transitions must all be checked.
func (g *Genesis) CheckTrust(h *Header, sequence uint64) error {
	return g.Configuration.trusted.checkHeader(h, sequence)
}

// ApplyTrust gives c, a decoded configuration of this ledger, the trusted checkpoint and the accepted
// successions, which no encoding holds.
func (g *Genesis) ApplyTrust(c *Configuration) {
	c.trusted, c.successions = g.Configuration.trusted, g.Configuration.successions
}

// Certification identifies the configuration whose replica keys a proof relies on.
type Certification struct {
	Sequence uint64 `json:"sequence"`
	Hash     Hash   `json:"hash"`
	// TrustedHeight is the height of the trusted checkpoint, or 0 without one.
	TrustedHeight uint64 `json:"trusted_height"`
	// LastHeight is the last height that the configuration certified, or 0 if the trusted
	// checkpoint does not show its replacement.
	LastHeight uint64 `json:"last_height,omitempty"`
}

// GetCertification describes the configuration that certified a checkpoint that
// verifies under genesis.
func (c *Checkpoint) GetCertification(genesis *Genesis) Certification {
	result := Certification{Sequence: uint64(len(c.Transitions)), Hash: c.Header.ConfigurationHash, TrustedHeight: genesis.GetTrustedHeight()}
	if c.Header.HasChange() {
		result.Sequence--
	}
	if last := genesis.Configuration.trusted.findTransition(result.Sequence); last != nil {
		result.LastHeight = last.Height
	}
	return result
}

// findTransition returns the header that replaced configuration sequence, or nil.
func (t trustedHeaders) findTransition(sequence uint64) *Header {
	if sequence < uint64(len(t)) && t[sequence].HasChange() {
		return &t[sequence]
	}
	return nil
}

// checkHeader checks a header that configuration sequence certified. All earlier
// transitions of its chain must have passed this check.
func (t trustedHeaders) checkHeader(h *Header, sequence uint64) error {
	if last := t.findTransition(sequence); last != nil && h.Height > last.Height {
		return fmt.Errorf("%w: its configuration %d was replaced at height %d", ErrUntrusted, sequence, last.Height)
	}
	index, isFound := slices.BinarySearchFunc(t, h.Height, func(trusted Header, height uint64) int { return cmp.Compare(trusted.Height, height) })
	switch {
	case isFound && h.Hash() != t[index].Hash():
		return fmt.Errorf("%w: its hash is %s, expected %s", ErrUntrusted, h.Hash(), t[index].Hash())
	case isFound:
		return nil
	case index < len(t) && h.HasChange():
		return fmt.Errorf("%w: no change was saved at its height", ErrUntrusted)
	case index < len(t) && !canPrecede(h, &t[index]):
		return fmt.Errorf("%w: with round %d it cannot precede block %d of round %d", ErrUntrusted, h.Round, t[index].Height, t[index].Round)
	case index > 0 && !canPrecede(&t[index-1], h):
		return fmt.Errorf("%w: with round %d it cannot follow block %d of round %d", ErrUntrusted, h.Round, t[index-1].Height, t[index-1].Round)
	}
	return nil
}

// canPrecede reports whether one chain can hold two headers of ascending height.
func canPrecede(earlier, later *Header) bool {
	distance := later.Height - earlier.Height
	return later.Round > earlier.Round && later.Round-earlier.Round >= distance && (distance > 1 || later.PreviousHash == earlier.Hash())
}
