// Package witness lets every node that holds a certificate protect its block.
//
// A node presents its certified tip to any server that is behind it. That server
// votes no more until it has the blocks, and fetches them from members if no replica
// has them. Two certified hashes for one height are a [Fork], which stops the node.
// Only the replica keys of the node's latest configuration count, so retired keys
// stop nobody. docs/consensus.md is the specification.
package witness

import (
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// The kinds of frames. Their bodies are CBOR. None is sent while all nodes are current.
const (
	// KindProof is a [Proof] from any node to a server that is behind it.
	KindProof node.Kind = iota + 32
	// KindFork is a [Fork] from a stopped node to its peers.
	KindFork
	// KindQuery is a [Query] from a server to a member.
	KindQuery
	// KindUpload is a protocol.BlockResponse that answers a Query. A stand-alone worker
	// forwards it to a replica.
	KindUpload
)

const (
	// Window is the number of its latest blocks that a member uploads on request.
	Window = 100_000
	// UploadSize bounds the blocks of an upload, unless it has only one.
	UploadSize = 1 << 20
	// MaxEvidenceSize bounds a frame of KindProof or KindFork.
	MaxEvidenceSize = 8 << 10
	// MaxQuerySize bounds a frame of KindQuery.
	MaxQuerySize = 16
	// maxProofLength bounds the headers of a Proof.
	maxProofLength = 4
)

// MaxUploadFrameSize bounds a frame of KindUpload.
var MaxUploadFrameSize = UploadSize + ledger.MaxBlockSize(ledger.MaxRoundCapacity) + ledger.MaxChangeSize

// CertifiedHeader is a header with a certificate, which may be unverified.
type CertifiedHeader struct {
	_           struct{}           `cbor:",toarray"`
	Header      ledger.Header      `json:"header"`
	Certificate ledger.Certificate `json:"certificate"`
}

// NewCertifiedHeader returns the header and the certificate of block, without verifying them.
func NewCertifiedHeader(block *ledger.Block) CertifiedHeader {
	return CertifiedHeader{Header: block.Header, Certificate: block.Certificate}
}

// Verify checks that a quorum of configuration's replicas signed the header.
func (c *CertifiedHeader) Verify(configuration *ledger.Configuration) error {
	if err := c.Certificate.Verify(configuration, c.Header.Hash()); err != nil {
		return fmt.Errorf("block %d: %w", c.Header.Height, err)
	}
	return nil
}

// Proof is the first changes of configuration that the recipient may lack, and then the
// sender's tip. The recipient verifies the one header that its configuration certified.
type Proof []CertifiedHeader

// Query tells a member that no reachable replica has some certified block.
type Query struct {
	_ struct{} `cbor:",toarray"`
	// FromHeight is the first block that the member should upload, or 0 for none.
	FromHeight uint64
}

// NewFrame returns a frame of kind with the encoding of content.
func NewFrame(kind node.Kind, content any) node.Frame {
	return node.Frame{Kind: kind, Body: codec.Marshal(content)}
}
