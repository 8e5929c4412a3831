package daemon

import (
	"crypto/tls"
	"fmt"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api"
)

// loadTokens returns the permissions of each configured API token.
func loadTokens(settings *config.MemberSettings) (map[string]api.Permission, error) {
	tokens := map[string]api.Permission{}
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
		token, err := config.ReadToken(setting.path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", setting.name, err)
		}
		if tokens[token] != 0 {
			return nil, fmt.Errorf("%s: %s has the same token as another token file, and would grant its permissions too", setting.name, setting.path)
		}
		tokens[token] = setting.permission
	}
	return tokens, nil
}

// loadCertificate returns nil if the API is unencrypted.
func loadCertificate(settings *config.MemberSettings) (*tls.Certificate, error) {
	if settings.APITLSKeyFile == "" {
		return nil, nil
	}
	if err := config.CheckSecretFile(settings.APITLSKeyFile); err != nil {
		return nil, fmt.Errorf("api_tls_key_file: %w", err)
	}
	certificate, err := tls.LoadX509KeyPair(settings.APITLSCertificateFile, settings.APITLSKeyFile)
	if err != nil {
		return nil, fmt.Errorf("api_tls_certificate_file and api_tls_key_file: %w", err)
	}
	return &certificate, nil
}
