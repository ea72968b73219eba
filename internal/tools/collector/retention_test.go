package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

// replaceAsColleague gives name the content of source in a save by another user.
func replaceAsColleague(f fixture, name, source string, isPossiblyOverwritten bool) {
	replaced := f.GetEntry(name).Version
	draft := &record.Version{Name: name, User: "bob", Metadata: replaced.Metadata, Content: namespace.LocateVersion(f.GetEntry(source)).Content}
	require.NoError(f.T, f.Replica.Reconcile(func(r *replica.Reconciliation) error {
		saved, err := r.SaveFile(namespace.RootID, draft)
		if isPossiblyOverwritten {
			saved.PossiblyOverwrittenSaveId = replaced.SaveId
		}
		return err
	}))
}

func countRetained(f fixture, name string) (count int) {
	components, err := f.History.ResolvePath(name)
	require.NoError(f.T, err)
	versions, err := f.History.ListFileVersions(f.T.Context(), components[1])
	require.NoError(f.T, err)
	for _, version := range versions {
		if version.IsRetained {
			require.NoError(f.T, f.History.CheckStored(f.T.Context(), version.Version.Version))
			count++
		}
	}
	return count
}

func TestHandoffVersionsExpireUnlessPossiblyOverwritten(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		config := newConfig(f)
		config.HandoffRetention = 4 * retentionPeriod
		collectFor := func(periodCount, expectedPlainCount, expectedMarkedCount int) {
			t.Helper()
			for range periodCount {
				passRetention()
				_, err := runCollector(f, config)
				require.NoError(t, err)
			}
			require.Equal(t, []int{expectedPlainCount, expectedMarkedCount}, []int{countRetained(f, "plain"), countRetained(f, "third name")})
			require.Len(t, f.ListVersions(record.PackPrefix), expectedPlainCount+min(1, expectedMarkedCount))
		}
		f.SaveFile("source", []byte("replacement"))
		for index, name := range []string{"plain", "marked"} {
			f.SaveFile(name, storedtest.GenerateData(byte(index), largeBytes))
			replaceAsColleague(f, name, "source", name == "marked")
		}
		notice := &record.Report{Id: 1, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, DirectoryId: namespace.RootID, Name: "marked"}
		f.Publish(&record.Record{Kind: &record.Record_Report{Report: notice}}) // It must retain nothing.
		time.Sleep(time.Second)
		for _, names := range [][2]string{{"marked", "second name"}, {"second name", "third name"}} {
			handle := f.Open(names[0], vfs.OpenOptions{})
			require.NoError(t, handle.Rename(t.Context(), names[1], false))
			f.Close(handle)
		}
		collectFor(2, 1, 3) // Each rename by another author is a handoff too.
		collectFor(6, 0, 1)
		f.RemovePath("third name")
		collectFor(10, 0, 0)
		for _, name := range []string{"marked", "second name", "third name"} {
			require.Nil(t, f.GetEntry(name), name)
		}
	})
}
