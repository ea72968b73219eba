package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// requestTimeout is the stall timeout of the real S3 client.
const requestTimeout = 3 * time.Second

var (
	errTimeout     = errors.New("simulated timeout")
	errUnavailable = errors.New("simulated 409 or 503")
)

// storeClient is a process's lossy path to the shared bucket.
type storeClient struct{ process *process }

// sendRequest runs execute at the store zero, one or two times, and returns its first result
// unless that is lost.
func sendRequest[T any](ctx context.Context, sender *process, execute func() (T, error)) (T, error) {
	var zero T
	m := sender.machine
	if err := ctx.Err(); err != nil || sender.isDead {
		return zero, errors.Join(err, errTimeout)
	}
	requestDelay := m.drawDelay()
	isRejected, isRequestLost, isReplyLost := false, m.isCutOff(), false
	if m.drawChance(m.requestFaultRate) {
		switch m.random.IntN(5) {
		case 0:
			isRejected = true
		case 1:
			isRequestLost = true
		case 2:
			isReplyLost = true
		case 3:
			requestDelay += m.drawDuration(0, maxRequestDelay)
		case 4:
			m.scheduler.After(m.drawDuration(requestDelay, maxRequestDelay), func() { _, _ = execute() })
		}
	}
	result, err := zero, errTimeout
	finished := m.scheduler.NewEvent()
	timeout := m.scheduler.After(requestTimeout, finished.Set)
	defer m.scheduler.Cancel(timeout)
	if !isRequestLost {
		m.scheduler.After(requestDelay, func() {
			reply, replyError := zero, errUnavailable
			if !isRejected {
				reply, replyError = execute()
			}
			m.scheduler.After(m.drawDelay(), func() {
				if !isReplyLost && !m.isCutOff() {
					result, err = reply, replyError
					finished.Set()
				}
			})
		})
	}
	if waitError := finished.Wait(ctx); waitError != nil {
		return zero, waitError
	}
	return result, err
}

func (c storeClient) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	m, body := c.process.machine, slices.Clone(body)
	objectstore.ReportSent(ctx)
	if m.isSequencerPutLost != nil && strings.HasPrefix(m.name, "sequencer") && m.isSequencerPutLost(key, body) {
		return objectstore.Version{}, errors.Join(platform.Sleep(ctx, c.process, requestTimeout), errTimeout)
	}
	return sendRequest(ctx, c.process, func() (objectstore.Version, error) {
		version, err := m.bucket.Put(context.Background(), key, body, condition)
		if err == nil {
			m.observePut(key, body)
		}
		return version, err
	})
}

func (c storeClient) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	object, err := sendRequest(ctx, c.process, func() (objectstore.Object, error) {
		return c.process.machine.bucket.Get(context.Background(), key, options)
	})
	if link := c.process.machine.slowLink; link != nil && err == nil && strings.HasPrefix(key, storePrefix+"packs/") {
		err = link.receive(ctx, c.process, len(object.Body))
	}
	return object, err
}

func (c storeClient) Delete(ctx context.Context, key, versionID string) error {
	_, err := sendRequest(ctx, c.process, func() (struct{}, error) {
		if strings.HasPrefix(key, storePrefix+"feed/") {
			c.process.machine.result.TrimmedBatchCount++
		}
		return struct{}{}, c.process.machine.deleteVersion(key, versionID)
	})
	return err
}

func (c storeClient) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return sendRequest(ctx, c.process, func() (objectstore.Page, error) { return c.process.machine.bucket.List(context.Background(), options) })
}

func (c storeClient) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if c.process.machine.delaysUpgrade(options) {
		return objectstore.Page{}, objectstore.ErrAccessDenied
	}
	return sendRequest(ctx, c.process, func() (objectstore.Page, error) {
		return c.process.machine.bucket.ListVersions(context.Background(), options)
	})
}
