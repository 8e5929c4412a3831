package config

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

// LockKeyFile calls action with a key file's keyring and its path without symbolic links.
// It locks the file's directory, since concurrent updates would lose a published key.
func LockKeyFile(path string, action func(keyring *Keyring, resolvedPath string) error) error {
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(resolvedPath))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is locked by another process: %w", directory.Name(), err)
	}
	keyring, err := LoadKeyring(resolvedPath)
	if err != nil {
		return err
	}
	return action(keyring, resolvedPath)
}

// EraseRetiredKeys removes from a server's, group's or operator's key file the keys that are
// older than one that configuration names, and returns their count. Newer keys await their
// change and are kept.
func EraseRetiredKeys(path string, configuration *ledger.Configuration) (erasedCount int, err error) {
	// Most calls erase nothing, and must not make a concurrent rotation fail on the lock.
	keyring, err := LoadKeyring(path)
	switch {
	case err != nil:
		return 0, err
	case len(keyring.SealKeys) > 0:
		return 0, fmt.Errorf("%s is a member's key file, whose old keys open and identify its earlier records", path)
	case keyring.removeRetiredKeys(configuration) == 0:
		return 0, nil
	}
	err = LockKeyFile(path, func(keyring *Keyring, resolvedPath string) error {
		erasedCount = keyring.removeRetiredKeys(configuration)
		return keyring.Save(resolvedPath)
	})
	return erasedCount, err
}

func (k *Keyring) removeRetiredKeys(configuration *ledger.Configuration) (removedCount int) {
	groups := configuration.Groups[:]
	isSigningKeyInForce := func(key ed25519.PrivateKey) bool {
		publicKey := ledger.GetPublicKey(key)
		_, isServer := configuration.FindServer(publicKey)
		return isServer || slices.ContainsFunc(groups, func(g ledger.Group) bool { return g.OperatorKey == publicKey })
	}
	isGroupKeyInForce := func(key *envelope.SecretKey) bool {
		return slices.ContainsFunc(groups, func(g ledger.Group) bool { return g.EncryptionKey == key.PublicKey() })
	}
	signingIndex := max(0, slices.IndexFunc(k.SigningKeys, isSigningKeyInForce))
	groupIndex := max(0, slices.IndexFunc(k.GroupKeys, isGroupKeyInForce))
	k.SigningKeys, k.GroupKeys = k.SigningKeys[signingIndex:], k.GroupKeys[groupIndex:]
	return signingIndex + groupIndex
}
