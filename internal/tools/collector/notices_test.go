package collector

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestNoticeLastsAsLongAsItsVersion(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		config := newConfig(f)
		config.HandoffRetention = 4 * retentionPeriod
		collectFor := func(periodCount int, expectedNames ...string) {
			t.Helper()
			for range periodCount {
				passRetention()
				_, err := runCollector(f, config)
				require.NoError(t, err)
			}
			reports, err := f.Index.ListReports()
			require.NoError(t, err)
			var names []string
			for _, report := range reports {
				names = append(names, report.Name)
			}
			require.ElementsMatch(t, expectedNames, slices.Compact(slices.Sorted(slices.Values(names))))
		}
		f.SaveFile("source", []byte("replacement"))
		for index, name := range []string{"plain", "marked"} {
			f.SaveFile(name, storedtest.GenerateData(byte(index), largeBytes))
			notice := &record.Report{Id: f.GetEntry(name).Version.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, DirectoryId: namespace.RootID, Name: name}
			replaceAsColleague(f, name, "source", name == "marked")
			f.Publish(&record.Record{Kind: &record.Record_Report{Report: notice}})
		}
		collectFor(2, "plain", "marked")
		collectFor(6, "marked")
		f.RemovePath("marked")
		collectFor(2, "marked")
		collectFor(8)
	})
}
