package ledger

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	maxSignatureCount    = GroupCount * (MaxReplicaCount/2 + 1)
	replicaSignatureSize = 2 + len(Signature{})
	maxCertificateSize   = countSize + maxSignatureCount*replicaSignatureSize
)

// ReplicaSignature is one replica's signature of a digest such as a block hash.
type ReplicaSignature struct {
	Replica   ServerID  `json:"replica"`
	Signature Signature `json:"signature"`
}

// Certificate holds the signatures of exactly a majority of every group's
// replicas, sorted by replica. All certificates under one configuration
// therefore have the same encoded length.
type Certificate []ReplicaSignature

// NewCertificate selects the lowest-indexed majority of every group from
// signatures, which it does not verify. It reports false if there is no quorum.
func NewCertificate(c *Configuration, signatures map[ServerID]Signature) (Certificate, bool) {
	certificate, quorumSize := SelectMajorities(c, signatures), 0
	for index := range c.Groups {
		quorumSize += c.Groups[index].MajoritySize()
	}
	if len(certificate) < quorumSize {
		return nil, false
	}
	return certificate, true
}

// SelectMajorities is NewCertificate, but takes what there is of a group without a majority.
func SelectMajorities(c *Configuration, signatures map[ServerID]Signature) Certificate {
	certificate := make(Certificate, 0, maxSignatureCount)
	for groupIndex := range uint8(GroupCount) {
		group := &c.Groups[groupIndex]
		missingCount := group.MajoritySize()
		for index := 0; index < len(group.Replicas) && missingCount > 0; index++ {
			id := ServerID{groupIndex, uint8(index)}
			if signature, isPresent := signatures[id]; isPresent {
				certificate = append(certificate, ReplicaSignature{id, signature})
				missingCount--
			}
		}
	}
	return certificate
}

// Verify checks that the certificate is canonical and that a quorum of
// configuration's replicas signed digest. An accepted succession may lack one group.
func (c Certificate) Verify(configuration *Configuration, digest Hash) error {
	var counts [GroupCount]int
	for index := range c {
		id := c[index].Replica
		if !configuration.IsReplica(id) {
			return fmt.Errorf("certificate names %s, which is not a replica", id)
		}
		if index > 0 && c[index-1].Replica.Compare(id) >= 0 {
			return fmt.Errorf("certificate names replica %s twice or out of order", id)
		}
		counts[id.Group]++
	}
	lostGroup := slices.Index(counts[:], 0)
	for index, count := range counts {
		if group := &configuration.Groups[index]; count != group.MajoritySize() && (index != lostGroup || slices.Contains(counts[index+1:], 0)) {
			return fmt.Errorf("certificate has %d signatures of group %q, expected %d", count, group.Name, group.MajoritySize())
		}
	}
	if lostGroup >= 0 && !slices.Contains(configuration.successions, digest) {
		group := &configuration.Groups[lostGroup]
		return fmt.Errorf("certificate has 0 signatures of group %q, expected %d: %w", group.Name, group.MajoritySize(), ErrUnacceptedSuccession)
	}
	keys, signatures := make([]*curve.VerifyingKey, len(c)), make([][len(Signature{})]byte, len(c))
	for index, item := range c {
		// This is PublicKey.Verify with the key's tables computed once.
		signatures[index], keys[index] = item.Signature, configuration.replicaKeys[item.Replica.Group][item.Replica.Index].getValue(func() *curve.VerifyingKey {
			replica, _ := configuration.GetServer(item.Replica)
			expanded, _ := curve.NewExpandedKey(replica.PublicKey)
			return expanded
		})
	}
	if index := curve.FindInvalidSignature(keys, digest[:], signatures); index >= 0 {
		replica, _ := configuration.GetServer(c[index].Replica)
		return fmt.Errorf("certificate has an invalid signature of replica %q", replica.Name)
	}
	return nil
}

func (c Certificate) checkLength() error {
	return checkRange("signature count", len(c), 0, maxSignatureCount)
}

func appendCertificate(buffer []byte, c Certificate) []byte {
	return appendList(buffer, c, func(buffer []byte, item ReplicaSignature) []byte {
		return append(append(buffer, item.Replica.Group, item.Replica.Index), item.Signature[:]...)
	})
}

func (d *decoder) readCertificate() Certificate {
	return readList(d, "signature count", maxSignatureCount, func() ReplicaSignature {
		item := ReplicaSignature{Replica: d.readServerID()}
		d.readArray(item.Signature[:])
		return item
	})
}
