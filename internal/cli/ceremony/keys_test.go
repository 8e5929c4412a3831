package ceremony

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/config"
)

var exampleSubjects = []Subject{
	{Role: RoleOperator, Name: "north"},
	{Role: RoleGroup, Name: "north"},
	{Role: RoleReplica, Name: "north-1", Group: "north", Address: "north-1.example:7000"},
	{Role: RoleMember, Name: "port"},
}

func readVector(t testing.TB, role Role) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", string(role)+publicFileExtension))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestGenerateAndRotateKeys(t *testing.T) {
	for index, subject := range exampleSubjects {
		path, random := filepath.Join(t.TempDir(), "node.key"), rand.NewChaCha8([32]byte{byte(index)})
		first, generateErr := GenerateKey(path, subject, random)
		text, readErr := os.ReadFile(GetPublicPath(path))
		second, rotateErr := RotateKey(path, random)
		keyring, keyringErr := config.LoadKeyring(path)
		published, publishedErr := LoadIdentity(GetPublicPath(path))
		if err := errors.Join(generateErr, readErr, rotateErr, keyringErr, publishedErr); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(text, readVector(t, subject.Role)) {
			t.Errorf("%s: public file differs from its vector:\n%s", subject, text)
		}
		if first == second || published != second || !hasSecretKey(keyring, first) || !hasSecretKey(keyring, second) {
			t.Errorf("%s: rotation must publish a new key and keep both secret keys", subject)
		}
	}
}

func TestRotationRetiresEntrySecretBehindSymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	random := rand.NewChaCha8([32]byte{})
	_, generateErr := GenerateKey("port.key", Subject{Role: RoleMember, Name: "port"}, random)
	linkErr := errors.Join(os.Rename("port.key", "target"), os.Symlink("target", "port.key"))
	before, beforeErr := config.LoadKeyring("target")
	_, rotateErr := RotateKey("port.key", random)
	after, afterErr := config.LoadKeyring("target")
	if err := errors.Join(generateErr, linkErr, beforeErr, rotateErr, afterErr); err != nil {
		t.Fatal(err)
	}
	if after.EntrySecret == before.EntrySecret || !slices.Equal(after.RetiredEntrySecrets, [][32]byte{before.EntrySecret}) {
		t.Error("rotation must replace the entry secret and keep the old one as retired")
	}
	if len(after.SealKeys) != 2 || !after.SealKeys[0].Equal(before.SealKeys[0]) {
		t.Error("rotation must append a seal key")
	}
}

func FuzzIdentity(f *testing.F) {
	for _, subject := range exampleSubjects {
		f.Add(readVector(f, subject.Role))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "input.pub")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if identity, err := LoadIdentity(path); err == nil && identity.Role != RoleGroup && !slices.Contains(exampleSubjects, identity.Subject) {
			t.Errorf("subject %+v was accepted without its signature", identity.Subject)
		}
	})
}
