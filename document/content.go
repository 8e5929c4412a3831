package document

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"meridian.example/meridian/ledger"
)

// ErrMismatch reports a content that differs from its manifest.
var ErrMismatch = errors.New("the content does not match the size and digest of its record")

// contentReader joins chunks, and holds one at a time.
type contentReader struct {
	manifest  *Manifest
	readChunk func(index int) ([]byte, error)
	hash      hash.Hash
	// unread is the remainder of the chunk before nextIndex, and err follows it.
	unread    []byte
	nextIndex int
	err       error
}

// NewContentReader returns the content whose chunks readChunk supplies in order. It checks the digest before it
// yields the last chunk, so a content that does not match never reaches its full size, and ends with [ErrMismatch].
func (m *Manifest) NewContentReader(readChunk func(index int) ([]byte, error)) io.Reader {
	return &contentReader{manifest: m, readChunk: readChunk, hash: sha256.New()}
}

// Read implements [io.Reader].
func (r *contentReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.loadNextChunk()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// loadNextChunk returns io.EOF with the last chunk.
func (r *contentReader) loadNextChunk() ([]byte, error) {
	chunk, err := r.readChunk(r.nextIndex)
	if err != nil {
		return nil, err
	}
	if expectedSize := min(ChunkSize, r.manifest.Size-int64(r.nextIndex)*ChunkSize); int64(len(chunk)) != expectedSize {
		return nil, fmt.Errorf("%w: chunk %d has %d bytes, expected %d", ErrMismatch, r.nextIndex, len(chunk), expectedSize)
	}
	r.hash.Write(chunk)
	if r.nextIndex++; r.nextIndex < r.manifest.CountChunks() {
		return chunk, nil
	} else if !r.manifest.Matches(r.manifest.Size, ledger.Hash(r.hash.Sum(nil))) {
		return nil, ErrMismatch
	}
	return chunk, io.EOF
}
