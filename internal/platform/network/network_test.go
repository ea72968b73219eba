package network

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPreviousAnswerOutlastsASilentNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, delay := []string{"192.0.2.1"}, time.Duration(0)
		cache := hostCache{lookUp: func(_ context.Context, host string) ([]string, error) {
			if time.Sleep(delay); host != "store.test" {
				return nil, errors.New("no such host")
			}
			return answer, nil
		}}
		requireAnswer := func(expected string) {
			startTime := time.Now()
			addresses, err := cache.resolve(t.Context(), "store.test")
			require.NoError(t, err)
			require.Equal(t, []string{expected}, addresses)
			require.LessOrEqual(t, time.Since(startTime), lookupWait)
			time.Sleep(delay)
		}
		_, err := cache.resolve(t.Context(), "other.test")
		require.ErrorContains(t, err, "no such host")
		requireAnswer("192.0.2.1")
		answer, delay = []string{"192.0.2.2"}, 5*time.Second
		requireAnswer("192.0.2.1")
		requireAnswer("192.0.2.2")
	})
}

func TestDialPassesOverSilentAndRefusingAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, _ := net.Pipe()
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "working":
				return expected, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, syscall.ECONNREFUSED
		}
		startTime := time.Now()
		conn, err := dialFirst(t.Context(), []string{"silent", "refusing", "working"}, dial)
		require.NoError(t, err)
		require.Same(t, expected, conn)
		require.Equal(t, attemptDelay, time.Since(startTime))
		_, err = dialFirst(t.Context(), []string{"refusing", "refusing"}, dial)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestDialUsesTheProxyOfTheEnvironment(t *testing.T) {
	const address = "sequencer.test:7445"
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "CONNECT "+address, request.Method+" "+request.Host)
		if request.Header.Get("Proxy-Authorization") != "Basic "+base64.StdEncoding.EncodeToString([]byte("ana:p@ss")) {
			response.WriteHeader(http.StatusProxyAuthRequired)
		} else if conn, _, err := http.NewResponseController(response).Hijack(); assert.NoError(t, err) {
			defer conn.Close()
			_, _ = io.Copy(conn, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), conn))
		}
	}))
	defer proxy.Close()
	t.Setenv("NO_PROXY", "direct.test")
	t.Setenv("HTTPS_PROXY", proxy.Listener.Addr().String())
	require.True(t, IsProxied(address))
	require.False(t, IsProxied("direct.test:7445"))
	_, err := DialThroughProxy(t.Context(), address)
	require.ErrorContains(t, err, "407")

	t.Setenv("HTTPS_PROXY", "http://ana:p%40ss@"+proxy.Listener.Addr().String())
	conn, err := DialThroughProxy(t.Context(), address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("echo"))
	require.NoError(t, err)
	echo, err := io.ReadAll(io.LimitReader(conn, 4))
	require.NoError(t, err)
	require.Equal(t, "echo", string(echo))
}
