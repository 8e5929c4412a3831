package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// Followers repeat short long polls. Unlike an event stream, those pass through proxies
// that buffer responses or limit their duration.
const (
	followWait           = 5 * time.Second
	followSilenceTimeout = 10 * time.Second
	retryDelay           = 250 * time.Millisecond
)

// FollowBlocks yields every block from query.FromHeight on, once and in order; 0 starts
// after the node's current height.
//
// Once the node has answered, it resumes by itself after a restart of the node, a silent
// or broken connection, and any error of a proxy. The sequence ends with an error if the
// first request gets no answer, the node refuses the request for good or ctx is done.
func (c *Client) FollowBlocks(ctx context.Context, query BlockQuery) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		next, previousHash := query, ledger.Hash{}
		followPages(ctx, *c, yield, func(c *Client, wait time.Duration) ([]Block, error) {
			if next.FromHeight == 0 {
				status, err := c.GetStatus(ctx)
				if err == nil {
					next.FromHeight = status.Height + 1
				}
				return nil, err
			}
			next.Wait, next.IsFollowing = wait, true
			page, err := c.ReadBlocks(ctx, next)
			for index, block := range page.Blocks {
				if block.Height != next.FromHeight || previousHash != (ledger.Hash{}) && block.PreviousHash != previousHash {
					return page.Blocks[:index], fmt.Errorf("%w: block %d does not extend block %d", errOtherChain, block.Height, next.FromHeight-1)
				}
				next.FromHeight, previousHash = block.Height+1, block.Hash
			}
			return page.Blocks, err
		})
	}
}

var errOtherChain = errors.New("the node serves another chain than before")

// StreamBlocks is [Client.FollowBlocks] for whole blocks.
func (c *Client) StreamBlocks(ctx context.Context, fromHeight uint64) iter.Seq2[Block, error] {
	return c.FollowBlocks(ctx, BlockQuery{FromHeight: fromHeight})
}

// FollowInbox yields every received record after query.After that matches query.Filter,
// once and in order. It resumes and ends like [Client.FollowBlocks].
func (c *Client) FollowInbox(ctx context.Context, query InboxQuery) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		next := query
		var reported []Omission
		followPages(ctx, *c, yield, func(c *Client, wait time.Duration) ([]Record, error) {
			next.Wait, next.IsFollowing = wait, true
			page, err := c.ReadInbox(ctx, next)
			if err != nil {
				return nil, err
			}
			for _, omission := range page.Omissions {
				if c.OnOmission != nil && !slices.Contains(reported, omission) {
					c.OnOmission(omission)
				}
			}
			next.After, reported = page.Cursor, page.Omissions
			return page.Records, nil
		})
	}
}

// followPages yields the elements of successive calls of readPage.
func followPages[T any](ctx context.Context, c Client, yield func(T, error) bool, readPage func(*Client, time.Duration) ([]T, error)) {
	maxSilenceTimeout := c.SilenceTimeout
	for hasAnswered := false; ; {
		var wait time.Duration // A failure of the first request is final, so that is no long poll.
		if hasAnswered {
			wait = min(followWait, maxSilenceTimeout)
		}
		startTime := time.Now()
		elements, err := readPage(&c, wait)
		// An answer can wait for the next block, which on a ledger with long rounds is no silence.
		c.SilenceTimeout = min(maxSilenceTimeout, max(followSilenceTimeout, 2*(time.Since(startTime)-wait)))
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
		refusal, isRefusal := errors.AsType[*Error](err)
		hasAnswered = hasAnswered || err == nil || GetStatusCode(err) != 0 && !errors.Is(err, ErrForeignResponse)
		if err == nil {
			continue
		}
		isPermanent := errors.Is(err, errOtherChain) || isRefusal && refusal.StatusCode < http.StatusInternalServerError &&
			refusal.StatusCode != http.StatusTooManyRequests && refusal.StatusCode != http.StatusRequestTimeout
		if hasAnswered && !isPermanent {
			if c.OnRetry != nil && ctx.Err() == nil {
				c.OnRetry(err)
			}
			if waitForRetry(ctx) {
				continue
			}
			err = ctx.Err()
		}
		yield(*new(T), err)
		return
	}
}

// waitForRetry reports false if ctx ends within retryDelay.
func waitForRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryDelay):
		return true
	}
}
