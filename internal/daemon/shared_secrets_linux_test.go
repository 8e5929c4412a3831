package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/config"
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
