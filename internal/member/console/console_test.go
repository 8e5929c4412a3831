package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHandlerServesOnlyStaticFiles(t *testing.T) {
	expectedCodes := map[string]int{"GET /": 200, "POST /": 405, "GET /missing.js": 404, "GET /static/main.js": 404, "GET /..%2fconsole.go": 404}
	entries, err := files.ReadDir("static")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		expectedCodes["GET /"+entry.Name()] = http.StatusOK
	}
	for line, expected := range expectedCodes {
		method, target, _ := strings.Cut(line, " ")
		response := httptest.NewRecorder()
		NewHandler().ServeHTTP(response, httptest.NewRequest(method, target, nil))
		policy := response.Header().Get("Content-Security-Policy")
		isStrict := strings.HasPrefix(policy, "default-src 'none'") && !strings.Contains(policy, "unsafe") && !strings.ContainsAny(policy, "*:")
		if response.Code != expected || (expected == http.StatusOK && (!isStrict || response.Header().Get("Content-Type") == "")) {
			t.Errorf("%s: status is %d, expected %d; headers are %v", line, response.Code, expected, response.Header())
		}
	}
}
