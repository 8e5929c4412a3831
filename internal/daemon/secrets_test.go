package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

func TestReplacedSecretTakesEffectOrIsReported(t *testing.T) {
	directory, keyring := t.TempDir(), must.Get(config.GenerateMemberKeyring(rand.Reader))
	settings := &config.MemberSettings{
		KeyFile: filepath.Join(directory, "node.key"), APITokenFile: filepath.Join(directory, "token"),
		APITLSKeyFile: filepath.Join(directory, "tls.key"), APITLSCertificateFile: filepath.Join(directory, "tls.crt"),
	}
	writePEM := func(path, kind string, data []byte) {
		must.Succeed(vfs.WriteFileAtomically(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600))
	}
	replaceTLSKey := func(serialNumber int64) (replaceCertificate func()) {
		publicKey, key, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
		writePEM(settings.APITLSKeyFile, "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(key)))
		return func() {
			writePEM(settings.APITLSCertificateFile, "CERTIFICATE", must.Get(x509.CreateCertificate(rand.Reader, template, template, publicKey, key)))
		}
	}
	replaceTLSKey(1)()
	must.Succeed(os.WriteFile(settings.APITokenFile, []byte("token"), 0o600))
	must.Succeed(keyring.Save(settings.KeyFile))
	secrets := must.Get(watchMemberSecrets(settings, keyring))
	tlsConfig := secrets.getTLSConfig()
	getSerialNumber := func() int64 { return must.Get(tlsConfig.GetCertificate(nil)).Leaf.SerialNumber.Int64() }

	replaceCertificate := replaceTLSKey(2)
	testutil.RequireErrorContains(t, secrets.checkFiles(), "private key does not match")
	testutil.RequireEqual(t, "serial number with a mismatched key", getSerialNumber(), 1)
	replaceCertificate()
	testutil.RequireEqual(t, "serial number", getSerialNumber(), 2)
	testutil.RequireSuccess(t, secrets.checkFiles())

	must.Succeed(must.Get(config.GenerateMemberKeyring(rand.Reader)).Save(settings.KeyFile))
	testutil.RequireErrorContains(t, secrets.checkFiles(), "only when this node restarts")

	must.Succeed(os.Remove(settings.KeyFile))
	must.Succeed(syscall.Mkfifo(settings.KeyFile, 0o600))
	testutil.RequireErrorContains(t, secrets.checkFiles(), "is a new pipe")
}
