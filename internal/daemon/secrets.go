package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api"
)

// alarmSecretFile means that a member's replaced token, TLS or key file is not in effect.
const alarmSecretFile = "secret_file"

// memberSecrets follows the secret files of a member.
type memberSecrets struct {
	tokens *watchedFiles[map[string]api.Permission]
	// The value of certificate is nil if the API is unencrypted.
	certificate *watchedFiles[*tls.Certificate]
	checkKeys   func() error
}

// newMemberSecrets reads no file.
func newMemberSecrets(settings *config.MemberSettings, keyring *config.Keyring) *memberSecrets {
	tokens := watchFiles(func(previous map[string]api.Permission, isConsumed func(string) bool) (map[string]api.Permission, error) {
		return loadTokens(settings, previous, isConsumed)
	}, settings.APITokenFile, settings.APIReadTokenFile, settings.APIPostTokenFile, settings.APIMetricsTokenFile)
	certificate := watchFiles(func(previous *tls.Certificate, isConsumed func(string) bool) (*tls.Certificate, error) {
		return loadCertificate(settings, previous, isConsumed)
	}, settings.APITLSCertificateFile, settings.APITLSKeyFile)
	return &memberSecrets{tokens, certificate, watchKeyFiles(keyring, settings.KeyFile)}
}

// watchMemberSecrets fails unless the token and TLS files are valid.
func watchMemberSecrets(settings *config.MemberSettings, keyring *config.Keyring) (*memberSecrets, error) {
	s := newMemberSecrets(settings, keyring)
	return s, s.reloadFiles()
}

func (s *memberSecrets) reloadFiles() error {
	_, tokenErr := s.tokens.getValue()
	_, tlsErr := s.certificate.getValue()
	return errors.Join(tokenErr, tlsErr)
}

func (s *memberSecrets) getTokens() map[string]api.Permission {
	tokens, _ := s.tokens.getValue() // checkFiles reports the error.
	return tokens
}

// getTLSConfig returns nil if the API is unencrypted.
func (s *memberSecrets) getTLSConfig() *tls.Config {
	if certificate, _ := s.certificate.getValue(); certificate == nil {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, _ := s.certificate.getValue() // checkFiles reports the error.
		return certificate, nil
	}}
}

// checkFiles returns why a replaced file is not in effect, or nil.
func (s *memberSecrets) checkFiles() error {
	err := s.reloadFiles()
	if err != nil {
		err = fmt.Errorf("the previous secret stays in effect: %w", err)
	}
	return errors.Join(err, s.checkKeys())
}

// watchKeyFiles returns a function that fails if the files are unreadable, or hold a key that
// loaded lacks. A node reads its keys only at its start, because they identify its data directory.
func watchKeyFiles(loaded *config.Keyring, paths ...string) (checkKeys func() error) {
	if slices.ContainsFunc(paths, func(path string) bool { return readFileVersion(path).isStream() }) {
		return func() error { return nil } // A second read would fail or block.
	}
	files := watchFiles(func(previous *config.Keyring, isConsumed func(string) bool) (*config.Keyring, error) {
		if slices.ContainsFunc(paths, isConsumed) {
			return previous, nil // getValue reports the new stream.
		}
		return config.LoadKeyring(paths...)
	}, paths...)
	return func() error {
		stored, err := files.getValue()
		if err != nil {
			return fmt.Errorf("the keys from the start stay in effect, and a restart would fail: %w", err)
		}
		if !loaded.HasKeysOf(stored) {
			return fmt.Errorf("%s has a new key, which takes effect only when this node restarts", strings.Join(paths, " or "))
		}
		return nil
	}
}

// logReplacedKeys warns whenever a server's key files begin to differ from loaded, until ctx ends.
func logReplacedKeys(ctx context.Context, loaded *config.Keyring, paths []string, logger *slog.Logger) error {
	checkKeys, loggedText := watchKeyFiles(loaded, paths...), ""
	return runTicks(ctx, nil, func() (time.Duration, error) {
		err := checkKeys()
		if err != nil && err.Error() != loggedText {
			logger.Warn("a replaced key file is not in effect", "error", err)
		}
		loggedText = fmt.Sprint(err)
		return keyCheckInterval, nil
	})
}
