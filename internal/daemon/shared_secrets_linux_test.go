package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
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
