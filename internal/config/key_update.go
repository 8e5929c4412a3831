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

// EraseRetiredKeys removes the retired keys from a server's, group's or operator's key file that has
// a key of configuration, and returns their count. A key is retired only if pastGroups names it,
// since a change may put any other in force.
func EraseRetiredKeys(path string, configuration *ledger.Configuration, pastGroups []ledger.Group) (erasedCount int, err error) {
	// Most calls erase nothing, and must not make a concurrent rotation fail on the lock.
	keyring, err := LoadKeyring(path)
	switch {
	case err != nil:
		return 0, err
	case len(keyring.SealKeys) > 0:
		return 0, fmt.Errorf("%s is a member's key file, whose old keys open and identify its earlier records", path)
	case keyring.removeRetiredKeys(configuration, pastGroups) == 0:
		return 0, nil
	}
	err = LockKeyFile(path, func(keyring *Keyring, resolvedPath string) error {
		erasedCount = keyring.removeRetiredKeys(configuration, pastGroups)
		return keyring.Save(resolvedPath)
	})
	return erasedCount, err
}

func (k *Keyring) removeRetiredKeys(configuration *ledger.Configuration, pastGroups []ledger.Group) (removedCount int) {
	groups, keyCount := configuration.Groups[:], len(k.SigningKeys)+len(k.GroupKeys)
	k.SigningKeys = removeReplacedKeys(k.SigningKeys, groups, pastGroups, func(g ledger.Group, key ed25519.PrivateKey) bool {
		publicKey := ledger.GetPublicKey(key)
		return g.OperatorKey == publicKey || slices.ContainsFunc(slices.Concat(g.Replicas, g.Workers), func(server ledger.Server) bool { return server.PublicKey == publicKey })
	})
	k.GroupKeys = removeReplacedKeys(k.GroupKeys, groups, pastGroups, func(g ledger.Group, key *envelope.SecretKey) bool {
		return g.EncryptionKey == key.PublicKey()
	})
	return keyCount - len(k.SigningKeys) - len(k.GroupKeys)
}

// removeReplacedKeys applies the rule of EraseRetiredKeys to signing keys or group keys.
func removeReplacedKeys[Key any](keys []Key, groups, pastGroups []ledger.Group, hasKey func(ledger.Group, Key) bool) []Key {
	isNamedBy := func(groups []ledger.Group, key Key) bool {
		return slices.ContainsFunc(groups, func(g ledger.Group) bool { return hasKey(g, key) })
	}
	if !slices.ContainsFunc(keys, func(key Key) bool { return isNamedBy(groups, key) }) {
		return keys
	}
	return slices.DeleteFunc(keys, func(key Key) bool { return isNamedBy(pastGroups, key) && !isNamedBy(groups, key) })
}

// ListPastGroups returns every form that a group has had in a chain with these transitions.
func ListPastGroups(genesis *ledger.Genesis, transitions []*ledger.Block) (groups []ledger.Group) {
	groups = append(groups, genesis.Configuration.Groups[:]...)
	for _, block := range transitions {
		for _, group := range block.Change.Groups {
			if group != nil {
				groups = append(groups, *group)
			}
		}
	}
	return groups
}
