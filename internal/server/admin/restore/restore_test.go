package restore

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/collector"
	"sitefs/internal/tools/stored/storedtest"
)

// pausingStore calls onPackRead after each read of a pack, which is the last step of a restore's checks.
type pausingStore struct {
	objectstore.Store
	onPackRead func()
}

func (s pausingStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	object, err := s.Store.Get(ctx, key, options)
	if strings.HasPrefix(key, record.PackPrefix) {
		s.onPackRead()
	}
	return object, err
}

func TestVersionThatExpiresDuringARestoreIsSkipped(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.SaveFile("plan", storedtest.GenerateData(1, 2<<20))
		instant := time.Now()
		time.Sleep(time.Minute)
		f.SaveFile("plan", []byte("second"))
		time.Sleep(2 * time.Minute)
		store := pausingStore{f.Store, func() {
			run := collector.New(collector.Config{Runtime: platform.System{}, Store: f.Store, Index: f.Index, Feed: f.Feed, KV: kv.NewMemory(), Retention: time.Minute})
			require.NoError(t, run.Run(t.Context()))
			require.NotZero(t, run.Progress().VersionCount)
		}}
		reader := history.NewReader(history.Config{Runtime: platform.System{}, Index: f.Index, Replica: f.Replica, Bucket: f.Monitor, Store: store})
		job := &Job{History: reader, Replica: f.Replica, Request: api.RestoreRequest{Path: "plan", At: instant}, OnItem: func(api.RestoreItem) {}}
		require.NoError(t, job.Run(t.Context()))
		require.EqualValues(t, 1, job.GetCounts().SkippedCount)
		f.RequireContent("plan", []byte("second"))
	})
}
