package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestDraftOfALostGatewayIsKeptUntilItIsDismissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := storedtest.StartSites(t, 2)
		f, lost, data := sites[0], sites[1], storedtest.GenerateData(2, largeBytes)
		handle := lost.Open("a", vfs.OpenOptions{Create: true})
		require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{Write: true, DeniesReaders: true}))
		for _, state := range [][]byte{storedtest.GenerateData(1, largeBytes), data} {
			require.NoError(t, handle.WriteAt(t.Context(), state, 0))
			require.NoError(t, handle.Flush(t.Context()))
			time.Sleep(6 * time.Second)
		}
		status := lost.GetStatus()
		lost.Stop()
		status.IsRetired = true
		f.Publish(&record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}})
		passRetention()
		requireCounts(f, newConfig(f), 0, 1, 0)
		require.Len(t, f.ListVersions(record.DraftPrefix), 1)

		require.NoError(t, f.Drafts.ReportOrphans(t.Context(), status.Site))
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)
		reports, err := f.Index.ListReports()
		require.NoError(t, err)
		require.Len(t, reports, 1)
		actual := make([]byte, largeBytes)
		_, err = f.Cache.ReadAt(t.Context(), reports[0].Version.Content, actual, 0)
		require.NoError(t, err)
		require.Equal(t, data, actual)

		require.NoError(t, f.Drafts.RemoveReported(t.Context(), reports[0]))
		f.Publish(&record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: reports[0].Id}})
		passRetention()
		requireCounts(f, newConfig(f), 0, 1, 0)
		require.Empty(t, f.ListVersions(record.DraftPrefix))
	})
}

func TestReportOfADraftIsDismissedOnceItsGatewayHasRemovedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := storedtest.StartSites(t, 2)
		f, writer := sites[0], sites[1]
		handle := writer.Open("a", vfs.OpenOptions{Create: true})
		require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{Write: true, DeniesReaders: true}))
		require.NoError(t, handle.WriteAt(t.Context(), []byte("data"), 0))
		require.NoError(t, handle.Flush(t.Context()))
		time.Sleep(6 * time.Second)
		require.NoError(t, f.Drafts.ReportOrphans(t.Context(), writer.GetStatus().Site))
		require.NoError(t, handle.Close(t.Context()))
		passRetention()
		for _, expectedCount := range []int{1, 0} {
			reports, err := f.Index.ListReports()
			require.NoError(t, err)
			require.Len(t, reports, expectedCount)
			requireCounts(f, newConfig(f), 0, 0, 0)
		}
	})
}
