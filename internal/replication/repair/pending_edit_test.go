package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

// editDamagedFile makes editor change a part of a file whose other bytes no running site has. It returns the
// edited content, and a function that repairs the bucket.
func editDamagedFile(writer, editor fixture, sizeBytes int, damage func(f fixture, key string)) (edited []byte, repairObject func()) {
	handle, edited, repairObject := writeToDamagedFile(writer, editor, sizeBytes, damage)
	require.NoError(editor.T, handle.Close(editor.T.Context()))
	return edited, repairObject
}

// writeToDamagedFile is editDamagedFile without the close.
func writeToDamagedFile(writer, editor fixture, sizeBytes int, damage func(f fixture, key string)) (_ vfs.Handle, edited []byte, repairObject func()) {
	ctx := writer.T.Context()
	edited = storedtest.GenerateData(1, sizeBytes)
	writer.SaveFile("plan", edited)
	writer.Stop()
	time.Sleep(time.Minute)
	key := slices.Concat(editor.ListVersions(record.PackPrefix), editor.ListVersions(record.EntryPrefix))[0].Key
	intact, err := editor.Store.Get(ctx, key, objectstore.GetOptions{})
	require.NoError(editor.T, err)
	damage(editor, key)
	handle := editor.Open("plan", vfs.OpenOptions{})
	require.NoError(editor.T, handle.OpenData(ctx, vfs.DataOptions{Write: true}))
	require.NoError(editor.T, handle.WriteAt(ctx, []byte("edit"), 1000))
	copy(edited[1000:], "edit")
	return handle, edited, func() {
		_, err := editor.Store.Put(ctx, key, intact.Body, objectstore.Condition{})
		require.NoError(editor.T, err)
	}
}

// saveWithoutDrain checks that a save of editor reaches reader, although other changes stay pending.
func saveWithoutDrain(editor, reader fixture, name string) {
	ctx := editor.T.Context()
	handle := editor.Open(name, vfs.OpenOptions{Create: true})
	require.NoError(editor.T, handle.OpenData(ctx, vfs.DataOptions{Write: true, Truncate: true}))
	require.NoError(editor.T, handle.WriteAt(ctx, []byte("whole"), 0))
	require.NoError(editor.T, handle.Close(ctx))
	reader.RequireContent(name, []byte("whole"))
}

func TestEditOfDamagedContentWaitsForTheRepair(t *testing.T) {
	for name, damage := range map[string]func(fixture, string){
		"missing": fixture.DeleteObject,
		"corrupt": func(f fixture, key string) {
			intactID := f.ListVersions(key)[0].VersionID
			f.RewriteObject(key, func(body []byte) []byte { return body[:4] })
			require.NoError(f.T, f.Store.Delete(f.T.Context(), key, intactID))
		},
	} {
		for _, sizeBytes := range []int{100 << 10, 2 << 20} {
			t.Run(fmt.Sprint(name, sizeBytes), func(t *testing.T) {
				t.Parallel()
				runWithSites(t, func(t *testing.T, writer, editor, reader fixture) {
					edited, repairObject := editDamagedFile(writer, editor, sizeBytes, damage)
					saveWithoutDrain(editor, reader, "next")
					require.Contains(t, listReportedNames(reader), "plan")
					waiting, _, err := reader.Index.SelectReports(func(report *record.Report) bool { return report.User == "ana" })
					require.NoError(t, err)
					require.Len(t, waiting, 1)
					saveWithoutDrain(editor, reader, "later")

					repairObject()
					require.Empty(t, listReportedNames(reader))
					reader.RequireContent("plan", edited)
				})
			})
		}
	}
}

func TestSaveOverAWaitingEditIsStoredAtOnce(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, editor, reader fixture) {
		_, repairObject := editDamagedFile(writer, editor, 2<<20, fixture.DeleteObject)
		time.Sleep(time.Minute)
		saveWithoutDrain(editor, reader, "plan")

		repairObject()
		time.Sleep(time.Minute)
		reader.RequireContent("plan", []byte("whole"))
		timeline, err := reader.History.ReadTimeline(t.Context(), reader.GetEntry("plan"), time.Time{})
		require.NoError(t, err)
		require.Len(t, timeline.Versions, 3)
	})
}

func TestEditIsRecoverableIfItsBaseIsNeverRepaired(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, editor, reader fixture) {
		const sizeBytes = 100 << 10
		editDamagedFile(writer, editor, sizeBytes, fixture.DeleteObject)
		time.Sleep(time.Minute)
		saveWithoutDrain(editor, reader, "plan")
		time.Sleep(time.Minute)
		require.Zero(t, editor.Replica.Statistics().PendingCount)

		saves, err := editor.Volume.ListCutOffSaves()
		require.NoError(t, err)
		require.Len(t, saves, 1)
		path, err := editor.Volume.RecoverCutOffSave(t.Context(), saves[0].ID)
		require.NoError(t, err)
		expected := make([]byte, sizeBytes)
		copy(expected[1000:], "edit")
		reader.RequireContent(path, expected)
		reader.RequireContent("plan", []byte("whole"))
	})
}

func TestSalvageKeepsTheIntactChunksOfTheBase(t *testing.T) {
	runWithSites(t, func(t *testing.T, writer, editor, _ fixture) {
		edited, _ := editDamagedFile(writer, editor, 4<<20, func(f fixture, key string) { f.RewriteObject(key, storedtest.FlipByte) })
		var content *record.Content
		require.NoError(t, editor.Replica.Read(func(view *replica.View) error {
			_, node, err := view.LookupPath("plan")
			content = node.Version.GetContent()
			return err
		}))
		salvaged, lostBytes, err := editor.Cache.Salvage(t.Context(), content)
		require.NoError(t, err)
		require.Positive(t, lostBytes)
		require.Less(t, lostBytes, content.Size*3/4)
		actual, differentCount := make([]byte, len(edited)), int64(0)
		_, err = editor.Cache.ReadAt(t.Context(), salvaged, actual, 0)
		require.NoError(t, err)
		for index := range edited {
			if actual[index] != edited[index] {
				differentCount++
			}
		}
		require.LessOrEqual(t, differentCount, lostBytes)
		require.Equal(t, "edit", string(actual[1000:1004]))
	})
}

func TestCutOffSaveOfADamagedFileLeavesTheBacklog(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		runWithSites(t, func(t *testing.T, writer, editor, reader fixture) {
			const sizeBytes = 100 << 10
			handle, expected, repairObject := writeToDamagedFile(writer, editor, sizeBytes, fixture.DeleteObject)
			require.NoError(t, handle.Abort(t.Context()))
			time.Sleep(time.Minute)
			if isRepaired {
				repairObject()
			} else {
				expected = make([]byte, sizeBytes)
				copy(expected[1000:], "edit")
			}
			time.Sleep(6 * time.Minute)
			require.Zero(t, editor.GetBacklog().PendingCount)

			reports, _, err := reader.Index.SelectReports(func(report *record.Report) bool { return report.Kind == record.Report_KIND_CUT_OFF_SAVE })
			require.NoError(t, err)
			require.Len(t, reports, 1)
			require.Equal(t, !isRepaired, strings.Contains(reports[0].Detail, "zeros"))
			path, err := editor.Volume.RecoverCutOffSave(t.Context(), reports[0].Id)
			require.NoError(t, err)
			reader.RequireContent(path, expected)
		})
	}
}
