package daemon

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api"
)

// loadTokens returns the permissions of each configured API token. An unusable file keeps its previous token, and
// does not prevent the replacement of the others. The other parameters are those of a loadFunc.
func loadTokens(settings *config.MemberSettings, previous map[string]api.Permission, isConsumed func(string) bool) (map[string]api.Permission, error) {
	tokens, previousTokens := map[string]api.Permission{}, map[api.Permission]string{}
	var readErr error
	for token, permission := range previous {
		previousTokens[permission] = token
	}
	for _, setting := range []struct {
		name, path string
		permission api.Permission
	}{
		{"api_token_file", settings.APITokenFile, api.PermissionAll},
		{"api_read_token_file", settings.APIReadTokenFile, api.PermissionRead},
		{"api_post_token_file", settings.APIPostTokenFile, api.PermissionPost},
		{"api_metrics_token_file", settings.APIMetricsTokenFile, api.PermissionMetrics},
	} {
		if setting.path == "" {
			continue
		}
		token := previousTokens[setting.permission]
		if !isConsumed(setting.path) {
			switch stored, err := config.ReadToken(setting.path); {
			case err == nil:
				token = stored
			case token == "":
				return nil, fmt.Errorf("%s: %w", setting.name, err)
			default:
				readErr = errors.Join(readErr, fmt.Errorf("%s: %w", setting.name, err))
			}
		}
		if tokens[token] != 0 {
			return nil, fmt.Errorf("%s: %s has the same token as another token file, and would grant its permissions too", setting.name, setting.path)
		}
		tokens[token] = setting.permission
	}
	if readErr != nil {
		return tokens, partialLoadError{readErr}
	}
	return tokens, nil
}

// loadCertificate returns nil if the API is unencrypted. The other parameters are those of a loadFunc.
func loadCertificate(settings *config.MemberSettings, previous *tls.Certificate, isConsumed func(string) bool) (*tls.Certificate, error) {
	if settings.APITLSKeyFile == "" {
		return nil, nil
	}
	if err := config.CheckSecretFile(settings.APITLSKeyFile); err != nil && !isConsumed(settings.APITLSKeyFile) {
		return nil, fmt.Errorf("api_tls_key_file: %w", err)
	}
	readPEM := func(path string) ([]byte, error) {
		if isConsumed(path) {
			return encodeCertificate(previous)
		}
		return os.ReadFile(path)
	}
	certificatePEM, certificateErr := readPEM(settings.APITLSCertificateFile)
	keyPEM, keyErr := readPEM(settings.APITLSKeyFile)
	certificate, pairErr := tls.X509KeyPair(certificatePEM, keyPEM)
	if err := cmp.Or(certificateErr, keyErr, pairErr); err != nil {
		return nil, fmt.Errorf("api_tls_certificate_file and api_tls_key_file: %w", err)
	}
	return &certificate, nil
}

func encodeCertificate(certificate *tls.Certificate) ([]byte, error) {
	if certificate == nil {
		return nil, nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, der := range certificate.Certificate {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return encoded, err
}
