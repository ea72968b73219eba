package bucketcopy_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func buildManifest(f storedtest.Fixture, assumesCopied bool) []byte {
	var output bytes.Buffer
	_, err := bucketcopy.ManifestWriter{Runtime: platform.System{}, Bucket: f.Store, AssumesCopied: assumesCopied}.Write(f.T.Context(), &output)
	require.NoError(f.T, err)
	return output.Bytes()
}

func moveBucket(f storedtest.Fixture) {
	manifest := buildManifest(f, false)
	f.ReplaceByCopy()
	putObject(f, "copy-manifest", manifest)
}

// putMultipart returns a function that reads the new version of key as an import whose ETag no copy has.
func putMultipart(f storedtest.Fixture, key, body string) func() (string, error) {
	putObject(f, key, []byte(body))
	options := objectstore.GetOptions{VersionID: f.ListVersions(key)[0].VersionID, ETagHash: bucketcopy.HashETag("multipart-2")}
	return func() (string, error) {
		object, err := storedtest.OpenVolume(f.T, f.Store).Bucket.Get(f.T.Context(), key, options)
		return string(object.Body), err
	}
}

func requireBody(t *testing.T, expected string, read func() (string, error)) {
	t.Helper()
	actual, err := read()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOnlyTheListedVersionIsServedThroughTwoMoves(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		readFirst, readSecond := putMultipart(f, "scan", "day 1"), putMultipart(f, "scan", "day 2")
		readUnchanged := putMultipart(f, "map", "map")
		moveBucket(f)
		requireBody(t, "day 2", readSecond)
		_, err := readFirst()
		require.ErrorIs(t, err, objectstore.ErrNotFound)

		readThird := putMultipart(f, "scan", "day 3")
		moveBucket(f)
		requireBody(t, "day 3", readThird)
		requireBody(t, "map", readUnchanged)
		_, err = readSecond()
		require.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}

func TestCopyWithoutAValidManifestServesNoIncomparableObject(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		read := putMultipart(f, "scan", "day 1")
		f.ReplaceByCopy()
		_, err := read()
		require.ErrorIs(t, err, bucketcopy.ErrNoManifest)
		manifest := buildManifest(f, true)
		for _, invalid := range [][]byte{nil, manifest[:len(manifest)-1], manifest[16:]} {
			putObject(f, "copy-manifest", invalid)
			_, err = read()
			require.ErrorIs(t, err, record.ErrCorrupt)
		}
		putObject(f, "copy-manifest", manifest)
		requireBody(t, "day 1", read)
	})
}

func TestCopyOfAnEarlierFormatNeedsNoManifestAfterItsUpgrade(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.ReplaceByCopy() // The origin is recorded by now.
		f.Stop()
		read := putMultipart(f, "scan", "day 1")
		putObject(f, "volume", record.Encode(&feedpb.Volume{FormatVersion: namespace.FormatVersion3, Id: 7}))
		f.ReplaceByCopy()
		putObject(f, "volume", record.Encode(&feedpb.Volume{FormatVersion: namespace.FormatVersion4, Id: 7}))
		requireBody(t, "day 1", read)
		moveBucket(f)
		requireBody(t, "day 1", read)
	})
}

func TestManifestOfSeveralBlocksListsEveryKey(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		versionIDs := map[string]string{}
		for index := range 20_000 {
			key := fmt.Sprintf("z%05d", index)
			version, err := f.Store.Put(t.Context(), key, nil, objectstore.Condition{})
			require.NoError(t, err)
			versionIDs[key] = version.VersionID
		}
		putObject(f, "copy-manifest", buildManifest(f, false))
		manifest := bucketcopy.NewManifest(platform.System{}, f.Store, 1<<20)
		for key, versionID := range versionIDs {
			for queriedKey, expected := range map[string]bucketcopy.Provenance{key: bucketcopy.ProvenanceCopied, key + "x": bucketcopy.ProvenanceNotCopied} {
				actual, err := manifest.GetProvenance(t.Context(), bucketcopy.Origin{}, queriedKey, versionID)
				require.NoError(t, err)
				require.Equal(t, expected, actual, queriedKey)
			}
		}
	})
}
