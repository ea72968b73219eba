package bucketcopy_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
	"sitefs/internal/tools/verifier"
)

func putObject(f storedtest.Fixture, key string, body []byte) {
	_, err := f.Store.Put(f.T.Context(), key, body, objectstore.Condition{})
	require.NoError(f.T, err)
}

// replaceByRepeatedCopy gives every version a new ID, as a backup after each write does.
func replaceByRepeatedCopy(f storedtest.Fixture) {
	time.Sleep(10 * time.Second)
	synctest.Wait()
	manifest := buildManifest(f, false)
	for _, listed := range slices.Backward(f.ListVersions("")) {
		object, err := f.Store.Get(f.T.Context(), listed.Key, objectstore.GetOptions{VersionID: listed.VersionID})
		require.NoError(f.T, err)
		putObject(f, listed.Key, object.Body)
		require.NoError(f.T, f.Store.Delete(f.T.Context(), listed.Key, listed.VersionID))
	}
	putObject(f, "copy-manifest", manifest)
	putObject(f, "copy-complete", []byte("time"))
	time.Sleep(10 * time.Second)
}

func TestReplacedVersionOfARepeatedBackupIsReadable(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.SaveFile("plan", []byte("Monday"))
		f.SaveFile("plan", []byte("Tuesday"))
		replaceByRepeatedCopy(f)
		replaced := namespace.LocateVersion(f.GetEntry("plan"))
		f.SaveFile("plan", []byte("Wednesday"))
		source, err := storedtest.OpenVolume(t, f.Store).LoadSource(t.Context(), replaced.Content)
		require.NoError(t, err)
		require.Equal(t, "Tuesday", string(source.Payload))
	})
}

func TestIncomparableETagSelectsTheVersionOfTheLastBackup(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		putObject(f, "scan", []byte("day 1"))
		putObject(f, "scan", []byte("day 2"))
		options := objectstore.GetOptions{VersionID: f.ListVersions("scan")[0].VersionID, ETagHash: bucketcopy.HashETag("multipart-2")}
		replaceByRepeatedCopy(f)
		putObject(f, "scan", []byte("day 3"))
		object, err := storedtest.OpenVolume(t, f.Store).Bucket.Get(t.Context(), "scan", options)
		require.NoError(t, err)
		require.Equal(t, "day 2", string(object.Body))
	})
}

func TestRaisedFormatVersionKeepsTheOrigin(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		time.Sleep(10 * time.Second)
		putObject(f, "volume", record.Encode(&feedpb.Volume{FormatVersion: 1, Id: 7}))
		f.DeleteObject("origin")
		require.NoError(t, (&bucketcopy.Bucket{Store: f.Store, Index: f.Index}).RecordOrigin(t.Context()))
		putObject(f, "volume", record.Encode(&feedpb.Volume{FormatVersion: namespace.FormatVersion, Id: 7}))
		require.True(t, readOrigin(f).IsOriginal)
		f.ReplaceByCopy()
		require.True(t, readOrigin(f).IsCopy)
		require.True(t, readOrigin(f).PreservesETags)
	})
}

func TestOverwriteThatTheOriginalReportedIsNotServed(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.AdoptObject("scan", []byte("day 1"))
		putObject(f, "scan", []byte("day 2"))
		var findings []byte
		require.NoError(t, verifier.New(verifier.Config{
			Volume: storedtest.OpenVolume(t, f.Store), Replayed: storedtest.OpenVolume(t, f.Store), KV: kv.NewMemory(), ChecksCopyability: true,
			OnFinding: func(finding stored.Finding) { findings = append(findings, finding.Detail...) },
		}).Run(t.Context()))
		f.ReplaceByCopy()
		putObject(f, "copy-manifest", buildManifest(f, true))
		putObject(f, "copy-complete", findings)
		options := objectstore.GetOptions{VersionID: f.GetEntry("scan").Version.Content.Location.VersionId, ETagHash: bucketcopy.HashETag("multipart-2")}
		_, err := storedtest.OpenVolume(t, f.Store).Bucket.Get(t.Context(), "scan", options)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}

func TestBackupBetweenAPutAndItsOutcomeHasNoFinding(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.SaveFile("plan", []byte("first"))
		base := f.GetEntry("plan")
		f.Publish(&record.Record{Kind: &record.Record_Intent{Intent: &record.Intent{DirectoryId: namespace.RootID, Name: "plan", BaseGeneration: base.Generation}}})
		f.Stop()
		head := &record.Version{SaveId: 1, Name: "plan", Metadata: &record.Metadata{}, Content: &record.Content{}}
		putObject(f, storedtest.FormatObjectKey("plan"), record.EncodeEntryObject(&record.EntryHeader{DirectoryId: namespace.RootID, Generation: base.Generation + 1, Head: head}, nil))
		f.ReplaceByCopy()
		require.NoError(t, verifier.New(verifier.Config{
			Volume: storedtest.OpenVolume(t, f.Store), Replayed: storedtest.OpenVolume(t, f.Store), KV: kv.NewMemory(),
			OnFinding: func(finding stored.Finding) { t.Error(finding) },
		}).Run(t.Context()))
	})
}
