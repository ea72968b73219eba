package s3store

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/network"
)

var errEndpointUnresponsive = errors.New("the endpoint stopped responding")

// endpoint is the HTTP client of one server. It fails all requests at once if the server stops
// responding, which a request that is still draining a large send buffer could not detect itself.
type endpoint struct {
	client    *s3.Client
	transport *http.Transport
	// unpooledTransport opens a connection for each request.
	unpooledTransport *http.Transport
	limits            bandwidth.Limits
	stallTimeout      time.Duration
	// With several endpoints, alternative is the next one and baseURL is set.
	alternative *endpoint
	baseURL     *url.URL

	lastReceiveTime atomic.Pointer[time.Time]
	isProbing       atomic.Bool
	// The allowances extend stallTimeout, which each stalled request doubles. A probe still detects a dead server.
	slowReadAllowance, slowWriteAllowance atomic.Int64

	uploads uploadMeter

	mu        sync.Mutex
	transfers map[*transfer]struct{}
}

func newEndpoint(tlsConfig *tls.Config, limits bandwidth.Limits, stallTimeout time.Duration) *endpoint {
	e := &endpoint{
		limits:       limits,
		stallTimeout: stallTimeout,
		transfers:    map[*transfer]struct{}{},
		// HTTP/1.1 only: on one multiplexed connection a small request would wait behind large ones.
		transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, 2*stallTimeout)
				defer cancel()
				conn, err := network.Dial(ctx, address)
				if err == nil {
					network.SetSilenceTimeout(conn, stallTimeout)
				}
				return conn, err
			},
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: 2 * stallTimeout,
			MaxIdleConnsPerHost: 256, // Each also occupies every proxy on its path, long after a burst.
			IdleConnTimeout:     5 * time.Minute,
			DisableCompression:  true,
			WriteBufferSize:     32 << 10,
			ReadBufferSize:      32 << 10,
		},
	}
	e.unpooledTransport = e.transport.Clone()
	e.unpooledTransport.DisableKeepAlives = true
	e.recordReceive()
	return e
}

// Do implements s3.HTTPClient. It follows no redirects.
func (e *endpoint) Do(request *http.Request) (*http.Response, error) {
	active := e.startTransfer(request)
	request = request.WithContext(httptrace.WithClientTrace(active.ctx, &httptrace.ClientTrace{GotConn: active.watchSocket}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &requestBody{request.Body, active}
	}
	response, err := e.selectTransport(request, time.Duration(active.allowance.Load())).RoundTrip(request)
	if err != nil {
		active.finish()
		return nil, err
	}
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	active.recordResponse(isSuccess)
	response.Body = &responseBody{ReadCloser: response.Body, transfer: active, isSuccess: isSuccess}
	return response, nil
}

// selectTransport gives a request that may be silent for a long allowance a new connection if it goes through a
// proxy. That acknowledges keep-alive probes and data even if its own connection to the server is dead.
func (e *endpoint) selectTransport(request *http.Request, allowance time.Duration) *http.Transport {
	if allowance > e.stallTimeout {
		if proxy, _ := e.transport.Proxy(request); proxy != nil { // RoundTrip reports the error.
			return e.unpooledTransport
		}
	}
	return e.transport
}

func (e *endpoint) recordReceive() { e.lastReceiveTime.Store(new(time.Now())) }

// getProbeDelay returns how long a request and its endpoint may be silent before a probe starts.
func (e *endpoint) getProbeDelay() time.Duration {
	if e.alternative != nil {
		return e.stallTimeout / 6
	}
	return e.stallTimeout / 3
}

// probe pings a silent endpoint, and fails every request if nothing arrives from it in time. The
// timeout is shorter if the alternative endpoint responds, because then the link is not the cause.
func (e *endpoint) probe(target *url.URL) {
	if time.Since(*e.lastReceiveTime.Load()) < e.getProbeDelay() || !e.isProbing.CompareAndSwap(false, true) {
		return
	}
	defer e.isProbing.Store(false)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), e.stallTimeout)
	defer cancel()
	if e.alternative != nil {
		go func() {
			if e.alternative.ping(ctx, e.alternative.baseURL) {
				// The probe may need a new connection, which costs more round trips.
				time.AfterFunc(e.getProbeDelay()+2*time.Since(startTime), cancel)
			}
		}()
	}
	if e.ping(ctx, target) || ctx.Err() == nil || e.lastReceiveTime.Load().After(startTime) {
		return
	}
	e.transport.CloseIdleConnections() // Each would cost another timeout.
	e.mu.Lock()
	defer e.mu.Unlock()
	for active := range e.transfers {
		active.cancel(errEndpointUnresponsive)
	}
}

// ping reports whether the host of target sends any response to an unauthenticated request.
func (e *endpoint) ping(ctx context.Context, target *url.URL) bool {
	request := &http.Request{Method: http.MethodHead, URL: &url.URL{Scheme: target.Scheme, Host: target.Host, Path: "/"}, Header: http.Header{}}
	response, err := e.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return false
	}
	e.recordReceive()
	return response.Body.Close() == nil
}
