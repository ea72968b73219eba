package exporter

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

type fixture struct {
	storedtest.Fixture
	outputDirectory string
	state           kv.Store
}

func runTest(t *testing.T, test func(*testing.T, *fixture)) {
	outputDirectory := t.TempDir()
	storedtest.RunTest(t, func(t *testing.T, site storedtest.Fixture) { test(t, &fixture{site, outputDirectory, kv.NewMemory()}) })
}

// runExport returns the findings as "kind subject".
func (f *fixture) runExport(config Config) (progress Progress, findings []string) {
	directory, err := OpenDirectory(f.outputDirectory)
	require.NoError(f.T, err)
	defer directory.Close()
	config.Volume, config.Destination, config.State = storedtest.OpenVolume(f.T, f.Store), directory, f.state
	config.OnFinding = func(finding stored.Finding) { findings = append(findings, finding.Kind+" "+finding.Subject) }
	run := New(config)
	require.NoError(f.T, run.Run(f.T.Context()))
	return run.Progress(), findings
}

// readTree maps each file to its content, and each directory, with a slash, to nothing.
func readTree(t *testing.T, root string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(filepath.Join(root, path))
			tree[path] = string(data)
		} else if path != "." {
			tree[path+"/"] = ""
		}
		return err
	}))
	return tree
}

func (f *fixture) requireTree(expected map[string]string) {
	f.T.Helper()
	require.Equal(f.T, expected, readTree(f.T, f.outputDirectory))
}

func (f *fixture) writeOutput(path, content string) {
	require.NoError(f.T, os.WriteFile(filepath.Join(f.outputDirectory, path), []byte(content), 0o600))
}

func TestExportWritesContentAndTimesThenOnlyChanges(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		large := append(storedtest.GenerateData(1, 5<<20), make([]byte, 5<<20)...)
		f.MakeDirectory("Plans")
		f.MakeDirectory("empty")
		f.SaveFile("Plans/Large.dwg", large)
		f.SaveFile("Plans/zero", nil)
		f.SaveFile("note", []byte("first"))
		progress, findings := f.runExport(Config{})
		require.Empty(t, findings)
		require.EqualValues(t, 3, progress.WrittenCount)
		expected := map[string]string{"Plans/": "", "empty/": "", "Plans/Large.dwg": string(large), "Plans/zero": "", "note": "first"}
		f.requireTree(expected)
		for path, permissions := range map[string]fs.FileMode{"note": 0o600, "Plans": 0o700} {
			info, err := os.Stat(filepath.Join(f.outputDirectory, path))
			require.NoError(t, err)
			require.Equal(t, permissions, info.Mode().Perm())
			require.WithinDuration(t, time.Now(), info.ModTime(), time.Minute) // The bubble's clock is in 2000.
		}

		f.SaveFile("note", []byte("other"))
		f.RemovePath("Plans/zero")
		progress, _ = f.runExport(Config{})
		require.Equal(t, [3]int64{1, 1, 1}, [3]int64{progress.WrittenCount, progress.UnchangedCount, progress.ObsoleteCount})
		expected["note"] = "other"
		f.requireTree(expected)
		info, err := os.Stat(filepath.Join(f.outputDirectory, "note"))
		require.NoError(t, err)
		require.Equal(t, f.GetEntry("note").Version.Metadata.WriteTime, namespace.ConvertToFileTime(info.ModTime().UnixNano()))

		f.state = kv.NewMemory()
		progress, findings = f.runExport(Config{Deletes: true})
		require.Equal(t, []string{"unrecorded Plans/zero"}, findings)
		require.EqualValues(t, 2, progress.UnchangedCount)
		f.requireTree(expected)
	})
}

// "a b" sorts between "a" and its content, and "a0" directly after that.
func TestExportDeletesNestedDirectoriesAfterTheirContent(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		directories := []string{"a", "a b", "a b/c", "a/c", "a/c/d", "a0"}
		for _, path := range directories {
			f.MakeDirectory(path)
			f.SaveFile(path+"/file", []byte(path))
		}
		f.SaveFile("a.txt", []byte("kept"))
		f.runExport(Config{})
		for _, path := range slices.Backward(directories) {
			f.RemovePath(path + "/file")
			f.RemovePath(path)
		}
		_, findings := f.runExport(Config{Deletes: true})
		require.Empty(t, findings)
		f.requireTree(map[string]string{"a.txt": "kept"})
	})
}

func TestExportLeavesWhatItDidNotWrite(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.MakeDirectory("old")
		for _, path := range []string{"foreign", "edited", "edited then deleted", "old/file", "becomes a directory"} {
			f.SaveFile(path, []byte("volume"))
		}
		f.writeOutput("foreign", "theirs")
		_, findings := f.runExport(Config{})
		require.Equal(t, []string{"occupied foreign"}, findings)

		for _, path := range []string{"edited", "edited then deleted", "old/foreign"} {
			f.writeOutput(path, "theirs")
		}
		f.SaveFile("edited", []byte("second"))
		for _, path := range []string{"edited then deleted", "old/file", "old", "becomes a directory"} {
			f.RemovePath(path)
		}
		f.MakeDirectory("becomes a directory")
		f.SaveFile("becomes a directory/file", []byte("inside"))
		_, findings = f.runExport(Config{Deletes: true})
		require.ElementsMatch(t, []string{"occupied foreign", "occupied edited", "occupied edited then deleted"}, findings)
		f.requireTree(map[string]string{
			"foreign": "theirs", "edited": "theirs", "edited then deleted": "theirs", "old/": "", "old/foreign": "theirs",
			"becomes a directory/": "", "becomes a directory/file": "inside",
		})
	})
}

func TestExportStaysInsideTheDestination(t *testing.T) {
	outside := t.TempDir()
	runTest(t, func(t *testing.T, f *fixture) {
		longName := strings.Repeat("図", 200) + ".dwg"
		f.MakeDirectory("link")
		for _, path := range []string{"link/file", "file link", longName, "x" + longName} {
			f.SaveFile(path, []byte("data"))
		}
		require.NoError(t, os.Symlink(outside, filepath.Join(f.outputDirectory, "link")))
		require.NoError(t, os.Symlink(filepath.Join(outside, "file"), filepath.Join(f.outputDirectory, "file link")))
		progress, findings := f.runExport(Config{})
		require.Subset(t, findings, []string{"occupied link", "occupied file link"})
		require.Empty(t, readTree(t, outside))
		require.EqualValues(t, 2, progress.WrittenCount)
		require.Equal(t, 2, strings.Count(fmt.Sprint(findings), "shortened "))
	})
}

func TestExportOfOnePathWithSidecars(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		descriptor := (&security.Descriptor{Owner: security.DeriveUserSID("ana")}).Encode()
		large := storedtest.GenerateData(2, 2<<20)
		f.MakeDirectory("Plans")
		f.SaveFile("elsewhere", nil)
		f.Close(f.Open("Plans/a", vfs.OpenOptions{Create: true, SecurityDescriptor: descriptor}))
		f.SaveFile("Plans/a", large)
		f.SaveStream("Plans/a", "Zone.Identifier", []byte("zone"))
		f.SaveStream("Plans/a", "tags", []byte("red"))
		progress, _ := f.runExport(Config{Path: `\plans\`, OmitsStreams: true})
		require.EqualValues(t, 2, progress.OmittedStreamCount)
		f.requireTree(map[string]string{"a": string(large)})
		f.runExport(Config{Path: "plans/A"})
		f.requireTree(map[string]string{"a": string(large), "a:Zone.Identifier": "zone", "a:tags": "red"})
		f.runExport(Config{Path: "plans/A", WritesDescriptors: true})
		f.requireTree(map[string]string{"a": string(large), "a:Zone.Identifier": "zone", "a:tags": "red", "a::security": string(descriptor)})
	})
}

func TestExportIncludesASaveUnderAnOpenIntent(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.PublishIntent("never put")
		f.PublishIntent("stored")
		f.StoreUnpublished("stored")
		require.Nil(t, f.GetEntry("stored"))
		f.runExport(Config{})
		f.requireTree(map[string]string{"stored": ""})
	})
}

func TestDamagedContentReplacesAndDeletesNothing(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.SaveFile("a", []byte("good"))
		f.SaveFile("old name", []byte("kept"))
		f.runExport(Config{})
		f.SaveFile("a", storedtest.GenerateData(3, 2<<20))
		f.RenamePath("old name", "new name")
		f.RewriteObject("packs/", storedtest.FlipByte)
		_, findings := f.runExport(Config{Deletes: true})
		require.Equal(t, []string{"damaged a"}, findings)
		f.requireTree(map[string]string{"a": "good", "old name": "kept", "new name": "kept"})
	})
}

func TestDamagedFeedDoesNotReplaceANewerExport(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.SaveFile("a", []byte("first"))
		position := f.Index.Position()
		f.SaveFile("a", []byte("second"))
		f.runExport(Config{})
		f.DeleteObject(fmt.Sprintf("feed/%020d", position+1))
		_, findings := f.runExport(Config{})
		require.Equal(t, []string{"damaged /", "occupied a"}, findings)
		f.requireTree(map[string]string{"a": "second"})
	})
}
