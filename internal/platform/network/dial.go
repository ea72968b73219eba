// Package network opens the TCP connections that leave an office.
package network

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// attemptDelay is how long one address of a host is tried before the next is tried as well (RFC 8305).
const attemptDelay = 400 * time.Millisecond

var hosts = hostCache{lookUp: net.DefaultResolver.LookupHost}

// Dial connects to address (host:port). Neither a silent name server nor one silent address of the host
// delays it for long.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := hosts.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	conn, err := dialFirst(ctx, addresses, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(address, port))
	})
	if err == nil {
		SelectBBR(conn)
	}
	return conn, err
}

// dialFirst returns the first connection that succeeds, or the last error. addresses is not empty.
func dialFirst(ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, hasReturned := make(chan result), make(chan struct{})
	defer close(hasReturned)
	for startedCount, failureCount := 0, 0; ; {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go func(address string) {
				conn, err := dial(ctx, address)
				select {
				case results <- result{conn, err}:
				case <-hasReturned:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(addresses[startedCount])
			startedCount++
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case <-nextAttempt:
		case outcome := <-results:
			if failureCount++; outcome.err == nil || failureCount == len(addresses) {
				return outcome.conn, outcome.err
			}
		}
	}
}

func findProxy(address string) (*url.URL, error) {
	return httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: address})
}

// IsProxied reports whether HTTPS_PROXY and NO_PROXY select a proxy for address.
func IsProxied(address string) bool {
	proxy, _ := findProxy(address)
	return proxy != nil
}

// DialThroughProxy is Dial, by way of the HTTP proxy that the environment selects for address, if any.
func DialThroughProxy(ctx context.Context, address string) (net.Conn, error) {
	proxy, err := findProxy(address)
	if err != nil {
		return nil, err
	} else if proxy == nil {
		return Dial(ctx, address)
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[proxy.Scheme]
	if defaultPort == "" {
		return nil, fmt.Errorf("HTTPS_PROXY has the scheme %q, expected http or https", proxy.Scheme)
	}
	socket, err := Dial(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), defaultPort)))
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn := socket
	if proxy.Scheme == "https" {
		conn = tls.Client(socket, &tls.Config{ServerName: proxy.Hostname()})
	}
	if err := requestTunnel(conn, address, proxy.User); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("proxy %s: %w", proxy.Host, cmp.Or(ctx.Err(), err))
	}
	return conn, nil
}

func requestTunnel(conn net.Conn, address string, user *url.Userinfo) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The client speaks first in the tunnel, so the reader cannot buffer any of its bytes.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, http.DefaultMaxHeaderBytes)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("CONNECT %s gave status %q, expected 200", address, response.Status)
	}
	return err
}

// ControlSocket calls control with the descriptor of conn, if it has one.
func ControlSocket(conn net.Conn, control func(descriptor int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) }) // It fails only if conn is closed.
		}
	}
}
