package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/strictjson"
	"meridian.example/meridian/ledger"
)

// request is an authorized and admitted request.
type request struct {
	*httpserver.Request
	query url.Values
	// checkToken repeats the authorization, since the token may be replaced during a long wait.
	checkToken func() error
	// parseErr is the first error of the parse methods, which treat empty text as absent.
	parseErr error
}

func (r *request) checkValue(isValid bool, name, text, expected string) {
	if !isValid && r.parseErr == nil {
		r.parseErr = newError(http.StatusBadRequest, "%s is %.100q, expected %s", name, text, expected)
	}
}

func (r *request) parseID() ledger.Hash {
	id, err := ledger.ParseHash(r.PathValue("id"))
	r.checkValue(err == nil, "id", r.PathValue("id"), "64 hexadecimal digits")
	return id
}

func (r *request) parseHeight(name, text string) uint64 {
	height, err := strconv.ParseUint(text, 10, 64)
	r.checkValue(text == "" || err == nil, name, text, "a block height")
	return height
}

func (r *request) parseTime(name, text string) time.Time {
	// An unescaped plus sign in a query arrives as a space.
	value, err := time.Parse(time.RFC3339, strings.ReplaceAll(strings.ToUpper(text), " ", "+"))
	r.checkValue(text == "" || err == nil, name, text, "an RFC 3339 time such as 2026-03-01T08:00:00Z")
	return value
}

// parseBound parses an upper bound. It refuses the zero time, which would mean no bound.
func (r *request) parseBound(name string) time.Time {
	text := r.query.Get(name)
	value := r.parseTime(name, text)
	r.checkValue(text == "" || r.parseErr != nil || !value.IsZero(), name, text, "a time after 0001-01-01T00:00:00Z")
	return value
}

func (r *request) parseSubject() string {
	subject := strings.TrimSpace(r.query.Get("subject"))
	r.checkValue(len(subject) <= client.MaxKeySize && (subject != "" || !r.query.Has("subject")), "subject", subject, fmt.Sprintf("1 to %d bytes", client.MaxKeySize))
	return subject
}

func (r *request) parseBool(name string) bool {
	text := r.query.Get(name)
	r.checkValue(!r.query.Has(name) || text == "true" || text == "false", name, text, "true or false")
	return text == "true"
}

func (r *request) parseLimit() int {
	text := r.query.Get("limit")
	if text == "" {
		return client.MaxPageLength
	}
	limit, err := strconv.Atoi(text)
	r.checkValue(err == nil && limit >= 1 && limit <= client.MaxPageLength, "limit", text, "1 to "+strconv.Itoa(client.MaxPageLength))
	return limit
}

func (r *request) parseWait() time.Duration {
	text := r.query.Get("wait")
	wait, err := time.ParseDuration(text)
	r.checkValue(text == "" || err == nil && wait >= 0 && wait <= client.MaxWait, "wait", text, "a duration such as 30s, at most "+client.MaxWait.String())
	return wait
}

func parseChoice[T ~string](r *request, name string, choices ...T) T {
	text := r.query.Get(name)
	r.checkValue(text == "" || slices.Contains(choices, T(text)), name, text, fmt.Sprintf("one of %q", choices))
	return T(text)
}

func (r *request) parseFilter(counterpartyName string) client.RecordFilter {
	filter := client.RecordFilter{
		Text: r.query.Get("query"), Subject: r.parseSubject(), Counterparty: r.query.Get(counterpartyName),
		Since: r.parseTime("since", r.query.Get("since")), Until: r.parseBound("until"),
		Direction: parseChoice(r, "direction", client.DirectionSent, client.DirectionReceived),
		State: parseChoice(r, "state", client.StateQueued, client.StateSubmitted, client.StateSaved,
			client.StateCancelled, client.StateFailed, client.StateUnverifiable),
	}
	r.checkValue(len(filter.Text) <= client.MaxSearchTextSize, "query", filter.Text, fmt.Sprintf("at most %d bytes", client.MaxSearchTextSize))
	return filter
}

func (r *request) parseRecordQuery(counterpartyName string) client.RecordQuery {
	r.checkValue(!r.query.Has("after") || !r.query.Has("before"), "before", r.query.Get("before"), "at most one of after and before")
	r.checkValue(!r.query.Has("before") || r.query.Get("before") != "", "before", "", "a cursor or "+client.InboxEnd)
	return client.RecordQuery{
		Filter: r.parseFilter(counterpartyName), After: r.query.Get("after"), Before: r.query.Get("before"),
		Limit: r.parseLimit(), ShouldCount: r.parseBool("count"),
	}
}

// selectCursor returns the cursor from which query reads, which is empty at either end.
func selectCursor(query client.RecordQuery) string {
	if query.Before == client.InboxEnd {
		return ""
	}
	return cmp.Or(query.After, query.Before)
}

// decodeBody passes a strict decoder of the request body to decode, which must
// consume exactly one JSON value.
func (r *request) decodeBody(maxSize int, decode func(*json.Decoder) error) error {
	body, err := r.ReadBody(maxSize)
	if err != nil {
		return err
	}
	newDecoder := func() *json.Decoder {
		return json.NewDecoder(gate.WrapReader(config.NewTextReader(bytes.NewReader(body))))
	}
	decoder := newDecoder()
	decoder.DisallowUnknownFields()
	if err = decode(decoder); err == nil {
		err = strictjson.CheckFieldNames(newDecoder())
	}
	if _, isRefusal := errors.AsType[*httpserver.Error](err); isRefusal {
		return err
	} else if err != nil {
		return newError(http.StatusBadRequest, "request body is invalid: %.300s", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newError(http.StatusBadRequest, "request body continues after its JSON value, at offset %d", decoder.InputOffset())
	}
	return nil
}

func (r *request) readJSON(target any) error {
	return r.decodeBody(maxJSONBodySize, func(decoder *json.Decoder) error { return decoder.Decode(target) })
}
