package devnet

import "path/filepath"

// manifest is the content of cluster.json, through which tools find the nodes.
type manifest struct {
	Genesis          string           `json:"genesis"`
	OperatorKeyFiles []string         `json:"operator_key_files"`
	Replicas         []serverManifest `json:"replicas"`
	Workers          []serverManifest `json:"workers,omitempty"`
	Members          []memberManifest `json:"members"`
	// Machines lists all machines of the first member, if it has several.
	Machines []memberManifest  `json:"machines,omitempty"`
	Swarms   []processManifest `json:"swarms,omitempty"`
}

type processManifest struct {
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
	LogFile       string   `json:"log_file"`
	DataDirectory string   `json:"data_dir,omitempty"`
}

type serverManifest struct {
	Group uint8 `json:"group"`
	Index uint8 `json:"index"`
	processManifest
	Address  string `json:"address"`
	AdminURL string `json:"admin_url"`
}

type memberManifest struct {
	Index int `json:"index"`
	processManifest
	APIURL       string `json:"api_url"`
	APITokenFile string `json:"api_token_file"`
}

func describeProcess(p *Process, dataDirectory string) processManifest {
	return processManifest{p.Name, p.GetPID(), p.Command, p.LogFile, dataDirectory}
}

// GetManifestPath returns the absolute path of cluster.json.
func (c *Cluster) GetManifestPath() string { return filepath.Join(c.Directory, "cluster.json") }

// WriteManifest atomically writes cluster.json with the current process IDs.
func (c *Cluster) WriteManifest() error {
	m := manifest{Genesis: c.GetGenesisPath()}
	for group := range c.Addresses.Servers {
		m.OperatorKeyFiles = append(m.OperatorKeyFiles, c.getOperatorKeyFile(group))
	}
	for _, s := range c.Servers {
		server := serverManifest{s.ID.Group, s.ID.Index, describeProcess(s.Process, ""), s.Addresses.Listen, "http://" + s.Addresses.Admin}
		if c.Genesis.Configuration.IsReplica(s.ID) {
			server.DataDirectory = s.DataDirectory
			m.Replicas = append(m.Replicas, server)
		} else {
			m.Workers = append(m.Workers, server)
		}
	}
	for _, member := range c.Members {
		m.Members = append(m.Members, memberManifest{member.Index, describeProcess(member.Process, member.DataDirectory), member.APIURL, member.APITokenFile})
	}
	for index, machine := range c.Machines {
		m.Machines = append(m.Machines, memberManifest{index, describeProcess(machine.Process, machine.DataDirectory), machine.APIURL, machine.APITokenFile})
	}
	for _, swarm := range c.Swarms {
		m.Swarms = append(m.Swarms, describeProcess(swarm, filepath.Join(c.Directory, swarm.Name)))
	}
	return WriteJSON(c.GetManifestPath(), m)
}
