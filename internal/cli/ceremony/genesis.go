package ceremony

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

// ParametersFunc applies an operator's explicit choices to the default parameters.
type ParametersFunc func(defaults ledger.Parameters) (ledger.Parameters, error)

// CreateGenesis assembles a genesis from public files. It sorts them by name, so
// everyone with the same arguments and files computes the same ledger ID.
func CreateGenesis(name string, startTime time.Time, overrideParameters ParametersFunc, identities []Identity) (*ledger.Genesis, error) {
	byRole := sortByRole(identities)
	operatorNames, groupNames := listNames(byRole[RoleOperator]), listNames(byRole[RoleGroup])
	if len(groupNames) != ledger.GroupCount || !slices.Equal(operatorNames, groupNames) {
		return nil, fmt.Errorf("found operator files for %q and group files for %q, expected one of each for %d groups",
			operatorNames, groupNames, ledger.GroupCount)
	}
	parameters, err := overrideParameters(sizing.WithDefaultTable(ledger.DefaultParameters(), len(byRole[RoleMember])))
	if err != nil {
		return nil, err
	}
	c := &ledger.Configuration{
		Salt: ledger.ComputeHash("salt", []byte(name)), StartTime: startTime.UTC(), StartRound: 1, Parameters: parameters,
	}
	if err := fillGroups(c, byRole); err != nil {
		return nil, err
	}
	for _, member := range byRole[RoleMember] {
		c.Members = append(c.Members, member.toMember())
	}
	genesis := &ledger.Genesis{Name: name, Configuration: c}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, cmp.Or(c.CheckLimits(), parameters.CheckNewCellCount())
}

// sortByRole returns the identities of each role in the order of their names.
func sortByRole(identities []Identity) map[Role][]Identity {
	byRole := make(map[Role][]Identity)
	for _, identity := range slices.SortedFunc(slices.Values(identities), func(a, b Identity) int { return strings.Compare(a.Name, b.Name) }) {
		byRole[identity.Role] = append(byRole[identity.Role], identity)
	}
	return byRole
}

// fillGroups sets the first groups of c. byRole has one operator for each group.
func fillGroups(c *ledger.Configuration, byRole map[Role][]Identity) error {
	for index, group := range byRole[RoleGroup] {
		c.Groups[index] = ledger.Group{Name: group.Name, OperatorKey: byRole[RoleOperator][index].PublicKey, EncryptionKey: group.EncryptionKey}
	}
	for _, server := range slices.Concat(byRole[RoleReplica], byRole[RoleWorker]) {
		if err := addServer(c, server); err != nil {
			return err
		}
	}
	return nil
}

func listNames(identities []Identity) (names []string) {
	for _, identity := range identities {
		names = append(names, identity.Name)
	}
	return names
}

// CheckGenesis checks that genesis contains each of an organization's own
// identities. A group that any of them belongs to must contain nothing else: a
// server that the assembler added would receive that group's shares.
func CheckGenesis(genesis *ledger.Genesis, own []Identity) error {
	c := genesis.Configuration
	if missing := subtractIdentities(own, ListIdentities(c)); len(missing) > 0 {
		return fmt.Errorf("%s is absent from the genesis, or has another key or address there", missing[0].Subject)
	}
	for index := range c.Groups {
		identities := listGroupIdentities(&c.Groups[index])
		if extra := subtractIdentities(identities, own); len(extra) > 0 && len(extra) < len(identities) {
			return fmt.Errorf("group %q of the genesis has %s, which is not among the given public files", c.Groups[index].Name, extra[0].Subject)
		}
	}
	return nil
}
