package importer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/tools/collector"
	"sitefs/internal/tools/stored/storedtest"
)

// gatewayStore fails every put while isOffline is set.
type gatewayStore struct {
	objectstore.Store
	isOffline atomic.Bool
}

func (s *gatewayStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if s.isOffline.Load() {
		return objectstore.Version{}, errors.New("injected outage")
	}
	return s.Store.Put(ctx, key, body, condition)
}

// gatewayVolume is a volume whose site is a whole gateway.
type gatewayVolume struct {
	volume
	storedtest.Fixture
	siteStore  *gatewayStore
	siteConfig site.Config
}

func runWithGateway(t *testing.T, test func(*testing.T, *gatewayVolume)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := memstore.New(time.Now)
		v := &gatewayVolume{volume: volume{t: t, bucket: bucket, store: objectstore.WithPrefix(bucket, prefix)}, siteStore: &gatewayStore{Store: bucket}}
		_, err := feed.OpenVolume(t.Context(), platform.System{}, v.store)
		require.NoError(t, err)
		c := site.Config{Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Name: "oslo", Bucket: v.siteStore, Prefix: prefix, State: kv.NewMemory()}
		c.Journal.Disk, c.Cache.Disk, c.Cache.KV, c.Index.KV = memdisk.New(), memdisk.New(), kv.NewMemory(), kv.NewMemory()
		v.siteConfig = c
		v.startGateway()
		test(t, v)
	})
}

func (v *gatewayVolume) startGateway() {
	opened, err := site.Open(v.siteConfig)
	require.NoError(v.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- opened.Run(ctx) }()
	v.index, v.Fixture = opened.Index, storedtest.Fixture{Site: opened, T: v.t, Stop: sync.OnceFunc(func() {
		cancel()
		require.NoError(v.t, errors.Join(<-result, opened.Close()))
	})}
	v.t.Cleanup(v.Stop)
	require.NoError(v.t, opened.WaitReady(v.t.Context()))
}

func TestImportAtACollectedNameDoesNotReturnAfterADelete(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		names := []string{"plan.pdf", "taken (conflict import).pdf"}
		for _, name := range names {
			v.SaveFile(name, []byte("earlier file"))
			v.RemovePath(name)
		}
		time.Sleep(2 * time.Minute)
		run := collector.New(collector.Config{Runtime: platform.System{}, Store: v.store, Index: v.Index, Feed: v.Feed, KV: kv.NewMemory(), Retention: time.Minute})
		require.NoError(t, run.Run(t.Context()))
		require.EqualValues(t, 2, run.Progress().TombstoneCount)
		v.SaveFile("taken.pdf", []byte("user"))
		v.putObject("plan.pdf", "tool")
		v.putObject("taken.pdf", "tool")
		v.runImport(v.newConfig())
		tree := v.readTree(namespace.RootID, "", map[string]string{})
		require.Len(t, tree, 3)
		require.Equal(t, "tool", tree["plan.pdf"])
		for name := range tree {
			handle := v.Open(name, vfs.OpenOptions{})
			require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{}))
			_, err := handle.ReadAt(t.Context(), make([]byte, 4), 0)
			require.NoError(t, err)
			v.Close(handle)
			v.RemovePath(name)
		}
		v.requireTree(map[string]string{})
	})
}

func TestWrittenKeyKeepsThePermissionsOfItsFile(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		descriptor := security.NewDefaultDescriptor(false)
		descriptor.DACL.Entries = descriptor.DACL.Entries[:1] // Administrators only.
		putObjects := func(content string) {
			for _, key := range []string{"saved.csv", "deleted.csv", "renamed.csv"} {
				v.putObject(key, content)
			}
		}
		putObjects("January")
		v.runImport(v.newConfig())
		v.RenamePath("renamed.csv", "january.csv")
		for _, name := range []string{"saved.csv", "deleted.csv", "january.csv"} {
			handle := v.Open(name, vfs.OpenOptions{})
			require.NoError(t, handle.SetMetadata(t.Context(), vfs.MetadataChange{SecurityDescriptor: descriptor.Encode()}))
			v.Close(handle)
		}
		putObjects("February")
		time.Sleep(time.Second)
		v.SaveFile("saved.csv", []byte("edit"))
		v.RemovePath("deleted.csv")
		v.runImport(v.newConfig())
		for _, name := range []string{"saved (conflict import).csv", "deleted.csv", "renamed.csv"} {
			assert.Equal(t, descriptor.Encode(), v.GetEntry(name).Version.Metadata.SecurityDescriptor, name)
		}
	})
}

func TestTagDoesNotDisplaceAWrittenKey(t *testing.T) {
	runWithGateway(t, func(_ *testing.T, v *gatewayVolume) {
		v.putObject("survey.csv", "first")
		v.runImport(v.newConfig())
		v.putObject("survey.csv", "second")
		time.Sleep(time.Second)
		v.SaveStream("survey.csv", "tags", []byte("red"))
		v.runImport(v.newConfig())
		v.requireTree(map[string]string{"survey.csv": "second"})
	})
}

func TestUnreadableObjectIsAFinding(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		v.putObject("foreign", "data")
		var keys []string
		config := v.newConfig()
		config.OnFinding = func(finding Finding) { keys = append(keys, finding.Key) }
		config.ReadMetadata = func(context.Context, string, string) (map[string]string, error) {
			return nil, objectstore.ErrAccessDenied
		}
		v.runImport(config)
		v.requireTree(map[string]string{"foreign": "data"})
		require.Equal(t, []string{"foreign"}, keys)
	})
}

func (v *gatewayVolume) collectTombstones(expectedCount int) {
	time.Sleep(2 * time.Minute)
	run := collector.New(collector.Config{
		Runtime: platform.System{}, Store: v.store, Index: v.Index, Feed: v.Feed, KV: kv.NewMemory(), Retention: time.Minute, HandoffRetention: time.Minute,
	})
	require.NoError(v.t, run.Run(v.t.Context()))
	require.EqualValues(v.t, expectedCount, run.Progress().TombstoneCount)
}

func TestAdoptionOfAnEarlierReleaseAtACollectedNameGetsNoCopy(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		names := []string{"deleted", "saved", "fenced"}
		for _, name := range names {
			v.SaveFile(name, []byte("earlier file"))
			v.RemovePath(name)
		}
		v.collectTombstones(len(names))
		for _, name := range names {
			object := objectstore.ObjectInfo{Key: name, Size: 4, LastModified: time.Now()}
			var err error
			object.Version, err = v.bucket.Put(t.Context(), name, []byte("tool"), objectstore.Condition{})
			require.NoError(t, err)
			v.Publish(newAdoptionRecord(namespace.RootID, newVersion(targetDirectory{}, name, object)))
			handle := v.Open(name, vfs.OpenOptions{})
			require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{}))
			_, err = handle.ReadAt(t.Context(), make([]byte, 4), 0)
			require.NoError(t, err)
			v.Close(handle)
		}
		time.Sleep(time.Minute)
		v.RemovePath("deleted")
		v.SaveFile("saved", []byte("edit"))
		v.PublishIntent("fenced")
		time.Sleep(2 * time.Minute)
		children, err := v.Index.ListChildren(namespace.RootID, "", 10)
		require.NoError(t, err)
		require.Len(t, children, 2)
		require.NotZero(t, v.GetEntry("fenced").Generation)
		v.RequireContent("fenced", []byte("tool"))
		v.RequireContent("saved", []byte("edit"))
	})
}

func TestWrittenKeyOfACollectedFileKeepsItsPermissions(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		descriptor := security.NewDefaultDescriptor(false)
		descriptor.DACL.Entries = descriptor.DACL.Entries[:1] // Administrators only.
		keys := []string{"deleted.csv", "renamed.csv"}
		for _, key := range keys {
			v.putObject(key, "January")
		}
		v.runImport(v.newConfig())
		v.RenamePath("renamed.csv", "january.csv")
		for _, name := range []string{"deleted.csv", "january.csv"} {
			handle := v.Open(name, vfs.OpenOptions{})
			require.NoError(t, handle.SetMetadata(t.Context(), vfs.MetadataChange{SecurityDescriptor: descriptor.Encode()}))
			v.Close(handle)
			v.RemovePath(name)
		}
		v.collectTombstones(2)
		v.collectTombstones(1) // The target of a rename outlasts its source.
		for _, key := range keys {
			v.putObject(key, "February")
		}
		v.runImport(v.newConfig())
		for _, key := range keys {
			assert.Equal(t, descriptor.Encode(), v.GetEntry(key).Version.Metadata.SecurityDescriptor, key)
		}
	})
}
