package disclosure

// The content of a document follows its message in the array "messages", as one base64 string for each chunk.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/document"
)

// maxChunkTextSize bounds the JSON of one chunk, with white space and escapes.
const maxChunkTextSize = 4 * document.ChunkSize

// GetManifest returns the description of the file for which a verified record stands, or nil.
func (r *Record) GetManifest() *document.Manifest {
	if !r.Kind.HasManifest() {
		return nil
	}
	manifest, _ := document.ParseManifest(r.Kind, r.Body) // The verifier has parsed it.
	return manifest
}

// visitClaim sets the claim's Content during visit, and then checks the part that visit has not read.
func (r reader) visitClaim(claim *Claim, visit func() error) error {
	if !claim.HasContent {
		return visit()
	} else if !claim.Kind.HasContent() {
		return fmt.Errorf("record %s has has_content, but is no document", claim.ID)
	}
	claim.Content = claim.GetManifest().NewContentReader(func(index int) (chunk []byte, _ error) {
		r.limit.N = maxChunkTextSize
		if err := r.decoder.Decode(&chunk); err != nil {
			return nil, fmt.Errorf("chunk %d: %w", index, r.explainError(err, maxChunkTextSize))
		}
		return chunk, nil
	})
	if err := visit(); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, claim.Content); err != nil {
		return fmt.Errorf("content of record %s: %w", claim.ID, err)
	}
	return nil
}

// writeContent appends the chunks of content.
func (w *Writer) writeContent(content io.Reader) error {
	for buffer := make([]byte, document.ChunkSize); ; {
		size, err := io.ReadFull(content, buffer)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		encoded, _ := json.Marshal(buffer[:size]) // Bytes always have an encoding.
		if _, err := fmt.Fprintf(w.output, ",\n%s", encoded); err != nil {
			return err
		}
	}
}
