package daemon

import (
	"context"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/internal/upgrade"
	"meridian.example/meridian/ledger"
)

// deliveryDuration is the time that a server has to deliver the last block of its protocol. A node that misses it must probe.
const deliveryDuration = 1500 * time.Millisecond

// watchServerUpgrade is upgrade.Watch for a server.
func watchServerUpgrade(ctx context.Context, settings *config.ServerSettings, options server.Options, node *server.Server, host *transport.Host) error {
	err := upgrade.Watch(ctx, &upgrade.Node{
		DataDirectory: settings.DataDirectory, Keyring: options.Keyring, BootstrapAddresses: options.BootstrapAddresses, Logger: options.Logger,
		GetTip: func() ledger.Tip { return node.GetStatus().Tip }, CountVersionMismatches: host.CountVersionMismatches, SetStaged: node.SetUpgradeStaged,
	})
	if err != nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(deliveryDuration):
		}
	}
	return err
}

// watchUpgrade is upgrade.Watch for a member.
func (m *Member) watchUpgrade(options MemberOptions) error {
	return upgrade.Watch(m.ctx, &upgrade.Node{
		DataDirectory: options.DataDirectory, Keyring: options.Keyring, BootstrapAddresses: options.BootstrapAddresses, Logger: options.Logger,
		GetTip: m.GetVerifiedTip, CountVersionMismatches: m.host.CountVersionMismatches, SetStaged: m.SetUpgradeStaged, PauseForDials: m.host.PauseForDials,
		CanSendAttempts: m.CanSendAttempts,
	})
}
