package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/console"
	"meridian.example/meridian/internal/version"
)

// openRetryInterval is the delay after a failure to open the outbox.
const openRetryInterval = time.Second

func loadMemberOptions(settings *config.MemberSettings) (options MemberOptions, err error) {
	options = MemberOptions{
		DataDirectory: settings.DataDirectory, MaxQueuedEntries: settings.MaxQueuedEntries, BootstrapAddresses: settings.BootstrapAddresses,
		OrderRecordsWithoutKey: settings.OrderRecordsWithoutKey,
	}
	options.setRetention(settings)
	options.Genesis, err = config.LoadTrustedGenesis(settings.Genesis, cmp.Or(settings.TrustedCheckpoint, settings.Checkpoint))
	if err != nil {
		return options, err
	}
	options.Keyring, err = config.LoadKeyring(settings.KeyFile)
	if err != nil {
		return options, err
	}
	if settings.Checkpoint != "" {
		options.Checkpoint, err = config.LoadCheckpoint(settings.Checkpoint)
	}
	return options, err
}

// RunMember runs a member and its HTTP API until ctx ends or it fails. The process must exit afterwards.
func RunMember(ctx context.Context, settings *config.MemberSettings) error {
	TuneMemberProcess()
	options, err := loadMemberOptions(settings)
	if err != nil {
		return err
	}
	logger, stopLogger, err := startLogger(settings.LogLevel)
	if err != nil {
		return err
	}
	defer stopLogger()
	options.Logger = logger
	secrets, err := watchMemberSecrets(settings, options.Keyring)
	if err := errors.Join(err, disableCoreDumps()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.APIAddress)
	if err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	defer listener.Close()
	m, err := startPublicHalf(options)
	if err != nil {
		return err
	}
	service := api.New(api.Options{
		Node: m, Genesis: options.Genesis, Keyring: options.Keyring,
		GetTokens: secrets.getTokens, TLS: secrets.getTLSConfig(), AllowRemote: settings.AllowRemoteAPI, Logger: logger, Console: console.NewHandler(),
	})
	logger.Info("member started", "api_address", listener.Addr().String(), "ledger_id", options.Genesis.LedgerID(),
		"trusted_height", options.Genesis.GetTrustedHeight(), "version", version.Get())
	m.startLoop(m.openPrivateStores)
	m.tasks.Go(func() error { return httpserver.Serve(m.ctx, listener, service.GetServerOptions()) })
	m.tasks.Go(func() error {
		return runTicks(m.ctx, nil, func() (time.Duration, error) {
			m.ReportFailure(alarmSecretFile, secrets.checkFiles())
			return keyCheckInterval, nil
		})
	})
	select {
	case <-ctx.Done():
	case <-m.Done():
	}
	// A supervisor acts on the exit code, so only the failure that has stopped the member sets it.
	failure := context.Cause(m.ctx)
	if err := closeInFixedTime(m.Close); err != nil {
		logger.Warn("member stopped without closing its files cleanly", "error", err)
	}
	return failure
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
