package s3store

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/network"
	"sitefs/internal/storage/objectstore"
)

var errStalled = errors.New("the request stalled")

const (
	// Uploaded bytes count as progress when they enter the send buffer, so a request gets extra time
	// to drain up to maxBufferedBytes at minDrainBytesPerSecond.
	maxBufferedBytes       = 4 << 20
	minDrainBytesPerSecond = 64 << 10
	// listAllowance is the extra time of a listing, which may skip many delete markers.
	listAllowance = 30 * time.Second
	// completionAllowance is the extra time between the bytes of the response that completes a
	// multipart upload. S3 sends its header at once, and may then work for minutes.
	completionAllowance   = 5 * time.Minute
	minLinkBytesPerSecond = 32 << 10
	// maxSlowAllowance bounds the extra time for a store that answers slowly.
	maxSlowAllowance = 27 * time.Second
)

// transfer tracks the progress of one request and cancels it when it stalls.
type transfer struct {
	endpoint  *endpoint
	url       *url.URL
	ctx       context.Context
	cancel    context.CancelCauseFunc
	startTime time.Time
	timer     *time.Timer
	upload    *measuredUpload // Nil unless the request has a large body.
	// responseAllowance replaces allowance once the response starts.
	responseAllowance time.Duration
	// slowAllowance is that of the endpoint for this kind of request, and stallTimeout includes its value at the start.
	slowAllowance *atomic.Int64
	stallTimeout  time.Duration

	progressAge atomic.Int64 // The transfer's age at its last progress.
	allowance   atomic.Int64 // Added to the stall timeout.
	isThrottled atomic.Bool
	// socket is set while the request is being sent. unacknowledgedBytes was its send queue at the last check.
	socket              atomic.Pointer[net.Conn]
	unacknowledgedBytes atomic.Int64
}

func (e *endpoint) startTransfer(request *http.Request) *transfer {
	t := &transfer{endpoint: e, url: request.URL, startTime: time.Now()}
	if request.Method == http.MethodPut {
		t.upload = e.uploads.startUpload(request.ContentLength)
	}
	if t.slowAllowance = &e.slowWriteAllowance; request.Method == http.MethodGet || request.Method == http.MethodHead {
		t.slowAllowance = &e.slowReadAllowance
	}
	t.stallTimeout = e.stallTimeout + time.Duration(t.slowAllowance.Load())
	t.ctx, t.cancel = context.WithCancelCause(request.Context())
	allowance := time.Duration(min(max(request.ContentLength, 0), maxBufferedBytes)) * time.Second / minDrainBytesPerSecond
	if request.Method == http.MethodGet && request.URL.Query().Has("max-keys") {
		allowance = listAllowance
	}
	if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
		allowance, t.responseAllowance = completionAllowance, completionAllowance
	}
	t.allowance.Store(int64(allowance))
	e.mu.Lock()
	defer e.mu.Unlock()
	e.transfers[t] = struct{}{}
	t.scheduleCheck()
	return t
}

// scheduleCheck requires endpoint.mu.
func (t *transfer) scheduleCheck() {
	t.timer = time.AfterFunc(t.endpoint.stallTimeout/12, t.checkProgress)
}

func (t *transfer) checkProgress() {
	e := t.endpoint
	if socket := t.socket.Load(); socket != nil {
		if queued := int64(network.CountUnacknowledgedBytes(*socket)); queued < t.unacknowledgedBytes.Swap(queued) {
			t.recordProgress()
		}
	}
	idleTime := t.getAge() - time.Duration(t.progressAge.Load())
	stallTimeout := min(t.stallTimeout, e.stallTimeout+time.Duration(t.slowAllowance.Load())) // The store may be prompt again.
	sizeAllowance := time.Duration(t.allowance.Load())
	allowance := t.upload.getAllowance(sizeAllowance)
	if allowance > sizeAllowance && idleTime < allowance { // A hedged attempt would only share the link.
		objectstore.ReportTransfer(t.ctx)
	}
	switch {
	case t.isThrottled.Load():
	case idleTime >= stallTimeout+allowance:
		if t.upload != nil {
			e.uploads.forgetRate(t.upload.sizeBytes)
		}
		t.slowAllowance.Store(int64(min(2*stallTimeout-e.stallTimeout, maxSlowAllowance)))
		t.cancel(errStalled)
		e.transport.CloseIdleConnections() // Whatever dropped this connection has probably dropped them too.
	case idleTime >= e.getProbeDelay():
		go e.probe(t.url)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if t.ctx.Err() == nil {
		t.scheduleCheck()
	}
}

func (t *transfer) finish() {
	t.cancel(nil)
	t.upload.endUpload(false)
	t.endpoint.mu.Lock()
	defer t.endpoint.mu.Unlock()
	t.timer.Stop()
	delete(t.endpoint.transfers, t)
}

func (t *transfer) getAge() time.Duration { return time.Since(t.startTime) }

func (t *transfer) recordProgress() {
	t.progressAge.Store(int64(t.getAge()))
	objectstore.ReportTransfer(t.ctx)
}

func (t *transfer) watchSocket(info httptrace.GotConnInfo) {
	socket := info.Conn
	for encrypted, isTLS := socket.(*tls.Conn); isTLS; encrypted, isTLS = socket.(*tls.Conn) {
		socket = encrypted.NetConn()
	}
	t.socket.Store(&socket)
}

// recordResponse ends the slow allowance once a request has succeeded well within the usual timeout.
func (t *transfer) recordResponse(isSuccess bool) {
	if isSuccess && t.getAge() < t.endpoint.stallTimeout/2 {
		t.slowAllowance.Store(0)
	}
	t.upload.endUpload(isSuccess)
	t.socket.Store(nil)
	t.recordReceive()
}

func (t *transfer) recordReceive() {
	t.progressAge.Store(int64(t.getAge()))
	t.allowance.Store(int64(t.responseAllowance))
	t.endpoint.recordReceive()
}

// readBody reads from body within the bandwidth limit. Waiting for limiter is not a stall.
func (t *transfer) readBody(body io.Reader, buffer []byte, limiter *rate.Limiter) (int, error) {
	if limiter == nil {
		return body.Read(buffer)
	}
	byteCount, err := body.Read(buffer[:min(len(buffer), bandwidth.QuantumBytes)])
	t.isThrottled.Store(true)
	defer t.isThrottled.Store(false)
	if waitErr := limiter.WaitN(t.ctx, byteCount); waitErr != nil {
		return 0, waitErr
	}
	t.recordProgress()
	return byteCount, err
}

type requestBody struct {
	io.ReadCloser
	transfer *transfer
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.transfer.recordProgress()
	byteCount, err := b.transfer.readBody(b.ReadCloser, buffer, b.transfer.endpoint.limits.Upload)
	b.transfer.endpoint.limits.Traffic.AddSent(byteCount)
	return byteCount, err
}

type responseBody struct {
	io.ReadCloser
	transfer      *transfer
	isSuccess     bool
	receivedBytes int64
}

// isSharingLink reports whether the other transfers can explain the rate of the body. Otherwise its connection is slow.
func (b *responseBody) isSharingLink() bool {
	e := b.transfer.endpoint
	e.mu.Lock()
	defer e.mu.Unlock()
	return float64(b.receivedBytes*int64(len(e.transfers))) >= minLinkBytesPerSecond*max(b.transfer.getAge().Seconds(), 1)
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.transfer.readBody(b.ReadCloser, buffer, b.transfer.endpoint.limits.Download)
	if byteCount > 0 {
		b.transfer.recordReceive()
		b.transfer.endpoint.limits.Traffic.AddReceived(byteCount)
	}
	if byteCount > 0 && b.isSuccess {
		objectstore.ReportProgress(b.transfer.ctx)
		objectstore.ReportReceived(b.transfer.ctx)
		if b.receivedBytes += int64(byteCount); b.isSharingLink() {
			objectstore.ReportTransfer(b.transfer.ctx)
		}
	}
	return byteCount, err
}

func (b *responseBody) Close() error {
	defer b.transfer.finish()
	return b.ReadCloser.Close()
}
