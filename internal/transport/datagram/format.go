package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
)

// A datagram is its header and a sealed body. The header is the nonce and the additional data.
//
//	header = session ID (8) || sequence number (4)
//	shard  = kind (1) || message ID (4) || shard index (1) || message size (4) || data (1,408)
//	report = kind (1) || message ID (4) || answered sequence number (4) || received count (4) || shard set (32)
const (
	headerSize, tagSize = 12, 16
	shardPrefixSize     = 10
	reportSize          = 45
	// Size is the length of every datagram with a shard. It fits an MTU of 1,500 with IPv6.
	Size = headerSize + shardPrefixSize + shardSize + tagSize
	// maxSequenceNumber keeps a key within the confidentiality limit of AES-GCM for datagrams
	// of this size (RFC 9001, appendix B.1.2).
	maxSequenceNumber = 1 << 28
)

// The kinds of a body.
const (
	kindShard = iota
	// kindRequest is a shard that the receiver answers with a report.
	kindRequest
	kindReport
)

const (
	keySize = 32
	// SecretSize is the length of a [Secret].
	SecretSize    = 8 + 2*keySize
	exporterLabel = "EXPORTER-meridian-datagram-1"
)

// Secret is a session ID, the client's key and the server's key. Only one session may ever use
// it, because the sequence numbers of two would repeat nonces.
type Secret [SecretSize]byte

// ExportSecret derives the secret of the session that belongs to an authenticated TLS connection.
func ExportSecret(state tls.ConnectionState) (Secret, error) {
	material, err := state.ExportKeyingMaterial(exporterLabel, nil, SecretSize)
	if err != nil {
		return Secret{}, fmt.Errorf("export the datagram secret: %w", err)
	}
	return Secret(material), nil
}

// getSessionID returns the first bytes of a secret or of a datagram.
func getSessionID(data []byte) uint64 { return binary.BigEndian.Uint64(data) }

func (s *Secret) newCipher(isClientKey bool) cipher.AEAD {
	key := s[SecretSize-keySize:]
	if isClientKey {
		key = s[8:][:keySize]
	}
	block, blockErr := aes.NewCipher(key)
	aead, err := cipher.NewGCM(block)
	if err := errors.Join(blockErr, err); err != nil {
		panic(fmt.Sprintf("create AES-GCM with a key of %d bytes: %v", len(key), err))
	}
	return aead
}

// shard is the body of kindShard and kindRequest.
type shard struct {
	isRequest   bool
	messageID   uint32
	index, size int
	data        []byte
}

func (s shard) appendBody(buffer []byte) []byte {
	kind := byte(kindShard)
	if s.isRequest {
		kind = kindRequest
	}
	buffer = append(binary.BigEndian.AppendUint32(append(buffer, kind), s.messageID), byte(s.index))
	return append(binary.BigEndian.AppendUint32(buffer, uint32(s.size)), s.data...)
}

func parseShard(body []byte, maxMessageSize int) (shard, error) {
	if len(body) != shardPrefixSize+shardSize || body[0] > kindRequest {
		return shard{}, fmt.Errorf("body of %d bytes is neither a shard nor a report", len(body))
	}
	size := binary.BigEndian.Uint32(body[6:])
	if size < 1 || size > uint32(maxMessageSize) {
		return shard{}, fmt.Errorf("message has %d bytes, expected 1 to %d", size, maxMessageSize)
	}
	s := shard{body[0] == kindRequest, binary.BigEndian.Uint32(body[1:]), int(body[5]), int(size), body[shardPrefixSize:]}
	if dataCount := countDataShards(s.size); s.index >= dataCount+countParityShards(dataCount) {
		return shard{}, fmt.Errorf("shard index is %d in a message of %d bytes", s.index, s.size)
	}
	return s, nil
}

// report answers the request with sequenceNumber. receivedCount counts all datagrams of the
// session, and present has the shards of the request's message.
type report struct {
	messageID, sequenceNumber, receivedCount uint32
	present                                  shardSet
}

func (r report) appendBody(buffer []byte) []byte {
	buffer = append(buffer, kindReport)
	for _, field := range [...]uint32{r.messageID, r.sequenceNumber, r.receivedCount} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	for _, word := range r.present {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func parseReport(body []byte) (r report, isReport bool) {
	if len(body) != reportSize || body[0] != kindReport {
		return r, false
	}
	r.messageID, r.sequenceNumber, r.receivedCount = binary.BigEndian.Uint32(body[1:]), binary.BigEndian.Uint32(body[5:]), binary.BigEndian.Uint32(body[9:])
	for index := range r.present {
		r.present[index] = binary.BigEndian.Uint64(body[13+8*index:])
	}
	return r, true
}
