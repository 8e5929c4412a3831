package api

import (
	"bytes"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// blockHandler serves the ledger's blocks, singly, in pages and as events.
type blockHandler struct {
	freshReader
	genesis *ledger.Genesis
}

// minRandomValueCount is far below the 251 distinct values that 1,024 random bytes have on
// average. They have fewer with a probability under 2^-100.
const minRandomValueCount = 200

// looksRandom reports whether payload can be a decoy or an entry of a sealed record.
func looksRandom(payload []byte) bool {
	var isSeen [256]byte
	for _, value := range payload {
		isSeen[value] = 1
	}
	return len(payload) == ledger.MaxPayloadSize && bytes.Count(isSeen[:], []byte{1}) >= minRandomValueCount
}

// describeBlock omits the entries that look random if isReadableOnly is set.
func (h blockHandler) describeBlock(height uint64, isReadableOnly bool) (client.Block, error) {
	block, err := h.readBlock(height)
	if err != nil {
		return client.Block{}, err
	}
	entries := []client.Entry{}
	for index, entry := range block.Entries {
		if !isReadableOnly || !looksRandom(entry.Payload) {
			entries = append(entries, client.Entry{ID: entry.ID(), Index: index, PublicKey: entry.PublicKey, Payload: bytes.Clone(entry.Payload)})
		}
	}
	header := block.Header
	return client.Block{
		Height: height, Round: header.Round, Hash: header.Hash(), PreviousHash: header.PreviousHash,
		Time:             ledger.NewTimeline(h.genesis, h.store.GetTransitions(height)).GetTime(header.Round),
		ParticipantCount: int(header.ParticipantCount), Table: header.Table.String(), EntryCount: len(block.Entries), Entries: entries,
		Certificate: convertSlice(block.Certificate, func(signed ledger.ReplicaSignature) client.ReplicaSignature {
			return client.ReplicaSignature{Group: int(signed.Replica.Group), Replica: int(signed.Replica.Index), Signature: signed.Signature}
		}),
	}, nil
}

func (h blockHandler) getBlock(r *request) error {
	height, isReadableOnly := r.parseHeight("height", r.PathValue("height")), r.parseBool("readable")
	return h.serveRead(r, h.newLedgerSource(), func() (answer, error) {
		return newFinalAnswer(h.describeBlock(height, isReadableOnly))
	})
}

// listBlocks reads upwards from the parameter from, or downwards from the tip if that
// is absent. The page is ascending in both cases.
func (h blockHandler) listBlocks(r *request) error {
	from, isFollowing := r.query.Get("from"), r.parseBool("follow")
	fromHeight, limit, isReadableOnly := max(r.parseHeight("from", from), 1), r.parseLimit(), r.parseBool("readable")
	page, err := h.readPage(r, h.newLedgerSource(), from != "", func(lastHeight uint64) (answer, uint64, error) {
		tipHeight, blocks, size := min(h.store.Tip().Height, lastHeight), []client.Block{}, 0
		isFull := func() bool { return len(blocks) == limit || size >= maxPageSize }
		for !isFull() {
			height := fromHeight + uint64(len(blocks))
			if from == "" {
				height = tipHeight - uint64(len(blocks))
			}
			if height > tipHeight || from == "" && height < max(h.store.FirstHeight(), 1) {
				break
			}
			block, err := h.describeBlock(height, isReadableOnly)
			if err != nil {
				return answer{}, 0, err
			}
			blocks = append(blocks, block)
			size += len(block.Entries) * ledger.MaxPayloadSize
		}
		if from == "" {
			slices.Reverse(blocks)
			return answer{value: client.BlockPage{Blocks: blocks, NextHeight: tipHeight + 1}}, 0, nil
		}
		page := client.BlockPage{Blocks: blocks, NextHeight: fromHeight + uint64(len(blocks))}
		result, err := newPageAnswer(page, len(blocks), isFull() || isFollowing && len(blocks) > 0)
		if len(blocks) == 0 {
			return result, 0, err
		}
		return result, fromHeight, err
	})
	if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, page)
}
