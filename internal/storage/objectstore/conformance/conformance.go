// Package conformance checks that an objectstore.Store behaves as sitefs requires.
package conformance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// Deviations lists tolerated differences from Amazon S3.
type Deviations struct {
	// AcceptsIfMatchOnMissingKey is true of MinIO releases before September 2025.
	AcceptsIfMatchOnMissingKey bool
}

// Run runs the suite against an empty store with versioning enabled.
func Run(t *testing.T, store objectstore.Store, deviations Deviations) {
	for _, test := range []struct {
		name string
		run  func(suite)
	}{
		{"RoundTrip", suite.checkRoundTrip}, {"Ranges", suite.checkRanges}, {"Conditions", suite.checkConditions},
		{"Races", suite.checkRaces}, {"Versions", suite.checkVersions}, {"Keys", suite.checkKeys},
		{"Listing", suite.checkListing}, {"VersionListing", suite.checkVersionListing}, {"VerifyConditions", suite.checkVerifyConditions},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.run(suite{t, t.Context(), objectstore.WithPrefix(store, test.name+"/"), deviations})
		})
	}
}

type suite struct {
	t          *testing.T
	ctx        context.Context
	store      objectstore.Store
	deviations Deviations
}

// NewBody returns sizeBytes of incompressible data that depends only on seed.
func NewBody(seed byte, sizeBytes int) []byte {
	body := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body) // Never fails.
	return body
}

func (s suite) expectError(err, expected error) {
	s.t.Helper()
	if !errors.Is(err, expected) {
		s.t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func (s suite) putObject(key string, body []byte, condition objectstore.Condition) objectstore.Version {
	s.t.Helper()
	version, err := s.store.Put(s.ctx, key, body, condition)
	s.expectError(err, nil)
	return version
}

func (s suite) expectRefusedPut(key string, condition objectstore.Condition) {
	s.t.Helper()
	_, err := s.store.Put(s.ctx, key, []byte("refused"), condition)
	s.expectError(err, objectstore.ErrPreconditionFailed)
}

func (s suite) expectBody(key string, options objectstore.GetOptions, expected []byte) objectstore.Object {
	s.t.Helper()
	object, err := s.store.Get(s.ctx, key, options)
	s.expectError(err, nil)
	if !bytes.Equal(object.Body, expected) {
		s.t.Fatalf("Get(%q, %+v) returned %d bytes %.20q, expected %d bytes %.20q", key, options, len(object.Body), object.Body, len(expected), expected)
	}
	return object
}

func (s suite) expectGetError(key string, options objectstore.GetOptions, expected error) {
	s.t.Helper()
	_, err := s.store.Get(s.ctx, key, options)
	s.expectError(err, expected)
}

func (s suite) checkRoundTrip() {
	s.expectGetError("missing", objectstore.GetOptions{}, objectstore.ErrNotFound)
	for _, size := range []int{0, 1, 64 << 10, 128 << 10, 128<<10 + 1, 5 << 20} {
		key, body := fmt.Sprint(size), NewBody(1, size)
		version := s.putObject(key, body, objectstore.Condition{})
		object := s.expectBody(key, objectstore.GetOptions{}, body)
		if version.ResponseTime.IsZero() || object.ResponseTime.IsZero() {
			s.t.Fatalf("size %d: ResponseTime is %v for Put and %v for Get, expected the store's clock", size, version.ResponseTime, object.ResponseTime)
		}
		if absent, err := s.store.Get(s.t.Context(), "absent", objectstore.GetOptions{}); objectstore.GetResponseTime(absent.Version, err).IsZero() {
			s.t.Fatalf("Get of an absent key returned %v without a response time", err)
		}
		if !object.Equal(version) || version.ETag == "" || version.VersionID == "" || object.Size != int64(size) || object.LastModified.IsZero() {
			s.t.Fatalf("size %d: Put returned %+v, Get returned %+v, size %d, time %v", size, version, object.Version, object.Size, object.LastModified)
		}
	}
}

func (s suite) checkRanges() {
	for _, size := range []int64{100, 1 << 20} {
		key, body := fmt.Sprint(size), NewBody(2, int(size))
		s.putObject(key, body, objectstore.Condition{})
		for options, expected := range map[objectstore.GetOptions][]byte{
			{Length: 1}: body[:1], {Offset: 10, Length: 20}: body[10:30], {Offset: 90}: body[90:], {Offset: size - 1, Length: 50}: body[size-1:],
		} {
			if object := s.expectBody(key, options, expected); object.Size != size {
				s.t.Fatalf("Get(%+v) returned size %d, expected %d", options, object.Size, size)
			}
		}
		s.expectGetError(key, objectstore.GetOptions{Offset: size, Length: 1}, objectstore.ErrInvalidRange)
	}
}

func (s suite) checkConditions() {
	first := s.putObject("key", []byte("first"), objectstore.ExpectETag(""))
	s.expectRefusedPut("key", objectstore.ExpectETag(""))
	second := s.putObject("key", []byte("second"), objectstore.ExpectETag(first.ETag))
	s.expectRefusedPut("key", objectstore.ExpectETag(first.ETag))
	s.expectBody("key", objectstore.GetOptions{}, []byte("second"))
	s.expectError(s.store.Delete(s.ctx, "key", ""), nil)
	if !s.deviations.AcceptsIfMatchOnMissingKey {
		s.expectRefusedPut("key", objectstore.ExpectETag(second.ETag))
		s.expectRefusedPut("missing", objectstore.ExpectETag(second.ETag))
	}
	s.putObject("key", []byte("third"), objectstore.ExpectETag(""))
}

func (s suite) checkRaces() {
	etag := ""
	for round := range 5 {
		var winnerCount atomic.Int32
		var winner atomic.Value
		var writers sync.WaitGroup
		for writer := range 8 {
			writers.Go(func() {
				body := fmt.Appendf(nil, "round %d writer %d", round, writer)
				err := objectstore.Retry(s.ctx, platform.System{}, func(ctx context.Context) error {
					_, err := s.store.Put(ctx, "key", body, objectstore.ExpectETag(etag))
					return err
				})
				if err == nil {
					winnerCount.Add(1)
					winner.Store(body)
				}
			})
		}
		writers.Wait()
		if winnerCount.Load() != 1 {
			s.t.Fatalf("round %d had %d winners, expected 1", round, winnerCount.Load())
		}
		etag = s.expectBody("key", objectstore.GetOptions{}, winner.Load().([]byte)).ETag
	}
}

func (s suite) checkVersions() {
	first := s.putObject("key", []byte("first"), objectstore.Condition{})
	second := s.putObject("key", []byte("second"), objectstore.Condition{})
	s.expectBody("key", objectstore.GetOptions{VersionID: first.VersionID, Offset: 1}, []byte("irst"))
	for range 2 {
		s.expectError(s.store.Delete(s.ctx, "key", second.VersionID), nil)
	}
	s.expectGetError("key", objectstore.GetOptions{VersionID: second.VersionID}, objectstore.ErrNotFound)
	s.expectBody("key", objectstore.GetOptions{}, []byte("first"))

	s.expectError(s.store.Delete(s.ctx, "key", ""), nil)
	s.expectGetError("key", objectstore.GetOptions{}, objectstore.ErrNotFound)
	s.expectBody("key", objectstore.GetOptions{VersionID: first.VersionID}, []byte("first"))
	marker := s.listAll(s.store.ListVersions, objectstore.ListOptions{}).Objects[0]
	s.expectGetError("key", objectstore.GetOptions{VersionID: marker.VersionID}, objectstore.ErrNotFound)
	s.expectError(s.store.Delete(s.ctx, "key", marker.VersionID), nil)
	s.expectBody("key", objectstore.GetOptions{}, []byte("first"))
}

func (s suite) checkKeys() {
	keys := []string{"a b+c", "100%25", "<x>&'\"", "Ångström/設計.dwg", "q?x=1#y", "tab\tkey", "A", "a", "~$lock;,=@"}
	for _, key := range keys {
		s.putObject(key, []byte(key), objectstore.ExpectETag(""))
		s.expectBody(key, objectstore.GetOptions{}, []byte(key))
	}
	slices.Sort(keys)
	s.expectKeys(s.listAll(s.store.List, objectstore.ListOptions{MaxKeys: 2}), keys, nil)
	s.expectKeys(s.listAll(s.store.ListVersions, objectstore.ListOptions{MaxKeys: 2}), keys, nil)
}

func (s suite) checkVerifyConditions() {
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			if err := objectstore.VerifyConditions(s.ctx, platform.System{}, s.store); err != nil {
				s.t.Error(err)
			}
		})
	}
	callers.Wait()
}
