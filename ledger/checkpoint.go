package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Checkpoint proves one header from the genesis alone, without the blocks in
// between.
type Checkpoint struct {
	// Transitions are all blocks with a change up to and including
	// Header.Height, in order, with their entries stripped.
	Transitions []*Block
	Header      Header
	Certificate Certificate
}

// Verify returns the position after the checkpoint's header.
func (c *Checkpoint) Verify(genesis *Genesis) (Tip, error) {
	tip, _, err := c.verifyHeader(genesis)
	return tip, err
}

// verifyHeader also returns the configuration that certified the header.
func (c *Checkpoint) verifyHeader(genesis *Genesis) (Tip, *Configuration, error) {
	earlier := c.Transitions
	var last *Block
	if c.Header.HasChange() {
		if count := len(earlier); count > 0 {
			earlier, last = earlier[:count-1], earlier[count-1]
		}
		if last == nil || last.Header.Hash() != c.Header.Hash() {
			return Tip{}, nil, fmt.Errorf("block %d has a change, but is not the checkpoint's last transition", c.Header.Height)
		}
	}
	previous, err := genesis.Tip().applyTransitions(earlier)
	if err != nil {
		return Tip{}, nil, err
	}
	if err := previous.verifyDescendant(&c.Header, c.Certificate); err != nil {
		return Tip{}, nil, err
	}
	var tip Tip
	if last != nil {
		tip, err = previous.ApplyTransition(last)
	} else {
		tip, err = previous.applyHeader(&c.Header, nil)
	}
	if err != nil {
		return Tip{}, nil, err
	}
	return tip, previous.Configuration, nil
}

// AppendBinary implements [encoding.BinaryAppender].
func (c *Checkpoint) AppendBinary(buffer []byte) ([]byte, error) {
	err := c.Certificate.checkLength()
	if err != nil {
		return nil, err
	}
	buffer = appendCertificate(appendHeader(buffer, &c.Header), c.Certificate)
	buffer = appendCount(buffer, len(c.Transitions))
	for index, block := range c.Transitions {
		if block == nil {
			return nil, fmt.Errorf("transition %d is nil", index)
		}
		if buffer, err = block.AppendBinary(buffer); err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

// MarshalBinary implements [encoding.BinaryMarshaler].
func (c *Checkpoint) MarshalBinary() ([]byte, error) { return c.AppendBinary(nil) }

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (c *Checkpoint) UnmarshalBinary(data []byte) error {
	if err := checkRange("checkpoint size", len(data), HeaderSize, MaxDocumentSize); err != nil {
		return err
	}
	d := &decoder{input: bytes.Clone(data)}
	return finishDecoding(d, "checkpoint", c, Checkpoint{
		Header:      d.readHeader(),
		Certificate: d.readCertificate(),
		Transitions: readList(d, "transition count", len(data)/HeaderSize, func() *Block { return new(d.readBlock()) }),
	})
}

type checkpointJSON struct {
	Version     int         `json:"version"`
	Header      Header      `json:"header"`
	Certificate Certificate `json:"certificate"`
	Transitions []*Block    `json:"transitions,omitempty"`
}

// MarshalJSON implements [json.Marshaler].
func (c Checkpoint) MarshalJSON() ([]byte, error) {
	return json.Marshal(checkpointJSON{FormatVersion, c.Header, c.Certificate, c.Transitions})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Checkpoint) UnmarshalJSON(data []byte) error {
	var form checkpointJSON
	if err := decodeDocument("checkpoint", data, &form, &form.Version, FormatVersion); err != nil {
		return err
	}
	*c = Checkpoint{form.Transitions, form.Header, form.Certificate}
	return nil
}
