// Package proxytest runs the example configuration of nginx in front of a member's API.
package proxytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

// WriteCertificate writes basePath.crt and basePath.key for 127.0.0.1, and returns a pool with the certificate.
func WriteCertificate(t testing.TB, basePath string) *x509.CertPool {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) // Browsers refuse Ed25519.
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	testutil.RequireSuccess(t, os.WriteFile(basePath+".crt", certificate, 0o600))
	testutil.RequireSuccess(t, os.WriteFile(basePath+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return roots
}

// IsListening reports whether address accepts TCP connections.
func IsListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

// StartNginx proxies to upstreamURL with proxy.crt and proxy.key of directory. It skips t without nginx.
func StartNginx(t testing.TB, directory, upstreamURL string) (_ *devnet.Process, address string) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	address = must.Get(ports.ReserveAddress())
	settings := strings.NewReplacer("10.0.0.2:7443", address, "http://127.0.0.1:7400", upstreamURL, "/etc/meridian", directory).
		Replace(testutil.ReadFile(t, "../../deploy/nginx/member.conf"))
	if !strings.Contains(settings, "listen "+address) || !strings.Contains(settings, "proxy_pass "+upstreamURL) {
		t.Fatal("the addresses in the example configuration have changed")
	}
	for _, name := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		settings += name + "_temp_path temporary;\n"
	}
	path := testutil.WriteTemporaryFile(t, "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { access_log off;\n"+settings+"}")
	proxy := &devnet.Process{Name: "nginx", Command: []string{"nginx", "-p", directory, "-e", "stderr", "-c", path}, LogFile: filepath.Join(directory, "nginx.log")}
	testutil.RequireSuccess(t, proxy.Start())
	t.Cleanup(func() { testutil.RequireSuccess(t, proxy.Kill()) })
	testutil.RequireSuccess(t, devnet.Processes{proxy}.WaitUntil(t.Context(), func() bool { return IsListening(address) }))
	return proxy, address
}
