package repair_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

type fixture = storedtest.Fixture

// runWithSites gives test three sites of one bucket.
func runWithSites(t *testing.T, test func(t *testing.T, writer, reader, other fixture)) {
	synctest.Test(t, func(t *testing.T) {
		sites := storedtest.StartSites(t, 3)
		test(t, sites[0], sites[1], sites[2])
	})
}

// listReportedNames first lets the repairs finish.
func listReportedNames(f fixture) (names []string) {
	time.Sleep(2 * time.Minute)
	reports, err := f.Index.ListReports()
	require.NoError(f.T, err)
	for _, report := range reports {
		require.Equal(f.T, record.Report_KIND_DAMAGED_CONTENT, report.Kind)
		names = append(names, report.Name)
	}
	return names
}

func TestSiteWithTheBytesRepairsWhatAnotherCannotRead(t *testing.T) {
	entryKey := storedtest.FormatObjectKey("plan")
	rewriteEntry := func(change func([]byte) []byte) func(fixture) {
		return func(f fixture) {
			f.RewriteObject(entryKey, change)
			require.NoError(f.T, f.Store.Delete(f.T.Context(), entryKey, f.GetEntry("plan").VersionId))
		}
	}
	const small, large = 100 << 10, 5 << 20
	for name, test := range map[string]struct {
		sizeBytes int
		damage    func(fixture)
	}{
		"corrupt pack":           {large, func(f fixture) { f.RewriteObject("packs/", storedtest.FlipByte) }},
		"short pack":             {large, func(f fixture) { f.RewriteObject("packs/", func(body []byte) []byte { return body[:100] }) }},
		"missing pack":           {large, func(f fixture) { f.DeleteObject("packs/") }},
		"missing entry of packs": {large, func(f fixture) { f.DeleteObject(entryKey) }},
		"missing entry":          {small, func(f fixture) { f.DeleteObject(entryKey) }},
		"corrupt inline chunk":   {small, rewriteEntry(storedtest.FlipByte)},
		"corrupt header":         {small, rewriteEntry(func(body []byte) []byte { return body[20:] })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSites(t, func(t *testing.T, writer, reader, other fixture) {
				expected := storedtest.GenerateData(1, test.sizeBytes)
				writer.SaveFile("plan", expected)
				saveID := writer.GetEntry("plan").Version.SaveId
				test.damage(writer)
				_, err := reader.ReadFile("plan")
				require.Error(t, err)
				require.Empty(t, listReportedNames(reader))
				reader.RequireContent("plan", expected)
				other.RequireContent("plan", expected)
				require.Equal(t, saveID, other.GetEntry("plan").Version.SaveId, "a repair is not a save")
				timeline, err := other.History.ReadTimeline(t.Context(), other.GetEntry("plan"), time.Time{})
				require.NoError(t, err)
				require.Len(t, timeline.Versions, 1)
			})
		})
	}
}

func TestDamageStaysReportedUntilANewSaveBringsTheBytes(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, reader, other fixture) {
		original := storedtest.GenerateData(1, 3<<20)
		writer.SaveFile("plan", original)
		writer.Stop()
		reader.RewriteObject("packs/", storedtest.FlipByte)
		_, err := reader.ReadFile("plan")
		require.ErrorIs(t, err, record.ErrCorrupt)
		require.Equal(t, []string{"plan"}, listReportedNames(other))

		edited := append(bytes.Clone(original), "edit"...)
		reader.SaveFile("plan", edited)
		require.Empty(t, listReportedNames(other))
		other.RequireContent("plan", edited)
	})
}

func TestPackBehindADeleteMarkerNeedsNoCache(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, reader, _ fixture) {
		expected := storedtest.GenerateData(1, 3<<20)
		writer.SaveFile("plan", expected)
		writer.Stop()
		require.NoError(t, reader.Store.Delete(t.Context(), reader.ListVersions("packs/")[0].Key, ""))
		_, err := reader.ReadFile("plan")
		require.Error(t, err)
		require.Empty(t, listReportedNames(reader))
		reader.RequireContent("plan", expected)
	})
}

func TestLostAdoptedObjectIsSavedFromACache(t *testing.T) {
	runWithSites(t, func(t *testing.T, holder, reader, _ fixture) {
		expected := storedtest.GenerateData(1, 3<<19)
		holder.AdoptObject("plan", expected)
		holder.AdoptObject("uncached", expected)
		holder.RequireContent("plan", expected)
		for _, name := range []string{"plan", "uncached"} {
			holder.DeleteObject(name)
			_, err := reader.ReadFile(name)
			require.Error(t, err)
		}
		require.Equal(t, []string{"uncached"}, listReportedNames(reader))
		reader.RequireContent("plan", expected)
	})
}

func TestExpiredVersionIsNotDamage(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, reader, _ fixture) {
		writer.SaveFile("plan", []byte("first"))
		expired := namespace.LocateVersion(writer.GetEntry("plan")).Content
		writer.SaveFile("plan", []byte("second"))
		require.NoError(t, writer.Store.Delete(t.Context(), expired.Location.Key, expired.Location.VersionId))
		reader.RequireContent("plan", []byte("second"))
		_, err := reader.Cache.ReadAt(t.Context(), expired, make([]byte, 5), 0)
		require.Error(t, err)
		require.Empty(t, listReportedNames(reader))
	})
}

func TestVanishedObjectOfARenamedImportIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := storedtest.StartSites(t, 2)
		holder, reader, data := sites[0], sites[1], []byte("imported")
		holder.AdoptObject("plan.dwg", data)
		holder.RequireContent("plan.dwg", data)
		holder.RenamePath("plan.dwg", "tender.dwg")
		holder.DeleteObject("plan.dwg")
		_, err := reader.ReadFile("tender.dwg")
		require.Error(t, err)
		reader.RequireContent("tender.dwg", data)
	})
}
