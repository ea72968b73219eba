package history_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/repair"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestEarlierVersionOfADamagedFileIsOffered(t *testing.T) {
	objectKey := storedtest.FormatObjectKey("plan")
	for name, damageFile := range map[string]func(storedtest.Fixture){
		"missing entry object": func(f storedtest.Fixture) { f.DeleteObject(objectKey) },
		"empty entry object": func(f storedtest.Fixture) {
			f.DeleteObject(objectKey)
			_, err := f.Store.Put(f.T.Context(), objectKey, nil, objectstore.Condition{})
			require.NoError(f.T, err)
		},
		"reported after the retention": func(f storedtest.Fixture) {
			f.Publish(&record.Record{Kind: &record.Record_Collection{Collection: &record.Collection{Id: 1, CutoffTime: time.Now().Add(time.Second).UnixNano()}}})
			f.Publish(repair.NewReport("elsewhere", time.Now(), namespace.RootID, namespace.LocateVersion(f.GetEntry("plan")), "damaged"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sites := storedtest.StartSites(t, 2)
				writer, reader := sites[0], sites[1]
				writer.SaveFile("plan", []byte("first"))
				expected, instant := writer.GetEntry("plan").Version.SaveId, time.Now()
				time.Sleep(time.Second)
				writer.SaveFile("plan", []byte("second"))
				writer.Stop()
				time.Sleep(10 * time.Second)
				damageFile(reader)
				version, err := reader.History.FindVersion(t.Context(), reader.GetEntry("plan"), instant)
				require.NoError(t, err)
				require.Equal(t, expected, version.SaveId)
			})
		})
	}
}

func TestVersionOfADamagedFileUnderItsFormerNameIsOffered(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		f.SaveFile("draft", []byte("first"))
		expected, instant := f.GetEntry("draft").Version.SaveId, time.Now()
		time.Sleep(time.Minute)
		f.SaveFile("draft", []byte("second"))
		f.RenamePath("draft", "plan")
		time.Sleep(time.Minute)
		f.Publish(&record.Record{Kind: &record.Record_Collection{Collection: &record.Collection{Id: 1, CutoffTime: time.Now().UnixNano()}}})
		f.Publish(repair.NewReport("elsewhere", time.Now(), namespace.RootID, namespace.LocateVersion(f.GetEntry("plan")), "damaged"))
		components, err := f.History.ResolvePath("plan")
		require.NoError(t, err)
		version, err := f.History.FindFileVersion(t.Context(), components[0].Directories[0], components[1], instant)
		require.NoError(t, err)
		require.Equal(t, expected, version.GetSaveId())
	})
}
