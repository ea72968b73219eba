package exporter

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

func TestLostEndOfTheFeedReplacesAndDeletesNothing(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.SaveFile("a", []byte("first"))
		position := f.Index.Position()
		f.SaveFile("a", []byte("second"))
		f.SaveFile("b", []byte("new"))
		f.Stop()
		time.Sleep(time.Minute)
		f.runExport(Config{})
		for position++; position <= f.Index.Position(); position++ {
			f.DeleteObject(fmt.Sprintf("feed/%020d", position))
		}
		_, findings := f.runExport(Config{Deletes: true})
		f.requireTree(map[string]string{"a": "second", "b": "new"})
		require.Contains(t, findings, "damaged /")
	})
}

func TestExportDeletesNothingThroughASymbolicLink(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.MakeDirectory("tower")
		f.MakeDirectory("tower/empty")
		f.SaveFile("tower/plan", []byte("plan"))
		f.runExport(Config{})
		require.NoError(t, os.Rename(filepath.Join(f.outputDirectory, "tower"), filepath.Join(f.outputDirectory, "moved")))
		require.NoError(t, os.Symlink("moved", filepath.Join(f.outputDirectory, "tower")))
		_, findings := f.runExport(Config{Deletes: true})
		require.Contains(t, findings, "occupied tower")
		f.requireTree(map[string]string{"tower/": "", "moved/": "", "moved/empty/": "", "moved/plan": "plan"})
	})
}

// crashingState loses every write once path exists, as a process that is killed after a rename does.
type crashingState struct {
	kv.Store
	path string
}

func (s crashingState) Write(batch *kv.Batch) error {
	if _, err := os.Stat(s.path); err == nil {
		return os.ErrClosed
	}
	return s.Store.Write(batch)
}

func TestKilledExportKnowsItsFile(t *testing.T) {
	for _, expected := range []map[string]string{{"a": "second"}, {}} {
		runTest(t, func(t *testing.T, f *fixture) {
			f.SaveFile("a", []byte("first"))
			directory, err := OpenDirectory(f.outputDirectory)
			require.NoError(t, err)
			defer directory.Close()
			state := crashingState{f.state, filepath.Join(f.outputDirectory, "a")}
			run := New(Config{Volume: storedtest.OpenVolume(t, f.Store), Destination: directory, State: state, OnFinding: func(stored.Finding) {}})
			require.ErrorIs(t, run.Run(t.Context()), os.ErrClosed)
			if f.SaveFile("a", []byte("second")); len(expected) == 0 {
				f.RemovePath("a")
			}
			_, findings := f.runExport(Config{Deletes: true})
			require.Empty(t, findings)
			f.requireTree(expected)
		})
	}
}

func TestModificationTimeBeyond64BitNanoseconds(t *testing.T) {
	outputDirectory, referenceDirectory, modTime := t.TempDir(), t.TempDir(), time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)
	directory, err := OpenDirectory(outputDirectory)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.SetDirectoryTime(".", modTime))
	// The file system may have a limit of its own.
	require.NoError(t, unix.UtimesNano(referenceDirectory, []unix.Timespec{{}, {Sec: modTime.Unix()}}))
	expected, err := os.Stat(referenceDirectory)
	require.NoError(t, err)
	actual, err := os.Stat(outputDirectory)
	require.NoError(t, err)
	require.Equal(t, expected.ModTime(), actual.ModTime())
}

func TestExportTellsLookAlikeNamesApart(t *testing.T) {
	runTest(t, func(_ *testing.T, f *fixture) {
		const micro, mu = "10 \u00b5m.txt", "10 \u03bcm.txt"
		f.SaveFile(micro, []byte("micro"))
		f.SaveFile(mu, []byte("mu"))
		f.runExport(Config{Path: mu})
		f.requireTree(map[string]string{mu: "mu"})
		f.runExport(Config{})
		f.requireTree(map[string]string{micro: "micro", mu: "mu"})
	})
}

func TestExportedDirectoryHasItsOwnSidecars(t *testing.T) {
	runTest(t, func(_ *testing.T, f *fixture) {
		f.MakeDirectory("tower")
		f.SaveStream("tower", "position", []byte("north"))
		f.runExport(Config{Path: "tower", WritesDescriptors: true})
		f.requireTree(map[string]string{":position": "north"})
	})
}
