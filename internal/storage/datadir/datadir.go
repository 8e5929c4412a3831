// Package datadir binds a data directory and each of its subdirectories to one node of one
// ledger. Two keys belong to one node if a key file holds both, or if the chain gives them
// the same name.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Names in a data directory.
const (
	LedgerName    = "ledger"
	ConsensusName = "consensus"
	OutboxName    = "outbox"
	InboxName     = "inbox"
	SentName      = "sent"
	// ColdName is the default directory of a replica's cold archive.
	ColdName = "cold"
	// SubscriptionsName is the file with a member's subscriptions and their cursors.
	SubscriptionsName = "subscriptions-v1"
	// ProtocolPrefix and a version name the empty file of a node that has switched to that protocol.
	ProtocolPrefix = "protocol-"
	// FenceName is the file of a replica that has certified a succession.
	FenceName = "succession-v1.json"
	// StagingName is the subdirectory that holds a backup or a restore until it is complete.
	StagingName = "incomplete"
	// ManifestName lists the private files of a backup. It is void once a node uses the directory.
	ManifestName = "manifest-v1.json"
	// PartInfix is in the names of the parts into which a backup splits a large file.
	PartInfix = ".part-v1-"
)

// Role is the kind of node that owns a directory.
type Role string

// Stand-alone workers have no directory, and so no role.
const (
	RoleMember  Role = "member"
	RoleReplica Role = "replica"
)

var (
	// ErrWrongOwner reports a directory of another node or ledger. A retry cannot succeed.
	ErrWrongOwner = errors.New("the directory belongs to another node")
	// ErrUnknownOwner reports keys that the stored chain does not relate to the directory's.
	// A member's retry is decided once it has fetched the change that names its key.
	ErrUnknownOwner = errors.New("the directory was written with another key, and its blocks do not show that both keys belong to one node")
)

// Owner is the node that opens a directory.
type Owner struct {
	Genesis *ledger.Genesis
	Role    Role
	// Keys are the public signing keys of the key file, newest last.
	Keys []ledger.PublicKey
	// CheckContents, if not nil, returns an error if the named private subdirectory, which
	// has files but no marker, shows another owner. Both arguments are read-only.
	CheckContents func(name string, directory vfs.FS, blocks *store.Store) error
}

type boundDirectory struct {
	vfs.FS
	path  string
	owner Owner
	// mutex serializes Sub and guards isBound.
	mutex sync.Mutex
	// isBound means that the root is known to be the owner's, and has its markers.
	isBound bool
}

// Open is vfs.OpenDirectory for the directory of owner. Sub of the result checks and binds
// the subdirectory.
//
// For a member, Open and Sub(LedgerName) depend only on markers and public data. If those
// leave the owner open, the other Sub calls decide, so that cover traffic starts whatever
// the outbox and the inbox hold.
func Open(path string, owner Owner) (vfs.FS, error) {
	root, err := vfs.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	d := &boundDirectory{FS: root, path: path, owner: owner}
	switch {
	case d.hasEntry(StagingName):
		err = fmt.Errorf("it has the subdirectory %q of an interrupted restore: repeat that command", StagingName)
	case owner.Role == RoleReplica:
		err = d.openReplica()
	default:
		err = d.openMember()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data_dir %s: %w", path, err), root.Close())
	}
	return d, nil
}

// Attach is vfs.AttachDirectory for a directory that another process of a member has opened with Open.
func Attach(path, lockIdentity string, owner Owner) (vfs.FS, error) {
	root, err := vfs.AttachDirectory(path, lockIdentity)
	if err != nil {
		return nil, err
	}
	return &boundDirectory{FS: root, path: path, owner: owner}, nil
}

func (d *boundDirectory) hasEntry(name string) bool {
	_, err := os.Lstat(filepath.Join(d.path, name))
	return err == nil
}

func (d *boundDirectory) hasPrivateDirectories() bool {
	return slices.ContainsFunc([]string{OutboxName, InboxName, SentName}, d.hasEntry)
}

func (d *boundDirectory) openReplica() error {
	if d.hasPrivateDirectories() {
		return d.owner.newRoleError(RoleMember)
	}
	// Without votes there are only public blocks, as in a backup from before a key rotation.
	if err := d.checkMarkers(d.FS); errors.Is(err, ErrUnknownOwner) && d.hasEntry(ConsensusName) {
		return fmt.Errorf("%w: correct data_dir, or, if it is an old disk of this replica, delete its file %q", err, ConsensusName)
	} else if ignoreUnknownOwner(err) != nil {
		return err
	}
	return d.bindRoot()
}

func (d *boundDirectory) openMember() error {
	if d.hasEntry(ConsensusName) {
		return d.owner.newRoleError(RoleReplica)
	}
	return ignoreUnknownOwner(d.checkMarkers(d.FS))
}

func ignoreUnknownOwner(err error) error {
	if errors.Is(err, ErrUnknownOwner) {
		return nil
	}
	return err
}

// Sub implements vfs.FS.
func (d *boundDirectory) Sub(name string) (vfs.FS, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if name != LedgerName && !d.isBound {
		if err := d.bindMemberRoot(); err != nil {
			return nil, fmt.Errorf("data_dir %s: %w", d.path, err)
		}
	}
	directory, err := d.FS.Sub(name)
	if err != nil {
		return nil, err
	}
	if err = d.checkMarkers(directory); name == LedgerName {
		err = ignoreUnknownOwner(err)
	} else if err == nil {
		err = d.owner.writeMarkers(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(d.path, name), err)
	}
	return directory, nil
}

// bindMemberRoot checks the contents of all private subdirectories before any is
// opened, because only one of them may show the owner.
func (d *boundDirectory) bindMemberRoot() error {
	if err := d.checkMarkers(d.FS); err != nil {
		return err
	}
	if err := cmp.Or(d.checkContents(OutboxName), d.checkContents(InboxName), d.checkContents(SentName)); err != nil {
		return err
	}
	return d.bindRoot()
}

func (d *boundDirectory) checkContents(name string) error {
	directory, err := vfs.OpenReadOnly(filepath.Join(d.path, name))
	if err != nil {
		return nil //nolint:nilerr // Sub reports a subdirectory that cannot be opened.
	}
	names, _ := directory.List()
	if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, PartInfix) }) {
		return errors.New("it is a backup: create the data directory from it with `meridian store restore`")
	}
	if d.owner.CheckContents == nil || len(names) == 0 || slices.ContainsFunc(names, IsMarker) {
		return nil
	}
	blocks, err := d.openBlocks()
	if err != nil {
		return err
	}
	return d.owner.CheckContents(name, gate.WrapFS(directory), blocks)
}

// bindRoot writes the markers of the root and of the ledger copy, unless that has another owner.
func (d *boundDirectory) bindRoot() error {
	directory, err := d.FS.Sub(LedgerName)
	if err != nil {
		return err
	}
	if err := cmp.Or(ignoreUnknownOwner(d.checkMarkers(directory)), store.CheckLedger(directory, d.owner.Genesis)); err != nil {
		return fmt.Errorf("subdirectory %s: %w (`meridian store import` takes blocks from another node of the ledger)", LedgerName, err)
	}
	err = errors.Join(d.owner.writeMarkers(d.FS), d.owner.writeMarkers(directory))
	if err == nil && !d.hasEntry(releaseMarkerName) {
		err = vfs.WriteFile(d.FS, releaseMarkerName, nil)
	}
	if err == nil && d.hasEntry(ManifestName) {
		err = d.Remove(ManifestName)
	}
	d.isBound = err == nil
	return err
}

func (d *boundDirectory) openBlocks() (*store.Store, error) {
	directory, err := d.FS.Sub(LedgerName)
	if err != nil {
		return nil, err
	}
	return store.OpenReadOnly(gate.WrapFS(directory), d.owner.Genesis)
}

// checkMarkers returns nil if directory has no marker or is the owner's.
func (d *boundDirectory) checkMarkers(directory vfs.FS) error {
	storedKeys, err := d.owner.readMarkers(directory)
	otherKeys := slices.DeleteFunc(slices.Clone(storedKeys), func(key ledger.PublicKey) bool { return slices.Contains(d.owner.Keys, key) })
	isRelated := len(otherKeys) < len(storedKeys)
	// A replica's name can change together with its key, so a common key decides.
	if len(otherKeys) == 0 || isRelated && d.owner.Role == RoleReplica {
		return err
	}
	blocks, err := d.openBlocks()
	if err != nil {
		return err
	}
	names := collectNodeNames(d.owner.Genesis, blocks.GetTransitions(blocks.Tip().Height))
	ownName := names.findName(d.owner.Keys)
	for _, key := range otherKeys {
		if names[key] == "" || ownName == "" {
			continue
		}
		if names[key] != ownName {
			return fmt.Errorf("%w: %s wrote it, but the key file is that of %s; correct data_dir or the key file", ErrWrongOwner, names[key], ownName)
		}
		isRelated = true
	}
	if !isRelated {
		return fmt.Errorf("%w (its owner is %s)", ErrUnknownOwner, cmp.Or(names.findName(otherKeys), otherKeys[0].String()))
	}
	return nil
}
