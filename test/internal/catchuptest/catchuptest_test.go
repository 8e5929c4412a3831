package catchuptest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestOnlyARefusalForBeingBehindIsRepeated(t *testing.T) {
	messages := make(chan string, 3)
	messages <- mailbox.ErrBehind.Error()
	messages <- "the outbox is not open: the node is starting"
	messages <- "the outbox is not open: the disk is full"
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, <-messages+" for "+string(must.Get(io.ReadAll(r.Body))), http.StatusServiceUnavailable)
	}))
	defer node.Close()
	response, err := http.Post(StartProxy(t, node.URL), "", strings.NewReader("record"))
	testutil.RequireSuccess(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "answer", string(must.Get(io.ReadAll(response.Body))), "the outbox is not open: the disk is full for record\n")
}
