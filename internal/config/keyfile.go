package config

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
)

const maxKeyFileSize = 1 << 20

// secret is key material. Its decoding errors do not quote the input.
type secret [secretSize]byte

func (s secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (s *secret) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != secretSize {
		return fmt.Errorf("a secret key is not %d hexadecimal digits", 2*secretSize)
	}
	*s = secret(decoded)
	return nil
}

// keyFile is the JSON form of a Keyring.
type keyFile struct {
	Version             int                   `json:"version"`
	SigningKeys         []secret              `json:"secret_signing_keys,omitempty"`
	SealKeys            []secret              `json:"secret_seal_keys,omitempty"`
	GroupKeys           []*envelope.SecretKey `json:"secret_group_keys,omitempty"`
	EntrySecret         secret                `json:"entry_secret,omitzero"`
	RetiredEntrySecrets []secret              `json:"retired_entry_secrets,omitempty"`
}

// getVersion returns the earliest format version that has all of f's fields.
func (f *keyFile) getVersion() int {
	if len(f.RetiredEntrySecrets) > 0 {
		return 2
	}
	return 1
}

// LoadKeyring reads key files and merges them in order.
func LoadKeyring(paths ...string) (*Keyring, error) {
	if len(paths) == 0 {
		return nil, errors.New("no key file is specified")
	}
	keyring := new(Keyring)
	for _, path := range paths {
		var file keyFile
		if err := LoadStrictJSON(path, maxKeyFileSize, &file); err != nil {
			return nil, fmt.Errorf("load secret key file: %w", err)
		}
		if err := file.mergeInto(keyring); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err := CheckSecretFile(path); err != nil {
			return nil, err
		}
	}
	return keyring, nil
}

func (f *keyFile) mergeInto(destination *Keyring) error {
	switch {
	case f.Version != f.getVersion():
		return fmt.Errorf("version is %d, expected %d", f.Version, f.getVersion())
	case len(f.SigningKeys)+len(f.SealKeys)+len(f.GroupKeys) == 0:
		return errors.New("file has no keys")
	case slices.Contains(f.GroupKeys, nil) || slices.Contains(slices.Concat(f.SigningKeys, f.SealKeys, f.RetiredEntrySecrets), secret{}):
		return errors.New("a secret key is null or zero")
	case len(f.SealKeys) > 0 && f.EntrySecret == secret{}:
		// Anyone could derive the one-time keys of such a member.
		return errors.New("file has a member's seal key, but no entry_secret")
	}
	keyring := &Keyring{GroupKeys: f.GroupKeys, EntrySecret: f.EntrySecret}
	for _, retired := range f.RetiredEntrySecrets {
		keyring.RetiredEntrySecrets = append(keyring.RetiredEntrySecrets, retired)
	}
	for _, seed := range f.SigningKeys {
		keyring.SigningKeys = append(keyring.SigningKeys, ed25519.NewKeyFromSeed(seed[:]))
	}
	for _, scalar := range f.SealKeys {
		if err := keyring.appendSealKey(scalar); err != nil {
			return err
		}
	}
	return destination.Merge(keyring)
}

// Save atomically writes the keyring to a file that only its owner can read.
func (k *Keyring) Save(path string) error { return saveJSON(path, k.buildKeyFile(), secretFileMode) }

// EncodeKeyFile returns the secret keys as JSON, for a pipe to another process.
func (k *Keyring) EncodeKeyFile() ([]byte, error) { return json.Marshal(k.buildKeyFile()) }

// DecodeKeyFile is the inverse of EncodeKeyFile.
func DecodeKeyFile(data []byte) (*Keyring, error) {
	file, keyring := new(keyFile), new(Keyring)
	if err := json.Unmarshal(data, file); err != nil {
		return nil, err
	}
	return keyring, file.mergeInto(keyring)
}

func (k *Keyring) buildKeyFile() keyFile {
	file := keyFile{GroupKeys: k.GroupKeys, EntrySecret: k.EntrySecret}
	for _, key := range k.SigningKeys {
		file.SigningKeys = append(file.SigningKeys, secret(key.Seed()))
	}
	for _, key := range k.SealKeys {
		file.SealKeys = append(file.SealKeys, secret(key.Bytes()))
	}
	for _, retired := range k.RetiredEntrySecrets {
		file.RetiredEntrySecrets = append(file.RetiredEntrySecrets, retired)
	}
	file.Version = file.getVersion()
	return file
}
