package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

// Proposal is a change as an operator specifies it.
type Proposal struct {
	// Add holds new members, replicas and workers. A new server takes the index
	// of one that the same proposal removes.
	Add []Identity
	// Update holds new keys or addresses for existing subjects of any role.
	Update        []Identity
	RevokeMembers []string
	RemoveServers []string
	// AdmitsPending admits new members as pending even if they could be active at once.
	AdmitsPending bool
	// ActivateMembers names pending members. A name may repeat.
	ActivateMembers []string
	// Protocol is as in ledger.Change.
	Protocol           uint32
	OverrideParameters ParametersFunc
}

// BuildChange returns the unsigned change that applies the proposal to state. A default
// table follows the size of the roster. New members are active at once only if two thirds
// of the resulting roster are connected already, so that rounds do not depend on them.
func (p *Proposal) BuildChange(state State) (*ledger.Change, error) {
	base := state.Configuration
	change, err := p.buildIdentityChange(base)
	if err != nil {
		return nil, err
	}
	next, err := base.PreviewChange(change, base.StartRound)
	if err != nil {
		return nil, err
	}
	activeCount := next.CountActiveMembers()
	if p.AdmitsPending || 3*state.countConnected(next) < 2*activeCount {
		activeCount -= len(change.Admit)
		for index := range change.Admit {
			change.Admit[index].Pending = true
		}
	}
	parameters, err := p.OverrideParameters(base.Parameters)
	if err == nil && sizing.HasDefaultTable(parameters, base.CountActiveMembers()) {
		parameters, err = p.OverrideParameters(sizing.WithDefaultTable(base.Parameters, activeCount))
	}
	if err == nil && parameters.CellCount != base.Parameters.CellCount {
		err = parameters.CheckNewCellCount()
	}
	if parameters != base.Parameters {
		change.Parameters = &parameters
	}
	return change, err
}

func findPendingMembers(c *ledger.Configuration, names []string) (indices []uint32, err error) {
	for _, name := range names {
		index, isFound := c.FindMemberByName(name)
		if !isFound || !c.Members[index].Pending {
			return nil, fmt.Errorf("cannot activate %q: no pending member has that name", name)
		}
		indices = append(indices, index)
	}
	slices.Sort(indices)
	return slices.Compact(indices), nil
}

func (p *Proposal) buildIdentityChange(base *ledger.Configuration) (*ledger.Change, error) {
	activated, err := findPendingMembers(base, p.ActivateMembers)
	if err != nil {
		return nil, err
	}
	change := &ledger.Change{BaseHash: base.Hash(), Revoke: p.RevokeMembers, Activate: activated, Protocol: p.Protocol}
	if unchanged := subtractIdentities(p.Update, subtractIdentities(p.Update, ListIdentities(base))); len(unchanged) > 0 {
		return nil, fmt.Errorf("cannot update %s: the configuration already matches its public file", unchanged[0].Subject)
	}
	draft := base.Clone()
	var errs []error
	for _, name := range p.RemoveServers {
		errs = append(errs, clearServer(draft, name))
	}
	for _, identity := range p.Update {
		if identity.Role == RoleMember {
			if change.Rotate = append(change.Rotate, identity.toMember()); !identity.IsRotated {
				change.Replace = append(change.Replace, identity.Name)
			}
		} else {
			errs = append(errs, updateGroup(draft, identity))
		}
	}
	errs = append(errs, checkDistinctSubjects(p.Update))
	for _, identity := range p.Add {
		if identity.Role == RoleMember {
			change.Admit = append(change.Admit, identity.toMember())
		} else {
			errs = append(errs, addServer(draft, identity))
		}
	}
	for index := range draft.Groups {
		group := &draft.Groups[index]
		group.Replicas, group.Workers = slices.DeleteFunc(group.Replicas, isCleared), slices.DeleteFunc(group.Workers, isCleared)
		if !slices.Equal(listGroupIdentities(group), listGroupIdentities(&base.Groups[index])) {
			change.Groups[index] = group
		}
	}
	return change, errors.Join(errs...)
}

func checkDistinctSubjects(identities []Identity) error {
	isSeen := make(map[string]bool)
	for _, identity := range identities {
		if isSeen[identity.String()] {
			return fmt.Errorf("%s is updated by two public files", identity.Subject)
		}
		isSeen[identity.String()] = true
	}
	return nil
}

func isCleared(s ledger.Server) bool { return s == ledger.Server{} }

func findServer(servers []ledger.Server, name string) *ledger.Server {
	if index := slices.IndexFunc(servers, func(s ledger.Server) bool { return s.Name == name }); index >= 0 {
		return &servers[index]
	}
	return nil
}

// clearServer zeroes the named server, so that addServer can reuse its index.
func clearServer(draft *ledger.Configuration, name string) error {
	for _, group := range draft.Groups {
		for _, servers := range [][]ledger.Server{group.Replicas, group.Workers} {
			if server := findServer(servers, name); server != nil {
				*server = ledger.Server{}
				return nil
			}
		}
	}
	return fmt.Errorf("cannot remove %q: no server has that name", name)
}

// findGroup returns subject's group and, for a server, the list it belongs in.
func findGroup(draft *ledger.Configuration, subject Subject) (*ledger.Group, *[]ledger.Server, error) {
	name := cmp.Or(subject.Group, subject.Name)
	for index := range draft.Groups {
		if group := &draft.Groups[index]; group.Name == name {
			if subject.Role == RoleWorker {
				return group, &group.Workers, nil
			}
			return group, &group.Replicas, nil
		}
	}
	return nil, nil, fmt.Errorf("%s belongs to group %q, which does not exist", subject, name)
}

func addServer(draft *ledger.Configuration, identity Identity) error {
	if !identity.isServer() {
		return fmt.Errorf("cannot add %s: a group's keys can only be updated", identity.Subject)
	}
	_, servers, err := findGroup(draft, identity.Subject)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(*servers, isCleared); index >= 0 {
		(*servers)[index] = identity.toServer()
	} else {
		*servers = append(*servers, identity.toServer())
	}
	return nil
}

func updateGroup(draft *ledger.Configuration, identity Identity) error {
	group, servers, err := findGroup(draft, identity.Subject)
	if err != nil {
		return err
	}
	switch identity.Role {
	case RoleOperator:
		group.OperatorKey = identity.PublicKey
	case RoleGroup:
		group.EncryptionKey = identity.EncryptionKey
	default:
		server := findServer(*servers, identity.Name)
		if server == nil {
			return fmt.Errorf("cannot update %s: group %q has no %s of that name", identity.Subject, group.Name, identity.Role)
		}
		*server = identity.toServer()
	}
	return nil
}
