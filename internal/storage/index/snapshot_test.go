package index

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func (f fixture) writeSnapshot() StoredSnapshot {
	base, err := f.ReadLatestSnapshot(f.t.Context())
	require.NoError(f.t, err)
	snapshot, err := f.WriteSnapshot(f.t.Context(), base)
	require.NoError(f.t, err)
	require.NoError(f.t, f.PruneChangeLog(snapshot.Position()))
	return snapshot
}

func (f fixture) requireSameState(expected fixture) {
	require.True(f.t, proto.Equal(expected.Checkpoint(), f.Checkpoint()))
	require.Equal(f.t, expected.listTree(root, ""), f.listTree(root, ""))
	expectedIntents, _ := expected.ListOpenIntents()
	intents, err := f.ListOpenIntents()
	require.NoError(f.t, err)
	require.Len(f.t, intents, len(expectedIntents))
}

func TestSitesTakeTurnsWritingAndLoadingSnapshots(t *testing.T) {
	writer, batches := newFixture(t), generateBatches(2, 1000)
	database, err := kv.OpenPebble(t.TempDir(), kv.Options{})
	require.NoError(t, err)
	reader := openFixture(t, database, writer.config.Store)
	defer func(opened fixture) { require.NoError(t, errors.Join(opened.Close(), database.Close())) }(reader)
	require.ErrorIs(t, reader.LoadSnapshot(t.Context()), ErrNoSnapshot)
	writer.applyBatches(batches[:800]...)
	var layerCounts []int
	for position := 800; position < len(batches); position += 10 {
		writer.applyBatches(batches[position : position+10]...)
		snapshot := writer.writeSnapshot()
		layerCounts = append(layerCounts, len(snapshot.Layers))
		require.NoError(t, writer.DeleteSupersededSnapshots(t.Context(), snapshot))
		require.NoError(t, reader.LoadSnapshot(t.Context()))
		reader.requireSameState(writer)

		page, err := writer.config.Store.ListVersions(t.Context(), objectstore.ListOptions{})
		require.NoError(t, err)
		objectCount := 1
		for _, layer := range snapshot.Layers {
			objectCount += len(layer.Shards)
		}
		require.Len(t, page.Objects, objectCount)
		writer, reader = reader, writer
	}
	require.Equal(t, []int{1, 2, 3}, layerCounts[:3])
	require.Contains(t, layerCounts[3:], 1, "incremental layers must end in a full snapshot")
}

// failingStore loses power at the write with number failureNumber.
type failingStore struct {
	*kv.Memory
	writeCount    atomic.Int64
	failureNumber int64
}

func (s *failingStore) Ingest(batch *kv.Batch) error {
	return errors.Join(s.Write(batch), s.Sync())
}

func (s *failingStore) Write(batch *kv.Batch) error {
	if s.writeCount.Add(1) >= s.failureNumber {
		return errors.New("power loss")
	}
	return s.Memory.Write(batch)
}

func TestInterruptedLoadKeepsTheOldState(t *testing.T) {
	writer, old, batches := newFixture(t), newFixture(t), generateBatches(3, 200)
	writer.applyBatches(batches[:150]...)
	first := writer.writeSnapshot()
	old.applyBatches(batches[:50]...)
	var interrupted []*kv.Memory
	for failureNumber := range int64(len(first.Layers[0].Shards) + 2) {
		database := &failingStore{Memory: old.config.KV.(*kv.Memory).Clone(), failureNumber: failureNumber + 1}
		require.Error(t, openFixture(t, database, writer.config.Store).LoadSnapshot(t.Context()))
		database.Crash()
		interrupted = append(interrupted, database.Memory)
	}
	writer.applyBatches(batches[150:]...)
	require.NoError(t, writer.PruneChangeLog(200)) // A full snapshot does not delete the rows of the first.
	writer.writeSnapshot()
	for _, database := range interrupted {
		restarted := openFixture(t, database, writer.config.Store)
		restarted.requireSameState(old)
		require.NoError(t, restarted.LoadSnapshot(t.Context()))
		database.Crash()
		openFixture(t, database, nil).requireSameState(writer)
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	writer := newFixture(t)
	writer.applyBatches(generateBatches(4, 200)...)
	snapshot, store := writer.writeSnapshot(), writer.config.Store
	incomplete := proto.CloneOf(snapshot.Snapshot)
	incomplete.Layers[0].Shards = incomplete.Layers[0].Shards[:1]
	for key, body := range map[string][]byte{formatShardKey(snapshot.Layers[0], 1): []byte("damaged"), latestKey: record.Encode(incomplete)} {
		version, err := store.Put(t.Context(), key, body, objectstore.Condition{})
		require.NoError(t, err)
		reader := openFixture(t, kv.NewMemory(), store)
		require.ErrorIs(t, reader.LoadSnapshot(t.Context()), record.ErrCorrupt)
		require.Empty(t, reader.listTree(root, ""))
		require.NoError(t, store.Delete(t.Context(), key, version.VersionID))
	}
}

func TestStaleAndDivergedWritersChangeNothing(t *testing.T) {
	writer, batches := newFixture(t), generateBatches(5, 100)
	stale, diverged := openFixture(t, kv.NewMemory(), writer.config.Store), openFixture(t, kv.NewMemory(), writer.config.Store)
	writer.applyBatches(batches[:80]...)
	stale.applyBatches(batches[:50]...)
	diverged.applyBatches(generateBatches(6, 100)...)
	snapshot := writer.writeSnapshot()

	latest, err := stale.WriteSnapshot(t.Context(), StoredSnapshot{})
	require.NoError(t, err)
	require.Equal(t, snapshot.ETag, latest.ETag)
	_, err = diverged.WriteSnapshot(t.Context(), snapshot)
	require.ErrorIs(t, err, ErrDiverged)
}
