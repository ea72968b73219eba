package objectstore_test

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

var errTransient = errors.New("connection reset")

// faultyStore changes how a store handles puts and deletes.
type faultyStore struct {
	objectstore.Store
	put       func(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error)
	deleteErr error
}

func (s faultyStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	return s.put(ctx, key, body, condition)
}

func (s faultyStore) Delete(ctx context.Context, key, versionID string) error {
	if s.deleteErr != nil {
		return s.deleteErr
	}
	return s.Store.Delete(ctx, key, versionID)
}

func TestRetryStopsAtClassifiedErrorOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{errTransient, errTransient, objectstore.ErrNotFound, nil}
		err := objectstore.Retry(t.Context(), platform.System{}, func(context.Context) (err error) {
			err, results = results[0], results[1:]
			return err
		})
		if !errors.Is(err, objectstore.ErrNotFound) {
			t.Fatalf("error is %v, expected ErrNotFound", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = objectstore.Retry(ctx, platform.System{}, func(context.Context) error { return errTransient })
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, errTransient) {
			t.Fatalf("error is %v, expected the timeout and the last attempt's error", err)
		}
	})
}

func TestVerifyConditions(t *testing.T) {
	for fault, expected := range map[string]error{
		"none": nil, "no delete permission": nil, "first reply lost": nil, "no put permission": objectstore.ErrAccessDenied,
		"ignores If-None-Match": objectstore.ErrUnsupportedStore, "ignores If-Match": objectstore.ErrUnsupportedStore,
		"refuses every If-Match": objectstore.ErrUnsupportedStore, "drops old versions": objectstore.ErrUnsupportedStore,
	} {
		t.Run(fault, func(t *testing.T) {
			inner := memstore.New(time.Now)
			store := faultyStore{Store: inner}
			if fault == "no delete permission" {
				store.deleteErr = objectstore.ErrAccessDenied
			}
			var previous objectstore.Version
			store.put = func(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
				switch {
				case fault == "no put permission":
					return objectstore.Version{}, objectstore.ErrAccessDenied
				case fault == "ignores If-None-Match":
					condition.IfAbsent = false
				case fault == "ignores If-Match":
					condition.IfMatch = ""
				case fault == "refuses every If-Match" && condition.IfMatch != "":
					condition.IfMatch = "other"
				}
				version, err := inner.Put(ctx, key, body, condition)
				if err != nil {
					return version, err
				}
				if isFirst := previous.ETag == ""; isFirst && fault == "first reply lost" {
					err = errTransient
				} else if !isFirst && fault == "drops old versions" {
					err = inner.Delete(ctx, key, previous.VersionID)
				}
				previous = version
				return version, err
			}
			if err := objectstore.VerifyConditions(t.Context(), platform.System{}, store); !errors.Is(err, expected) {
				t.Fatalf("error is %v, expected %v", err, expected)
			}
			if page, _ := inner.ListVersions(t.Context(), objectstore.ListOptions{}); fault == "none" && len(page.Objects) > 0 {
				t.Fatalf("%d probe versions remain, expected 0", len(page.Objects))
			}
		})
	}
}

func TestMonitorTracksReachability(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		monitor := objectstore.NewMonitor(faultyStore{put: func(context.Context, string, []byte, objectstore.Condition) (objectstore.Version, error) {
			return objectstore.Version{}, <-results
		}}, platform.System{})
		expectReachable := func(situation string, expected bool) {
			t.Helper()
			synctest.Wait()
			if monitor.IsReachable() != expected {
				t.Fatalf("%s: IsReachable is %t, expected %t", situation, !expected, expected)
			}
		}
		startRequest := func() { go func() { _, _ = monitor.Put(t.Context(), "key", nil, objectstore.Condition{}) }() }

		startRequest()
		results <- context.Canceled
		time.Sleep(time.Hour)
		expectReachable("idle after a canceled request", true)
		startRequest()
		results <- errTransient
		expectReachable("one failure", true)
		startRequest()
		time.Sleep(3 * time.Second)
		expectReachable("3 seconds without a response", false)
		results <- objectstore.ErrAccessDenied
		expectReachable("access denied", false)
		startRequest()
		results <- objectstore.ErrPreconditionFailed
		expectReachable("a response", true)
	})
}

// pausedRuntime adds the duration of the process's pauses to the clock. No task runs in that time.
type pausedRuntime struct {
	platform.System
	pausedTime atomic.Int64
}

func (r *pausedRuntime) Now() time.Time { return time.Now().Add(time.Duration(r.pausedTime.Load())) }

func TestMonitorIgnoresPausesOfTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := &pausedRuntime{}
		monitor := objectstore.NewMonitor(faultyStore{put: func(ctx context.Context, _ string, _ []byte, _ objectstore.Condition) (objectstore.Version, error) {
			<-ctx.Done()
			return objectstore.Version{}, ctx.Err()
		}}, runtime)
		go func() { _ = monitor.Run(t.Context()) }()
		go func() { _, _ = monitor.Put(t.Context(), "key", nil, objectstore.Condition{}) }()
		time.Sleep(time.Second)
		synctest.Wait()
		runtime.pausedTime.Add(int64(5 * time.Second))
		for step, expected := range []bool{true, true, false} {
			if monitor.IsReachable() != expected {
				t.Fatalf("%d s after the pause, IsReachable is %t, expected %t", step, !expected, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestCounterCountsRequestsAndBytes(t *testing.T) {
	counter := objectstore.NewCounter(faultyStore{Store: memstore.New(time.Now), deleteErr: errTransient})
	_, _ = counter.Get(t.Context(), "missing", objectstore.GetOptions{})
	_ = counter.Delete(t.Context(), "key", "")
	expected := map[objectstore.Operation]objectstore.Counts{
		objectstore.OperationGet: {RequestCount: 1}, objectstore.OperationDelete: {RequestCount: 1, FailureCount: 1},
	}
	if counts := counter.Counts(); !maps.Equal(counts, expected) {
		t.Fatalf("counts are %v, expected %v", counts, expected)
	}

	counter = objectstore.NewCounter(memstore.New(time.Now))
	_, _ = counter.Put(t.Context(), "key", []byte("body"), objectstore.Condition{})
	_, _ = counter.Get(t.Context(), "key", objectstore.GetOptions{Offset: 1})
	expected = map[objectstore.Operation]objectstore.Counts{
		objectstore.OperationPut: {RequestCount: 1, BodyBytes: 4}, objectstore.OperationGet: {RequestCount: 1, BodyBytes: 3},
	}
	if counts := counter.Counts(); !maps.Equal(counts, expected) {
		t.Fatalf("counts are %v, expected %v", counts, expected)
	}
}
