package ceremony

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// GetPublicPath returns the path of the public file that belongs to a key file.
func GetPublicPath(keyPath string) string {
	return strings.TrimSuffix(keyPath, ".key") + publicFileExtension
}

// GenerateKey creates a key file and its public file. It overwrites neither.
func GenerateKey(keyPath string, subject Subject, random io.Reader) (Identity, error) {
	keyring, identity, err := generateIdentity(subject, random)
	if err != nil {
		return Identity{}, err
	}
	return identity, createFile(GetPublicPath(keyPath), func(publicPath string) error {
		if err := createFile(keyPath, keyring.Save); err != nil {
			return err
		}
		return config.SaveDocument(publicPath, identity)
	})
}

// RotateKey appends new keys to a key file and rewrites its public file, which
// supplies the subject. The old keys stay in use until a change replaces them.
func RotateKey(keyPath string, random io.Reader) (Identity, error) {
	return updatePublicFile(keyPath, func(keyring *config.Keyring, resolvedPath string) (Identity, error) {
		previous, err := LoadIdentity(GetPublicPath(keyPath))
		if err != nil {
			return Identity{}, fmt.Errorf("%w; `meridian key export` recreates it", err)
		}
		if !hasSecretKey(keyring, previous) {
			return Identity{}, fmt.Errorf("%s does not belong to %s", GetPublicPath(keyPath), keyPath)
		}
		added, identity, err := generateIdentity(previous.Subject, random)
		if err != nil {
			return Identity{}, err
		}
		if err := keyring.Rotate(added); err != nil {
			return Identity{}, err
		}
		identity.IsRotated = identity.Role == RoleMember
		return identity, keyring.Save(resolvedPath)
	})
}

// ExportKey rewrites the public file of a key file's newest keys for subject.
func ExportKey(keyPath string, subject Subject) (Identity, error) {
	return updatePublicFile(keyPath, func(keyring *config.Keyring, _ string) (Identity, error) {
		return newIdentity(subject, keyring)
	})
}

// updatePublicFile saves the identity that update returns, while the key file is locked.
func updatePublicFile(keyPath string, update func(keyring *config.Keyring, resolvedPath string) (Identity, error)) (identity Identity, err error) {
	err = config.LockKeyFile(keyPath, func(keyring *config.Keyring, resolvedPath string) error {
		if identity, err = update(keyring, resolvedPath); err != nil {
			return err
		}
		return config.SaveDocument(GetPublicPath(keyPath), identity)
	})
	return identity, err
}

func generateIdentity(subject Subject, random io.Reader) (*config.Keyring, Identity, error) {
	generate := config.GenerateSigningKeyring
	switch subject.Role {
	case RoleGroup:
		generate = config.GenerateGroupKeyring
	case RoleMember:
		generate = config.GenerateMemberKeyring
	}
	keyring, err := generate(random)
	if err != nil {
		return nil, Identity{}, err
	}
	identity, err := newIdentity(subject, keyring)
	return keyring, identity, err
}

// newIdentity returns the signed identity of keyring's newest keys.
func newIdentity(subject Subject, keyring *config.Keyring) (Identity, error) {
	identity := Identity{Version: identityVersion, Subject: subject}
	isGroup, isMember := subject.Role == RoleGroup, subject.Role == RoleMember
	switch {
	case isGroup && len(keyring.GroupKeys) > 0:
		identity.EncryptionKey = getLast(keyring.GroupKeys).PublicKey()
	case !isGroup && len(keyring.SigningKeys) > 0 && isMember == (len(keyring.SealKeys) > 0):
		if isMember {
			identity.IsRotated = len(keyring.SigningKeys) > 1
			identity.SealKey = ledger.PublicKey(getLast(keyring.SealKeys).PublicKey().Bytes())
		}
		key := getLast(keyring.SigningKeys)
		identity.PublicKey = ledger.GetPublicKey(key)
		identity.Signature = ledger.Sign(key, identity.Fingerprint())
	default:
		return Identity{}, fmt.Errorf("key file was not generated for role %q", subject.Role)
	}
	return identity, identity.Validate()
}

func hasSecretKey(keyring *config.Keyring, identity Identity) bool {
	return keyring.FindSigningKey(identity.PublicKey) != nil || keyring.FindGroupKey(identity.EncryptionKey) != nil
}

func getLast[T any](items []T) T { return items[len(items)-1] }

// CreateDocument writes a public JSON document to a path that must not exist.
func CreateDocument(path string, document any) error {
	return createFile(path, func(path string) error { return config.SaveDocument(path, document) })
}

// createFile reserves path exclusively, then lets save replace it.
func createFile(path string, save func(path string) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists: choose another path", path)
	} else if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), save(path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
