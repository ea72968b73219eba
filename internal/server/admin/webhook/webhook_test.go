package webhook

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

type receiver struct {
	isDown        atomic.Bool
	acceptedCount atomic.Int64
}

func (r *receiver) RoundTrip(*http.Request) (*http.Response, error) {
	if r.isDown.Load() {
		return nil, errors.New("connection refused")
	}
	r.acceptedCount.Add(1)
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

// startSite sends one shared event until stop is called, and logs to log.
func startSite(t *testing.T, store objectstore.Store, target *receiver, log *bytes.Buffer) (stop func()) {
	notifier := New(Config{URL: "https://hooks.invalid/secret", Store: store, Transport: target, Logger: slog.New(slog.NewTextHandler(log, nil))})
	ctx, stop := context.WithCancel(t.Context())
	go func() { _ = notifier.Run(ctx) }()
	require.True(t, notifier.SendOnce(Event{ID: "1"}))
	return stop
}

func TestOneSitePostsAfterTheReceiverRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, target := memstore.New(time.Now), &receiver{}
		target.isDown.Store(true)
		var logs [14]bytes.Buffer
		for index := range logs {
			startSite(t, store, target, &logs[index])
		}
		time.Sleep(time.Hour)
		target.isDown.Store(false)
		time.Sleep(time.Hour)
		startSite(t, store, target, new(bytes.Buffer)) // A restart announces its conflicts again.
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, target.acceptedCount.Load())
	})
}

func TestAnotherSiteTakesOverFromADeadSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, target := memstore.New(time.Now), &receiver{}
		target.isDown.Store(true)
		var log bytes.Buffer
		stop := startSite(t, store, target, &log)
		synctest.Wait()
		stop()
		require.Contains(t, log.String(), "connection refused")
		require.NotContains(t, log.String(), "secret")
		target.isDown.Store(false)
		startSite(t, store, target, new(bytes.Buffer))
		time.Sleep(claimTimeout - time.Second)
		require.Zero(t, target.acceptedCount.Load())
		time.Sleep(2 * maxRetryDelay)
		require.EqualValues(t, 1, target.acceptedCount.Load())
	})
}
