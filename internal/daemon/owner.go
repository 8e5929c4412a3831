package daemon

import (
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/ownership"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

func newOwner(role datadir.Role, genesis *ledger.Genesis, keyring *config.Keyring) datadir.Owner {
	owner := datadir.Owner{Genesis: genesis, Role: role}
	for _, key := range keyring.SigningKeys {
		owner.Keys = append(owner.Keys, ledger.GetPublicKey(key))
	}
	return owner
}

func newMemberOwner(options MemberOptions) datadir.Owner {
	owner := newOwner(datadir.RoleMember, options.Genesis, options.Keyring)
	owner.CheckContents = (&ownership.Checker{Genesis: options.Genesis, Keyring: options.Keyring}).CheckContents
	return owner
}

// openMemberDirectory opens the data directory unless it belongs to another node.
func openMemberDirectory(options MemberOptions) (vfs.FS, error) {
	directory, err := datadir.Open(options.DataDirectory, newMemberOwner(options))
	if err == nil && options.WrapDirectory != nil {
		directory = options.WrapDirectory(directory)
	}
	return directory, err
}
