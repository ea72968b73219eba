package pair

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

type partitionedStore struct {
	objectstore.Store
	isCut *atomic.Bool
}

func (s partitionedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if s.isCut.Load() {
		return objectstore.Version{}, net.ErrClosed
	}
	return s.Store.Put(ctx, key, body, condition)
}

func (s partitionedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if s.isCut.Load() {
		return objectstore.Object{}, net.ErrClosed
	}
	return s.Store.Get(ctx, key, options)
}

func (s partitionedStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if s.isCut.Load() {
		return objectstore.Page{}, net.ErrClosed
	}
	return s.Store.List(ctx, options)
}

func (s partitionedStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if s.isCut.Load() {
		return objectstore.Page{}, net.ErrClosed
	}
	return s.Store.ListVersions(ctx, options)
}

// runProtectedPair passes test a primary and a standby that upload their saves.
func runProtectedPair(t *testing.T, test func(t *testing.T, a, b *testMember)) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		startProtectedPair(t, a, b)
		test(t, a, b)
	})
}

func startProtectedPair(t *testing.T, a, b *testMember) {
	a.config.CheckConditions, b.config.CheckConditions = nil, nil
	a.start(t)
	a.waitUntilServing(t)
	b.start(t)
	b.waitUntilProtected(t)
}

func (m *testMember) setIsolated(isIsolated bool) {
	m.isPeerCut.Store(isIsolated)
	m.isStoreCut.Store(isIsolated)
	time.Sleep(uncertaintyTimeout + time.Second)
}

func (m *testMember) setOutage(isOutage bool) {
	m.isStoreCut.Store(isOutage)
	m.peer.isStoreCut.Store(isOutage)
}

func (m *testMember) kill() {
	m.isPeerCut.Store(true)
	m.stop()
	m.isPeerCut.Store(false)
}

func listPinPaths(t *testing.T, opened *site.Site) (paths []string) {
	statuses, err := opened.Pins.List(t.Context())
	require.NoError(t, err)
	for _, status := range statuses {
		paths = append(paths, status.Path)
	}
	return paths
}

func TestPinsOfBothMembersAreMerged(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		first := a.waitUntilServing(t)
		for _, name := range []string{"added at a", "added at b", "removed at a", "removed at b"} {
			saveFile(t, first, name)
		}
		require.NoError(t, errors.Join(first.Pins.Add(t.Context(), "removed at a"), first.Pins.Add(t.Context(), "removed at b")))
		a.setIsolated(true)
		for _, member := range []*testMember{a, b} {
			pins := member.waitUntilServing(t).Pins
			require.NoError(t, errors.Join(pins.Add(t.Context(), "added at "+member.name), pins.Remove(t.Context(), "removed at "+member.name)))
		}
		a.setIsolated(false)
		a.waitUntilProtected(t)
		require.Equal(t, []string{"added at a", "added at b"}, listPinPaths(t, b.waitUntilServing(t)))
	})
}

func TestReturningMemberReportsNoLostChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.config.CheckConditions = nil
		a.start(t)
		first := a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		a.setIsolated(true)
		saveFile(t, first, "diverged")
		saveFile(t, b.waitUntilServing(t), "backlog")
		time.Sleep(2 * site.StatusInterval)
		a.isPeerCut.Store(false)
		time.Sleep(time.Second)
		a.setIsolated(false)
		a.waitUntilProtected(t)
		time.Sleep(site.StatusInterval)
		reports, err := b.waitUntilServing(t).Index.ListReports()
		require.NoError(t, err)
		require.Empty(t, reports)
	})
}

func TestReturningMemberUndoesNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		mayUpload := make(chan struct{})
		a.config.CheckConditions = func(ctx context.Context) error {
			select {
			case <-mayUpload:
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		b.config.CheckConditions = a.config.CheckConditions
		a.start(t)
		first, names := a.waitUntilServing(t), []string{"~$report.docx", "export.tmp"}
		b.start(t)
		b.waitUntilProtected(t)
		for _, name := range names {
			saveFile(t, first, name)
		}
		saveFile(t, first, "shared.tmp")
		saveFile(t, first, "synced")
		a.setIsolated(true)
		saveFile(t, first, "diverged.tmp")
		second := b.waitUntilServing(t)
		for _, name := range names {
			handle, err := second.Volume.Open(t.Context(), vfs.Client{User: "alice"}, name, vfs.OpenOptions{})
			require.NoError(t, err)
			require.NoError(t, errors.Join(handle.Remove(t.Context()), handle.Close(t.Context())))
		}
		close(mayUpload)
		time.Sleep(time.Minute)
		a.setIsolated(false)
		a.waitUntilProtected(t)
		time.Sleep(time.Minute)
		for _, name := range names {
			_, err := second.Volume.Open(t.Context(), vfs.Client{User: "alice"}, name, vfs.OpenOptions{})
			require.ErrorIs(t, err, vfs.ErrNotFound, name)
		}
		checkFile(t, second, "shared.tmp")
		checkFile(t, second, "diverged.tmp")
	})
}

func TestMemberWithTheIndexServesInAnOutage(t *testing.T) {
	for name, injectFault := range map[string]func(t *testing.T, a, b *testMember){
		"standby is behind": func(t *testing.T, a, b *testMember) {
			b.stop()
			saveFile(t, a.waitUntilServing(t), "stored")
			time.Sleep(time.Minute)
			a.stop()
			a.setOutage(true)
			a.start(t)
			b.start(t)
			time.Sleep(time.Minute)
			saveFile(t, a.waitUntilServing(t), "unstored")
			a.stop()
			a.start(t)
		},
		"primary has lost its index": func(t *testing.T, a, b *testMember) {
			saveFile(t, a.waitUntilServing(t), "stored")
			time.Sleep(time.Minute)
			a.setOutage(true)
			saveFile(t, a.waitUntilServing(t), "unstored")
			a.member.Load().update(func() { a.member.Load().activity.abort(); a.member.Load().isLeaving = true })
			a.kill()
			b.kill()
			a.config.Index.KV = kv.NewMemory()
			a.start(t)
			b.start(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runProtectedPair(t, func(t *testing.T, a, b *testMember) {
				injectFault(t, a, b)
				time.Sleep(time.Minute)
				if a.site.Load() == nil {
					a, b = b, a
				}
				checkFile(t, a.waitUntilServing(t), "stored")
				checkFile(t, a.waitUntilServing(t), "unstored")
				require.False(t, a.member.Load().GetStatus().IsProtected)
				a.setOutage(false)
				b.waitUntilProtected(t)
			})
		})
	}
}

func TestOutdatedIndexDoesNotReplaceALostOne(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		b.stop()
		saveFile(t, a.waitUntilServing(t), "stored")
		time.Sleep(time.Minute)
		a.stop()
		a.setOutage(true)
		a.config.Index.KV = kv.NewMemory()
		a.start(t)
		b.start(t)
		time.Sleep(time.Minute)
		require.True(t, a.site.Load() == nil && b.site.Load() == nil)
		require.False(t, a.member.Load().GetStatus().IsProtected)
		a.setOutage(false)
		b.waitUntilProtected(t)
		checkFile(t, a.waitUntilServing(t), "stored")
	})
}

func TestMemberThatAloneLacksTheStore(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		b.isStoreCut.Store(true)
		time.Sleep(time.Minute)
		require.Contains(t, a.member.Load().GetStatus().Reason, `"b" cannot take over`)

		a.setOutage(true)
		time.Sleep(time.Minute)
		b.isStoreCut.Store(false)
		time.Sleep(slowPollInterval)
		a.isStoreCut.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, b.member.Load().GetStatus().TakeoverCount, "the end of an outage causes no handover")
	})
}

func TestPrimaryHandsOverToAHealthierStandby(t *testing.T) {
	for name, injectFault := range map[string]func(*testMember){
		"no store":  func(m *testMember) { m.isStoreCut.Store(true) },
		"full disk": func(m *testMember) { m.disk.SetCapacity(m.disk.UsedBytes() + 1<<20) },
	} {
		t.Run(name, func(t *testing.T) {
			runProtectedPair(t, func(t *testing.T, a, b *testMember) {
				saveFile(t, a.waitUntilServing(t), "plan.dwg")
				injectFault(a)
				time.Sleep(5 * time.Minute)
				checkFile(t, b.waitUntilServing(t), "plan.dwg")
				require.Zero(t, a.member.Load().GetStatus().TakeoverCount)
				require.False(t, b.member.Load().GetStatus().IsProtected)
			})
		})
	}
}

func TestForcedPrimaryOutlastsTheOutage(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
		time.Sleep(time.Minute)
		b.stop()
		a.waitUntilServing(t)
		a.setOutage(true)
		a.stop()
		b.start(t)
		require.NoError(t, b.member.Load().TakeOver(t.Context(), true))
		time.Sleep(time.Minute)
		forced := b.waitUntilServing(t)
		b.setOutage(false)
		time.Sleep(time.Minute)
		require.True(t, forced == b.site.Load())
	})
}

func TestReplacementWithThePrimarysNameDoesNotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.start(t)
		a.waitUntilServing(t)
		b.name = a.name
		b.start(t)
		time.Sleep(time.Minute)
		require.Equal(t, RoleWaiting, b.member.Load().GetStatus().Role)
		a.waitUntilServing(t)
	})
}

func TestSingleGatewayAnswersForItsFormerStandby(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		time.Sleep(time.Minute)
		b.stop()
		a.stop()
		time.Sleep(time.Minute)
		startTime := time.Now()
		a.startSingle(t)
		time.Sleep(time.Minute)
		page, err := a.config.Bucket.List(t.Context(), objectstore.ListOptions{Prefix: record.AcknowledgementPrefix})
		require.NoError(t, err)
		require.Len(t, page.Objects, 2)
		for _, object := range page.Objects {
			require.False(t, object.LastModified.Before(startTime), object.Key)
		}
	})
}

func TestTermDeletesAnIncompleteCopy(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		time.Sleep(time.Second)
		file, err := b.disk.Create(rootSlot.getPath("blobs/abandoned"))
		require.NoError(t, errors.Join(err, file.Close()))
		a.stop()
		b.waitUntilServing(t)
		require.False(t, slices.ContainsFunc(b.disk.FileNames(), func(name string) bool { return strings.HasSuffix(name, "abandoned") }))
	})
}

func TestIndexThatLostItsLastWritesServesNothingInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newTestPair(t)
		a.config.CheckConditions = nil
		a.startSingle(t)
		time.Sleep(time.Minute)
		var rows kv.Batch
		require.NoError(t, a.config.Index.KV.Scan(nil, nil, func(key, value []byte) bool {
			rows.Set(key, value)
			return true
		}))
		saveFile(t, a.waitUntilServing(t), "plan.dwg")
		time.Sleep(time.Minute)
		a.stop()
		a.config.Index.KV = kv.NewMemory()
		require.NoError(t, a.config.Index.KV.Write(&rows))
		a.setOutage(true)
		a.startSingle(t)
		time.Sleep(time.Minute)
		require.True(t, a.site.Load() == nil, "the gateway serves an old index")
		a.setOutage(false)
		time.Sleep(time.Minute)
		checkFile(t, a.waitUntilServing(t), "plan.dwg")
		reports, err := a.waitUntilServing(t).Index.ListReports()
		require.NoError(t, err)
		require.Len(t, reports, 1)
		require.Equal(t, record.Report_KIND_DAMAGED_STATE, reports[0].Kind)
	})
}

func TestSavesOfARolledBackMemberAreKept(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		a.stop()
		b.waitUntilServing(t)
		b.stop()
		state, err := readState(b.disk)
		require.NoError(t, err)
		require.NoError(t, writeState(b.disk, &pairpb.MemberState{UsesAlternateSlot: true, DiskId: state.DiskId, Copy: state.Copy}))

		// The release from before pairs uses the root slot, and writes no mirrors.
		config := b.config
		config.Journal.Disk, config.State = b.disk, b.states["."]
		config.CheckConditions = func(ctx context.Context) error { return platform.Sleep(ctx, platform.System{}, time.Hour) }
		b.runUntilStopped(t, func(ctx context.Context) error { return b.serve(ctx, Term{Site: config}) })
		saveFile(t, b.waitUntilServing(t), "unstored")
		b.stop()
		for _, name := range b.disk.FileNames() {
			if strings.HasPrefix(name, "journal-mirror/") {
				require.NoError(t, b.disk.Remove(name))
			}
		}
		b.startSingle(t)
		checkFile(t, b.waitUntilServing(t), "unstored")
	})
}

func TestReturningMemberStoresADocumentWithATemporaryName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.config.CheckConditions = nil
		a.start(t)
		first := a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		a.isStoreCut.Store(true)
		saveFile(t, first, "E2024001")
		saveFile(t, first, "synced")
		a.setIsolated(true)
		saveFile(t, first, "diverged")
		a.setIsolated(false)
		a.waitUntilProtected(t)
		_, err := a.config.Bucket.Get(t.Context(), namespace.NewKey(namespace.RootID, "E2024001").ObjectKey(), objectstore.GetOptions{})
		require.NoError(t, err)
	})
}

func TestClosedShareIsNotHandedOver(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		a.isShareClosed.Store(true)
		a.isStoreCut.Store(true)
		time.Sleep(5 * time.Minute)
		require.Zero(t, b.member.Load().GetStatus().TakeoverCount)
	})
}

type slowListingStore struct{ objectstore.Store }

func (s slowListingStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	time.Sleep(3 * time.Second)
	return s.Store.ListVersions(ctx, options)
}

func TestNewPairDoesNotTakeItsStandbyForALostDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		a, b := newTestPair(t)
		a.config.Bucket, a.config.Logger = slowListingStore{a.config.Bucket}, slog.New(slog.NewTextHandler(&log, nil))
		a.start(t)
		b.start(t)
		time.Sleep(time.Minute)
		a.waitUntilServing(t)
		b.stop()
		a.stop()
		synctest.Wait()
		require.NotContains(t, log.String(), "new or an old copy")
	})
}

func TestTakeoverBeforeTheFirstStatusIsNoDiskLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		a, b := newTestPair(t)
		a.config.Bucket, b.config.Logger = slowListingStore{a.config.Bucket}, slog.New(slog.NewTextHandler(&log, nil))
		a.start(t)
		b.start(t)
		a.waitUntilProtected(t)
		a.isStoreCut.Store(true)
		a.kill()
		time.Sleep(time.Minute)
		b.waitUntilServing(t)
		b.stop()
		synctest.Wait()
		require.NotContains(t, log.String(), "new or an old copy")
	})
}

func TestAccessChangeOfADivergedMemberFollowsItsPeersRename(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		useFile := func(opened *site.Site, name string, use func(vfs.Handle) error) {
			handle, err := opened.Volume.Open(t.Context(), vfs.Client{User: "alice"}, name, vfs.OpenOptions{})
			require.NoError(t, err)
			require.NoError(t, errors.Join(use(handle), handle.Close(t.Context())))
		}
		isolated, restricted := a.waitUntilServing(t), (&security.Descriptor{Owner: security.Everyone}).Encode()
		saveFile(t, isolated, "plan.dwg")
		time.Sleep(time.Minute)
		a.setIsolated(true)
		useFile(isolated, "plan.dwg", func(handle vfs.Handle) error {
			return handle.SetMetadata(t.Context(), vfs.MetadataChange{SecurityDescriptor: restricted})
		})
		successor := b.waitUntilServing(t)
		saveFile(t, successor, "save.tmp") // The document gets another file ID.
		useFile(successor, "save.tmp", func(handle vfs.Handle) error { return handle.Rename(t.Context(), "plan.dwg", true) })
		time.Sleep(time.Minute)
		useFile(successor, "plan.dwg", func(handle vfs.Handle) error { return handle.Rename(t.Context(), "final.dwg", false) })
		time.Sleep(time.Minute)
		a.setIsolated(false)
		a.waitUntilProtected(t)
		time.Sleep(time.Minute)
		info, err := successor.Volume.Stat(vfs.Client{User: "alice"}, "final.dwg")
		require.NoError(t, err)
		require.Equal(t, restricted, info.SecurityDescriptor)
	})
}

// delayingStore lets the puts that an outage has failed arrive at its end.
type delayingStore struct {
	partitionedStore
}

func (s delayingStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if s.isCut.Load() {
		go func() {
			for s.isCut.Load() {
				time.Sleep(time.Millisecond)
			}
			_, _ = s.Store.Put(context.Background(), key, body, condition)
		}()
	}
	return s.partitionedStore.Put(ctx, key, body, condition)
}

func TestClaimThatOutlastsAnOutagePermitsNoTakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		b.config.Bucket, b.config.CheckConditions = delayingStore{b.config.Bucket.(partitionedStore)}, nil
		a.start(t)
		primary := a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		saveFile(t, primary, "on both disks")
		time.Sleep(2 * slowPollInterval)
		b.isStoreCut.Store(true)
		a.setIsolated(true)
		time.Sleep(slowPollInterval)
		saveFile(t, primary, "on one disk")
		a.stop()
		b.isStoreCut.Store(false)
		time.Sleep(time.Minute)
		require.True(t, b.member.Load().GetStatus().NeedsForce)
		_, err := b.config.Bucket.Get(t.Context(), namespace.NewKey(namespace.RootID, "on both disks").ObjectKey(), objectstore.GetOptions{})
		require.NoError(t, err)

		a.setIsolated(false)
		a.start(t)
		a.waitUntilProtected(t)
		checkFile(t, a.waitUntilServing(t), "on one disk")
	})
}

func TestPrimaryServesAfterALateClaim(t *testing.T) {
	for _, storeDelay := range []time.Duration{0, 2 * slowPollInterval} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newTestPair(t)
			bucket := b.config.Bucket.(partitionedStore)
			b.config.Bucket = delayingStore{bucket}
			a.start(t)
			primary := a.waitUntilServing(t)
			b.start(t)
			b.waitUntilProtected(t)
			time.Sleep(2 * slowPollInterval)
			b.isStoreCut.Store(true)
			a.setIsolated(true)
			time.Sleep(2 * uncertaintyTimeout)
			saveFile(t, primary, "on one disk")
			b.isStoreCut.Store(false)
			if storeDelay > 0 { // The primary reads the claim and yields before the standby can withdraw it.
				time.Sleep(2 * time.Millisecond)
				b.isStoreCut.Store(true)
			}
			a.isStoreCut.Store(false)
			time.Sleep(storeDelay)
			b.isStoreCut.Store(false)
			time.Sleep(time.Minute)
			require.Equal(t, RolePrimary, a.member.Load().GetStatus().Role, "storeDelay %s", storeDelay)
			require.True(t, b.member.Load().GetStatus().NeedsForce)
			checkFile(t, a.waitUntilServing(t), "on one disk")

			a.setIsolated(false)
			a.waitUntilProtected(t)
			checkFile(t, a.waitUntilServing(t), "on one disk")
		})
	}
}

// emptyFeedStore keeps the volume at its first batch, which only selects the format.
type emptyFeedStore struct{ objectstore.Store }

func (s emptyFeedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if sequence, isBatch := strings.CutPrefix(key, "feed/"); isBatch && strings.TrimLeft(sequence, "0") != "1" {
		return objectstore.Version{}, errors.New("503 SlowDown")
	}
	return s.Store.Put(ctx, key, body, condition)
}

func TestTakeoverOfAnEmptyFeedNeedsNoCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := emptyFeedStore{memstore.New(time.Now)}
		a, b := newTestMember("a", bucket), newTestMember("b", bucket)
		a.peer, b.peer = b, a
		a.start(t)
		saveFile(t, a.waitUntilServing(t), "plan")
		b.start(t)
		b.waitUntilProtected(t)
		a.setOutage(true)
		a.stop()
		opened := b.waitUntilServing(t)
		require.EqualValues(t, 1, opened.Index.Position())
		checkFile(t, opened, "plan")
	})
}
