package seal

import (
	"encoding/binary"
	"fmt"

	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// The body of a record of document.KindChunk is its label, and then up to document.ChunkSize bytes of the content.

// ChunkLabelSize is the size of the result of ComputeChunkLabel.
const ChunkLabelSize = len(ledger.Hash{})

// ComputeChunkLabel names a chunk of the record with requestID, which no key rotation changes. A chunk thus serves one
// record, and an author cannot make many records out of one content.
func ComputeChunkLabel(requestID ledger.Hash, index int) ledger.Hash {
	return ledger.ComputeHash("seal/3/chunk", requestID[:], binary.BigEndian.AppendUint32(nil, uint32(index)))
}

// validateKind checks the body against the kind.
func (r Record) validateKind() (err error) {
	switch kind := r.Fields.Kind; {
	case kind == "":
	case kind != document.KindChunk:
		_, err = document.ParseManifest(kind, r.Body)
	case r.Fields != Fields{Kind: kind} || len(r.Body) <= ChunkLabelSize || len(r.Body) > ChunkLabelSize+document.ChunkSize:
		err = fmt.Errorf("chunk has further fields or %d bytes, expected %d to %d", len(r.Body), ChunkLabelSize+1, ChunkLabelSize+document.ChunkSize)
	}
	return err
}
