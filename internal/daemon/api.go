package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/console"
	"meridian.example/meridian/internal/version"
)

const (
	// openRetryInterval is the delay after a failure to open the outbox.
	openRetryInterval = time.Second
	// An exiting process may close its socket after it has released its lock.
	listenTimeout, listenRetryInterval = 250 * time.Millisecond, time.Millisecond
)

func listenOnAPIAddress(settings *config.MemberSettings, timeout time.Duration) (net.Listener, error) {
	for startTime := time.Now(); ; time.Sleep(listenRetryInterval) {
		listener, err := net.Listen("tcp", settings.APIAddress)
		if err == nil {
			return listener, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(startTime) > timeout {
			return nil, fmt.Errorf("api_address: %w", err)
		}
	}
}

func (s *memberSetup) buildAPIOptions(node api.Node) api.Options {
	return api.Options{
		Node: node, Genesis: s.options.Genesis, Keyring: s.options.Keyring,
		GetTokens: s.secrets.getTokens, TLS: s.secrets.getTLSConfig(), AllowRemote: s.settings.AllowRemoteAPI, Logger: s.options.Logger, Console: console.NewHandler(),
	}
}

// startAPI serves the API of m, and opens its private stores in the background.
func (s *memberSetup) startAPI(m *Member, listener net.Listener) {
	options, secrets := &s.options, s.secrets
	service := api.New(s.buildAPIOptions(m))
	options.Logger.Info("member started", "api_address", listener.Addr().String(), "ledger_id", options.Genesis.LedgerID(),
		"trusted_height", options.Genesis.GetTrustedHeight(), "version", version.Get())
	m.startLoop(m.openPrivateStores)
	m.tasks.Go(func() error { return httpserver.Serve(m.ctx, listener, service.GetServerOptions()) })
	m.tasks.Go(func() error {
		return runTicks(m.ctx, nil, func() (time.Duration, error) {
			m.ReportFailure(alarmSecretFile, secrets.checkFiles())
			return keyCheckInterval, nil
		})
	})
}

// openPrivateStores retries until ctx ends, and each failure raises an alarm. An exit would
// show that the member has written or received records.
func (m *Member) openPrivateStores(ctx context.Context) {
	m.OpenArchives()
	err := m.OpenPrivateHalf()
	m.startLoop(m.RunArchiveLoops)
	for ; err != nil; err = m.OpenPrivateHalf() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(openRetryInterval):
		}
	}
}
