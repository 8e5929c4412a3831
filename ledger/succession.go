package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// A succession replaces a group whose operator has vanished. It is a block with a change that has a
// LastHash, which the other two groups sign and certify. Two operators could thereby take all three
// groups, so only a verifier that has been given the block's hash accepts it.

// ErrUnacceptedSuccession reports a block that only two groups have certified.
var ErrUnacceptedSuccession = errors.New("that is valid only for a succession that the setting successions, or --succession, names; confirm it with the operators first")

// WithSuccessions returns a genesis of the same ledger under which the blocks with these hashes need
// the certificates of only two groups. It must precede [Genesis.WithTrustedCheckpoint].
func (g *Genesis) WithSuccessions(hashes ...Hash) *Genesis {
	if len(hashes) == 0 {
		return g
	}
	c := g.Configuration.Clone()
	c.successions = slices.Concat(c.successions, hashes)
	return &Genesis{Name: g.Name, Configuration: c, trustedTransitions: g.trustedTransitions}
}

// ListSuccessions returns the hashes of [Genesis.WithSuccessions].
func (g *Genesis) ListSuccessions() []Hash { return slices.Clone(g.Configuration.successions) }

// GetLostGroup returns the group that a succession replaces. It reports false for any other change.
func (c *Change) GetLostGroup() (group uint8, isSuccession bool) {
	index := slices.IndexFunc(c.Groups[:], func(g *Group) bool { return g != nil })
	return uint8(max(index, 0)), index >= 0 && c.LastHash != Hash{}
}

// checkSuccession keeps a succession from changing the roster, whose majority must accept it, or a second group.
func (c *Change) checkSuccession() error {
	if c.LastHash == (Hash{}) {
		return nil
	}
	group, isSuccession := c.GetLostGroup()
	expected := Change{BaseHash: c.BaseHash, LastHash: c.LastHash}
	if expected.Groups[group] = c.Groups[group]; !isSuccession || expected.SigningDigest() != c.SigningDigest() {
		return errors.New("a succession must replace exactly one group, and change nothing else")
	}
	return nil
}

// applyChange returns the configuration after the certified header h, whose change is not nil.
func (c *Configuration) applyChange(h *Header, change *Change) (*Configuration, error) {
	if change.LastHash == (Hash{}) {
		return c.Apply(change, h.Round)
	}
	if !slices.Contains(c.successions, h.Hash()) {
		return nil, fmt.Errorf("its change lacks the signature of an operator: %w", ErrUnacceptedSuccession)
	}
	if change.LastHash != h.PreviousHash {
		return nil, fmt.Errorf("succession has last_hash %s, expected %s", change.LastHash, h.PreviousHash)
	}
	return c.applySigned(change, h.Round)
}
