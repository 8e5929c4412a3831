package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

func TestOnlyTheNodesRefusalIsAnError(t *testing.T) {
	for _, test := range []struct {
		statusCode           int
		body                 string
		isRefusal, isForeign bool
	}{
		{http.StatusConflict, `{"error":"other body"}`, true, false},
		{http.StatusServiceUnavailable, `{"error":"behind"}`, true, false},
		{http.StatusInternalServerError, `{"error":"fsync failed"}`, false, false},
		{http.StatusBadGateway, `{"error":"upstream closed"}`, false, true},
		{http.StatusServiceUnavailable, `{"error":"upstream closed"}`, false, true},
		{http.StatusNotFound, `{"error":"no route"}`, false, true},
		{http.StatusNotFound, `{"error":"unknown ID"}`, true, false},
		{http.StatusServiceUnavailable, "<html>", false, true},
		{http.StatusGatewayTimeout, "<html>", false, true},
		{http.StatusNotFound, "<html>", false, true},
		{http.StatusOK, `{"status":"maintenance"}`, false, true},
		{http.StatusAccepted, `{"status":"maintenance"}`, false, true},
	} {
		c := connectToHandler(t, func(w http.ResponseWriter, _ *http.Request) {
			if !test.isForeign {
				w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
			}
			http.Error(w, test.body, test.statusCode)
		})
		_, err := c.Submit(t.Context(), client.Submission{IsPublic: true, Payload: []byte("a")})
		_, isRefusal := errors.AsType[*client.Error](err)
		if isRefusal != test.isRefusal || errors.Is(err, client.ErrForeignResponse) != test.isForeign || client.GetStatusCode(err) != test.statusCode {
			t.Errorf("%+v: error is %#v", test, err)
		}
	}
}

// A proxy that speaks HTTP/1.0 to the node passes a cut response on as a whole one.
func TestEveryPrefixOfADownloadIsAnError(t *testing.T) {
	const document = `{"disclosure":1,"messages":[` + "\n" + `{"records":["}"]}` + "\n" + `],"record_count":12}` + "\n"
	for length := range len(document) + 1 {
		c := connectToHandler(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
			_, _ = io.WriteString(w, document[:length])
		})
		var output bytes.Buffer
		_, statusErr := c.GetStatus(t.Context())
		for _, err := range []error{c.DiscloseRecord(t.Context(), io.Discard, ledger.Hash{}), c.DiscloseRecords(t.Context(), &output, client.RecordFilter{}), statusErr} {
			if isWhole := length >= len(document)-1; isWhole && (err != nil || output.String() != document[:length]) || !isWhole && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("after %d of %d bytes, the error is %v and the output %q", length, len(document), err, &output)
			}
		}
	}
}
