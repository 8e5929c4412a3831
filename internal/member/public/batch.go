package public

import (
	"bytes"
	"errors"

	"meridian.example/meridian/internal/protocol"
)

func (c *connection) handleBatch(body []byte) error {
	encrypted, err := protocol.UnpadBody(body)
	c.batch = bytes.Clone(encrypted)
	return err
}

// handleKeys decrypts the batch into the block whose summary directly precedes the keys.
func (c *connection) handleKeys(body []byte) error {
	keys, err := protocol.UnpadBody(body)
	if err != nil || c.lastKind == protocol.KindPayload {
		return err
	}
	if c.lastKind != protocol.KindSummary || c.batch == nil {
		return errors.New("a keys frame follows neither a payload frame nor a batch frame and a summary frame")
	}
	entries, err := protocol.DecryptBatch(c.batch, keys)
	if c.batch = nil; err != nil {
		return err
	}
	return c.links.chain.addEntries(c.summaryHeight, entries)
}
