package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/objectstore"
	"sitefs/internal/stored/storedtest"
)

func TestVerifyRepairsEntryObjectsDespiteADamagedOldBatch(t *testing.T) {
	f := newFixture(t, 1)
	client, bucket := f.connect(0, "alice"), f.openBucket()
	client.save("empty.txt", "")
	client.save("plan.dwg", "plan")
	f.requireExit(0, 0, "drain")
	f.requireExit(0, 0, "import") // It writes a snapshot.
	_, err := bucket.Put(t.Context(), ".sitefs/feed/00000000000000000001", []byte("damaged"), objectstore.Condition{})
	require.NoError(t, err)
	empty, err := bucket.ListVersions(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + storedtest.FormatObjectKey("empty.txt")})
	require.NoError(t, err)
	require.NoError(t, bucket.Delete(t.Context(), empty.Objects[0].Key, empty.Objects[0].VersionID))
	require.NoError(t, bucket.Delete(t.Context(), ".sitefs/"+storedtest.FormatObjectKey("plan.dwg"), ""))

	output := f.requireExit(3, 0, "verify", "--repair")
	require.Contains(t, output, "entry: empty.txt")
	require.Contains(t, output, "delete marker")
	require.NotContains(t, f.requireExit(3, 0, "verify"), "entry: ")
}
