package config

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
)

// invalidEdit replaces oldText in a valid file and expects errorText.
type invalidEdit struct{ oldText, newText, errorText string }

func checkInvalidEdits[T any](t *testing.T, validPath string, load func(string) (T, error), edits []invalidEdit) {
	t.Helper()
	for _, edit := range edits {
		path := testutil.WriteTemporaryFile(t, strings.Replace(testutil.ReadFile(t, validPath), edit.oldText, edit.newText, 1))
		if _, err := load(path); err == nil || !strings.Contains(err.Error(), edit.errorText) || !strings.Contains(err.Error(), path) {
			t.Errorf("%+v: error is %v", edit, err)
		}
	}
}

func TestGenesisLoadsInEveryTextEncoding(t *testing.T) {
	genesis, path := ledgertest.New(ledgertest.Options{}).Genesis, testutil.WriteTemporaryFile(t, "")
	testutil.RequireSuccess(t, SaveGenesis(path, genesis))
	text := strings.ReplaceAll(testutil.ReadFile(t, path), "\n", "\r\n\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	testutil.RequireSuccess(t, err)
	for _, variant := range []string{text, "\ufeff" + text, utf16Text} {
		loaded, err := LoadGenesis(testutil.WriteTemporaryFile(t, variant))
		if testutil.RequireSuccess(t, err); loaded.LedgerID() != genesis.LedgerID() {
			t.Errorf("ledger ID is %s, expected %s", loaded.LedgerID(), genesis.LedgerID())
		}
	}
}

func TestReadTextKeepsBytesAndEnforcesLimit(t *testing.T) {
	path := testutil.WriteTemporaryFile(t, "a\xff\r\n")
	if text, err := ReadTextFile(path, 4); string(text) != "a\xff\r\n" {
		t.Errorf("text is %q, error %v", text, err)
	}
	if _, err := ReadTextFile(path, 3); err == nil {
		t.Error("4 bytes passed a limit of 3")
	}
}

func TestKeyringFormat(t *testing.T) {
	vectorPath := testutil.WriteTemporaryFile(t, testutil.ReadFile(t, "testdata/keyring.json"))
	keyring, err := LoadKeyring(vectorPath)
	testutil.RequireSuccess(t, err)
	if keyring.SigningKeys[0].Seed()[0] != 0x11 || keyring.SealKeys[0].Bytes()[0] != 0x22 || keyring.EntrySecret[0] != 0x33 {
		t.Error("keyring differs from the file")
	}
	path := testutil.WriteTemporaryFile(t, "")
	testutil.RequireSuccess(t, keyring.Save(path))
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 || testutil.ReadFile(t, path) != testutil.ReadFile(t, vectorPath) {
		t.Errorf("saved file has mode %v and content %s", info.Mode(), testutil.ReadFile(t, path))
	}
	checkInvalidEdits(t, vectorPath, func(path string) (*Keyring, error) { return LoadKeyring(vectorPath, path) }, []invalidEdit{
		{`"version": 1`, `"version": 2`, "version is 2"},
		{"secret_seal_keys", "seal_key", "unknown field"},
		{"11", "", "not 64 hexadecimal digits"},
		{"33", "44", "different members"},
		{"}", "}}", "after top-level value"},
		{strings.Repeat("3", 64), strings.Repeat("0", 64), "no entry_secret"},
		{`"04`, `null, "04`, "null or zero"},
		{`"11`, `null, "11`, "null or zero"},
	})
}

func TestGeneratorsUseOnlyTheirReader(t *testing.T) {
	for index, generate := range []func(io.Reader) (*Keyring, error){GenerateSigningKeyring, GenerateMemberKeyring, GenerateGroupKeyring} {
		generateText := func(seed byte) string {
			keyring, err := generate(rand.NewChaCha8([32]byte{seed}))
			testutil.RequireSuccess(t, err)
			path := testutil.WriteTemporaryFile(t, "")
			testutil.RequireSuccess(t, keyring.Save(path))
			return testutil.ReadFile(t, path)
		}
		if text := generateText(1); text != generateText(1) || text == generateText(2) {
			t.Errorf("generator %d is not a function of its seed", index)
		}
		if _, err := generate(bytes.NewReader(make([]byte, 31))); err == nil {
			t.Errorf("generator %d accepted 31 random bytes", index)
		}
	}
}

func checkSettings[T any](t *testing.T, path string, load func(string) (*T, error), expected *T) {
	t.Helper()
	savedPath := testutil.WriteTemporaryFile(t, "")
	testutil.RequireSuccess(t, SaveSettings(savedPath, expected))
	for _, path := range []string{path, testutil.WriteTemporaryFile(t, "\ufeff"+strings.ReplaceAll(testutil.ReadFile(t, savedPath), "\n", "\r\n\r\n"))} {
		if actual, err := load(path); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: settings are %+v, error %v; expected %+v", path, actual, err, expected)
		}
	}
}

func TestServerSettings(t *testing.T) {
	directory, err := filepath.Abs("testdata")
	testutil.RequireSuccess(t, err)
	checkSettings(t, "testdata/server.toml", LoadServerSettings, &ServerSettings{
		Genesis: directory + "/genesis.json", KeyFiles: []string{directory + "/north-1.key", "/etc/meridian/group.key"},
		DataDirectory: directory + "/data", ListenAddress: ":7000", AdminAddress: "127.0.0.1:7001",
		BootstrapAddresses: []string{"north-2.example:7000"}, LogLevel: "warn",
	})
	checkSettings(t, testutil.WriteTemporaryFile(t, "genesis='/g'\nkey_files=['/k']\nlisten_address=':1'"), LoadServerSettings,
		&ServerSettings{Genesis: "/g", KeyFiles: []string{"/k"}, ListenAddress: ":1", LogLevel: "info"})
	checkInvalidEdits(t, "testdata/server.toml", LoadServerSettings, []invalidEdit{
		{"data_dir", "datadir", `line 3: unknown key "datadir"`},
		{`"data"`, "data", "line 3, column"},
		{"key_files", "#", "key_files is required"},
		{`":7000"`, `"7000"`, `listen_address has value "7000"`},
		{"127.0.0.1", "", "must be a loopback address"},
		{"warn", "verbose", `log_level is "verbose"`},
	})
}

func TestMemberSettings(t *testing.T) {
	directory, err := filepath.Abs("testdata")
	testutil.RequireSuccess(t, err)
	checkSettings(t, "testdata/member.toml", LoadMemberSettings, &MemberSettings{
		Genesis: directory + "/genesis.json", KeyFile: directory + "/member.key", DataDirectory: directory + "/data",
		APITokenFile: directory + "/api.token", APIAddress: "192.0.2.1:7400", AllowRemoteAPI: true, Checkpoint: directory + "/checkpoint.json",
		RetainBlocks: new(uint64(86400)), MaxQueuedEntries: 500, BootstrapAddresses: []string{"north-2.example:7000"}, LogLevel: "warn",
	})
	checkInvalidEdits(t, "testdata/member.toml", LoadMemberSettings, []invalidEdit{
		{"allow_remote_api", "#", "not a loopback address"},
		{"api_token_file", "#", "api_token_file is required"},
		{"500", "-1", "max_queued_entries is -1"},
		{"86400", "-1", "-1"},
		{":7000", "", "bootstrap_addresses"},
	})
}

func FuzzFiles(f *testing.F) {
	for _, name := range []string{"keyring.json", "server.toml", "member.toml"} {
		f.Add(testutil.ReadFile(f, filepath.Join("testdata", name)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		path := testutil.WriteTemporaryFile(t, text)
		if settings, err := LoadServerSettings(path); err == nil && !filepath.IsAbs(settings.KeyFiles[0]) {
			t.Errorf("key file %q is not absolute", settings.KeyFiles[0])
		}
		if settings, err := LoadMemberSettings(path); err == nil && !filepath.IsAbs(settings.DataDirectory) {
			t.Errorf("data directory %q is not absolute", settings.DataDirectory)
		}
		if keyring, err := LoadKeyring(path); err == nil {
			testutil.RequireSuccess(t, keyring.Save(path))
			if reloaded, err := LoadKeyring(path); !reflect.DeepEqual(reloaded, keyring) {
				t.Errorf("keyring does not round-trip: %v", err)
			}
		}
	})
}

func TestFanoutIsPacedByDefaultExceptOnLoopback(t *testing.T) {
	testutil.RequireEqual(t, "default", (&ServerSettings{ListenAddress: ":7000"}).GetFanoutRate(), 125e6)
	testutil.RequireEqual(t, "loopback", (&ServerSettings{ListenAddress: "127.0.0.1:7000"}).GetFanoutRate(), 0)
	testutil.RequireEqual(t, "setting", (&ServerSettings{ListenAddress: "127.0.0.1:7000", FanoutMbitPerSecond: 8}).GetFanoutRate(), 1e6)
}

func TestReadToken(t *testing.T) {
	path := testutil.WriteTemporaryFile(t, "\ufeffsecret\r\n")
	if token, err := ReadToken(path); token != "secret" || err != nil {
		t.Errorf("token is %q with error %v", token, err)
	}
	checkInvalidEdits(t, path, ReadToken, []invalidEdit{{"secret", "", "nonempty"}, {"secret", "two words", "without spaces"}})
	testutil.RequireSuccess(t, os.Chmod(path, 0o644))
	if _, err := ReadToken(path); err == nil || !strings.Contains(err.Error(), "every user") {
		t.Errorf("error for mode 0644 is %v", err)
	}
}
