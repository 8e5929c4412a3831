package subscription

// One signed request, in the format of the Standard Webhooks specification.

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
)

const (
	secretPrefix                 = "whsec_"
	minSecretSize, maxSecretSize = 24, 64
	maxURLSize                   = 2048
	requestTimeout               = 30 * time.Second
	// maxDrainedSize of a response's body is read, so that the connection can be reused.
	maxDrainedSize = 64 << 10
)

func decodeSecret(secret string) ([]byte, error) {
	encoded, hasPrefix := strings.CutPrefix(secret, secretPrefix)
	key, err := base64.StdEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(key) < minSecretSize || len(key) > maxSecretSize {
		return nil, fmt.Errorf(`%w: webhook.secret must be %q and %d to %d bytes in base64, as from: echo "%[2]s$(openssl rand -base64 32)"`,
			ErrInvalid, secretPrefix, minSecretSize, maxSecretSize)
	}
	return key, nil
}

// findLoopbackAddress resolves no name, since a query would show that a record has arrived.
func findLoopbackAddress(host string) (_ netip.Addr, isLoopback bool) {
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1"
	}
	address, err := netip.ParseAddr(host)
	return address, err == nil && address.IsLoopback()
}

// CheckWebhook fails with ErrInvalid unless the node may post to webhook.
func CheckWebhook(webhook client.Webhook, allowsRemote bool) error {
	target, err := url.Parse(webhook.URL)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" || target.User != nil || len(webhook.URL) > maxURLSize {
		return fmt.Errorf("%w: webhook.url must be an http or https URL of at most %d bytes, without a user name", ErrInvalid, maxURLSize)
	}
	if _, isLoopback := findLoopbackAddress(target.Hostname()); !isLoopback && !allowsRemote {
		return fmt.Errorf("%w: the host of webhook.url is %.100q, expected localhost or a loopback address. A webhook's traffic shows when "+
			"this member receives a record: set allow_remote_webhooks = true only on a private network", ErrInvalid, target.Hostname())
	}
	_, err = decodeSecret(webhook.Secret)
	return err
}

// newHTTPClient uses no proxy and follows no redirect, so a request reaches only the host that CheckWebhook saw.
func newHTTPClient() *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, _ := net.SplitHostPort(address)
		if loopback, isLoopback := findLoopbackAddress(host); isLoopback {
			address = net.JoinHostPort(loopback.String(), port)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return &http.Client{
		Transport: &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute}, Timeout: requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func computeSignature(key []byte, messageID, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(messageID + "." + timestamp + "."))
	_, _ = gate.WrapWriter(mac).Write(body) // A hash never fails.
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func postMessage(ctx context.Context, httpClient *http.Client, webhook client.Webhook, messageID string, body []byte) error {
	key, err := decodeSecret(webhook.Secret)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook.URL, gate.WrapReader(bytes.NewReader(body)))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.ContentLength, request.Header = int64(len(body)), http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {messageID}, "Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {computeSignature(key, messageID, timestamp, body)},
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDrainedSize)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with status %d, expected 200 to 299", response.StatusCode)
	}
	return nil
}
