package s3store

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
)

func TestLongRequestsReuseNoConnectionToAProxy(t *testing.T) {
	for name, test := range map[string]struct {
		isProxied, isReused bool
		method, query       string
		bodyBytes           int
	}{
		"direct upload":   {isReused: true, method: http.MethodPut, bodyBytes: maxBufferedBytes},
		"proxied read":    {isProxied: true, isReused: true, method: http.MethodGet},
		"proxied upload":  {isProxied: true, method: http.MethodPut, bodyBytes: maxBufferedBytes},
		"proxied listing": {isProxied: true, method: http.MethodGet, query: "?max-keys=1"},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				_, _ = new(bytes.Buffer).ReadFrom(request.Body)
				response.Header().Set("Client-Address", request.RemoteAddr)
			}))
			defer server.Close()
			e := newEndpoint(nil, bandwidth.NewLimits(0, 0), 20*time.Second)
			if test.isProxied { // The server is its own proxy.
				e.transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(server.URL) }
			}
			sendRequest := func(method, query string, bodyBytes int) (clientAddress string) {
				request, err := http.NewRequestWithContext(t.Context(), method, server.URL+query, bytes.NewReader(make([]byte, bodyBytes)))
				require.NoError(t, err)
				response, err := e.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				return response.Header.Get("Client-Address")
			}
			idleAddress := sendRequest(http.MethodGet, "", 0)
			require.Equal(t, test.isReused, sendRequest(test.method, test.query, test.bodyBytes) == idleAddress)
		})
	}
}
