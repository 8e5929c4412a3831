package ceremony

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/ledger"
)

const requestTimeout = 30 * time.Second

var (
	// errUnavailable marks failures that a retry can overcome.
	errUnavailable = errors.New("replica is unavailable")
	errNotFound    = errors.New("not found")
)

// AdminClient talks to a replica's admin endpoint and verifies what it returns.
type AdminClient struct {
	baseURL *url.URL
	genesis *ledger.Genesis
	client  http.Client
}

// NewAdminClient returns a client for address, which is HOST:PORT or a URL.
func NewAdminClient(address string, genesis *ledger.Genesis) (*AdminClient, error) {
	text := address
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	baseURL, err := url.Parse(text)
	if err != nil || baseURL.Hostname() == "" || (baseURL.Scheme != "http" && baseURL.Scheme != "https") {
		return nil, fmt.Errorf("admin address is %q, expected HOST:PORT or an HTTP URL", address)
	}
	return &AdminClient{baseURL: baseURL, genesis: genesis, client: http.Client{
		Timeout:       requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

func (a *AdminClient) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, a.baseURL.JoinPath(path).String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := a.client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	defer response.Body.Close()
	text, err := config.ReadText(response.Body, ledger.MaxDocumentSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusAccepted {
		return text, nil
	}
	var failure struct{ Error string }
	if json.Unmarshal(text, &failure) != nil {
		failure.Error = string(text)
	}
	err = fmt.Errorf("%s %s returned status %d: %.500q", method, request.URL.Redacted(), response.StatusCode, failure.Error)
	switch {
	case response.StatusCode == http.StatusNotFound:
		return nil, fmt.Errorf("%w: %w", errNotFound, err)
	case response.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	return nil, err
}

// checkLedgerIsEmpty tells a new ledger from a stand-alone worker or a replica with a new disk,
// which have no checkpoint either.
func (a *AdminClient) checkLedgerIsEmpty(ctx context.Context) error {
	text, err := a.sendRequest(ctx, http.MethodGet, "v1/status", nil)
	if err != nil {
		return err
	}
	var status admin.Status
	if err := json.Unmarshal(text, &status); err != nil {
		return fmt.Errorf("decode the status of %s: %w", a.baseURL.Host, err)
	}
	if height := max(status.Height, status.KnownHeight); height > 0 {
		return fmt.Errorf("%w: %s stores no block, but the ledger has height %d: pass the admin address of a replica that has caught up, not that of a stand-alone worker",
			errUnavailable, a.baseURL.Host, height)
	}
	return nil
}

// FetchCheckpoint returns the replica's latest checkpoint and the position that
// it proves. At height 0 it returns an empty checkpoint and the genesis position.
func (a *AdminClient) FetchCheckpoint(ctx context.Context) (*ledger.Checkpoint, ledger.Tip, error) {
	checkpoint := new(ledger.Checkpoint)
	text, err := a.sendRequest(ctx, http.MethodGet, "v1/checkpoint", nil)
	if errors.Is(err, errNotFound) {
		emptyErr := a.checkLedgerIsEmpty(ctx)
		if emptyErr == nil {
			return checkpoint, a.genesis.Tip(), nil
		}
		// The first block may have arrived between the two requests.
		if text, err = a.sendRequest(ctx, http.MethodGet, "v1/checkpoint", nil); errors.Is(err, errNotFound) {
			err = emptyErr
		}
	}
	if err != nil {
		return nil, ledger.Tip{}, err
	}
	if err := checkpoint.UnmarshalJSON(text); err != nil {
		return nil, ledger.Tip{}, err
	}
	tip, err := checkpoint.Verify(a.genesis)
	if err != nil {
		return nil, ledger.Tip{}, fmt.Errorf("checkpoint of %s does not match the genesis: %w", a.baseURL.Host, err)
	}
	return checkpoint, tip, nil
}
