package collector

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestMissingEntryObjectOfALiveFileKeepsEveryPack(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		passRetention()
		f.DeleteObject(storedtest.FormatObjectKey("a"))
		_, err := runCollector(f, newConfig(f))
		require.Len(t, f.ListVersions(record.PackPrefix), 1)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}

func TestReportKeepsTheVersionsOfItsFileUnderEveryName(t *testing.T) {
	for _, kind := range []record.Report_Kind{record.Report_KIND_DAMAGED_CONTENT, record.Report_KIND_DAMAGED_SAVE, record.Report_KIND_ACCESS_CONFLICT} {
		storedtest.RunTest(t, func(t *testing.T, f fixture) {
			saveTwice(f, "a.dwg")
			f.RenamePath("a.dwg", "b.dwg")
			f.RenamePath("b.dwg", "c.dwg")
			f.SaveFile("c.dwg", []byte("third"))
			f.Publish(&record.Record{Kind: &record.Record_Report{Report: &record.Report{Id: 1, Kind: kind, DirectoryId: namespace.RootID, Name: "c.dwg"}}})
			passRetention()
			requireCounts(f, newConfig(f), 0, 0, 0)
			f.Publish(&record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: 1}})
			_, err := runCollector(f, newConfig(f))
			require.NoError(t, err)
			require.Empty(t, f.ListVersions(record.PackPrefix))
		})
	}
}

func TestForeignObjectsUnderThePrefixAreKept(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		keys := []string{"sites/plan.dwg", "packs/box.dwg"}
		for _, key := range slices.Repeat(keys, 2) {
			_, err := f.Store.Put(t.Context(), key, []byte("foreign"), objectstore.Condition{})
			require.NoError(t, err)
		}
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)
		for _, key := range keys {
			require.Len(t, f.ListVersions(key), 2, key)
		}
	})
}

func TestReleaseSelectsOneOfTwoLookAlikeNames(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		const micro, mu = "10 \u00b5m.txt", "10 \u03bcm.txt"
		f.SaveFile(micro, []byte("micro"))
		f.SaveFile(mu, []byte("mu"))
		config := newConfig(f)
		config.Release, config.IsDryRun = &Release{Path: mu}, true
		run := New(config)
		require.NoError(t, run.Run(t.Context()))
		require.Equal(t, namespace.FormatVariantName(mu), run.condemnation.Release.Scopes[0].Name)
	})
}
