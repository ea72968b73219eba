package exporter

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/kv"
)

func TestUnrecordedFilesAreReportedByTheFirstDeletingRun(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.MakeDirectory("old")
		deletedPaths := []string{"deleted", "deleted at both", "old/file"}
		for _, path := range append(deletedPaths, "kept", "deleted later") {
			f.SaveFile(path, []byte("data"))
		}
		f.runExport(Config{})
		for _, path := range append(deletedPaths, "old") {
			f.RemovePath(path)
		}
		f.state = kv.NewMemory()
		progress, findings := f.runExport(Config{})
		require.Empty(t, findings)
		require.Zero(t, progress.ObsoleteCount)

		f.RemovePath("deleted later")
		require.NoError(t, os.Remove(filepath.Join(f.outputDirectory, "deleted at both")))
		progress, findings = f.runExport(Config{Deletes: true})
		require.Equal(t, []string{"unrecorded deleted", "unrecorded old/file"}, findings)
		require.EqualValues(t, 2, progress.ProblemCount)
		f.requireTree(map[string]string{"kept": "data", "deleted": "data", "old/": "", "old/file": "data"})
		_, findings = f.runExport(Config{Deletes: true})
		require.Empty(t, findings)
	})
}

func TestExportWithoutDeletesRecordsNoUnrelatedFile(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.SaveFile("plan", []byte("data"))
		f.writeOutput("unrelated", "theirs")
		f.runExport(Config{})
		_, findings := f.runExport(Config{Deletes: true})
		require.Empty(t, findings)
	})
}
