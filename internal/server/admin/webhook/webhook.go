// Package webhook posts alerts to an administrator's URL.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/storage/objectstore"
)

const (
	requestTimeout = 20 * time.Second
	// maxRetryDelay and requestTimeout together stay below claimTimeout.
	maxRetryDelay   = time.Minute
	deliveryTimeout = 24 * time.Hour
	maxQueuedCount  = 10_000
	parallelCount   = 4
)

// Values of Event.Type.
const (
	TypeConflict     = "conflict"
	TypeCentralModel = "revit_central_model"
	TypeBacklog      = "backlog"
	TypeCheckFailed  = "check_failed"
	TypeCheckPassed  = "check_passed"
)

// Event is the body of one POST.
type Event struct {
	// ID is the same if an event is delivered twice.
	ID   string    `json:"id"`
	Type string    `json:"type"`
	Time time.Time `json:"time"`
	// Site is the sender.
	Site string `json:"site"`
	// Text is one sentence, in the field that chat services display.
	Text     string        `json:"text"`
	Path     string        `json:"path,omitempty"`
	Check    *api.Check    `json:"check,omitempty"`
	Conflict *api.Conflict `json:"conflict,omitempty"`
	// Unstored leaves the machine with a backlog event, in case the store and then the disk are lost.
	Unstored *api.UnstoredFiles `json:"unstored,omitempty"`
}

// Config configures a Notifier.
type Config struct {
	// URL may be empty, which discards every event.
	URL  string
	Site string
	// Store is the bucket under the sitefs prefix, where sites claim shared events.
	Store  objectstore.Store
	Logger *slog.Logger
	// Transport defaults to http.DefaultTransport.
	Transport http.RoundTripper
}

// Statistics counts deliveries and failed attempts since the start.
type Statistics struct{ DeliveredCount, FailedCount int64 }

// Notifier is safe for concurrent use.
type Notifier struct {
	config Config
	client http.Client
	queue  chan *delivery
	// Local events have slots of their own, since they report that the store is unreachable.
	localSlots, sharedSlots     chan struct{}
	deliveredCount, failedCount atomic.Int64
	queuedCount                 atomic.Int64
}

type delivery struct {
	event Event
	// claim is nil for an event that only this site has.
	claim    *claim
	isPosted bool
}

// New returns a Notifier that queues events until Run is called.
func New(config Config) *Notifier {
	return &Notifier{
		config: config, queue: make(chan *delivery, maxQueuedCount),
		localSlots: make(chan struct{}, 1), sharedSlots: make(chan struct{}, parallelCount),
		client: http.Client{Transport: config.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
}

// Statistics returns the current counts.
func (n *Notifier) Statistics() Statistics {
	return Statistics{n.deliveredCount.Load(), n.failedCount.Load()}
}

// Send queues an event of this site without blocking.
func (n *Notifier) Send(event Event) {
	event.ID = fmt.Sprintf("%016x", platform.NewID(platform.System{}))
	if !n.enqueue(&delivery{event: event}, maxQueuedCount) {
		n.failedCount.Add(1)
	}
}

// SendOnce queues an event that other sites may send under the same ID, of which one posts it. It
// returns false if the queue is full.
func (n *Notifier) SendOnce(event Event) bool {
	return n.enqueue(&delivery{event: event, claim: newClaim(n.config.Store, event.ID)}, maxQueuedCount/2)
}

func (n *Notifier) enqueue(d *delivery, limit int64) bool {
	if n.config.URL == "" {
		return true
	}
	if n.queuedCount.Add(1) > limit {
		n.queuedCount.Add(-1)
		return false
	}
	d.event.Time, d.event.Site, d.event.Text = time.Now(), n.config.Site, "sitefs: "+display.Escape(d.event.Text)
	n.queue <- d
	return true
}

// Run delivers events until ctx ends.
func (n *Notifier) Run(ctx context.Context) error {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	for {
		select {
		case d := <-n.queue:
			deliveries.Go(func() { n.deliver(ctx, d) })
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *Notifier) deliver(ctx context.Context, d *delivery) {
	defer n.queuedCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	for backoff := (platform.Backoff{Minimum: time.Second, Maximum: maxRetryDelay}); ; {
		err := n.attempt(ctx, d)
		if err == nil || ctx.Err() != nil {
			return
		}
		if !errors.Is(err, errClaimed) {
			n.failedCount.Add(1)
			n.config.Logger.Warn("webhook will be retried", "event", d.event.ID, "error", err)
		}
		if backoff.Sleep(ctx, platform.System{}) != nil {
			return
		}
	}
}

func (n *Notifier) attempt(ctx context.Context, d *delivery) error {
	slots := n.localSlots
	if d.claim != nil {
		slots = n.sharedSlots
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if d.claim != nil && !d.isPosted {
		if isSent, err := d.claim.acquire(ctx); isSent || err != nil {
			return err
		}
	}
	if !d.isPosted {
		if err := n.post(ctx, d.event); err != nil {
			return err
		}
		d.isPosted = true
		n.deliveredCount.Add(1)
	}
	if d.claim != nil {
		return d.claim.markSent(ctx)
	}
	return nil
}

func (n *Notifier) post(ctx context.Context, event Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.config.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("admin.webhook_url is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := n.client.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return urlError.Err // The URL usually holds a secret.
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("response status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}
