package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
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

func TestExportToABucketDeletesOnlyItsOwnObjects(t *testing.T) {
	f := newFixture(t, 1)
	client, bucket := f.connect(0, "alice"), f.openBucket()
	_, err := bucket.Put(t.Context(), "archive/foreign", []byte("same"), objectstore.Condition{})
	require.NoError(t, err)
	client.save("foreign", "same", "report", "file")
	destination := "s3://sitefs/archive"
	f.requireExit(0, 0, "drain")
	f.runCommand(0, "export", "--delete", destination)
	client.remove("foreign", "report")
	client.save("report/index", "package")
	f.requireExit(0, 0, "drain")
	f.requireExit(0, 0, "export", "--delete", destination)
	page, err := bucket.List(t.Context(), objectstore.ListOptions{Prefix: "archive/"})
	require.NoError(t, err)
	var keys []string
	for _, object := range page.Objects {
		keys = append(keys, object.Key)
	}
	require.Equal(t, []string{"archive/foreign", "archive/report/", "archive/report/index"}, keys)
}

func TestSiteThatNeverReportedAStatusCanBeRetired(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Put(t.Context(), ".sitefs/gateways/trial/0000000000000001", record.Encode(&record.Acknowledgement{}), objectstore.Condition{})
	require.NoError(t, err)
	require.Contains(t, f.requireExit(0, 0, "retire", "trial", "--force"), "retired")
}

func TestDrainWithDisconnectStoresItsCutOffSaves(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("plan.dwg", "first")
	file := f.openRawFile("plan.dwg", false)
	file.requireSuccess(smbtest.NewWrite(file.id, 0, []byte("unflushed")))
	f.requireExit(0, 0, "drain", "--disconnect")
	require.Positive(t, f.countDraftVersions())
}
