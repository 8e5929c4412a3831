package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"time"

	"meridian.example/meridian/internal/must"
)

// A datagram is its header and a sealed body. The header is the nonce and the additional data.
//
//	header = session ID (8) || sequence number (4)
//	shard  = kind (1) || block ID (4) || block size (4) || parity count (1) || shard index (1) || data
//	report = kind (1) || cutoff (8) || last word index (4) || is fast (1) || 32 x (word (8) || age (4))
//	probe  = a report of another kind, padded with zeros to the session's datagram size
const (
	headerSize, tagSize = 12, 16
	shardPrefixSize     = 11
	shardOverhead       = headerSize + shardPrefixSize + tagSize
	// wordCount words of wordLength bits show the latest sequence numbers that have arrived.
	wordCount, wordLength = 32, 64
	reportBodySize        = 14 + 12*wordCount
	// ReportSize is the length of a datagram with a report.
	ReportSize = headerSize + reportBodySize + tagSize
	// MinSize is the least datagram size of a session.
	MinSize = shardOverhead + 1024
	// MaxSize is the largest.
	MaxSize = shardOverhead + 16<<10
	// A key seals at most maxSequenceNumber datagrams and maxSealedSize bytes, which is within
	// the confidentiality limit of AES-GCM (RFC 8446, section 5.5).
	maxSequenceNumber, maxSealedSize = 1 << 31, 1 << 38
)

// The kinds of a body.
const (
	kindShard = iota
	kindReport
	kindProbe
)

const (
	keySize = 32
	// SecretSize is the length of a [Secret].
	SecretSize    = 8 + 2*keySize
	exporterLabel = "EXPORTER-meridian-datagram-1"
)

// Secret is a session ID, the client's key and the server's key. Only one session on each side
// may ever use it, because the sequence numbers of two would repeat nonces.
type Secret [SecretSize]byte

// ExportSecret derives the secret of the session that belongs to an authenticated TLS connection.
func ExportSecret(state tls.ConnectionState) (Secret, error) {
	material, err := state.ExportKeyingMaterial(exporterLabel, nil, SecretSize)
	if err != nil {
		return Secret{}, fmt.Errorf("export the datagram secret: %w", err)
	}
	return Secret(material), nil
}

// GetSessionID returns the ID at the start of a secret or a datagram, or 0 if data is too short.
func GetSessionID(data []byte) uint64 {
	if len(data) < headerSize {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

func (s *Secret) newCipher(isClientKey bool) cipher.AEAD {
	key := s[SecretSize-keySize:]
	if isClientKey {
		key = s[8:][:keySize]
	}
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key))))
}

// shard is the body of kindShard.
type shard struct {
	geometry
	blockID uint32
	index   int
	data    []byte
}

func (s shard) appendBody(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(buffer, kindShard), s.blockID), uint32(s.size))
	return append(append(buffer, byte(s.parityCount), byte(s.index)), s.data...)
}

func parseShard(body []byte) (shard, error) {
	if len(body) <= shardPrefixSize || body[0] != kindShard {
		return shard{}, fmt.Errorf("a datagram body of %d bytes is no shard, report or probe", len(body))
	}
	data := body[shardPrefixSize:]
	s := shard{geometry{int(min(binary.BigEndian.Uint32(body[5:]), maxBlockSize+1)), len(data), int(body[9])}, binary.BigEndian.Uint32(body[1:]), int(body[10]), data}
	if !s.isValid() || s.index >= s.countShards() {
		return shard{}, fmt.Errorf("shard %d is invalid in a block of %d bytes with %d parity shards of %d bytes", s.index, s.size, s.parityCount, s.shardSize)
	}
	return s, nil
}

// report lists the datagrams that have arrived until cutoff. Its times are on the receiver's clock.
type report struct {
	cutoff        time.Duration
	lastWordIndex uint32
	// isFast is true if most recent shards have followed their predecessors at fastLinkRate or faster.
	isFast bool
	// words[i%wordCount] covers the sequence numbers from i*wordLength, for the wordCount values of i up to lastWordIndex.
	words [wordCount]reportWord
}

type reportWord struct {
	bits uint64
	// arrivalTime belongs to the highest bit.
	arrivalTime time.Duration
}

// findWord returns nil if r does not cover sequenceNumber.
func (r *report) findWord(sequenceNumber uint32) *reportWord {
	if index := sequenceNumber / wordLength; r.lastWordIndex-index < wordCount {
		return &r.words[index%wordCount]
	}
	return nil
}

// findBits returns the bit of sequenceNumber as the lowest one, and above it the rest of its word.
func (r *report) findBits(sequenceNumber uint32) uint64 {
	if word := r.findWord(sequenceNumber); word != nil {
		return word.bits >> (sequenceNumber % wordLength)
	}
	return 0
}

// addArrival returns false for a repeated sequenceNumber, and for one that is too old to tell.
func (r *report) addArrival(sequenceNumber uint32, arrivalTime time.Duration) (isNew bool) {
	index := sequenceNumber / wordLength
	for r.lastWordIndex = max(r.lastWordIndex, index-min(index, wordCount)); r.lastWordIndex < index; {
		r.lastWordIndex++
		r.words[r.lastWordIndex%wordCount] = reportWord{}
	}
	word, bits := r.findWord(sequenceNumber), r.findBits(sequenceNumber)
	if word == nil || bits&1 == 1 {
		return false
	}
	if word.bits |= 1 << (sequenceNumber % wordLength); bits == 0 {
		word.arrivalTime = arrivalTime
	}
	return true
}

// ageUnit is the resolution of a word's age, the time from its arrivalTime to the cutoff.
const ageUnit = time.Millisecond

func (r *report) appendBody(buffer []byte, kind byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(buffer, kind), uint64(r.cutoff)), r.lastWordIndex)
	buffer = must.Get(binary.Append(buffer, binary.BigEndian, r.isFast))
	for _, word := range r.words {
		age := uint32(max(r.cutoff-word.arrivalTime, 0) / ageUnit)
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, word.bits), age)
	}
	return buffer
}

// parseReport returns nil unless body is a report or a probe.
func parseReport(body []byte) *report {
	isReport := len(body) == reportBodySize && body[0] == kindReport
	if size := headerSize + len(body) + tagSize; !isReport && (size < MinSize || size > MaxSize || body[0] != kindProbe) {
		return nil
	}
	r := &report{cutoff: time.Duration(binary.BigEndian.Uint64(body[1:])), lastWordIndex: binary.BigEndian.Uint32(body[9:]), isFast: body[13] != 0}
	for index := range r.words {
		field := body[14+12*index:]
		r.words[index] = reportWord{binary.BigEndian.Uint64(field), r.cutoff - time.Duration(binary.BigEndian.Uint32(field[8:]))*ageUnit}
	}
	return r
}
