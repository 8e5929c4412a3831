package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"meridian.example/meridian/internal/storage/vfs"
)

const (
	maxSettingsFileSize = 1 << 20
	defaultLogLevel     = "info"
	defaultAPIAddress   = "127.0.0.1:7400"
	// journal/separate-machines.md compares rates.
	defaultFanoutMbitPerSecond = 1000
)

// MinReplicaWindow is the least number of recent blocks that a replica keeps. It covers those on which
// the next block depends, and those that another replica with an empty disk asks for.
const MinReplicaWindow = 384

// ServerSettings is the TOML file of a replica or stand-alone worker.
type ServerSettings struct {
	Genesis string `toml:"genesis"`
	// TrustedCheckpoint is an optional file. The node refuses every chain that contradicts
	// it, even one that retired keys have signed.
	TrustedCheckpoint string `toml:"trusted_checkpoint,omitempty"`
	// KeyFiles hold the server's key and, for a replica, its group's key.
	KeyFiles []string `toml:"key_files"`
	// DataDirectory is empty for a stand-alone worker.
	DataDirectory string `toml:"data_dir,omitempty"`
	ListenAddress string `toml:"listen_address"`
	// AdminAddress is the optional loopback address for metrics, health and changes.
	AdminAddress string `toml:"admin_address,omitempty"`
	// BootstrapAddresses are replicas to fetch blocks from if those in the
	// genesis no longer exist.
	BootstrapAddresses []string `toml:"bootstrap_addresses,omitempty"`
	LogLevel           string   `toml:"log_level,omitempty"`
	// Archive is the directory or URL of a replica's cold archive. The default is a subdirectory of DataDirectory.
	Archive                string `toml:"archive,omitempty"`
	ArchiveCredentialsFile string `toml:"archive_credentials_file,omitempty"`
	// RetainGigabytes bounds a replica's window of recent blocks; 0 selects the default.
	RetainGigabytes uint32 `toml:"retain_gb,omitempty"`
	// RetainBlocks, unless 0, is instead the number of blocks in that window.
	RetainBlocks uint64 `toml:"retain_blocks,omitempty"`
	// FanoutMbitPerSecond declares the rate of the link to the members. If it is 0, the server
	// assumes the slowest usual rate that carries its load.
	FanoutMbitPerSecond uint32 `toml:"fanout_mbit_per_second,omitempty"`
}

// GetFanoutRate returns the pace of frames to members in bytes per second. It is 0, for
// no limit, if the pace is not set and the members connect over loopback.
func (s *ServerSettings) GetFanoutRate() float64 {
	if s.FanoutMbitPerSecond == 0 && IsLoopback(s.ListenAddress) {
		return 0
	}
	return float64(cmp.Or(s.FanoutMbitPerSecond, defaultFanoutMbitPerSecond)) * 1e6 / 8
}

// MemberSettings is the TOML file of a member node.
type MemberSettings struct {
	Genesis       string `toml:"genesis"`
	KeyFile       string `toml:"key_file"`
	DataDirectory string `toml:"data_dir"`
	APIAddress    string `toml:"api_address,omitempty"`
	// APITokenFile has the token with all permissions. The other three are optional.
	APITokenFile        string `toml:"api_token_file"`
	APIReadTokenFile    string `toml:"api_read_token_file,omitempty"`
	APIPostTokenFile    string `toml:"api_post_token_file,omitempty"`
	APIMetricsTokenFile string `toml:"api_metrics_token_file,omitempty"`
	// The API uses TLS if these two PEM files are set.
	APITLSCertificateFile string `toml:"api_tls_certificate_file,omitempty"`
	APITLSKeyFile         string `toml:"api_tls_key_file,omitempty"`
	// TrustedCheckpoint is as in ServerSettings. Its default is Checkpoint.
	TrustedCheckpoint string `toml:"trusted_checkpoint,omitempty"`
	// Checkpoint is an optional file after whose height an empty store starts.
	Checkpoint string `toml:"checkpoint,omitempty"`
	// ForkFreeHeight confirms that no fork began up to that height, so that private data of those
	// blocks is used although the ledger copy has no hash to compare.
	ForkFreeHeight uint64 `toml:"fork_free_height,omitempty"`
	// AllowRemoteAPI permits an APIAddress other than loopback. API traffic
	// shows when the member writes.
	AllowRemoteAPI bool `toml:"allow_remote_api,omitempty"`
	// AllowRemoteWebhooks permits webhooks on other machines. It is off because their
	// traffic shows when the member receives a record; set it only on a private network.
	AllowRemoteWebhooks bool `toml:"allow_remote_webhooks,omitempty"`
	// RetainGigabytes bounds the ledger copy; 0 selects the default.
	RetainGigabytes uint32 `toml:"retain_gb,omitempty"`
	// RetainBlocks, if set, is instead the number of recent blocks to keep; 0 keeps all from the genesis.
	RetainBlocks *uint64 `toml:"retain_blocks,omitempty"`
	// MaxQueuedEntries bounds the outbox; 0 selects the default.
	MaxQueuedEntries int `toml:"max_queued_entries,omitempty"`
	// OrderRecordsWithoutKey gives sealed records without an ordering key one order if true, and
	// single ones none if false. By default they are ordered per recipient.
	OrderRecordsWithoutKey *bool `toml:"order_records_without_key,omitempty"`
	// Machines is empty, or has the UDP addresses of the member's two or three machines. MachineIndex is this one's.
	Machines     []string `toml:"machines,omitempty"`
	MachineIndex *int     `toml:"machine_index,omitempty"`
	// PrivateMachineLink lifts the fixed rate of the link between the machines. It is off because
	// the link then shows when the member writes; set it only on a private network.
	PrivateMachineLink bool `toml:"private_machine_link,omitempty"`
	// BootstrapAddresses is as in ServerSettings.
	BootstrapAddresses []string `toml:"bootstrap_addresses,omitempty"`
	LogLevel           string   `toml:"log_level,omitempty"`
}

// LoadServerSettings reads and validates a server's settings. Relative paths
// resolve against the directory of the file.
func LoadServerSettings(path string) (*ServerSettings, error) {
	return loadSettings(path, &ServerSettings{LogLevel: defaultLogLevel}, func(s *ServerSettings, v *validator) {
		v.requirePath("genesis", &s.Genesis)
		v.checkSetting(len(s.KeyFiles) > 0, "key_files is required")
		for index := range s.KeyFiles {
			v.requirePath(fmt.Sprintf("key_files[%d]", index), &s.KeyFiles[index])
		}
		v.resolvePaths(&s.DataDirectory, &s.TrustedCheckpoint, &s.ArchiveCredentialsFile)
		if !strings.Contains(s.Archive, "://") {
			v.resolvePaths(&s.Archive)
			v.checkSetting(s.ArchiveCredentialsFile == "", "archive_credentials_file is set, but archive is no URL")
		}
		v.checkSetting(s.RetainBlocks == 0 || s.RetainGigabytes == 0, "retain_blocks and retain_gb must not be set together")
		v.checkSetting(s.RetainBlocks == 0 || s.RetainBlocks >= MinReplicaWindow, "retain_blocks is %d, expected at least %d", s.RetainBlocks, MinReplicaWindow)
		v.checkSetting(s.DataDirectory != "" || s.Archive == "" && s.RetainBlocks == 0 && s.RetainGigabytes == 0, "archive, retain_gb and retain_blocks need data_dir")
		v.checkAddresses("listen_address", s.ListenAddress)
		if s.AdminAddress != "" {
			v.checkAddresses("admin_address", s.AdminAddress)
			v.checkSetting(IsLoopback(s.AdminAddress), "admin_address %q must be a loopback address: the endpoint has no authentication", s.AdminAddress)
		}
		v.checkAddresses("bootstrap_addresses", s.BootstrapAddresses...)
		v.checkLogLevel(s.LogLevel)
	})
}

// LoadMemberSettings is LoadServerSettings for a member.
func LoadMemberSettings(path string) (*MemberSettings, error) {
	return loadSettings(path, &MemberSettings{APIAddress: defaultAPIAddress, LogLevel: defaultLogLevel}, func(s *MemberSettings, v *validator) {
		v.requirePath("genesis", &s.Genesis)
		v.requirePath("key_file", &s.KeyFile)
		v.requirePath("data_dir", &s.DataDirectory)
		v.requirePath("api_token_file", &s.APITokenFile)
		v.resolvePaths(&s.Checkpoint, &s.TrustedCheckpoint, &s.APIReadTokenFile, &s.APIPostTokenFile, &s.APIMetricsTokenFile,
			&s.APITLSCertificateFile, &s.APITLSKeyFile)
		v.checkSetting((s.APITLSCertificateFile == "") == (s.APITLSKeyFile == ""), "api_tls_certificate_file and api_tls_key_file must be set together")
		v.checkAddresses("api_address", s.APIAddress)
		v.checkSetting(s.AllowRemoteAPI || IsLoopback(s.APIAddress),
			"api_address %q is not a loopback address, and API traffic shows when this member writes: set allow_remote_api = true only on a private network", s.APIAddress)
		v.checkSetting(s.RetainBlocks == nil || s.RetainGigabytes == 0, "retain_blocks and retain_gb must not be set together")
		s.checkMachines(v)
		v.checkSetting(s.MaxQueuedEntries >= 0, "max_queued_entries is %d, expected at least 0", s.MaxQueuedEntries)
		v.checkAddresses("bootstrap_addresses", s.BootstrapAddresses...)
		v.checkLogLevel(s.LogLevel)
	})
}

func (s *MemberSettings) checkMachines(v *validator) {
	count := len(s.Machines)
	if count == 0 { // The other two settings may remain when an operator goes on with one machine.
		return
	}
	v.checkSetting(count == 2 || count == 3, "machines has %d addresses, expected 2 or 3; omit it for one machine", count)
	v.checkAddresses("machines", s.Machines...)
	v.checkSetting(len(slices.Compact(slices.Sorted(slices.Values(s.Machines)))) == count, "machines has an address twice")
	v.checkSetting(s.MachineIndex != nil && *s.MachineIndex >= 0 && *s.MachineIndex < count, "machine_index must be this machine's position in machines, from 0 to %d", count-1)
}

// SaveSettings atomically writes ServerSettings or MemberSettings.
func SaveSettings(path string, settings any) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return vfs.WriteFileAtomically(path, text, publicFileMode)
}

func loadSettings[T any](path string, settings *T, validate func(*T, *validator)) (*T, error) {
	text, readErr := ReadTextFile(path, maxSettingsFileSize)
	directory, pathErr := filepath.Abs(filepath.Dir(path))
	if err := cmp.Or(readErr, pathErr); err != nil {
		return nil, err
	}
	v := &validator{directory: directory, err: decodeTOML(text, settings)}
	if validate(settings, v); v.err != nil {
		return nil, fmt.Errorf("%s: %w", path, v.err)
	}
	return settings, nil
}

func decodeTOML(text []byte, settings any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

// validator resolves the paths of one settings file and keeps the first error.
type validator struct {
	directory string
	err       error
}

func (v *validator) checkSetting(isValid bool, format string, arguments ...any) {
	if !isValid && v.err == nil {
		v.err = fmt.Errorf(format, arguments...)
	}
}

func (v *validator) resolvePaths(paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(v.directory, *path)
		}
	}
}

func (v *validator) requirePath(key string, path *string) {
	v.checkSetting(*path != "", "%s is required", key)
	v.resolvePaths(path)
}

func (v *validator) checkAddresses(key string, addresses ...string) {
	for _, address := range addresses {
		_, port, splitErr := net.SplitHostPort(address)
		_, portErr := strconv.ParseUint(port, 10, 16)
		v.checkSetting(splitErr == nil && portErr == nil, "%s has value %q, expected HOST:PORT", key, address)
	}
}

func (v *validator) checkLogLevel(level string) {
	v.checkSetting(new(slog.Level).UnmarshalText([]byte(level)) == nil, "log_level is %q, expected debug, info, warn or error", level)
}

// IsLoopback reports whether the host of address, a HOST:PORT, is a loopback address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
