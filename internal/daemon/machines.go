package daemon

import (
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/transport"
)

func (o *MemberOptions) setMachines(settings *config.MemberSettings) {
	if len(settings.Machines) > 0 {
		o.Machines = &member.MachineOptions{Addresses: settings.Machines, Index: *settings.MachineIndex, IsLinkPrivate: settings.PrivateMachineLink, Queues: new(machines.Queues)}
	}
}

// setQueues makes the link use memory that two processes share.
func (o *MemberOptions) setQueues(queues *machines.Queues) {
	if o.Machines != nil {
		o.Machines.Queues = queues
	}
}

// openMachineLink returns nil for a member on one machine. Only machines with the same newest entry secret
// hear each other, so each can read the entries of all.
func (m *Member) openMachineLink(options *MemberOptions) (*transport.MachineLink, error) {
	if options.Machines == nil {
		return nil, nil
	}
	return transport.OpenMachineLink(transport.MachineLinkOptions{
		Addresses: options.Machines.Addresses, Index: options.Machines.Index, IsPrivate: options.Machines.IsLinkPrivate, Queues: options.Machines.Queues,
		Secret: options.Keyring.EntrySecret, Context: options.Genesis.LedgerID(), UpdateFlags: m.NewFlagUpdater(),
	})
}
