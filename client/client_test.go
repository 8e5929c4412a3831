package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func connectToHandler(t *testing.T, handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c, err := client.New(server.URL+"/", "token\r\n")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestNewRefusesInvalidArguments(t *testing.T) {
	for baseURL, token := range map[string]string{"node.invalid:80": "t", "ftp://node.invalid": "t", "http://node.invalid/#t": "t", "http://node.invalid": "\n"} {
		if _, err := client.New(baseURL, token); err == nil {
			t.Errorf("New(%q, %q) succeeds", baseURL, token)
		}
	}
}

func TestInvalidSubmissionIsRefused(t *testing.T) {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	c := cluster.StartNode(0).Client
	for _, submission := range []client.Submission{{Recipients: []string{}}, {IdempotencyKey: "a\r\nb: c"}, {IdempotencyKey: "\xff"}, {OrderingKey: "a "}} {
		submission.Payload = []byte("confidential")
		_, err := c.Submit(t.Context(), submission)
		_, batchErr := c.SubmitBatch(t.Context(), []client.Submission{submission})
		if client.GetStatusCode(err) != http.StatusBadRequest || client.GetStatusCode(batchErr) != http.StatusBadRequest {
			t.Errorf("%+v: errors are %v and %v, expected status 400", submission, err, batchErr)
		}
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	c := connectToHandler(t, http.RedirectHandler("/login", http.StatusFound).ServeHTTP)
	if _, err := c.GetStatus(t.Context()); client.GetStatusCode(err) != http.StatusFound || !strings.Contains(err.Error(), "not from a Meridian") {
		t.Errorf("error is %v", err)
	}
}

// followScript answers the requests of a follower in order. An exchange without a status
// code stays silent after its body.
type followScript []struct {
	position   string
	statusCode int
	body       string
}

// connect is for a test with a fake clock, on which a busy machine cannot cause a silence.
func (script followScript) connect(t *testing.T, parameter string) *client.Client {
	var requestCount atomic.Int32
	listener := testutil.NewPipeListener()
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		exchange := script[requestCount.Add(1)-1]
		if position := r.URL.Query().Get(parameter); position != exchange.position {
			t.Errorf("%s is %q, expected %q", parameter, position, exchange.position)
		}
		if exchange.body != "" {
			w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
			w.WriteHeader(cmp.Or(exchange.statusCode, http.StatusOK))
			fmt.Fprint(w, exchange.body)
			w.(http.Flusher).Flush()
		}
		if exchange.statusCode == 0 {
			<-r.Context().Done()
		}
	})}}
	server.Start()
	t.Cleanup(server.Close)
	c := must.Get(client.New("http://127.0.0.1", "token"))
	t.Cleanup(c.Close)
	c.HTTPClient.Transport, c.SilenceTimeout = &http.Transport{DialContext: listener.DialContext}, 500*time.Millisecond
	return c
}

func TestBlockFollowerResumesAndDetectsGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := followScript{
			{"", 503, `{"error":"catching up"}`},
			{"", 200, `{"height":4}`},
			{"5", 200, `{"blocks":[{"height":5}]}`},
			{"6", 0, ""},
			{"6", 0, `{"blocks":[{"hei`},
			{"6", 502, "<html>Bad Gateway</html>"},
			{"6", 404, "<html>No route</html>"},
			{"6", 200, "<html>Maintenance</html>"},
			{"6", 200, `{"blocks":[]}`},
			{"6", 200, `{"blocks":[{"height":6},{"height":8}]}`},
		}.connect(t, "from")
		var results []string
		for block, err := range c.StreamBlocks(t.Context(), 0) {
			results = append(results, fmt.Sprint(block.Height, err))
		}
		if expected := []string{"5 <nil>", "6 <nil>", "0 the node serves another chain than before: block 8 does not extend block 6"}; !slices.Equal(results, expected) {
			t.Errorf("results are %q, expected %q", results, expected)
		}
	})
}

func TestInboxFollowerResumesUntilTheNodeRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := followScript{
			{"", 200, `{"records":[{"author":"a"}],"cursor":"1-0"}`},
			{"1-0", 0, ""},
			{"1-0", 200, `{"records":[{"author":"b"}],"cursor":"2-0"}`},
			{"2-0", 401, `{"error":"token"}`},
		}.connect(t, "after")
		var results []string
		for record, err := range c.FollowInbox(t.Context(), client.InboxQuery{}) {
			results = append(results, fmt.Sprint(record.Author, client.GetStatusCode(err)))
		}
		if expected := []string{"a0", "b0", "401"}; !slices.Equal(results, expected) {
			t.Errorf("results are %q, expected %q", results, expected)
		}
	})
}

func TestSilentNodeFailsARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := followScript{{"", 0, ""}, {"", 0, `{"hei`}}.connect(t, "from")
		for range 2 {
			if _, err := c.GetStatus(t.Context()); !errors.Is(err, client.ErrSilent) {
				t.Errorf("error is %v, expected %v", err, client.ErrSilent)
			}
		}
	})
}

func TestFollowerEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := followScript{{"1", 200, `{"blocks":[{"height":1}]}`}}.connect(t, "from")
		var err error
		for _, err = range c.StreamBlocks(ctx, 1) {
			cancel()
		}
		if !errors.Is(err, context.Canceled) {
			t.Errorf("last error is %v, expected context.Canceled", err)
		}
	})
}
