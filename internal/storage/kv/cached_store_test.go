package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// hookedStore calls afterGet between the read of a row and its return.
type hookedStore struct {
	Store
	afterGet func()
}

func (s *hookedStore) Get(key []byte) ([]byte, error) {
	defer s.afterGet()
	return s.Store.Get(key)
}

func TestCachedStoreReturnsTheLastWrite(t *testing.T) {
	key, getCount := []byte("key"), 0
	inner := &hookedStore{NewMemory(), func() { getCount++ }}
	store := WithCache(inner, 1<<20)
	requireValue := func(expected string) {
		value, err := store.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, string(value))
	}
	write := func(addOperation func(*Batch)) {
		var batch Batch
		addOperation(&batch)
		require.NoError(t, store.Write(&batch))
	}
	requireValue("")
	write(func(batch *Batch) { batch.Set(key, []byte("first")) })
	requireValue("first")
	requireValue("first")
	require.Equal(t, 2, getCount)
	write(func(batch *Batch) { batch.DeleteRange([]byte("a"), []byte("z")) })

	inner.afterGet = func() { write(func(batch *Batch) { batch.Set(key, []byte("concurrent")) }) }
	requireValue("")
	inner.afterGet = func() {}
	requireValue("concurrent")
	write(func(batch *Batch) { batch.Delete(key) })
	requireValue("")
}
