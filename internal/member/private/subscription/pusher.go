package subscription

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
)

const (
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, time.Minute
	reloadInterval               = 5 * time.Second
)

// Pusher posts the unacknowledged records of each subscription with a webhook, one page at a time.
type Pusher struct {
	Store *Store
	// ReadPage returns the oldest unacknowledged records. It waits for a while if there is none.
	ReadPage func(context.Context, client.Subscription) (client.RecordPage, error)
	// AllowsRemote is the argument of CheckWebhook.
	AllowsRemote bool

	errorsByName sync.Map
}

// GetError tells why the latest delivery of a subscription failed, or returns "".
func (p *Pusher) GetError(name string) string {
	message, _ := p.errorsByName.Load(name)
	text, _ := message.(string)
	return text
}

// Run keeps one delivery loop for each webhook until ctx ends. It restarts them all when a webhook
// changes, which at worst repeats their pending requests.
func (p *Pusher) Run(ctx context.Context) {
	httpClient := newHTTPClient()
	defer httpClient.CloseIdleConnections()
	for ctx.Err() == nil {
		var loops sync.WaitGroup
		var retry <-chan time.Time
		loopContext, stopLoops := context.WithCancel(ctx)
		subscriptions, err := p.Store.List()
		if err != nil {
			retry = time.After(reloadInterval)
		}
		for _, s := range subscriptions {
			if s.Webhook != nil {
				loops.Go(func() { p.deliverPages(loopContext, httpClient, s.Name) })
			}
		}
		select {
		case <-ctx.Done():
		case <-p.Store.changed:
		case <-retry:
		}
		stopLoops()
		loops.Wait()
	}
}

// deliverPages logs nothing, since a line would show that a record has arrived.
func (p *Pusher) deliverPages(ctx context.Context, httpClient *http.Client, name string) {
	defer p.errorsByName.Delete(name)
	delays := backoff.ExponentialBackOff{InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: 2, RandomizationFactor: 0.2}
	for ctx.Err() == nil {
		err := p.deliverPage(ctx, httpClient, name)
		if err == nil {
			p.errorsByName.Delete(name)
			delays.Reset()
			continue
		}
		p.errorsByName.Store(name, err.Error())
		select {
		case <-ctx.Done():
		case <-time.After(delays.NextBackOff()):
		}
	}
}

func (p *Pusher) deliverPage(ctx context.Context, httpClient *http.Client, name string) error {
	s, err := p.Store.Get(name)
	if err != nil {
		return err
	} else if s.Webhook == nil {
		return ErrNotFound // Run is about to stop this loop.
	}
	// The setting can have changed since the subscription was stored.
	if err := CheckWebhook(*s.Webhook, p.AllowsRemote); err != nil {
		return err
	}
	page, err := p.ReadPage(ctx, s)
	if err != nil || len(page.Records) == 0 {
		return err
	}
	gate.Wait()
	body, err := json.Marshal(page)
	if err != nil {
		return err
	}
	// A repetition has the same ID only if it has the same records.
	messageID := fmt.Sprintf("msg_%.16x", sha256.Sum256([]byte(name+" "+page.Records[0].ID.String()+" "+page.Cursor)))
	if err := postMessage(ctx, httpClient, *s.Webhook, messageID, body); err != nil {
		return err
	}
	_, err = p.Store.updateTable(func(subscriptions table) (client.Subscription, error) {
		// A subscription that was created again meanwhile has not received the earlier records.
		if current := subscriptions[name]; current.Cursor == s.Cursor && current.SubscriptionFilter == s.SubscriptionFilter {
			current.Cursor = page.Cursor
			subscriptions[name] = current
		}
		return s, nil
	})
	return err
}
