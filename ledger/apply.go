package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"weak"
)

// ErrStaleChange reports a change whose base is not the current configuration.
// Retrying does not help: propose and sign it again.
var ErrStaleChange = errors.New("change is not based on the current configuration")

// successorCache is the latest result of Apply. The pointer is weak, so that a genesis
// does not keep every later configuration in memory.
type successorCache struct {
	mutex      sync.Mutex
	changeHash Hash
	blockRound uint64
	result     weak.Pointer[Configuration]
}

// Apply returns the configuration that follows c when change is saved in the
// block of blockRound. It checks the base hash, the three operators' signatures
// and the validity of the result. c must be valid.
//
// Time and memory are proportional to the roster, so equal calls share one result,
// which the caller must not modify.
func (c *Configuration) Apply(change *Change, blockRound uint64) (*Configuration, error) {
	if change != nil && change.LastHash != (Hash{}) {
		return nil, errors.New("change is a succession, which replicas do not order: use `meridian succession`")
	}
	return c.applySigned(change, blockRound)
}

func (c *Configuration) applySigned(change *Change, blockRound uint64) (*Configuration, error) {
	if err := c.checkBase(change); err != nil {
		return nil, err
	}
	// Only a change with a valid encoding is identified by its hash.
	if _, err := change.MarshalBinary(); err != nil {
		return nil, err
	}
	cache, changeHash := &c.successor, change.Hash()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	// The hash covers only the low 32 bits of each count in Parameters.
	if next := cache.result.Value(); next != nil && cache.changeHash == changeHash && cache.blockRound == blockRound &&
		(change.Parameters == nil || *change.Parameters == next.Parameters) {
		return next, nil
	}
	for index, isSigned := range c.CheckSignatures(change) {
		if !isSigned {
			return nil, fmt.Errorf("change has no valid signature by the operator of group %q", c.Groups[index].Name)
		}
	}
	next, err := c.PreviewChange(change, blockRound)
	if err == nil {
		cache.changeHash, cache.blockRound, cache.result = changeHash, blockRound, weak.Make(next)
	}
	return next, err
}

// CheckSignatures reports for each group whether its operator signed change.
func (c *Configuration) CheckSignatures(change *Change) (isSigned [GroupCount]bool) {
	digest := change.SigningDigest()
	for index := range c.Groups {
		isSigned[index] = c.GetSigner(change, uint8(index)).Verify(digest, change.Signatures[index])
	}
	return isSigned
}

// GetSigner returns the operator key that signs change for group. For a lost group it is the successor's.
func (c *Configuration) GetSigner(change *Change, group uint8) PublicKey {
	if lostGroup, isSuccession := change.GetLostGroup(); isSuccession && lostGroup == group {
		return change.Groups[group].OperatorKey
	}
	return c.Groups[group].OperatorKey
}

// PreviewChange is Apply without the signature checks, for reviewing a proposal.
func (c *Configuration) PreviewChange(change *Change, blockRound uint64) (*Configuration, error) {
	if err := c.checkBase(change); err != nil {
		return nil, err
	}
	if _, err := change.MarshalBinary(); err != nil {
		return nil, err
	}
	if err := change.checkSuccession(); err != nil {
		return nil, err
	}
	next := c.Clone()
	next.Sequence++
	if change.Protocol != 0 && change.Protocol <= c.Protocol {
		return nil, fmt.Errorf("change names protocol %d, expected more than %d", change.Protocol, c.Protocol)
	}
	next.Protocol = max(c.Protocol, change.Protocol)
	if change.Parameters != nil {
		next.Parameters = *change.Parameters
	}
	if next.Parameters.RoundDuration != c.Parameters.RoundDuration {
		next.StartRound, next.StartTime = blockRound+1, c.RoundStart(blockRound+1)
		next.previousRoundDuration = c.Parameters.RoundDuration
	}
	for index, group := range change.Groups {
		if group != nil {
			next.Groups[index] = *group.Clone()
		}
	}
	newMembers := slices.Concat(change.Admit, change.Rotate)
	if index := slices.IndexFunc(newMembers, func(m Member) bool { return m.Revoked }); index >= 0 {
		return nil, fmt.Errorf("admitted or rotated member %q is marked as revoked", newMembers[index].Name)
	}
	unreplacedNames := make(map[string]bool)
	for _, member := range change.Rotate {
		unreplacedNames[member.Name] = true
	}
	for _, name := range change.Replace {
		if !unreplacedNames[name] {
			return nil, fmt.Errorf("replace names %q, expected each rotated member at most once", name)
		}
		unreplacedNames[name] = false
	}
	if err := c.updateMembers(next.Members, change); err != nil {
		return nil, err
	}
	next.Members = append(next.Members, change.Admit...)
	if err := next.validateWithMembers(newMembers); err != nil {
		return nil, fmt.Errorf("configuration after the change is invalid: %w", err)
	}
	return next, nil
}

func (c *Configuration) checkBase(change *Change) error {
	if change == nil {
		return errors.New("change is nil")
	}
	if change.BaseHash != c.Hash() {
		return fmt.Errorf("%w: base_hash is %s, configuration %d has hash %s", ErrStaleChange, change.BaseHash, c.Sequence, c.Hash())
	}
	return nil
}

// updateMembers applies rotations, revocations and activations to members, a copy of c.Members.
func (c *Configuration) updateMembers(members []Member, change *Change) error {
	names := slices.Clone(change.Revoke)
	for _, member := range change.Rotate {
		index, isFound := c.FindMemberByName(member.Name)
		if !isFound {
			return fmt.Errorf("cannot rotate the keys of %q: no active member has that name", member.Name)
		}
		if member.Pending {
			return fmt.Errorf("rotated member %q is marked as pending", member.Name)
		}
		members[index].PublicKey, members[index].SealKey = member.PublicKey, member.SealKey
		names = append(names, member.Name)
	}
	for _, name := range change.Revoke {
		index, isFound := c.FindMemberByName(name)
		if !isFound {
			return fmt.Errorf("cannot revoke %q: no active member has that name", name)
		}
		members[index].Revoked = true
	}
	for position, index := range change.Activate {
		if position > 0 && index <= change.Activate[position-1] {
			return fmt.Errorf("activated member index %d is repeated or out of order", index)
		}
		if uint64(index) >= uint64(len(members)) || members[index].Revoked || !members[index].Pending {
			return fmt.Errorf("cannot activate member index %d: no pending member has that index", index)
		}
		members[index].Pending = false
	}
	return checkDistinct("rotated or revoked member", names, strings.Compare)
}
