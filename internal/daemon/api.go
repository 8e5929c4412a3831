package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/version"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/console"
)

// openRetryInterval is the delay after a failure to open the outbox or the inbox.
const openRetryInterval = time.Second

func loadMemberOptions(settings *config.MemberSettings) (options MemberOptions, err error) {
	options = MemberOptions{
		DataDirectory: settings.DataDirectory, MaxQueuedEntries: settings.MaxQueuedEntries, BootstrapAddresses: settings.BootstrapAddresses,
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

// RunMember runs a member and its HTTP API until ctx ends or it fails.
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
	tokens, tokenErr := loadTokens(settings)
	tlsConfig, tlsErr := loadTLSConfig(settings)
	if err := errors.Join(tokenErr, tlsErr, disableCoreDumps()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.APIAddress)
	if err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	defer listener.Close()
	// Nothing is pruned until the inbox is open.
	var openedService atomic.Pointer[api.Service]
	options.GetInboxHeight = func() uint64 {
		if service := openedService.Load(); service != nil {
			return service.GetInboxHeight()
		}
		return 0
	}
	m, err := startPublicHalf(options)
	if err != nil {
		return err
	}
	service := api.New(api.Options{
		Node: m, Genesis: options.Genesis, Keyring: options.Keyring,
		Tokens: tokens, TLS: tlsConfig, AllowRemote: settings.AllowRemoteAPI, Logger: logger, Console: console.NewHandler(),
	})
	// Connections wait in the listener's backlog during the first attempt.
	openErr := m.openPrivateFiles(service)
	m.tasks.Go(func() error {
		if !m.retryOpen(service, openErr, options.Logger) {
			return nil
		}
		openedService.Store(service)
		options.Logger.Info("member started", "api_address", listener.Addr().String(), "ledger_id", options.Genesis.LedgerID(),
			"trusted_height", options.Genesis.GetTrustedHeight(), "version", version.Get())
		return service.Run(m.ctx)
	})
	m.tasks.Go(func() error { return httpserver.Serve(m.ctx, listener, service.GetServerOptions()) })
	select {
	case <-ctx.Done():
	case <-m.Done():
	}
	return m.Close()
}

func (m *Member) openPrivateFiles(service *api.Service) error {
	if err := m.startPrivateHalf(); err != nil {
		return err
	}
	inboxDirectory, err := m.directory.Sub("inbox")
	if err != nil {
		return err
	}
	return service.OpenInbox(inboxDirectory)
}

// retryOpen repeats openPrivateFiles, whose first result is err, and returns false if the
// member stops first. An exit would show that the member has written or received records.
func (m *Member) retryOpen(service *api.Service, err error, logger *slog.Logger) bool {
	if err != nil {
		logger.Error("the outbox or the inbox cannot be opened; the node retries and sends cover traffic", "error", err)
	}
	for ; err != nil; err = m.openPrivateFiles(service) {
		service.ReportFailure(err)
		select {
		case <-m.Done():
			return false
		case <-time.After(openRetryInterval):
		}
	}
	return true
}
