package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func newNodeResponse(body string) *http.Response {
	header := http.Header{"Cross-Origin-Resource-Policy": {"same-origin"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(body))}
}

// delayedInbox answers each request with one record, after the next of its delays.
type delayedInbox struct{ delays []time.Duration }

func (d *delayedInbox) RoundTrip(r *http.Request) (*http.Response, error) {
	delay := d.delays[0]
	d.delays = d.delays[1:]
	select {
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	case <-time.After(delay):
		return newNodeResponse(`{"records": [{}]}`), nil
	}
}

func TestFollowerAdaptsToLongRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const longRound, silence, retryDelay = 40 * time.Second, time.Hour, 250 * time.Millisecond
		inbox, c := &delayedInbox{[]time.Duration{longRound, longRound, 0, silence, 0}}, must.Get(client.New("http://127.0.0.1", "token"))
		c.HTTPClient = &http.Client{Transport: inbox}
		startTime, recordCount := time.Now(), 0
		for _, err := range c.FollowInbox(t.Context(), client.InboxQuery{}) {
			testutil.RequireSuccess(t, err)
			if recordCount++; len(inbox.delays) == 0 {
				break
			}
		}
		testutil.RequireEqual(t, "record count", recordCount, 4)
		testutil.RequireEqual(t, "duration", time.Since(startTime), 2*longRound+15*time.Second+retryDelay)
	})
}

// restartingInbox is empty until it breaks a long poll, and then has a record.
type restartingInbox struct{ hasRestarted bool }

func (i *restartingInbox) RoundTrip(r *http.Request) (*http.Response, error) {
	body := `{"records": []}`
	if wait, _ := time.ParseDuration(r.URL.Query().Get("wait")); i.hasRestarted {
		body = `{"records": [{}]}`
	} else if wait > 0 {
		i.hasRestarted = true
		return nil, io.ErrUnexpectedEOF
	}
	return newNodeResponse(body), nil
}

func TestFollowerSurvivesARestartInItsFirstLongPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must.Get(client.New("http://127.0.0.1", "token"))
		c.HTTPClient = &http.Client{Transport: &restartingInbox{}}
		for _, err := range c.FollowInbox(t.Context(), client.InboxQuery{}) {
			testutil.RequireSuccess(t, err)
			break
		}
	})
}
