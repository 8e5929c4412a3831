package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/upgrade"
	"meridian.example/meridian/ledger"
)

// Listing is an identity as people compare it.
type Listing struct {
	Subject
	Fingerprint ledger.Hash `json:"fingerprint"`
	IsPending   bool        `json:"pending,omitempty"`
}

// ListConfiguration returns the listings of c's groups and unrevoked members.
func ListConfiguration(c *ledger.Configuration) []Listing { return newListings(c, ListIdentities(c)) }

func newListings(c *ledger.Configuration, identities []Identity) []Listing {
	isPending := make(map[Subject]bool)
	for _, member := range c.Members {
		if member.Pending {
			isPending[Subject{Role: RoleMember, Name: member.Name}] = true
		}
	}
	listings := make([]Listing, len(identities))
	for index, identity := range identities {
		listings[index] = Listing{identity.Subject, identity.Fingerprint(), isPending[identity.Subject]}
	}
	return listings
}

// Effect describes a change by the configurations before and after it. An updated
// subject is in both Removed and Added.
type Effect struct {
	// Digest identifies the change regardless of its signatures.
	Digest         ledger.Hash       `json:"digest"`
	BaseSequence   uint64            `json:"base_sequence"`
	Removed        []Listing         `json:"removed"`
	Added          []Listing         `json:"added"`
	Activated      []string          `json:"activated"`
	OldActiveCount int               `json:"old_active_member_count"`
	NewActiveCount int               `json:"new_active_member_count"`
	OldParameters  ledger.Parameters `json:"old_parameters"`
	NewParameters  ledger.Parameters `json:"new_parameters"`
	// Protocol is as in ledger.Change.
	Protocol uint32 `json:"protocol,omitzero"`
	// Orders describes the lists of groups or servers that have another order.
	Orders []string `json:"new_orders,omitempty"`
}

func describeChange(base, next *ledger.Configuration, change *ledger.Change) Effect {
	var oldMembers, newMembers []ledger.Member
	for index, member := range base.Members {
		if member != next.Members[index] {
			oldMembers, newMembers = append(oldMembers, member), append(newMembers, next.Members[index])
		}
	}
	before, after := listIdentities(base, oldMembers), listIdentities(next, append(newMembers, change.Admit...))
	effect := Effect{
		Digest: change.SigningDigest(), BaseSequence: base.Sequence, Activated: []string{},
		Removed: newListings(base, subtractIdentities(before, after)), Added: newListings(next, subtractIdentities(after, before)),
		OldActiveCount: base.CountActiveMembers(), NewActiveCount: next.CountActiveMembers(),
		OldParameters: base.Parameters, NewParameters: next.Parameters, Orders: listNewOrders(base, next), Protocol: change.Protocol,
	}
	for _, index := range change.Activate {
		effect.Activated = append(effect.Activated, next.Members[index].Name)
	}
	return effect
}

// Review describes a change that is not saved yet.
type Review struct {
	Effect
	// PauseRisks say where the unchanged nodes cannot run a round by themselves.
	PauseRisks []string `json:"pause_risks"`
	// IsPresenceKnown is false if PauseRisks assumes that every member is connected.
	IsPresenceKnown bool `json:"presence_known"`
	// Needs are those that the change alters, and CapacityRisks say where it leaves too little reserve.
	Needs         []GroupNeed `json:"needs"`
	CapacityRisks []string    `json:"capacity_risks"`
	// Sizing is that of the configuration after the change.
	Sizing sizing.Summary `json:"sizing"`
	// Readiness is nil unless the change names a protocol and servers have reported.
	Readiness *Readiness `json:"readiness,omitempty"`
	// MissingSignatures names the groups whose operators have not signed.
	MissingSignatures []string `json:"missing_signatures"`
}

// ReviewChange checks that replicas will accept change once it is signed, and describes it.
func ReviewChange(state State, loads Loads, change *ledger.Change) (*Review, error) {
	base := state.Configuration
	if _, isSuccession := change.GetLostGroup(); isSuccession {
		return nil, errors.New("change is a succession: use `meridian succession`")
	}
	next, err := base.PreviewChange(change, base.StartRound)
	if err != nil {
		return nil, err
	}
	review := &Review{
		Effect: describeChange(base, next, change), PauseRisks: listPauseRisks(state, next),
		IsPresenceKnown: state.Presence != nil, MissingSignatures: []string{},
		Needs: listChangedNeeds(base, next), CapacityRisks: listCapacityRisks(loads, base, next), Sizing: sizing.Summarize(next),
	}
	if len(review.Removed)+len(review.Added)+len(review.Activated)+len(review.Orders) == 0 && base.Parameters == next.Parameters && change.Protocol == 0 {
		return nil, errors.New("change has no effect")
	}
	if change.Protocol != 0 && change.Protocol != upgrade.NextProtocol {
		return nil, fmt.Errorf("change names protocol %d, expected %d, the one after this program's: use the release that the nodes run", change.Protocol, upgrade.NextProtocol)
	}
	if change.Protocol != 0 && len(loads) > 0 {
		readiness, risks := checkReadiness(loads, base)
		review.Readiness, review.PauseRisks = readiness, append(review.PauseRisks, risks...)
	}
	for index, isSigned := range base.CheckSignatures(change) {
		if !isSigned {
			review.MissingSignatures = append(review.MissingSignatures, base.Groups[index].Name)
		}
	}
	return review, errors.Join(next.CheckLimits(), state.checkRetiredKeys(next), state.checkServerRoles(next))
}

func listPauseRisks(state State, next *ledger.Configuration) []string {
	base := state.Configuration
	risks := []string{}
	for index, group := range next.Groups {
		unchangedCount := 0
		for _, replica := range group.Replicas {
			if slices.Contains(base.Groups[index].Replicas, replica) {
				unchangedCount++
			}
		}
		if unchangedCount < group.MajoritySize() {
			risks = append(risks, fmt.Sprintf("group %q needs %d replicas for a quorum and keeps %d unchanged", group.Name, group.MajoritySize(), unchangedCount))
		}
	}
	// A change that brings paused rounds no further from their minimum is no risk.
	existingShortfall := max(0, base.MinParticipants()-state.countConnected(base))
	if count := state.countConnected(next); next.MinParticipants()-count > existingShortfall {
		risks = append(risks, fmt.Sprintf("a round needs %d members and %d are connected and keep their keys", next.MinParticipants(), count))
	}
	return risks
}

// SignChange adds the signature of each operator of base whose key is in keyring.
func SignChange(base *ledger.Configuration, change *ledger.Change, keyring *config.Keyring) error {
	err := fmt.Errorf("key file holds no operator key of configuration %d", base.Sequence)
	for index := range uint8(ledger.GroupCount) {
		if key := keyring.FindSigningKey(base.GetSigner(change, index)); key != nil {
			change.Signatures[index], err = ledger.Sign(key, change.SigningDigest()), nil
		}
	}
	return err
}

// LoadChange reads one or more copies of a change and merges their signatures.
func LoadChange(paths ...string) (merged *ledger.Change, err error) {
	for _, path := range paths {
		change, err := config.LoadDocument[ledger.Change](path)
		if err != nil {
			return nil, err
		}
		if merged = cmp.Or(merged, change); merged.SigningDigest() != change.SigningDigest() {
			return nil, fmt.Errorf("%s and %s are different changes", paths[0], path)
		}
		for index, signature := range change.Signatures {
			merged.Signatures[index] = cmp.Or(merged.Signatures[index], signature)
		}
	}
	return merged, nil
}
