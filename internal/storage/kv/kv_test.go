package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func scanAll(t *testing.T, reader Reader, start, end []byte) (rows []string) {
	require.NoError(t, reader.Scan(start, end, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return true
	}))
	return rows
}

func newBatch(pairs ...string) *Batch {
	batch := new(Batch)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		batch.Set([]byte(pairs[0]), []byte(pairs[1]))
	}
	return batch
}

func TestStores(t *testing.T) {
	disk, err := OpenPebble(t.TempDir(), Options{})
	require.NoError(t, err)
	for name, store := range map[string]Store{"memory": NewMemory(), "pebble": disk} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, store.Write(newBatch("b", "2", "a", "", "c", "3", "d", "4", "e", "5")))
			values, err := GetSorted(store, [][]byte{[]byte("a"), []byte("aa"), []byte("b"), []byte("z")})
			require.NoError(t, err)
			require.Equal(t, [][]byte{{}, nil, []byte("2"), nil}, values)
			require.Equal(t, []string{"b=2", "c=3"}, scanAll(t, store, []byte("b"), []byte("d")))

			snapshot := store.NewSnapshot()
			bulkSnapshot, err := NewBulkSnapshot(store)
			require.NoError(t, err)
			defer func() {
				require.Equal(t, []string{"a=", "b=2", "c=3", "d=4", "e=5"}, scanAll(t, bulkSnapshot, nil, nil))
				require.NoError(t, bulkSnapshot.Close())
			}()
			batch := newBatch("c", "lost")
			batch.DeleteRange([]byte("b"), []byte("d"))
			require.NoError(t, store.Write(batch))
			batch = newBatch("b", "new")
			batch.Delete([]byte("d"))
			require.NoError(t, store.Ingest(batch))
			require.Error(t, store.Ingest(newBatch("y", "", "x", "")))

			require.Equal(t, []string{"a=", "b=new", "e=5"}, scanAll(t, store, nil, nil))
			require.Equal(t, []string{"a=", "b=2", "c=3", "d=4", "e=5"}, scanAll(t, snapshot, nil, nil))
			require.NoError(t, snapshot.Close())
			require.NoError(t, store.Close())
		})
	}
}

func TestMemoryCrashDropsUnsyncedWrites(t *testing.T) {
	store := NewMemory()
	require.NoError(t, store.Write(newBatch("a", "1")))
	require.NoError(t, store.Sync())
	require.NoError(t, store.Write(newBatch("a", "2")))
	clone := store.Clone()
	store.Crash()
	require.NoError(t, store.Write(newBatch("b", "3")))
	require.Equal(t, []string{"a=1", "b=3"}, scanAll(t, store, nil, nil))
	require.Equal(t, []string{"a=2"}, scanAll(t, clone, nil, nil))
}

func TestMemoryWriteLeavesSharedTreesUnchanged(t *testing.T) {
	store := NewMemory()
	require.NoError(t, store.Write(newBatch("a", "1")))
	clone := store.Clone()
	require.NoError(t, store.Write(newBatch("a", "2")))
	require.Equal(t, []string{"a=1"}, scanAll(t, clone, nil, nil))

	store.Crash()
	require.NoError(t, store.Write(newBatch("b", "3")))
	store.Crash()
	require.Empty(t, scanAll(t, store, nil, nil))
}

func TestPrefixEnd(t *testing.T) {
	require.Equal(t, []byte("b"), PrefixEnd([]byte("a\xff")))
	require.Nil(t, PrefixEnd([]byte("\xff")))
}
