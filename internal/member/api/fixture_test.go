package api_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"
	"go.uber.org/goleak"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireStatusCode(t *testing.T, err error, expected int) {
	t.Helper()
	if client.GetStatusCode(err) != expected {
		t.Fatalf("error is %v, expected status %d", err, expected)
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

var (
	document = must.Get(openapi3.NewLoader().LoadFromFile("openapi.yaml"))
	// router validates the document.
	router = must.Get(legacy.NewRouter(document))
	// validationMutex protects the schemas that forbidUndescribedFields modifies.
	validationMutex sync.Mutex
)

// forbidUndescribedFields makes the tests stricter than the published document, which
// allows later versions to add response fields.
func forbidUndescribedFields(reference *openapi3.SchemaRef) {
	if reference == nil {
		return
	}
	schema := reference.Value
	if len(schema.Properties) > 0 && schema.AdditionalProperties.Has == nil {
		schema.WithoutAdditionalProperties()
	}
	forbidUndescribedFields(schema.Items)
	for _, property := range schema.Properties {
		forbidUndescribedFields(property)
	}
}

// validateExchange checks a response, and the request if it succeeded, against the
// OpenAPI document.
func validateExchange(r *http.Request, statusCode int, header http.Header, body []byte) error {
	validationMutex.Lock()
	defer validationMutex.Unlock()
	isSuccess := statusCode < http.StatusBadRequest
	route, parameters, err := router.FindRoute(r)
	if route == nil && !isSuccess {
		return nil
	} else if err != nil {
		return err
	}
	if described := route.Operation.Responses.Status(statusCode); described != nil {
		for _, content := range described.Value.Content {
			forbidUndescribedFields(content.Schema)
		}
	}
	input := &openapi3filter.RequestValidationInput{Request: r, PathParams: parameters, Route: route,
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}}
	if isSuccess {
		err = openapi3filter.ValidateRequest(r.Context(), input)
	}
	response := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: statusCode, Header: header}
	return errors.Join(err, openapi3filter.ValidateResponse(r.Context(), response.SetBodyBytes(body)))
}

// validatingTransport applies validateExchange to everything but event streams.
type validatingTransport struct {
	*http.Transport
	t testing.TB
}

func (v validatingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := v.Transport.RoundTrip(r)
	if err != nil || response.Header.Get("Content-Type") == "text/event-stream" {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.Body, response.Body = must.Get(r.GetBody()), io.NopCloser(bytes.NewReader(body))
	if err := validateExchange(r, response.StatusCode, response.Header, body); err != nil {
		v.t.Errorf("%s %s violates openapi.yaml: %.2000v", r.Method, r.URL, err)
	}
	return response, nil
}

func newCluster(t testing.TB) *apitest.Cluster {
	cluster := apitest.NewCluster()
	t.Cleanup(cluster.Close)
	return cluster
}

func startNode(t testing.TB, cluster *apitest.Cluster, index int, modifiers ...func(*api.Options)) *apitest.Node {
	node := cluster.StartNode(index, modifiers...)
	node.Client.HTTPClient.Transport = validatingTransport{&http.Transport{}, t}
	return node
}

// newRequest returns an authenticated loopback request for serveRequest. line is
// "METHOD TARGET", and each header is "NAME: VALUE".
func newRequest(line, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(body)), nil }
	r.Host, r.RemoteAddr = "127.0.0.1:7400", "127.0.0.1:50000"
	r.Header.Set("Authorization", "Bearer "+apitest.Token)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	return r
}

// serveRequest calls the handler directly, without a socket.
func serveRequest(t *testing.T, node *apitest.Node, r *http.Request) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	node.Service.ServeHTTP(response, r)
	r.Body = must.Get(r.GetBody())
	if err := validateExchange(r, response.Code, response.Header(), response.Body.Bytes()); err != nil {
		t.Errorf("%s %s violates openapi.yaml: %.2000v", r.Method, r.URL, err)
	}
	if response.Header().Get("Cache-Control") != "no-store" || response.Header().Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("%s %s: headers %v allow caching or CORS", r.Method, r.URL, response.Header())
	}
	if response.Code >= http.StatusMultipleChoices && !strings.HasPrefix(response.Body.String(), `{"error":"`) {
		t.Errorf("%s %s: body %q is not a JSON error", r.Method, r.URL, response.Body)
	}
	return response
}
