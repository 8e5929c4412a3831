package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Limits of subscriptions.
const (
	// MaxSubscriptionCount is the largest number of subscriptions of one node.
	MaxSubscriptionCount = 64
	// MaxSubscriptionNameSize is the longest name, which has letters, digits, ".", "_" and "-".
	MaxSubscriptionNameSize = 64
)

// SubscriptionFilter selects received records, like the parameters of the same names in GET /v1/inbox.
type SubscriptionFilter struct {
	Text    string    `json:"query,omitempty"`
	Subject string    `json:"subject,omitempty"`
	Author  string    `json:"author,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	Until   time.Time `json:"until,omitzero"`
}

// Webhook is a URL to which the node posts a subscription's pages. Status 2xx acknowledges a page.
type Webhook struct {
	URL string `json:"url"`
	// Secret signs each request: "whsec_" and 24 to 64 bytes in base64. No response contains it.
	Secret string `json:"secret,omitempty"`
}

// SubscriptionSettings is the body of PUT /v1/subscriptions/{name}.
type SubscriptionSettings struct {
	SubscriptionFilter
	Webhook *Webhook `json:"webhook,omitempty"`
}

// Subscription is a durable position in the inbox.
type Subscription struct {
	Name string `json:"name"`
	SubscriptionSettings
	// Cursor is that of the last acknowledged record.
	Cursor string `json:"cursor"`
	// WebhookError tells why the latest delivery failed.
	WebhookError string `json:"webhook_error,omitempty"`
}

// SubscriptionList is the response to GET /v1/subscriptions.
type SubscriptionList struct {
	Subscriptions []Subscription `json:"subscriptions"`
}

// Acknowledgement is the body of POST /v1/subscriptions/{name}/ack.
type Acknowledgement struct {
	Cursor string `json:"cursor"`
}

func getSubscriptionPath(name string) string { return "/v1/subscriptions/" + url.PathEscape(name) }

// Subscribe creates a subscription at the start of the inbox. For an existing name it keeps the cursor
// and sets the webhook, and fails with status 409 if the filter differs.
func (c *Client) Subscribe(ctx context.Context, name string, settings SubscriptionSettings) (Subscription, error) {
	return postJSON[Subscription](ctx, c, request{method: http.MethodPut, path: getSubscriptionPath(name)}, settings)
}

// Unsubscribe deletes a subscription, and returns its last state.
func (c *Client) Unsubscribe(ctx context.Context, name string) (Subscription, error) {
	return fetchJSON[Subscription](ctx, c, request{method: http.MethodDelete, path: getSubscriptionPath(name)})
}

// ListSubscriptions returns all subscriptions, sorted by name.
func (c *Client) ListSubscriptions(ctx context.Context) ([]Subscription, error) {
	list, err := fetchJSON[SubscriptionList](ctx, c, request{path: "/v1/subscriptions"})
	return list.Subscriptions, err
}

// ReadSubscription returns the oldest records that are not acknowledged, at most limit unless that is 0.
// It blocks for up to wait while there is none.
func (c *Client) ReadSubscription(ctx context.Context, name string, limit int, wait time.Duration) (RecordPage, error) {
	r := c.newRead(getSubscriptionPath(name)+"/records", wait)
	setParameter(&r, "limit", limit)
	return fetchJSON[RecordPage](ctx, c, r)
}

// Acknowledge durably acknowledges every record up to the cursor of a page or record.
func (c *Client) Acknowledge(ctx context.Context, name, cursor string) (Subscription, error) {
	return postJSON[Subscription](ctx, c, request{path: getSubscriptionPath(name) + "/ack"}, Acknowledgement{cursor})
}
