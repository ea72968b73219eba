package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/references"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestCleanupExpiresReferenceLists(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		for _, name := range []string{"a", "b"} {
			list := &record.ReferenceList{References: []*record.Reference{{Name: name}}}
			_, err := f.Store.Put(t.Context(), references.Prefix+"0000000100000000", record.Encode(list), objectstore.Condition{})
			require.NoError(t, err)
		}
		countVersionsAfter := func(age time.Duration) int {
			run := New(newConfig(f))
			run.startTime = time.Now().Add(age)
			require.NoError(t, run.cleanUp(t.Context()))
			return len(f.ListVersions(references.Prefix))
		}
		require.Equal(t, 1, countVersionsAfter(references.Lifetime-time.Hour))
		require.Zero(t, countVersionsAfter(references.Lifetime+time.Hour))
	})
}
