package client

import (
	"context"
	"net/http"
	"net/url"
)

// Sender is the part of the inbox that came from one member.
type Sender struct {
	Name string `json:"name"`
	// Size, in bytes, includes the incomplete records and documents that no list shows.
	Size        int64 `json:"size"`
	RecordCount int   `json:"record_count"`
}

// SenderList is the response to GET /v1/senders.
type SenderList struct {
	Senders []Sender `json:"senders"`
}

// ListSenders returns the members that fill the inbox, largest first. The node reads the whole inbox.
func (c *Client) ListSenders(ctx context.Context) (SenderList, error) {
	return fetchJSON[SenderList](ctx, c, c.newRead("/v1/senders", 0))
}

// BlockedSender is a member whose records the node does not keep.
type BlockedSender struct {
	Name string `json:"name"`
	// FirstHeight is the first block whose records are refused. It is 1 after a purge.
	FirstHeight uint64 `json:"first_height"`
}

// BlockedSenderList is the response to every request under /v1/blocked-senders.
type BlockedSenderList struct {
	Senders []BlockedSender `json:"senders"`
}

// ListBlockedSenders returns the members that are blocked now.
func (c *Client) ListBlockedSenders(ctx context.Context) (BlockedSenderList, error) {
	return fetchJSON[BlockedSenderList](ctx, c, request{path: "/v1/blocked-senders"})
}

// BlockSender makes the node discard later records of the member name, which is not told. With shouldPurge,
// it also deletes the earlier ones. Repeat the call while the status is 503. It needs the full token.
func (c *Client) BlockSender(ctx context.Context, name string, shouldPurge bool) (BlockedSenderList, error) {
	r := request{method: http.MethodPut, path: "/v1/blocked-senders/" + url.PathEscape(name)}
	setParameter(&r, "purge", shouldPurge)
	return fetchJSON[BlockedSenderList](ctx, c, r)
}

// UnblockSender makes the node keep later records of the member name. It needs the full token.
func (c *Client) UnblockSender(ctx context.Context, name string) (BlockedSenderList, error) {
	return fetchJSON[BlockedSenderList](ctx, c, request{method: http.MethodDelete, path: "/v1/blocked-senders/" + url.PathEscape(name)})
}
