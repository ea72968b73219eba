package verifier

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/repair"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

// observedStore calls onPackRead before the first read of a pack.
type observedStore struct {
	objectstore.Store
	wasCalled  *atomic.Bool
	onPackRead func()
}

func (s observedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if strings.HasPrefix(key, record.PackPrefix) && !s.wasCalled.Swap(true) {
		s.onPackRead()
	}
	return s.Store.Get(ctx, key, options)
}

func TestDamageOfAFileThatChangesDuringTheRunIsFound(t *testing.T) {
	for name, change := range map[string]func(fixture){
		"rename": func(f fixture) { f.RenamePath("large", "renamed") },
		"tag":    func(f fixture) { f.SaveStream("large", "tags", []byte("red")) },
	} {
		t.Run(name, func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f fixture) {
				f.SaveFile("large", storedtest.GenerateData(1, 2<<20))
				f.RewriteObject("packs/", storedtest.FlipByte)
				findings, _ := verifyBucket(t, observedStore{f.Store, new(atomic.Bool), func() { change(f) }}, true)
				require.Contains(t, fmt.Sprint(findings), "content large read packs/")
			})
		})
	}
}

func runRepair(f fixture) (run *Verifier, findingCount int) {
	run = New(Config{
		Volume: storedtest.OpenVolume(f.T, f.Store), Replayed: storedtest.OpenVolume(f.T, f.Store), KV: kv.NewMemory(), ReadsContent: true,
		OnFinding: func(stored.Finding) { findingCount++ },
	})
	require.NoError(f.T, run.Run(f.T.Context()))
	require.NoError(f.T, run.Repairs().Publish(f.T.Context(), f.Feed))
	time.Sleep(10 * time.Second)
	return run, findingCount
}

func requireRepair(f fixture) {
	_, findingCount := runRepair(f)
	require.Positive(f.T, findingCount)
	findings, _ := verifyBucket(f.T, f.Store, true)
	require.Empty(f.T, findings)
}

func TestVersionOfANoticeIsCheckedAndRepaired(t *testing.T) {
	storedtest.RunTest(t, func(_ *testing.T, f fixture) {
		f.SaveFile("plan", storedtest.GenerateData(1, 2<<20))
		entry := f.GetEntry("plan")
		f.SaveFile("plan", []byte("overwrite"))
		f.Publish(&record.Record{Kind: &record.Record_Report{Report: &record.Report{
			Id: entry.Version.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, DirectoryId: entry.DirectoryId, Name: "plan", Time: time.Now().UnixNano(),
		}}})
		f.RewriteObject("packs/", storedtest.FlipByte)
		requireRepair(f)
	})
}

func TestRolledBackTombstoneIsRepaired(t *testing.T) {
	storedtest.RunTest(t, func(_ *testing.T, f fixture) {
		f.SaveFile("deleted", []byte("first"))
		f.RemovePath("deleted")
		f.DeleteObject(storedtest.FormatObjectKey("deleted"))
		requireRepair(f)
	})
}

func TestOpenReportsDoNotBlockFurtherOnes(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		for number := range repair.MaxReportCount + 5 {
			key := fmt.Sprintf("sheet %04d", number)
			f.AdoptObject(key, []byte("plain"))
			f.DeleteObject(key)
		}
		run, _ := runRepair(f)
		require.Equal(t, 5, run.Repairs().DeferredCount)
		run, _ = runRepair(f)
		require.Len(t, run.Repairs().Reports, 5)
		require.Zero(t, run.Repairs().DeferredCount)
	})
}
