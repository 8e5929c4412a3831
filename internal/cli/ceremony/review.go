package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// Listing is an identity as people compare it.
type Listing struct {
	Subject
	Fingerprint ledger.Hash `json:"fingerprint"`
}

// NewListings returns the listing of each identity.
func NewListings(identities []Identity) []Listing {
	listings := make([]Listing, len(identities))
	for index, identity := range identities {
		listings[index] = Listing{identity.Subject, identity.Fingerprint()}
	}
	return listings
}

// Review is the effect of a change, computed from the configurations before and
// after it. An updated subject is in both Removed and Added.
type Review struct {
	// Digest identifies the change regardless of its signatures.
	Digest        ledger.Hash       `json:"digest"`
	BaseSequence  uint64            `json:"base_sequence"`
	Removed       []Listing         `json:"removed"`
	Added         []Listing         `json:"added"`
	OldParameters ledger.Parameters `json:"old_parameters"`
	NewParameters ledger.Parameters `json:"new_parameters"`
	// PauseRisks say where the unchanged nodes cannot produce a block by
	// themselves. No further change can be saved while rounds pause.
	PauseRisks []string `json:"pause_risks"`
	// MissingSignatures names the groups whose operators have not signed.
	MissingSignatures []string `json:"missing_signatures"`
}

// ReviewChange checks that change, once signed, applies to base, and describes it.
func ReviewChange(base *ledger.Configuration, change *ledger.Change) (*Review, error) {
	next, err := base.PreviewChange(change, base.StartRound)
	if err != nil {
		return nil, err
	}
	before, after := ListIdentities(base), ListIdentities(next)
	review := &Review{
		Digest: change.SigningDigest(), BaseSequence: base.Sequence,
		Removed: NewListings(subtractIdentities(before, after)), Added: NewListings(subtractIdentities(after, before)),
		OldParameters: base.Parameters, NewParameters: next.Parameters,
		PauseRisks: listPauseRisks(base, next), MissingSignatures: []string{},
	}
	if len(review.Removed)+len(review.Added) == 0 && base.Parameters == next.Parameters {
		return nil, errors.New("change has no effect")
	}
	for index, isSigned := range base.CheckSignatures(change) {
		if !isSigned {
			review.MissingSignatures = append(review.MissingSignatures, base.Groups[index].Name)
		}
	}
	return review, checkMemberCount(next)
}

func listPauseRisks(base, next *ledger.Configuration) []string {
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
	unchangedCount := 0
	for index, member := range base.Members {
		if !member.Revoked && member == next.Members[index] {
			unchangedCount++
		}
	}
	if unchangedCount < next.MinParticipants() {
		risks = append(risks, fmt.Sprintf("a round needs %d members and the roster keeps %d unchanged", next.MinParticipants(), unchangedCount))
	}
	return risks
}

// SignChange adds the signature of each operator of base whose key is in keyring.
func SignChange(base *ledger.Configuration, change *ledger.Change, keyring *config.Keyring) error {
	err := fmt.Errorf("key file holds no operator key of configuration %d", base.Sequence)
	for index, group := range base.Groups {
		if key := keyring.FindSigningKey(group.OperatorKey); key != nil {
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
