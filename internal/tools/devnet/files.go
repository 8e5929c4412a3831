package devnet

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const maxJSONFileSize = 1 << 30

// FileExists reports whether path names an accessible file or directory.
func FileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// WriteJSON atomically replaces the file at path with the encoding of value.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return vfs.WriteFileAtomically(path, append(data, '\n'), 0o600)
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	data, err := config.ReadTextFile(path, maxJSONFileSize)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// NodeFiles are the paths of one node. Keys are outside DataDirectory, so emptying
// it simulates a lost disk.
type NodeFiles struct {
	SettingsFile, KeyFile, DataDirectory string
	// APITokenFile exists only for a member.
	APITokenFile string
}

// GetNodeFiles returns the paths of the node whose files are in directory.
func GetNodeFiles(directory string) NodeFiles {
	return NodeFiles{
		SettingsFile:  filepath.Join(directory, "settings.toml"),
		KeyFile:       filepath.Join(directory, "node.key"),
		DataDirectory: filepath.Join(directory, "data"),
		APITokenFile:  filepath.Join(directory, "api.token"),
	}
}

func saveKeyring(path string, derive func() (*config.Keyring, error)) error {
	keyring, err := derive()
	if err != nil || FileExists(path) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return keyring.Save(path)
}

// PrepareServer writes a server's files, whose paths must be absolute, unless its
// settings exist. It initializes a replica's data directory only if isNewLedger:
// otherwise the replica treats the empty directory as a lost disk.
func (l *Layout) PrepareServer(id ledger.ServerID, files NodeFiles, isNewLedger bool) error {
	if int(id.Group) >= ledger.GroupCount || int(id.Index) >= len(l.Addresses.Servers[id.Group]) {
		return fmt.Errorf("layout has no server with group %d and index %d", id.Group, id.Index)
	}
	if FileExists(files.SettingsFile) {
		return nil
	}
	if err := saveKeyring(files.KeyFile, func() (*config.Keyring, error) { return l.DeriveServerKeyring(id) }); err != nil {
		return err
	}
	addresses := l.Addresses.Servers[id.Group][id.Index]
	settings := &config.ServerSettings{
		Genesis: l.GetGenesisPath(), KeyFiles: []string{files.KeyFile},
		ListenAddress: addresses.Listen, AdminAddress: addresses.Admin,
	}
	if l.Genesis.Configuration.IsReplica(id) {
		settings.DataDirectory = files.DataDirectory
		if isNewLedger && !FileExists(files.DataDirectory) {
			if err := daemon.InitializeReplica(settings, l.Genesis); err != nil {
				return err
			}
		}
	}
	return config.SaveSettings(files.SettingsFile, settings)
}

// PrepareMember writes the files of the API member with a roster index, unless its
// settings exist. The paths must be absolute.
func (l *Layout) PrepareMember(index int, files NodeFiles) error {
	return l.prepareMachine(index, 0, files)
}

func (l *Layout) getAPIAddress(index, machineIndex int) string {
	if machineIndex > 0 {
		return l.Addresses.MachineAPIs[machineIndex-1]
	}
	return l.Addresses.MemberAPIs[index]
}

// prepareMachine gives each machine its own copy of the key file, and its own token.
func (l *Layout) prepareMachine(index, machineIndex int, files NodeFiles) error {
	if FileExists(files.SettingsFile) {
		return nil
	}
	if err := saveKeyring(files.KeyFile, func() (*config.Keyring, error) { return l.DeriveMemberKeyring(index) }); err != nil {
		return err
	}
	if err := vfs.WriteFileAtomically(files.APITokenFile, []byte(rand.Text()+rand.Text()+"\n"), 0o600); err != nil {
		return err
	}
	settings := &config.MemberSettings{
		Genesis: l.GetGenesisPath(), KeyFile: files.KeyFile, DataDirectory: files.DataDirectory,
		APIAddress: l.getAPIAddress(index, machineIndex), APITokenFile: files.APITokenFile, RetainBlocks: l.MemberRetainBlocks,
	}
	if index == 0 && len(l.Addresses.MachineLinks) > 0 {
		settings.Machines, settings.MachineIndex = l.Addresses.MachineLinks, &machineIndex
	}
	return config.SaveSettings(files.SettingsFile, settings)
}
