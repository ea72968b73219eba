package exporter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestListedUnstoredSavesAreProblems(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.MakeDirectory("hall")
		f.SaveFile("stored", []byte("data"))
		status := &record.SiteStatus{Site: "paris", Time: time.Now().UnixNano()}
		for _, name := range []string{"stored", "hallway"} {
			status.UnstoredFiles = append(status.UnstoredFiles, &record.UnstoredChange{
				Path: name, DirectoryId: namespace.RootID, AcceptTime: status.Time, SaveTime: f.GetEntry("stored").Version.SaveTime,
			})
		}
		_, err := f.Store.Put(t.Context(), "sites/paris", record.Encode(status), objectstore.Condition{})
		require.NoError(t, err)
		progress, findings := f.runExport(Config{})
		require.Equal(t, []string{"unstored hallway"}, findings)
		require.EqualValues(t, 1, progress.ProblemCount)
		_, findings = f.runExport(Config{Path: "hall"})
		require.Empty(t, findings)

		f.Publish(&record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "paris", Time: status.Time + 1}}})
		_, findings = f.runExport(Config{})
		require.Empty(t, findings, "a later status has no backlog")
	})
}
