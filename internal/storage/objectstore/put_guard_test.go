package objectstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

type denyingStore struct {
	Store
	isDenied bool
	putCount int
}

func (s *denyingStore) Get(context.Context, string, GetOptions) (Object, error) {
	if s.isDenied {
		return Object{}, ErrAccessDenied
	}
	return Object{}, ErrNotFound
}

func (s *denyingStore) Put(context.Context, string, []byte, Condition) (Version, error) {
	if s.putCount++; s.isDenied {
		return Version{}, ErrAccessDenied
	}
	return Version{}, nil
}

func TestDeniedPutIsNotResentUntilAProbeSucceeds(t *testing.T) {
	store := &denyingStore{isDenied: true}
	guarded, body := GuardPuts(store, ""), make([]byte, minGuardedBytes)
	for range 3 {
		_, err := guarded.Put(t.Context(), "key", body, Condition{})
		require.ErrorIs(t, err, ErrAccessDenied)
	}
	require.Equal(t, 1, store.putCount)
	store.isDenied = false
	_, err := guarded.Put(t.Context(), "key", body, Condition{})
	require.NoError(t, err)
}
