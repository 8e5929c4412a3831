package client

import (
	"context"
	"strconv"
	"time"

	"meridian.example/meridian/ledger"
)

// GetStatus returns the position of the node's copy of the ledger.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c, c.newRead("/v1/status", 0))
}

// GetHealth returns the state of the node's connections, and its alarms.
func (c *Client) GetHealth(ctx context.Context) (Health, error) {
	return fetchJSON[Health](ctx, c, request{path: "/v1/health"})
}

// ListMembers returns the roster in force, revoked members included.
func (c *Client) ListMembers(ctx context.Context) ([]Member, error) {
	list, err := fetchJSON[MemberList](ctx, c, c.newRead("/v1/members", 0))
	return list.Members, err
}

// GetBlock returns the block at height. The status code is 404 above the verified
// height and 410 below the first retained height.
func (c *Client) GetBlock(ctx context.Context, height uint64) (Block, error) {
	return fetchJSON[Block](ctx, c, c.newRead("/v1/blocks/"+strconv.FormatUint(height, 10), 0))
}

// BlockQuery selects a page of blocks. The zero value selects the latest ones.
type BlockQuery struct {
	FromHeight uint64
	// Limit is the largest number of blocks; 0 means [MaxPageLength].
	Limit int
	// Wait is how long to block until FromHeight exists, at most [MaxWait].
	Wait time.Duration
	// IsFollowing is as in [RecordQuery].
	IsFollowing bool
	// IsReadableOnly omits the entries of 1,024 random-looking bytes: decoys and the
	// entries of sealed records, which fill most of every block.
	IsReadableOnly bool
}

// ReadBlocks returns consecutive blocks. The node shortens a page of large blocks.
func (c *Client) ReadBlocks(ctx context.Context, query BlockQuery) (BlockPage, error) {
	r := c.newRead("/v1/blocks", query.Wait)
	setParameter(&r, "from", query.FromHeight)
	setParameter(&r, "limit", query.Limit)
	setParameter(&r, "readable", query.IsReadableOnly)
	setParameter(&r, "follow", query.IsFollowing)
	return fetchJSON[BlockPage](ctx, c, r)
}

// ListBlocks is [Client.ReadBlocks] for whole blocks, without a wait.
func (c *Client) ListBlocks(ctx context.Context, fromHeight uint64, limit int) (BlockPage, error) {
	return c.ReadBlocks(ctx, BlockQuery{FromHeight: fromHeight, Limit: limit})
}

func (c *Client) newProofRead(path string) request {
	r := c.newRead(path, 0)
	setParameter(&r, "trusted_height", c.TrustedHeight)
	return r
}

// GetReceipt returns a proof that an entry or a record is saved, which
// [ledger.Receipt.Verify] checks offline.
func (c *Client) GetReceipt(ctx context.Context, id ledger.Hash) (*ledger.Receipt, error) {
	r := c.newProofRead("/v1/entries/" + id.String() + "/receipt")
	setParameter(&r, "allow_linked_entries", c.AllowsLinkedEntries)
	return fetchJSON[*ledger.Receipt](ctx, c, r)
}

// GetRecordReceipts returns a receipt for each entry of a record that the node's
// member submitted or received.
func (c *Client) GetRecordReceipts(ctx context.Context, id ledger.Hash) ([]*ledger.Receipt, error) {
	list, err := fetchJSON[ReceiptList](ctx, c, c.newProofRead("/v1/records/"+id.String()+"/receipts"))
	return list.Receipts, err
}

// ProveAuthorship returns a receipt that also proves that the node's member wrote the
// entry, and signs statement. Everybody who obtains it learns the entry's author.
func (c *Client) ProveAuthorship(ctx context.Context, id ledger.Hash, statement string) (*ledger.Receipt, error) {
	r := request{path: "/v1/entries/" + id.String() + "/authorship"}
	setParameter(&r, "trusted_height", c.TrustedHeight)
	return postJSON[*ledger.Receipt](ctx, c, r, AuthorshipRequest{Statement: statement})
}

// GetCheckpoint returns the certified tip of the ledger, from which a new member node
// can start.
func (c *Client) GetCheckpoint(ctx context.Context) (*ledger.Checkpoint, error) {
	return fetchJSON[*ledger.Checkpoint](ctx, c, c.newRead("/v1/checkpoint", 0))
}
