package daemon

import (
	"cmp"
	"context"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/upgrade"
	"meridian.example/meridian/ledger"
)

// PrivateCommandName is the subcommand of "member" that must call RunPrivateProcess.
const PrivateCommandName = "private-process"

// memberSetup is what each process of a member with an API needs to start.
type memberSetup struct {
	settings *config.MemberSettings
	options  MemberOptions
	// trustedCheckpoint is nil, or has been applied to options.Genesis.
	trustedCheckpoint *ledger.Checkpoint
	secrets           *memberSecrets
}

func newMemberSetup(settings *config.MemberSettings) *memberSetup {
	s := &memberSetup{settings: settings, options: MemberOptions{
		DataDirectory: settings.DataDirectory, MaxQueuedEntries: settings.MaxQueuedEntries, BootstrapAddresses: settings.BootstrapAddresses,
		OrderRecordsWithoutKey: settings.OrderRecordsWithoutKey, ForkFreeHeight: settings.ForkFreeHeight,
	}}
	s.options.setRetention(settings)
	s.options.setMachines(settings)
	return s
}

func (s *memberSetup) loadFiles() (err error) {
	settings, options := s.settings, &s.options
	options.Genesis, s.trustedCheckpoint, err = config.LoadGenesisAndCheckpoint(settings.Genesis, cmp.Or(settings.TrustedCheckpoint, settings.Checkpoint))
	if err != nil {
		return err
	}
	options.Keyring, err = config.LoadKeyring(settings.KeyFile)
	if err == nil && settings.Checkpoint != "" {
		options.Checkpoint, err = config.LoadCheckpoint(settings.Checkpoint)
	}
	if err == nil {
		s.secrets, err = watchMemberSecrets(settings, options.Keyring)
	}
	return err
}

// RunMember runs a member and its HTTP API until ctx ends or it fails. On Linux the private half is a
// child process. The process must exit afterwards.
func RunMember(ctx context.Context, settings *config.MemberSettings) error {
	if err := upgrade.CheckDataDirectory(settings.DataDirectory); err != nil {
		return err
	}
	TuneMemberProcess()
	s := newMemberSetup(settings)
	if err := s.loadFiles(); err != nil {
		return err
	}
	return s.runMember(ctx, closeInFixedTime, func() (*Member, error) {
		m, err := s.startProcesses()
		if err == nil {
			m.tasks.Go(func() error { return m.watchUpgrade(s.options) })
		}
		return m, err
	})
}

// runMember completes s, calls start, and passes the member's Close to stop when ctx ends or it fails.
func (s *memberSetup) runMember(ctx context.Context, stop func(closeMember func() error) error, start func() (*Member, error)) error {
	logger, stopLogger, err := startLogger(s.settings.LogLevel)
	if err != nil {
		return err
	}
	defer stopLogger()
	s.options.Logger = logger
	if err := disableCoreDumps(); err != nil {
		return err
	}
	m, err := start()
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-m.Done():
	}
	// A supervisor acts on the exit code, so only the failure that has stopped the member sets it.
	failure := context.Cause(m.ctx)
	if err := stop(m.Close); err != nil {
		logger.Warn("member stopped without closing its files cleanly", "error", err)
	}
	return failure
}
