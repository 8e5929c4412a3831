// Package client is the Go client of a Meridian member node's HTTP API, and the
// definition of that API's JSON types.
//
// Create a [Client] with [New], pass a sealed record or a public entry to [Client.Submit],
// and call [Client.WaitUntilSaved]. Recipients read and search records with
// [Client.ReadInbox]. [Client.FollowInbox] and [Client.FollowBlocks] wait for new ones.
//
// A method returns an [*Error] if the node refused the request. After any other error, such as
// the node's status 500 or a proxy's 502, the outcome of a submission is unknown: repeat it
// with the same idempotency key, and it is saved exactly once.
package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	defaultSilenceTimeout  = time.Minute
	maxIdleConnectionCount = 16
	idleConnectionTimeout  = 30 * time.Second
)

// Error is the node's refusal of a request, and the JSON body of that response.
type Error struct {
	// StatusCode is the HTTP status code. After 429 and 503 the same request can
	// succeed later.
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

// Error implements the error interface.
func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode)
}

// ErrForeignResponse reports a response of a proxy or of another server. It says nothing
// about the request, which may have reached the node.
var ErrForeignResponse = errors.New("the response is not from a Meridian member node")

// unknownOutcomeError is an error response that is not the node's refusal.
type unknownOutcomeError struct {
	statusCode int
	cause      error
}

func (e *unknownOutcomeError) Error() string {
	return fmt.Sprintf("%v (HTTP %d)", e.cause, e.statusCode)
}
func (e *unknownOutcomeError) Unwrap() error { return e.cause }

// GetStatusCode returns the HTTP status code of the response that caused err, or 0. That
// includes responses which are no [*Error].
func GetStatusCode(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.StatusCode
	}
	if failure, ok := errors.AsType[*unknownOutcomeError](err); ok {
		return failure.statusCode
	}
	return 0
}

// Client calls one member node. It is safe for concurrent use.
type Client struct {
	// HTTPClient sends the requests, and may be replaced before the first one. The
	// default uses no proxy and follows no redirect, because requests reveal the
	// member's activity.
	HTTPClient *http.Client
	// SilenceTimeout fails a request with [ErrSilent] if the node sends nothing for that
	// long, in addition to the request's own wait.
	SilenceTimeout time.Duration
	// AllowsStaleReads makes a node that is behind answer reads from its own copy, which
	// may lack recent blocks and records, in place of status 503.
	AllowsStaleReads bool
	// AllowsLinkedEntries makes [Client.GetReceipt] return the receipt of a record in a pack of
	// version 1, in place of status 409. It lists all entries of the pack, which can identify their author.
	AllowsLinkedEntries bool
	// TrustedHeight, unless 0, omits the configuration changes up to it from receipts and disclosures, whose
	// size then does not grow with them. They verify only with a trusted checkpoint of at least that height.
	TrustedHeight uint64
	// OnRetry, if not nil, receives each failure after which a Follow method tries again.
	OnRetry func(error)
	// OnOmission, if not nil, is told of the records that [Client.FollowInbox] may lack.
	OnOmission func(Omission)

	baseURL string
	token   string
}

// New returns a client of the node at baseURL, such as "http://127.0.0.1:7400".
// token is the content of the node's API token file; surrounding white space is
// ignored.
func New(baseURL, token string) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") ||
		strings.ContainsAny(baseURL, "?#") {
		return nil, fmt.Errorf("API URL %q is invalid: expected http://HOST:PORT or https://HOST:PORT", baseURL)
	}
	token = strings.TrimSpace(token)
	if token == "" {
		return nil, errors.New("API token is empty")
	}
	return &Client{
		HTTPClient: &http.Client{
			Transport:     newTransport(nil),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		SilenceTimeout: defaultSilenceTimeout,
		baseURL:        strings.TrimRight(baseURL, "/"),
		token:          token,
	}, nil
}

// SetRootCertificates replaces the system's certificate authorities for an https URL. It
// replaces the transport of HTTPClient, so call it before the first request.
func (c *Client) SetRootCertificates(roots *x509.CertPool) {
	c.HTTPClient.Transport = newTransport(&tls.Config{RootCAs: roots})
}

func newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleConnectionTimeout, TLSClientConfig: tlsConfig}
}

// Close closes the client's idle connections.
func (c *Client) Close() {
	c.HTTPClient.CloseIdleConnections()
}
