package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
)

// MaxChangeSize is the size limit of a change's binary encoding in bytes. It admits
// over 7,000 members with the longest names.
const MaxChangeSize = 1 << 20

// The format versions of a change that admits or activates pending members, and of one that names a
// protocol, replaces a key file or is a succession.
const activationVersion, protocolVersion = 2, 3

// Change turns one configuration into the next. See [Configuration.Apply].
type Change struct {
	// BaseHash is the hash of the only configuration that the change applies to.
	BaseHash Hash
	// Parameters and each element of Groups, if not nil, replace the current value.
	Parameters *Parameters
	Groups     [GroupCount]*Group
	// Admit appends members. Rotate replaces the keys of the members it names.
	Admit, Rotate []Member
	// Revoke names members to revoke. Their names and indices are never reused.
	Revoke []string
	// Activate lists, in ascending order, the indices of pending members that become
	// active. No change makes an active member pending.
	Activate []uint32
	// Protocol, unless 0, is the version of the wire protocol to which all nodes switch.
	Protocol uint32
	// Replace names the members of Rotate whose key file is newly generated. They cannot read
	// their earlier entries, so their recipients stop waiting for records that precede the change.
	Replace []string
	// LastHash, unless zero, makes the change a succession after that block.
	LastHash Hash
	// Signatures are by the base configuration's operators, of SigningDigest.
	Signatures [GroupCount]Signature
}

// SigningDigest returns what operators sign: the hash of all fields except
// Signatures.
func (c *Change) SigningDigest() Hash { return ComputeHash("change-proposal", c.appendProposal(nil)) }

// Hash returns the hash of all fields, or the zero hash if c is nil.
func (c *Change) Hash() Hash {
	if c == nil {
		return Hash{}
	}
	return ComputeHash("change", c.appendFields(nil))
}

// getVersion returns the earliest format version that can express c.
func (c *Change) getVersion() int {
	if c.Protocol != 0 || len(c.Replace) > 0 || c.LastHash != (Hash{}) {
		return protocolVersion
	}
	isPending := func(m Member) bool { return m.Pending }
	if len(c.Activate) > 0 || slices.ContainsFunc(c.Admit, isPending) || slices.ContainsFunc(c.Rotate, isPending) {
		return activationVersion
	}
	return 1
}

func (c *Change) checkCanonicalVersion(version int) error {
	if expected := c.getVersion(); version != expected {
		return fmt.Errorf("format version is %d, expected %d for the fields of this change", version, expected)
	}
	return nil
}

func (c *Change) appendProposal(buffer []byte) []byte {
	version := c.getVersion()
	buffer = append(append(buffer, uint8(version)), c.BaseHash[:]...)
	if buffer = appendBool(buffer, c.Parameters != nil); c.Parameters != nil {
		buffer = appendParameters(buffer, *c.Parameters)
	}
	for _, group := range c.Groups {
		if buffer = appendBool(buffer, group != nil); group != nil {
			buffer = appendGroup(buffer, group)
		}
	}
	buffer = appendList(buffer, c.Admit, appendMember)
	buffer = appendList(buffer, c.Rotate, appendMember)
	buffer = appendList(buffer, c.Revoke, appendString)
	if version >= activationVersion {
		buffer = appendList(buffer, c.Activate, binary.BigEndian.AppendUint32)
	}
	if version >= protocolVersion {
		buffer = appendList(binary.BigEndian.AppendUint32(buffer, c.Protocol), c.Replace, appendString)
		buffer = append(buffer, c.LastHash[:]...)
	}
	return buffer
}

func (c *Change) appendFields(buffer []byte) []byte {
	buffer = c.appendProposal(buffer)
	for _, signature := range c.Signatures {
		buffer = append(buffer, signature[:]...)
	}
	return buffer
}

// AppendBinary implements [encoding.BinaryAppender]. It refuses a change that
// UnmarshalBinary would refuse.
func (c *Change) AppendBinary(buffer []byte) ([]byte, error) {
	extended := c.appendFields(buffer)
	if err := new(Change).UnmarshalBinary(extended[len(buffer):]); err != nil {
		return nil, err
	}
	return extended, nil
}

// MarshalBinary implements [encoding.BinaryMarshaler].
func (c *Change) MarshalBinary() ([]byte, error) { return c.AppendBinary(nil) }

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (c *Change) UnmarshalBinary(data []byte) error {
	if len(data) > MaxChangeSize {
		return fmt.Errorf("change has %d bytes, expected at most %d: split it into several changes", len(data), MaxChangeSize)
	}
	d := &decoder{input: data}
	var change Change
	version := d.readVersion(protocolVersion)
	d.readArray(change.BaseHash[:])
	if d.readBool() {
		change.Parameters = new(d.readParameters())
	}
	for index := range change.Groups {
		if d.readBool() {
			change.Groups[index] = d.readGroup()
		}
	}
	change.Admit = readList(d, "admitted member count", MaxChangeSize/memberOverhead, d.readMember)
	change.Rotate = readList(d, "rotated member count", MaxChangeSize/memberOverhead, d.readMember)
	change.Revoke = readList(d, "revoked member count", MaxChangeSize/countSize, d.readName)
	if version >= activationVersion {
		change.Activate = readList(d, "activated member count", MaxMemberCount, d.readUint32)
	}
	if version >= protocolVersion {
		change.Protocol = d.readUint32()
		change.Replace = readList(d, "replaced key file count", len(change.Rotate), d.readName)
		change.LastHash = d.readHash()
	}
	if err := change.checkCanonicalVersion(version); err != nil {
		d.setError("%w", err)
	}
	for index := range change.Signatures {
		d.readArray(change.Signatures[index][:])
	}
	return finishDecoding(d, "change", c, change)
}

type changeJSON struct {
	Version    int                   `json:"version"`
	BaseHash   Hash                  `json:"base_hash"`
	Parameters *Parameters           `json:"parameters,omitempty"`
	Groups     groupArray[*Group]    `json:"groups,omitzero"`
	Admit      []Member              `json:"admit,omitempty"`
	Rotate     []Member              `json:"rotate,omitempty"`
	Revoke     []string              `json:"revoke,omitempty"`
	Activate   []uint32              `json:"activate,omitempty"`
	Protocol   uint32                `json:"protocol,omitzero"`
	Replace    []string              `json:"replace,omitempty"`
	LastHash   Hash                  `json:"last_hash,omitzero"`
	Signatures groupArray[Signature] `json:"signatures,omitzero"`
}

// MarshalJSON implements [json.Marshaler].
func (c Change) MarshalJSON() ([]byte, error) {
	return json.Marshal(changeJSON{c.getVersion(), c.BaseHash, c.Parameters, c.Groups, c.Admit, c.Rotate, c.Revoke, c.Activate, c.Protocol, c.Replace, c.LastHash, c.Signatures})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Change) UnmarshalJSON(data []byte) error {
	// Every list element takes countSize bytes or more in the binary form. Decoded, the three bytes
	// of an empty one would take a hundred.
	if count := bytes.Count(data, []byte(",")); count > MaxChangeSize/countSize {
		return fmt.Errorf("decode change: it has %d values, expected at most %d", count, MaxChangeSize/countSize)
	}
	var form changeJSON
	if err := decodeDocument("change", data, &form, &form.Version, protocolVersion); err != nil {
		return err
	}
	change := Change{form.BaseHash, form.Parameters, form.Groups, form.Admit, form.Rotate, form.Revoke, form.Activate, form.Protocol, form.Replace, form.LastHash, form.Signatures}
	if err := change.checkCanonicalVersion(form.Version); err != nil {
		return fmt.Errorf("decode change: %w", err)
	}
	*c = change
	return nil
}
