package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

func TestSuccessorKeepsTheLatestValidCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tls.pem")
	settings, shared := &config.MemberSettings{APITLSKeyFile: path, APITLSCertificateFile: path}, new(sharedSecrets)
	writeCertificate := func(serialNumber int64) {
		publicKey, key, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
		der := must.Get(x509.CreateCertificate(rand.Reader, template, template, publicKey, key))
		must.Succeed(vfs.WriteFileAtomically(path, must.Get(encodeCertificate(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})), 0o600))
	}
	checkSuccessor := func(expected int64) *memberSecrets {
		secrets := newMemberSecrets(settings, nil)
		must.Succeed(secrets.shareSecrets(shared))
		testutil.RequireEqual(t, "serial number", must.Get(secrets.getTLSConfig().GetCertificate(nil)).Leaf.SerialNumber.Int64(), expected)
		return secrets
	}
	writeCertificate(1)
	must.Succeed(must.Get(watchMemberSecrets(settings, nil)).shareSecrets(shared))
	checkSuccessor(1)
	writeCertificate(2)
	checkSuccessor(2)
	must.Succeed(os.Remove(path))
	testutil.RequireErrorContains(t, checkSuccessor(2).checkFiles(), "the previous secret stays in effect")
}

func TestCertificateIsRenewedWhileItsKeyIsOnAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	testutil.RequireSuccess(t, err)
	defer reader.Close()
	path := filepath.Join(t.TempDir(), "tls.crt")
	settings := &config.MemberSettings{APITLSKeyFile: fmt.Sprint("/dev/fd/", reader.Fd()), APITLSCertificateFile: path}
	publicKey, key, _ := ed25519.GenerateKey(nil)
	must.Succeed(pem.Encode(writer, &pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}))
	must.Succeed(writer.Close())
	secrets := newMemberSecrets(settings, nil)
	for _, serialNumber := range []int64{1, 2} {
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
		der := must.Get(x509.CreateCertificate(rand.Reader, template, template, publicKey, key))
		must.Succeed(vfs.WriteFileAtomically(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		testutil.RequireSuccess(t, secrets.reloadFiles())
		testutil.RequireEqual(t, "serial number", must.Get(secrets.getTLSConfig().GetCertificate(nil)).Leaf.SerialNumber.Int64(), serialNumber)
	}
	must.Succeed(errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	for range 2 {
		testutil.RequireErrorContains(t, secrets.reloadFiles(), "read only when the node starts")
	}
}

func TestTokenIsReplacedWhileAnotherTokenFileIsUnusable(t *testing.T) {
	for name, c := range map[string]struct {
		startsAsPipe  bool
		createFile    func(path string) error
		expectedError string
	}{
		"recreated pipe":      {true, func(path string) error { return syscall.Mkfifo(path, 0o600) }, "read only when the node starts"},
		"pipe after a file":   {false, func(path string) error { return syscall.Mkfifo(path, 0o600) }, "read only when the node starts"},
		"removed file":        {false, func(string) error { return nil }, "api_read_token_file"},
		"world-readable file": {false, func(path string) error { return vfs.WriteFileAtomically(path, []byte("exposed"), 0o644) }, "api_read_token_file"},
	} {
		t.Run(name, func(t *testing.T) {
			directory, shared := t.TempDir(), new(sharedSecrets)
			settings := &config.MemberSettings{APITokenFile: filepath.Join(directory, "full"), APIReadTokenFile: filepath.Join(directory, "read")}
			writeToken := func(path, token string) { must.Succeed(vfs.WriteFileAtomically(path, []byte(token), 0o600)) }
			writeToken(settings.APITokenFile, "first")
			if c.startsAsPipe {
				must.Succeed(syscall.Mkfifo(settings.APIReadTokenFile, 0o600))
				go func() { must.Succeed(os.WriteFile(settings.APIReadTokenFile, []byte("read"), 0o600)) }()
			} else {
				writeToken(settings.APIReadTokenFile, "read")
			}
			secrets := must.Get(watchMemberSecrets(settings, nil))
			must.Succeed(secrets.shareSecrets(shared))
			expectTokens := func(fullToken, readToken string) {
				t.Helper()
				if actual := secrets.getTokens(); !maps.Equal(actual, map[string]api.Permission{fullToken: api.PermissionAll, readToken: api.PermissionRead}) {
					t.Fatalf("tokens are %v, expected %q and %q", actual, fullToken, readToken)
				}
			}
			// The rename keeps the inode number in use.
			must.Succeed(errors.Join(os.Rename(settings.APIReadTokenFile, filepath.Join(directory, "previous")), c.createFile(settings.APIReadTokenFile)))
			for _, token := range []string{"second", "third"} {
				writeToken(settings.APITokenFile, token)
				expectTokens(token, "read")
				testutil.RequireErrorContains(t, secrets.reloadFiles(), c.expectedError)
				secrets = newMemberSecrets(settings, nil)
				must.Succeed(secrets.shareSecrets(shared))
				testutil.RequireErrorContains(t, secrets.reloadFiles(), c.expectedError)
				expectTokens(token, "read")
			}
			writeToken(settings.APIReadTokenFile, "repaired")
			expectTokens("third", "repaired")
			testutil.RequireSuccess(t, secrets.reloadFiles())
		})
	}
}
