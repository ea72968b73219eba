package rollback

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

func loadVolume(f storedtest.Fixture) *stored.Volume {
	volume := storedtest.OpenVolume(f.T, f.Store)
	require.NoError(f.T, volume.CatchUp(f.T.Context()))
	return volume
}

// listChanges returns the kind, path and restored path of each change of own that restored lacks.
func listChanges(t *testing.T, own, restored *stored.Volume) (descriptions []string) {
	require.NoError(t, visitChanges(t.Context(), own, restored, func() {}, func(change Change) error {
		descriptions = append(descriptions, fmt.Sprint(change.Kind, " ", change.Path, " ", change.RestoredPath))
		return nil
	}))
	return descriptions
}

func TestChangesAfterTheBackupAreNamed(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(storedtest.Fixture)
		expected []string
	}{
		"equal bytes":      {func(f storedtest.Fixture) { f.SaveFile("d/Plan", []byte("plan")) }, nil},
		"created, deleted": {func(f storedtest.Fixture) { f.SaveFile("z", []byte("z")); f.RemovePath("z") }, nil},
		"stream":           {func(f storedtest.Fixture) { f.SaveStream("d/Plan", "tag", []byte("red")) }, []string{"save d/Plan "}},
		"spelling":         {func(f storedtest.Fixture) { f.RenamePath("d/Plan", "d/PLAN") }, []string{"rename d/PLAN d/Plan"}},
		"reused name":      {func(f storedtest.Fixture) { f.SaveFile("deleted", []byte("new")) }, []string{"save deleted "}},
		"renamed, edited": {func(f storedtest.Fixture) {
			f.RenamePath("d/Plan", "moved")
			f.SaveFile("moved", []byte("edit"))
		}, []string{"save moved ", "delete d/Plan "}},
		"renamed, deleted": {func(f storedtest.Fixture) {
			f.RenamePath("d/Plan", "moved")
			f.RemovePath("moved")
		}, []string{"delete d/Plan "}},
		"save with a backup": {func(f storedtest.Fixture) {
			f.RenamePath("d/Plan", "d/Plan.bak")
			f.SaveFile("d/Plan", []byte("edit"))
		}, []string{"save d/Plan ", "rename d/Plan.bak d/Plan"}},
		"save in a renamed directory": {func(f storedtest.Fixture) {
			f.RenamePath("d", "e")
			f.SaveFile("e/Plan", []byte("edit"))
		}, []string{"rename e/ d/", "save e/Plan d/Plan"}},
		"directory in place of a file": {func(f storedtest.Fixture) {
			f.RemovePath("d/Plan")
			f.MakeDirectory("d/Plan")
		}, []string{"directory d/Plan/ ", "delete d/Plan "}},
	} {
		t.Run(name, func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
				f.MakeDirectory("d")
				f.SaveFile("deleted", []byte("old"))
				f.RemovePath("deleted")
				f.SaveFile("d/Plan", []byte("plan"))
				f.SaveFile("unchanged", []byte("unchanged"))
				backup := loadVolume(f)
				test.change(f)
				require.ElementsMatch(t, test.expected, listChanges(t, loadVolume(f), backup))
				require.Empty(t, listChanges(t, backup, loadVolume(f)), "the later changes of a bucket are not lost ones")
			})
		})
	}
}

func TestReportCopiesCachedSavesAndCanBeRepeated(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		backup, directory := loadVolume(f), t.TempDir()
		files := map[string][]byte{"d/empty": {}, "d/large": storedtest.GenerateData(1, 3<<20), "d/tagged": []byte("data")}
		f.MakeDirectory("d")
		for path, data := range files {
			f.SaveFile(path, data)
		}
		f.SaveStream("d/tagged", "tag", []byte("red"))
		for range 2 {
			var report Report
			require.NoError(t, report.Run(t.Context(), Config{Index: f.Index, Cache: f.Cache, Restored: backup, OutputDirectory: directory, OnChange: func(Change) {}}))
			require.EqualValues(t, len(files), report.GetProgress().CopyCount)
			require.FileExists(t, filepath.Join(directory, ListName))
			for path, expected := range files {
				data, err := os.ReadFile(filepath.Join(directory, copiesName, path))
				require.NoError(t, err)
				require.Equal(t, expected, data, path)
			}
		}
	})
}
