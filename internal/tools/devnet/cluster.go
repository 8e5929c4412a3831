package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

const maxTokenFileSize = 4096

// Options configures Open.
type Options struct {
	// Shape applies only to a new cluster.
	Shape
	// MemberDiskSize, unless 0, is the number of bytes for the ledger copies of all API
	// members of a new cluster together.
	MemberDiskSize int64
	// Executable is the meridian program. The default is the running program.
	Executable string
	// AdvertiseAddress, if not nil, returns the address under which a server of a
	// new cluster appears in the genesis, such as that of a proxy for listenAddress.
	AdvertiseAddress func(id ledger.ServerID, listenAddress string) string
}

// Server is the process of a replica or a stand-alone worker.
type Server struct {
	*Process
	NodeFiles
	ID        ledger.ServerID
	Addresses ServerAddresses
}

// Member is the process of a member that has an API.
type Member struct {
	*Process
	NodeFiles
	Index            int
	APIURL, APIToken string
	Client           *client.Client
}

// Cluster runs a Layout on loopback ports. To run one node with another
// executable, change its Command[0] before starting it.
type Cluster struct {
	*Layout
	// Servers is sorted by group, then by index.
	Servers []*Server
	Members []*Member
	// Machines is empty, or has Members[0] and that member's other machines.
	Machines []*Member
	Swarms   Processes

	executable string
	ports      PortReservation
}

// Open resumes the cluster in directory or creates one, reserves its ports and
// writes the files of its nodes. It starts no process.
func Open(directory string, options Options) (c *Cluster, err error) {
	c = &Cluster{}
	if options.Executable == "" {
		c.executable, err = os.Executable()
	} else {
		c.executable, err = filepath.Abs(options.Executable)
	}
	if err != nil {
		return nil, err
	}
	if HasLayout(directory) {
		err = c.resumeLayout(directory)
	} else {
		err = c.createLayout(directory, options)
	}
	if err == nil {
		err = errors.Join(os.RemoveAll(c.GetManifestPath()), c.saveOperatorKeys(), c.addServers(), c.addMembers(), c.addSwarms())
	}
	if err != nil {
		c.ports.Release()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) resumeLayout(directory string) (err error) {
	if c.Layout, err = LoadLayout(directory); err != nil {
		return err
	}
	for _, address := range c.Addresses.listBoundAddresses() {
		if *address == "" {
			return fmt.Errorf("directory %s holds a layout for separate machines, not a local cluster", directory)
		}
		if err := c.ports.lockAddress(*address); err != nil {
			return fmt.Errorf("the cluster in %s may be running already: %w", directory, err)
		}
	}
	return nil
}

func (c *Cluster) createLayout(directory string, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	addresses, err := c.ports.reserveAddresses(options.Shape)
	if err != nil {
		return err
	}
	for group, servers := range addresses.Servers {
		for index := range servers {
			server := &servers[index]
			server.Advertised = server.Listen
			if options.AdvertiseAddress != nil {
				server.Advertised = options.AdvertiseAddress(ledger.ServerID{Group: uint8(group), Index: uint8(index)}, server.Listen)
			}
		}
	}
	c.Layout, err = CreateLayout(directory, options.Shape, addresses)
	if err == nil && options.MemberDiskSize > 0 {
		c.MemberRetainBlocks = new(options.ComputeRetainBlocks(options.MemberDiskSize))
	}
	return err
}

// getOperatorKeyFile returns the path of the key that signs changes for group.
func (c *Cluster) getOperatorKeyFile(group int) string {
	return filepath.Join(c.Directory, "operators", getGroupName(group)+".key")
}

func (c *Cluster) saveOperatorKeys() (err error) {
	for group := range ledger.GroupCount {
		err = errors.Join(err, saveKeyring(c.getOperatorKeyFile(group), func() (*config.Keyring, error) { return c.DeriveOperatorKeyring(group) }))
	}
	return err
}

func (c *Cluster) newProcess(name string, arguments ...string) *Process {
	return &Process{Name: name, Command: append([]string{c.executable}, arguments...), LogFile: filepath.Join(c.Directory, "logs", name+".log")}
}

func (c *Cluster) addServers() error {
	for group, servers := range c.Addresses.Servers {
		for index, addresses := range servers {
			id := ledger.ServerID{Group: uint8(group), Index: uint8(index)}
			name := c.GetServerName(id)
			files := GetNodeFiles(filepath.Join(c.Directory, name))
			if err := c.PrepareServer(id, files, true); err != nil {
				return err
			}
			c.Servers = append(c.Servers, &Server{c.newProcess(name, "server", "--config", files.SettingsFile), files, id, addresses})
		}
	}
	return nil
}

func (c *Cluster) addMembers() error {
	for index := range c.Addresses.MemberAPIs {
		member, err := c.newMember(getMemberName(index), index, 0)
		if err != nil {
			return err
		}
		c.Members = append(c.Members, member)
	}
	for machineIndex, address := range c.Addresses.MachineLinks {
		machine, err := c.Members[0], c.ports.allowDatagrams(address)
		if machineIndex > 0 && err == nil {
			machine, err = c.newMember(fmt.Sprintf("%s-machine-%d", getMemberName(0), machineIndex), 0, machineIndex)
		}
		if err != nil {
			return err
		}
		c.Machines = append(c.Machines, machine)
	}
	return nil
}

func (c *Cluster) newMember(name string, index, machineIndex int) (*Member, error) {
	files := GetNodeFiles(filepath.Join(c.Directory, name))
	if err := c.prepareMachine(index, machineIndex, files); err != nil {
		return nil, err
	}
	token, err := config.ReadTextFile(files.APITokenFile, maxTokenFileSize)
	if err != nil {
		return nil, err
	}
	member := &Member{
		Process: c.newProcess(name, "member", "--config", files.SettingsFile), NodeFiles: files,
		Index: index, APIURL: "http://" + c.getAPIAddress(index, machineIndex), APIToken: strings.TrimSpace(string(token)),
	}
	member.Client, err = client.New(member.APIURL, member.APIToken)
	return member, err
}

// listMemberNodes returns Members and the further Machines.
func (c *Cluster) listMemberNodes() []*Member {
	return slices.Concat(c.Members, c.Machines[min(1, len(c.Machines)):])
}

func (c *Cluster) addSwarms() error {
	for _, members := range (MemberRange{c.Shape.MemberCount, c.Shape.SwarmMemberCount}).Split(MaxSwarmSize) {
		directory := filepath.Join(c.Directory, members.GetName())
		if err := os.RemoveAll(GetReadyPath(directory)); err != nil {
			return err
		}
		c.Swarms = append(c.Swarms, c.newProcess(members.GetName(), "swarm", "--layout", c.Directory, "--data-dir", directory,
			"--first", strconv.Itoa(members.First), "--count", strconv.Itoa(members.Count)))
	}
	return nil
}

// GetServer returns the server with id, or nil.
func (c *Cluster) GetServer(id ledger.ServerID) *Server {
	if index := slices.IndexFunc(c.Servers, func(server *Server) bool { return server.ID == id }); index >= 0 {
		return c.Servers[index]
	}
	return nil
}

// ListProcesses returns the processes of all servers, members and swarms.
func (c *Cluster) ListProcesses() (processes Processes) {
	for _, server := range c.Servers {
		processes = append(processes, server.Process)
	}
	for _, member := range c.listMemberNodes() {
		processes = append(processes, member.Process)
	}
	return append(processes, c.Swarms...)
}

// Start starts every node that is not running.
func (c *Cluster) Start() error { return c.ListProcesses().Start() }

// Close stops all nodes, removes cluster.json, whose process IDs are no longer
// valid, and releases the ports. Open can resume the directory.
func (c *Cluster) Close() error {
	defer c.ports.Release()
	for _, member := range c.listMemberNodes() {
		member.Client.Close()
	}
	return errors.Join(c.ListProcesses().Stop(), os.RemoveAll(c.GetManifestPath()))
}
