package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
)

// GroupCount is the number of independently operated server groups.
const GroupCount = 3

// Server is a replica or a stand-alone worker.
type Server struct {
	Name      string    `json:"name"`
	Address   string    `json:"address"` // host:port
	PublicKey PublicKey `json:"public_key"`
}

// Group is the servers and keys of one operator.
type Group struct {
	Name string `json:"name"`
	// OperatorKey signs configuration changes.
	OperatorKey PublicKey `json:"operator_key"`
	// EncryptionKey is the group's part of the key that attempts are encrypted to.
	EncryptionKey envelope.PublicKey `json:"encryption_key"`
	Replicas      []Server           `json:"replicas"`
	Workers       []Server           `json:"workers,omitempty"`
}

// ServerID identifies a server within one configuration. Index counts the
// group's replicas, then its stand-alone workers.
type ServerID struct {
	Group uint8 `json:"group"`
	Index uint8 `json:"index"`
}

// String returns "GROUP/INDEX".
func (id ServerID) String() string { return fmt.Sprintf("%d/%d", id.Group, id.Index) }

// Compare orders IDs by group, then by index.
func (id ServerID) Compare(other ServerID) int {
	return cmp.Or(cmp.Compare(id.Group, other.Group), cmp.Compare(id.Index, other.Index))
}

// Clone returns a copy of g that shares no memory with it.
func (g *Group) Clone() *Group {
	clone := *g
	clone.Replicas, clone.Workers = slices.Clone(g.Replicas), slices.Clone(g.Workers)
	return &clone
}

// MajoritySize returns how many of the group's replicas a quorum needs.
func (g *Group) MajoritySize() int { return len(g.Replicas)/2 + 1 }

// GetServer returns the server that id identifies.
func (c *Configuration) GetServer(id ServerID) (Server, bool) {
	if id.Group >= GroupCount {
		return Server{}, false
	}
	group := &c.Groups[id.Group]
	switch workerIndex := int(id.Index) - len(group.Replicas); {
	case workerIndex < 0:
		return group.Replicas[id.Index], true
	case workerIndex < len(group.Workers):
		return group.Workers[workerIndex], true
	}
	return Server{}, false
}

// FindServer returns the ID of the replica or worker that has key.
func (c *Configuration) FindServer(key PublicKey) (ServerID, bool) {
	hasKey := func(s Server) bool { return s.PublicKey == key }
	for groupIndex := range uint8(GroupCount) {
		group := &c.Groups[groupIndex]
		if index := slices.IndexFunc(group.Replicas, hasKey); index >= 0 {
			return ServerID{groupIndex, uint8(index)}, true
		}
		if index := slices.IndexFunc(group.Workers, hasKey); index >= 0 {
			return ServerID{groupIndex, uint8(len(group.Replicas) + index)}, true
		}
	}
	return ServerID{}, false
}

// IsReplica reports whether id identifies a replica.
func (c *Configuration) IsReplica(id ServerID) bool {
	return id.Group < GroupCount && int(id.Index) < len(c.Groups[id.Group].Replicas)
}

// ListServers returns a new slice of a group's replicas, then its workers.
func (c *Configuration) ListServers(group uint8) []ServerID {
	if group >= GroupCount {
		return nil
	}
	ids := make([]ServerID, len(c.Groups[group].Replicas)+len(c.Groups[group].Workers))
	for index := range ids {
		ids[index] = ServerID{group, uint8(index)}
	}
	return ids
}

// ListReplicas returns a new slice of all replicas with the groups interleaved:
// 0/0, 1/0, 2/0, 0/1 and so on.
func (c *Configuration) ListReplicas() []ServerID {
	ids := make([]ServerID, 0, GroupCount*MaxReplicaCount)
	for index := range uint8(MaxReplicaCount) {
		for group := range uint8(GroupCount) {
			if id := (ServerID{group, index}); c.IsReplica(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// HasQuorum reports whether isIncluded holds for a majority of every group's
// replicas.
func (c *Configuration) HasQuorum(isIncluded func(ServerID) bool) bool {
	for group := range uint8(GroupCount) {
		count := 0
		for index := range c.Groups[group].Replicas {
			if isIncluded(ServerID{group, uint8(index)}) {
				count++
			}
		}
		if count < c.Groups[group].MajoritySize() {
			return false
		}
	}
	return true
}

func appendServer(buffer []byte, s Server) []byte {
	return append(appendString(appendString(buffer, s.Name), s.Address), s.PublicKey[:]...)
}

func (d *decoder) readServer() Server {
	s := Server{Name: d.readName(), Address: d.readString(MaxAddressSize)}
	d.readArray(s.PublicKey[:])
	return s
}

func appendGroup(buffer []byte, g *Group) []byte {
	buffer = append(appendString(buffer, g.Name), g.OperatorKey[:]...)
	buffer = append(buffer, g.EncryptionKey[:]...)
	return appendList(appendList(buffer, g.Replicas, appendServer), g.Workers, appendServer)
}

func (d *decoder) readGroup() *Group {
	g := &Group{Name: d.readName()}
	d.readArray(g.OperatorKey[:])
	d.readArray(g.EncryptionKey[:])
	g.Replicas = readList(d, "replica count", MaxReplicaCount, d.readServer)
	g.Workers = readList(d, "worker count", MaxWorkerCount, d.readServer)
	return g
}

func (d *decoder) readServerID() ServerID {
	return ServerID{Group: d.readUint8(), Index: d.readUint8()}
}
