package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// A marker is an empty file named owner-VERSION-LEDGER-ROLE-KEY, one per public key of the
// owner. A power loss cannot tear a name, and the directory sync that makes any other file
// durable covers it.
const (
	markerPrefix  = "owner-"
	markerVersion = "v1"
	// releaseMarkerName is an empty file that makes the release with wire protocol meridian/2 refuse
	// a data directory, instead of taking its newer formats for damage.
	releaseMarkerName = markerPrefix + "requires-meridian3"
)

// IsMarker reports whether the named file states the owner of its directory.
func IsMarker(name string) bool { return strings.HasPrefix(name, markerPrefix) }

// FindRole returns the role of the node that wrote the data directory or backup at path, and
// whether a marker states it.
func FindRole(path string) (role Role, isMarked bool) {
	entries, _ := os.ReadDir(path)
	ledgerEntries, _ := os.ReadDir(filepath.Join(path, LedgerName))
	for _, entry := range append(entries, ledgerEntries...) {
		if fields := strings.Split(entry.Name(), "-"); IsMarker(entry.Name()) && len(fields) == 5 {
			return Role(fields[3]), true
		}
	}
	if (&boundDirectory{path: path}).hasPrivateDirectories() {
		return RoleMember, false
	}
	return RoleReplica, false
}

// HasReleaseMarker reports whether the third release, or a later one, wrote the data directory or backup at path.
func HasReleaseMarker(path string) bool {
	return (&boundDirectory{path: path}).hasEntry(releaseMarkerName)
}

func (o *Owner) formatMarker(key ledger.PublicKey) string {
	return fmt.Sprintf("%s%s-%.16s-%s-%s", markerPrefix, markerVersion, o.Genesis.LedgerID(), o.Role, key)
}

// readMarkers returns the keys that directory is bound to. It refuses a marker of another
// version, ledger or role.
func (o *Owner) readMarkers(directory vfs.FS) (keys []ledger.PublicKey, err error) {
	names, err := directory.List()
	for _, name := range names {
		if !IsMarker(name) || name == releaseMarkerName {
			continue
		}
		var key ledger.PublicKey
		switch fields := strings.Split(name, "-"); {
		case len(fields) != 5 || fields[1] != markerVersion || key.UnmarshalText([]byte(fields[4])) != nil:
			return nil, fmt.Errorf("file %s is not an owner marker of version %s", name, markerVersion)
		case fields[2] != o.Genesis.LedgerID().String()[:16]:
			return nil, fmt.Errorf("%w of another ledger: its ledger ID starts with %s, but the genesis has ledger ID %s", ErrWrongOwner, fields[2], o.Genesis.LedgerID())
		case Role(fields[3]) != o.Role:
			return nil, o.newRoleError(Role(fields[3]))
		}
		keys = append(keys, key)
	}
	return keys, err
}

func (o *Owner) newRoleError(storedRole Role) error {
	return fmt.Errorf("%w: a %s wrote it, but this node is a %s; correct data_dir", ErrWrongOwner, storedRole, o.Role)
}

// writeMarkers makes the markers of directory those of o.Keys.
func (o *Owner) writeMarkers(directory vfs.FS) error {
	storedKeys, err := o.readMarkers(directory)
	for _, key := range o.Keys {
		if err == nil && !slices.Contains(storedKeys, key) {
			err = vfs.WriteFile(directory, o.formatMarker(key), nil)
		}
	}
	for _, key := range storedKeys {
		if err == nil && !slices.Contains(o.Keys, key) {
			// The directory must have a marker after a power loss too.
			if err = directory.Sync(); err == nil {
				err = directory.Remove(o.formatMarker(key))
			}
		}
	}
	return err
}
