package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/must"
)

// subscriptionHandler serves a subscription as reads of the inbox after its cursor.
type subscriptionHandler struct {
	recordHandler
	guard  *guard
	pusher *subscription.Pusher
}

// setFilterParameters makes r a request for the inbox's records that match filter.
func setFilterParameters(r *request, filter client.SubscriptionFilter) {
	r.query.Set("query", filter.Text)
	r.query.Set("author", filter.Author)
	if filter.Subject != "" {
		r.query.Set("subject", filter.Subject)
	}
	for name, value := range map[string]time.Time{"since": filter.Since, "until": filter.Until} {
		if !value.IsZero() {
			r.query.Set(name, value.Format(time.RFC3339Nano))
		}
	}
}

func (h subscriptionHandler) readPage(r *request, filter client.SubscriptionFilter, cursor string) (client.RecordPage, error) {
	setFilterParameters(r, filter)
	r.query.Set("after", cursor)
	r.query.Set("follow", fmt.Sprint(r.query.Has("wait")))
	return h.readRecordPage(r, "author", client.DirectionReceived)
}

func (h subscriptionHandler) describeSubscription(s client.Subscription) client.Subscription {
	if s.Webhook != nil {
		s.Webhook, s.WebhookError = &client.Webhook{URL: s.Webhook.URL}, h.pusher.GetError(s.Name)
	}
	return s
}

func (h subscriptionHandler) writeSubscription(r *request, s client.Subscription, err error) error {
	if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, h.describeSubscription(s))
}

// checkMayChange reserves webhooks for the full token. They make the node send requests.
func (h subscriptionHandler) checkMayChange(r *request, addsWebhook bool) error {
	if existing, _ := h.pusher.Store.Get(r.PathValue("name")); addsWebhook || existing.Webhook != nil {
		return h.guard.checkToken(r.Request.Request, permissionOwner)
	}
	return nil
}

func (h subscriptionHandler) putSubscription(r *request) error {
	var settings client.SubscriptionSettings
	if err := r.readJSON(&settings); err != nil {
		return err
	}
	if err := h.checkMayChange(r, settings.Webhook != nil); err != nil {
		return err
	}
	if settings.Webhook != nil {
		if err := subscription.CheckWebhook(*settings.Webhook, h.pusher.AllowsRemote); err != nil {
			return err
		}
	}
	setFilterParameters(r, settings.SubscriptionFilter)
	r.parseFilter("author")
	if err := h.checkCounterparty(r, "author"); err != nil {
		return err
	}
	s, err := h.pusher.Store.Put(r.PathValue("name"), settings)
	return h.writeSubscription(r, s, err)
}

func (h subscriptionHandler) getSubscription(r *request) error {
	s, err := h.pusher.Store.Get(r.PathValue("name"))
	return h.writeSubscription(r, s, err)
}

func (h subscriptionHandler) deleteSubscription(r *request) error {
	s, err := h.pusher.Store.Delete(r.PathValue("name"))
	return h.writeSubscription(r, s, err)
}

func (h subscriptionHandler) listSubscriptions(r *request) error {
	subscriptions, err := h.pusher.Store.List()
	if err != nil {
		return err
	}
	for index, s := range subscriptions {
		subscriptions[index] = h.describeSubscription(s)
	}
	return r.WriteJSON(http.StatusOK, client.SubscriptionList{Subscriptions: subscriptions})
}

func (h subscriptionHandler) readSubscription(r *request) error {
	s, err := h.pusher.Store.Get(r.PathValue("name"))
	if err != nil {
		return err
	}
	page, err := h.readPage(r, s.SubscriptionFilter, s.Cursor)
	if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, page)
}

// acknowledgeRecords refuses a cursor beyond the inbox, which would skip records that have yet to arrive.
func (h subscriptionHandler) acknowledgeRecords(r *request) error {
	var body client.Acknowledgement
	if err := r.readJSON(&body); err != nil {
		return err
	}
	cursor, err := archive.ParseCursor(body.Cursor)
	if err != nil || body.Cursor == "" {
		return newError(http.StatusBadRequest, "cursor is %.100q, expected the cursor of a page or record", body.Cursor)
	}
	if err := h.checkMayChange(r, false); err != nil {
		return err
	}
	if _, err := h.readFresh(r, h.newRecordSource(componentReceived), func() (answer, error) {
		if cursor.Height <= h.getScannedHeight(componentReceived) {
			return newFinalAnswer(nil, nil)
		}
		return answer{}, nil
	}); err != nil {
		return err
	}
	if height := h.getScannedHeight(componentReceived); cursor.Height > height {
		return newError(http.StatusBadRequest, "cursor %s is beyond the inbox, which ends at height %d", cursor, height)
	}
	s, err := h.pusher.Store.Acknowledge(r.PathValue("name"), cursor)
	return h.writeSubscription(r, s, err)
}

// streamRecords sends one event for each record after the subscription's cursor, or after Last-Event-ID
// if that is later. It acknowledges nothing. An error ends the stream, and is reported when the client resumes.
func (h subscriptionHandler) streamRecords(r *request) error {
	s, err := h.pusher.Store.Get(r.PathValue("name"))
	if err != nil {
		return err
	}
	lastID := r.Header.Get("Last-Event-ID")
	resumed, err := archive.ParseCursor(lastID)
	r.checkValue(err == nil, "header Last-Event-ID", lastID, "the cursor of a record")
	if acknowledged, _ := archive.ParseCursor(s.Cursor); resumed.Compare(acknowledged) > 0 {
		s.Cursor = lastID
	}
	page, err := h.readPage(r, s.SubscriptionFilter, s.Cursor)
	if err != nil {
		return err
	}
	r.setEventStreamHeaders()
	h.writeRecordEvents(r, s, page)
	return nil
}

// writeRecordEvents returns once the client has disconnected, its token is replaced, s is deleted or a read fails.
func (h subscriptionHandler) writeRecordEvents(r *request, s client.Subscription, page client.RecordPage) {
	r.query.Set("wait", heartbeatInterval.String())
	var reported []client.Omission
	for err := error(nil); err == nil && r.Context().Err() == nil; {
		events := []byte(": heartbeat\n\n")
		if !slices.Equal(page.Omissions, reported) {
			reported = page.Omissions
			events = fmt.Appendf(events, "event: omissions\ndata: %s\n\n", must.Get(json.Marshal(append([]client.Omission{}, reported...))))
		}
		for _, record := range page.Records {
			events = fmt.Appendf(events, "id: %s\ndata: %s\n\n", record.Cursor, must.Get(json.Marshal(record)))
		}
		if _, err = r.Write(events); err == nil {
			page, err = h.readPage(r, s.SubscriptionFilter, page.Cursor)
		}
		if _, deletionErr := h.pusher.Store.Get(s.Name); deletionErr != nil || r.checkToken() != nil {
			return
		}
	}
}

// discardedResponse is that of a request which the node makes for a webhook.
type discardedResponse struct{ http.ResponseWriter }

func (discardedResponse) Header() http.Header { return http.Header{} }

// readWebhookPage is a long poll of the subscription, under the limits of a client's.
func (s *Service) readWebhookPage(ctx context.Context, subscribed client.Subscription) (page client.RecordPage, _ error) {
	err := s.limiters[classFilteredPoll].ServeRequest(discardedResponse{}, new(http.Request).WithContext(ctx), func(admitted *httpserver.Request) (err error) {
		r := &request{Request: admitted, query: url.Values{"wait": {client.MaxWait.String()}}, checkToken: func() error { return nil }}
		if err = s.reader.waitUntilOpen(r, componentReceived); err == nil {
			page, err = s.newSubscriptionHandler().readPage(r, subscribed.SubscriptionFilter, subscribed.Cursor)
		}
		return err
	})
	return page, err
}

func (s *Service) newSubscriptionHandler() subscriptionHandler {
	return subscriptionHandler{recordHandler{s.reader}, s.guard, s.pusher}
}

// RunWebhooks pushes records to the subscriptions' webhooks until ctx ends.
func (s *Service) RunWebhooks(ctx context.Context) {
	if s.options.Machines != nil {
		s.runWhileLeader(ctx, s.pusher.Run)
	} else {
		s.pusher.Run(ctx)
	}
}
