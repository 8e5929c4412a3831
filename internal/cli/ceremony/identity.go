// Package ceremony implements the operators' procedures: generating and rotating
// keys, assembling a genesis, and proposing, signing and submitting changes.
// Only public files pass between organizations.
package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

const (
	identityVersion     = 1
	maxIdentityFileSize = 16 << 10
	publicFileExtension = ".pub"
)

// Role is what a key is for.
type Role string

// The roles of an Identity.
const (
	RoleOperator Role = "operator"
	RoleGroup    Role = "group"
	RoleReplica  Role = "replica"
	RoleWorker   Role = "worker"
	RoleMember   Role = "member"
)

// Subject describes the holder of a key.
type Subject struct {
	Role Role `json:"role"`
	// Name is the group's name for RoleOperator and RoleGroup.
	Name string `json:"name"`
	// Group and Address are set for replicas and workers only.
	Group   string `json:"group,omitempty"`
	Address string `json:"address,omitempty"`
}

// Identity is the content of a public file.
type Identity struct {
	Version int `json:"version"`
	Subject
	PublicKey     ledger.PublicKey   `json:"public_key,omitzero"`
	SealKey       ledger.PublicKey   `json:"seal_key,omitzero"`
	EncryptionKey envelope.PublicKey `json:"encryption_key,omitzero"`
	// IsRotated means that a member's key file also has earlier keys.
	IsRotated bool `json:"rotated,omitempty"`
	// Signature, by PublicKey, proves possession of that key and detects edits.
	// It does not show who sent the file. An encryption key carries its own proof.
	Signature ledger.Signature `json:"signature,omitzero"`
}

func (s Subject) isServer() bool { return s.Role == RoleReplica || s.Role == RoleWorker }

// String returns the role and the quoted name.
func (s Subject) String() string { return fmt.Sprintf("%s %q", s.Role, s.Name) }

func (i Identity) toServer() ledger.Server {
	return ledger.Server{Name: i.Name, Address: i.Address, PublicKey: i.PublicKey}
}

func (i Identity) toMember() ledger.Member {
	return ledger.Member{Name: i.Name, PublicKey: i.PublicKey, SealKey: i.SealKey}
}

// Fingerprint returns the hash of the subject and its keys. Organizations
// compare it over a second channel to authenticate a public file.
func (i Identity) Fingerprint() ledger.Hash {
	return ledger.ComputeHash("identity", []byte(i.Role), []byte(i.Name), []byte(i.Group), []byte(i.Address),
		i.PublicKey[:], i.SealKey[:], i.EncryptionKey[:])
}

// Validate checks the fields that the role needs and the proof of possession.
func (i Identity) Validate() error {
	if i.Version != identityVersion {
		return fmt.Errorf("version is %d, expected %d", i.Version, identityVersion)
	}
	expected := Identity{Subject: Subject{Role: i.Role, Name: i.Name}, PublicKey: i.PublicKey}
	var err error
	switch i.Role {
	case RoleOperator:
		err = i.PublicKey.ValidateSigningKey()
	case RoleGroup:
		expected.PublicKey, expected.EncryptionKey = ledger.PublicKey{}, i.EncryptionKey
		err = i.EncryptionKey.Verify()
	case RoleReplica, RoleWorker:
		expected.Subject = i.Subject
		if err = ledger.ValidateName(i.Group); err != nil {
			return fmt.Errorf("group of %s: %w", i.Subject, err)
		}
		err = i.toServer().Validate()
	case RoleMember:
		expected.SealKey = i.SealKey
		err = i.toMember().Validate()
	default:
		return fmt.Errorf("role is %q, expected operator, group, replica, worker or member", i.Role)
	}
	if err = cmp.Or(ledger.ValidateName(i.Name), err); err != nil {
		return err
	}
	if expected.Fingerprint() != i.Fingerprint() {
		return fmt.Errorf("%s has a group, address or key that does not apply to its role", i.Subject)
	}
	if i.Role != RoleGroup && !i.PublicKey.Verify(i.Fingerprint(), i.Signature) {
		return fmt.Errorf("%s has an invalid signature: its holder must recreate the file with `meridian key export`", i.Subject)
	}
	return nil
}

// LoadIdentity reads and validates one public file.
func LoadIdentity(path string) (Identity, error) {
	var identity Identity
	if err := config.LoadStrictJSON(path, maxIdentityFileSize, &identity); err != nil {
		return Identity{}, fmt.Errorf("load public file: %w", err)
	}
	if err := identity.Validate(); err != nil {
		return Identity{}, fmt.Errorf("%s: %w", path, err)
	}
	return identity, nil
}

// LoadIdentities reads public files. A directory selects all *.pub files below it.
func LoadIdentities(paths []string) ([]Identity, error) {
	var identities []Identity
	for _, root := range paths {
		files, err := listPublicFiles(root)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", root, err)
		}
		for _, path := range files {
			identity, err := LoadIdentity(path)
			if err != nil {
				return nil, err
			}
			identities = append(identities, identity)
		}
	}
	return identities, nil
}

func listPublicFiles(root string) (paths []string, err error) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return []string{root}, errors.Unwrap(err)
	}
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == publicFileExtension {
			paths = append(paths, filepath.Join(root, path))
		}
		return err
	})
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("directory has no *%s file", publicFileExtension)
	}
	return paths, err
}

// listGroupIdentities returns the unsigned identities that make up group.
func listGroupIdentities(group *ledger.Group) []Identity {
	identities := []Identity{
		{Subject: Subject{Role: RoleOperator, Name: group.Name}, PublicKey: group.OperatorKey},
		{Subject: Subject{Role: RoleGroup, Name: group.Name}, EncryptionKey: group.EncryptionKey},
	}
	appendServers := func(role Role, servers []ledger.Server) {
		for _, s := range servers {
			identities = append(identities, Identity{Subject: Subject{role, s.Name, group.Name, s.Address}, PublicKey: s.PublicKey})
		}
	}
	appendServers(RoleReplica, group.Replicas)
	appendServers(RoleWorker, group.Workers)
	return identities
}

// ListIdentities returns the unsigned identities of c's groups and unrevoked members.
func ListIdentities(c *ledger.Configuration) []Identity { return listIdentities(c, c.Members) }

// listIdentities is ListIdentities for a part of the roster.
func listIdentities(c *ledger.Configuration, members []ledger.Member) (identities []Identity) {
	for index := range c.Groups {
		identities = append(identities, listGroupIdentities(&c.Groups[index])...)
	}
	for _, m := range members {
		if !m.Revoked {
			identities = append(identities, Identity{Subject: Subject{Role: RoleMember, Name: m.Name}, PublicKey: m.PublicKey, SealKey: m.SealKey})
		}
	}
	return identities
}

// subtractIdentities returns the identities whose fingerprint is not in excluded.
func subtractIdentities(identities, excluded []Identity) (difference []Identity) {
	isExcluded := make(map[ledger.Hash]bool, len(excluded))
	for _, identity := range excluded {
		isExcluded[identity.Fingerprint()] = true
	}
	for _, identity := range identities {
		if !isExcluded[identity.Fingerprint()] {
			difference = append(difference, identity)
		}
	}
	return difference
}
