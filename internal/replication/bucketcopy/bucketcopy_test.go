package bucketcopy_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
	"sitefs/internal/tools/verifier"
)

func readOrigin(f storedtest.Fixture) bucketcopy.Origin {
	origin, err := bucketcopy.ReadOrigin(f.T.Context(), f.Store)
	require.NoError(f.T, err)
	return origin
}

func TestCopyServesEveryFileAndKeepsWhatSavesReplace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := storedtest.StartSites(t, 3)
		before, editor, reader := sites[0], sites[1], sites[2]
		files := map[string][]byte{"small": []byte("small"), "large": storedtest.GenerateData(1, 2<<20), "adopted": []byte("plain")}
		before.SaveFile("small", []byte("replaced"))
		before.SaveFile("small", files["small"])
		before.SaveFile("large", files["large"])
		before.AdoptObject("adopted", files["adopted"])
		before.ReplaceByCopy()
		require.True(t, readOrigin(before).IsCopy)
		before.RewriteObject("adopted", storedtest.FlipByte)

		require.NoError(t, verifier.New(verifier.Config{
			Volume: storedtest.OpenVolume(t, before.Store), Replayed: storedtest.OpenVolume(t, before.Store), KV: kv.NewMemory(), ReadsContent: true,
			OnFinding: func(finding stored.Finding) { t.Error(finding) },
		}).Run(t.Context()))
		for name, expected := range files {
			editor.RequireContent(name, expected)
			copied := editor.GetEntry(name)
			editor.SaveFile(name, []byte("edited"))
			if copied.Generation > 0 {
				require.Equal(t, copied.Generation+1, editor.GetEntry(name).Generation, "the save needed a fence")
			}
			reader.RequireContent(name, []byte("edited"))
			replaced, actual := namespace.LocateVersion(copied), make([]byte, len(expected))
			require.NoError(t, reader.History.CheckStored(t.Context(), replaced))
			_, err := reader.Cache.ReadAt(t.Context(), replaced.Content, actual, 0)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestOtherVersionOfAnAdoptedKeyIsNeverServed(t *testing.T) {
	for name, loseVersion := range map[string]func(storedtest.Fixture){
		"original": func(f storedtest.Fixture) {
			require.NoError(f.T, f.Store.Delete(f.T.Context(), "adopted", f.ListVersions("adopted")[1].VersionID))
		},
		"copy made without a later import": storedtest.Fixture.ReplaceByCopy,
		"copy made after a later import": func(f storedtest.Fixture) {
			f.Publish(&record.Record{Kind: &record.Record_ImportedObject{ImportedObject: &record.ImportedObject{
				Key: "adopted", VersionId: f.ListVersions("adopted")[0].VersionID, DirectoryId: namespace.RootID, Name: "later",
			}}})
			f.ReplaceByCopy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
				f.AdoptObject("adopted", []byte("plain"))
				f.RewriteObject("adopted", storedtest.FlipByte)
				loseVersion(f)
				_, err := f.ReadFile("adopted")
				require.ErrorIs(t, err, objectstore.ErrNotFound)
				content := f.GetEntry("adopted").Version.Content
				_, err = storedtest.OpenVolume(t, f.Store).ReadAdopted(t.Context(), &record.Manifest{Size: content.Size, Adopted: content.Location}, 0, 1)
				require.ErrorIs(t, err, objectstore.ErrNotFound)
			})
		})
	}
}

func TestRepeatedBackupServesTheImportedVersion(t *testing.T) {
	storedtest.RunTest(t, func(_ *testing.T, f storedtest.Fixture) {
		f.AdoptObject("adopted", []byte("plain"))
		f.RewriteObject("adopted", storedtest.FlipByte)
		f.ReplaceByCopy()
		f.RewriteObject("adopted", storedtest.FlipByte) // Only the second of three versions has the imported bytes.
		f.RewriteObject("adopted", storedtest.FlipByte)
		f.RequireContent("adopted", []byte("plain"))
	})
}

func TestOnlyComparableETagsShowOtherBytes(t *testing.T) {
	for _, test := range []struct {
		imported, copied         string
		preservesETags, expected bool
	}{
		{"aa", "bb", true, true},
		{"aa", `"aa"`, true, false},
		{"aa", "bb", false, false},
		{"aa-2", "bb", true, false},
		{"aa", "bb-2", true, false},
		{"aa-2", "bb-2", true, false},
		{"", "bb", true, false},
	} {
		origin := bucketcopy.Origin{PreservesETags: test.preservesETags}
		require.Equal(t, test.expected, origin.HasOtherBytes(bucketcopy.HashETag(test.imported), bucketcopy.HashETag(test.copied)), "%+v", test)
	}
}

func TestOriginOfAnEarlierReleaseIsFoundFromItsFiles(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
			f.MakeDirectory("project")
			f.SaveFile("project/plan", []byte("plan"))
			f.DeleteObject("origin")
			if isCopy {
				f.ReplaceByCopy()
			}
			require.NoError(t, (&bucketcopy.Bucket{Store: f.Store, Index: f.Index}).RecordOrigin(t.Context()))
			require.Equal(t, []bool{isCopy, !isCopy}, []bool{readOrigin(f).IsCopy, readOrigin(f).IsOriginal})
		})
	}
}
