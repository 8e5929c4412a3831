package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/console"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/internal/version"
)

const (
	// openRetryInterval is the delay after a failure to open the outbox.
	openRetryInterval = time.Second
	// A killed process keeps its socket until its writes have ended, and no lock shows that process
	// if data_dir has been replaced.
	listenTimeout, listenRetryInterval = 10 * time.Second, time.Millisecond
	// waitWarningDelay is the time after which a wait for a process of an earlier run is logged.
	waitWarningDelay = 2 * time.Second
	// alarmShaping is the kind of the alarm for a result of transport.CheckShaping.
	alarmShaping = "shaping"
)

// listenOnAPIAddress retries while api_address is in use, until timeout has passed or ctx ends.
func (s *memberSetup) listenOnAPIAddress(ctx context.Context, timeout time.Duration) (net.Listener, error) {
	defer time.AfterFunc(waitWarningDelay, func() {
		s.options.Logger.Warn("api_address is in use; the node waits for its release", "api_address", s.settings.APIAddress, "timeout", timeout.String())
	}).Stop()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ; time.Sleep(listenRetryInterval) {
		listener, err := net.Listen("tcp", s.settings.APIAddress)
		if err == nil {
			return listener, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || ctx.Err() != nil {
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
	apiOptions := s.buildAPIOptions(m)
	apiOptions.Directory, apiOptions.AllowRemoteWebhooks = m.GetDirectory(), s.settings.AllowRemoteWebhooks
	if apiOptions.Subscriptions = m.Subscriptions(); m.Machines() != nil {
		apiOptions.Machines = m.Machines()
		m.startLoop(m.Machines().RunHeartbeat)
	}
	service := api.New(apiOptions)
	options.Logger.Info("member started", "api_address", listener.Addr().String(), "ledger_id", options.Genesis.LedgerID(),
		"trusted_height", options.Genesis.GetTrustedHeight(), "version", version.Get())
	m.startLoop(m.openPrivateStores)
	m.startLoop(service.RunWebhooks)
	m.tasks.Go(func() error { return httpserver.Serve(m.ctx, listener, service.GetServerOptions()) })
	m.tasks.Go(func() error {
		return runTicks(m.ctx, nil, func() (time.Duration, error) {
			m.ReportFailure(alarmSecretFile, secrets.checkFiles())
			// Open connections keep their buffers, so only a restart ends this alarm.
			if err := transport.CheckShaping(); err != nil {
				m.ReportFailure(alarmShaping, err)
			}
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
		if !waitForRetry(ctx) {
			return
		}
	}
	for isRunning := m.Machines() != nil; isRunning; isRunning = waitForRetry(ctx) {
		m.ReportFailure(member.AlarmReplication, m.Machines().Run(ctx))
	}
}

// waitForRetry returns false if ctx ends within openRetryInterval.
func waitForRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(openRetryInterval):
		return true
	}
}
