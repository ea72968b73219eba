package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// testStore counts requests and lets a test intercept them.
type testStore struct {
	objectstore.Store
	isUnreachable atomic.Bool
	isThrottling  atomic.Bool
	// delayGet, if set, runs with the context of each GET before it is answered.
	delayGet  func(context.Context) error
	getCount  atomic.Int64
	beforePut func() error
	beforeGet func()
	afterGet  func(*objectstore.Object)
}

func newTestStore() *testStore { return &testStore{Store: memstore.New(time.Now)} }

func (s *testStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if s.isUnreachable.Load() {
		<-ctx.Done()
		return objectstore.Object{}, ctx.Err()
	}
	s.getCount.Add(1)
	if s.isThrottling.Load() {
		return objectstore.Object{}, objectstore.ErrThrottled
	}
	if s.delayGet != nil {
		if err := s.delayGet(ctx); err != nil {
			return objectstore.Object{}, err
		}
	}
	if s.beforeGet != nil {
		s.beforeGet()
	}
	object, err := s.Store.Get(ctx, key, options)
	if err == nil && s.afterGet != nil {
		s.afterGet(&object)
	}
	return object, err
}

func (s *testStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	objectstore.ReportSent(ctx)
	if s.beforePut != nil {
		if err := s.beforePut(); err != nil {
			return objectstore.Version{}, err
		}
	}
	return s.Store.Put(ctx, key, body, condition)
}

// testSite is a Cache with small sizes. Tests call its maintenance directly instead of starting Run.
type testSite struct {
	*Cache
	t     *testing.T
	disk  *memdisk.Disk
	index *kv.Memory
	store *testStore
}

func newTestSite(t *testing.T, store *testStore, config Config) *testSite {
	config.ChunkBytes, config.InlineBytes, config.PackBytes, config.FetchBytes, config.MinFreeBytes = 256, 2048, 8192, 4096, 16<<10
	site := openTestSite(t, store, config, memdisk.New(), kv.NewMemory())
	site.FinishRecovery()
	return site
}

func openTestSite(t *testing.T, store *testStore, config Config, disk *memdisk.Disk, index *kv.Memory) *testSite {
	t.Helper()
	var err error
	config.Journal, err = journal.Open(journal.Config{Runtime: platform.System{}, Disk: disk, SegmentBytes: 8 << 10})
	requireNoError(t, err)
	config.Runtime, config.Disk, config.KV, config.Store, config.Bucket = platform.System{}, disk, index, store, store
	config.IsStoreReachable = func() bool { return !store.isUnreachable.Load() }
	opened, err := Open(config)
	requireNoError(t, err)
	t.Cleanup(opened.endLifetime)
	return &testSite{opened, t, disk, index, store}
}

// restart returns the site after a power loss that drops everything unsynced.
func (s *testSite) restart(retained ...*record.Content) *testSite {
	index := s.index.Clone()
	index.Crash()
	site := openTestSite(s.t, s.store, s.config, s.disk.CloneAfterPowerLoss(nil), index)
	for _, content := range retained {
		site.Retain(content)
	}
	site.FinishRecovery()
	site.resumeLateChecks()
	return site
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func makeData(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

func (s *testSite) seal(working *WorkingCopy) *record.Content {
	s.t.Helper()
	content, err := working.Seal(s.t.Context())
	requireNoError(s.t, err)
	requireNoError(s.t, s.config.Journal.Sync(s.t.Context()))
	return content
}

func (s *testSite) save(base *record.Content, data []byte, offset int64) *record.Content {
	s.t.Helper()
	working := s.NewWorkingCopy(base)
	defer working.Close()
	requireNoError(s.t, working.WriteAt(s.t.Context(), data, offset))
	return s.seal(working)
}

// upload does what the uploader does with content, and returns its stored form.
func (s *testSite) upload(content, deltaBase *record.Content) *record.Content {
	s.t.Helper()
	manifest, payload, err := s.Prepare(s.t.Context(), content, deltaBase, []byte("earlier payload"))
	requireNoError(s.t, err)
	stored := &record.Content{Size: manifest.Size, Hash: manifest.Hash}
	object := record.EncodeEntryObject(&record.EntryHeader{Head: &record.Version{Content: stored}, Manifests: []*record.Manifest{manifest}}, payload)
	key := fmt.Sprintf("entries/%x", manifest.Hash)
	version, err := s.store.Store.Put(s.t.Context(), key, object, objectstore.Condition{})
	requireNoError(s.t, err)
	stored.Location = &record.Location{Key: key, VersionId: version.VersionID}
	requireNoError(s.t, s.Promote(content, manifest, stored.Location))
	s.Release(content)
	s.maintain()
	return stored
}

func (s *testSite) publish(data []byte) *record.Content { return s.upload(s.save(nil, data, 0), nil) }

func (s *testSite) maintain() {
	s.evictItems(2*s.config.MinFreeBytes, true)
	requireNoError(s.t, s.syncState(s.t.Context()))
}

func (s *testSite) read(content *record.Content) ([]byte, error) {
	data := make([]byte, content.Size)
	for offset := 0; offset < len(data); offset += 3000 {
		if _, err := s.ReadAt(s.t.Context(), content, data[offset:min(len(data), offset+3000)], int64(offset)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (s *testSite) assertContent(content *record.Content, expected []byte) {
	s.t.Helper()
	actual, err := s.read(content)
	requireNoError(s.t, err)
	if !bytes.Equal(actual, expected) {
		s.t.Fatalf("content of %d bytes differs from the expected %d bytes", len(actual), len(expected))
	}
}
