package staleness_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/site"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/storage/record"
)

const documentName = "plan.dwg"

var (
	documentKey = namespace.NewKey(namespace.RootID, documentName)
	editor      = localstate.Client{GUID: [16]byte{1}, User: "ana", Address: "10.0.0.1"}
	colleague   = localstate.Client{GUID: [16]byte{2}, User: "bob", Address: "10.0.0.2"}
)

// fixture is a Tracker of the editor's use of one document, on the replica of a site through which the colleague saves. It
// implements the interfaces of the package. A call of a method that it lacks panics.
type fixture struct {
	staleness.Host
	staleness.Executor
	staleness.File

	t       *testing.T
	site    *site.Site
	state   *localstate.Store
	tracker *staleness.Tracker

	readerID  uint64
	decisions []conflict.Decision
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, site: sitetest.Start(t, 1)[0], state: localstate.NewStore(platform.System{}, "site0", nil)}
	require.NoError(t, f.site.WaitReady(t.Context()))
	require.NoError(t, f.Read(f.state.Locks.Load))
	f.tracker = staleness.New(staleness.Config{
		Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Replica: f.site.Replica, Cache: f.site.Cache, State: f.state,
		Contents: comparison.NewComparer(platform.System{}, f.site.Cache), Loads: loads.NewExchange(loads.Config{Runtime: platform.System{}}),
		OpenFiles: noOpenFiles{}, IsStoreReachable: func() bool { return true },
	}, f)
	return f
}

func (f *fixture) Read(visit func(*replica.View) error) error { return f.site.Replica.Read(visit) }

func (f *fixture) UpdateIn(_ uint64, change func(*staleness.Transaction) error) error {
	return f.site.Replica.Update(replica.AllDirectories, func(inner *replica.Transaction) error {
		return change(&staleness.Transaction{Transaction: localstate.Transaction{Transaction: inner, Store: f.state}, Tracker: f.tracker, Executor: f})
	})
}

func (f *fixture) UpdateRecords(change func(*staleness.Transaction) error) {
	require.NoError(f.t, f.UpdateIn(replica.AllDirectories, change))
}

func (f *fixture) ApplyDecision(decision conflict.Decision, _ staleness.Replacement, _ ...any) error {
	f.decisions = append(f.decisions, decision)
	return nil
}

func (f *fixture) FindTemporaryFile(localstate.Client, uint64) (namespace.Key, bool) {
	return namespace.Key{}, false
}

func (f *fixture) SyncRecords(ctx context.Context) error         { return f.site.Replica.Sync(ctx) }
func (f *fixture) GetKey(*replica.View) namespace.Key            { return documentKey }
func (f *fixture) GetOpenedKey(*replica.View) namespace.Key      { return documentKey }
func (f *fixture) GetPath(*replica.View) string                  { return documentName }
func (f *fixture) GetSnapshotBeforeRename() *localstate.Snapshot { return nil }
func (f *fixture) GetReaderID() uint64                           { return f.readerID }
func (f *fixture) LatchNotification(wasNotified bool) bool       { return wasNotified }
func (f *fixture) HoldsOtherVersion(*localstate.Snapshot) bool   { return false }

type noOpenFiles struct{ staleness.OpenFiles }

func (noOpenFiles) HasContestedOpen(localstate.Client, namespace.Key, *record.Version) bool {
	return false
}

func (noOpenFiles) ListReads(namespace.Key, localstate.Client, uint64) []staleness.Reads { return nil }

func (f *fixture) saveAsColleague(data string) {
	ctx := f.t.Context()
	handle, err := f.site.Volume.Open(ctx, colleague, documentName, vfs.OpenOptions{Create: true})
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(handle.OpenData(ctx, vfs.DataOptions{Write: true, Truncate: true}), handle.WriteAt(ctx, []byte(data), 0), handle.Close(ctx)))
}

func (f *fixture) lookUpDocument() (shown *localstate.Snapshot) {
	require.NoError(f.t, f.Read(func(view *replica.View) (err error) {
		shown, err = f.state.LookUpSnapshot(view, documentKey)
		return err
	}))
	return shown
}

// readDocument reads readBytes of the current version through a new open.
func (f *fixture) readDocument(readBytes int64) {
	f.readerID++
	reader := staleness.Reader{Tracker: f.tracker, Client: editor, OpenedKey: documentKey, File: f}
	_, _, err := reader.RecordRead(f.t.Context(), f.lookUpDocument(), readBytes)
	require.NoError(f.t, err)
}

// judgeSave judges a save of the whole document by the editor.
func judgeSave(t *staleness.Transaction) error {
	shown, err := t.Lookup(documentKey)
	if err != nil {
		return err
	}
	incoming := &record.Version{Name: documentName, SaveId: 1, Content: &record.Content{Size: 100}}
	draft := &record.Draft{Version: incoming, Base: shown.Version, IsDataModified: true, WasTruncated: true, OverwrittenRanges: []int64{0, 100}}
	_, err = t.JudgeSave(staleness.Save{Client: editor, Key: documentKey, Shown: shown, Incoming: incoming, Draft: draft})
	return err
}

func (f *fixture) getUsedRules() map[string]int64 {
	counts := map[string]int64{}
	for rule, count := range f.tracker.GetRuleCounts() {
		if count > 0 {
			counts[rule.Name] = count
		}
	}
	return counts
}

func TestSaveIsJudgedByTheDevicesLoads(t *testing.T) {
	for name, test := range map[string]struct {
		// firstBytes and secondBytes are how much the editor reads of two versions of 10 bytes.
		firstBytes, secondBytes int64
		isNotified              bool
		expectedVerdict         conflict.Verdict
		expectedRule            string
	}{
		"load of the current version": {0, 10, false, conflict.VerdictCurrent, "current_record"},
		"load of the earlier version": {10, 0, false, conflict.VerdictDiverged, "other_record"},
		"load of both":                {10, 5, false, conflict.VerdictAmbiguous, "both_loaded"},
		"read of less than half":      {10, 4, false, conflict.VerdictDiverged, "other_record"},
		"read after a notification":   {10, 10, true, conflict.VerdictDiverged, "other_record"},
		"no load of a recent version": {0, 0, false, conflict.VerdictDiverged, "recent_arrival"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if f.saveAsColleague("version 01"); test.firstBytes > 0 {
				f.readDocument(test.firstBytes)
			}
			if f.saveAsColleague("version 02"); test.isNotified {
				f.tracker.RecordNotification(editor, documentName)
			}
			if test.secondBytes > 0 {
				f.readDocument(test.secondBytes)
			}
			f.UpdateRecords(judgeSave)
			require.Len(t, f.decisions, 1)
			assert.Equal(t, test.expectedVerdict, f.decisions[0].Verdict)
			assert.Equal(t, map[string]int64{test.expectedRule: 1}, f.getUsedRules())
		})
	}
}

func TestLoadInAnotherOfficeCounts(t *testing.T) {
	f := newFixture(t)
	f.saveAsColleague("version 01")
	first := f.lookUpDocument().Version
	f.saveAsColleague("version 02")
	require.NoError(t, f.tracker.ImportLoadRecords(editor.User, "site1", []*record.LocatedLoadRecord{{
		DirectoryId: documentKey.DirectoryID, Name: documentKey.Name, ClientGuid: editor.GUID[:],
		Record: &record.LoadRecord{Time: first.SaveTime, SaveId: first.SaveId, SaveTime: first.SaveTime, Content: first.Content},
	}}))
	f.UpdateRecords(judgeSave)
	assert.Equal(t, map[string]int64{"other_record": 1}, f.getUsedRules())
}

func TestDeleteAfterLoadOfEarlierVersionGetsNotice(t *testing.T) {
	f := newFixture(t)
	f.saveAsColleague("version 01")
	f.readDocument(10)
	f.saveAsColleague("version 02")
	f.UpdateRecords(func(t *staleness.Transaction) error {
		shown, err := t.Lookup(documentKey)
		return errors.Join(err, t.JudgeDelete(editor, documentKey, shown))
	})
	assert.Equal(t, []conflict.Decision{{Verdict: conflict.VerdictAmbiguous, Notice: conflict.NoticeDelete}}, f.decisions)
	assert.Equal(t, map[string]int64{"delete_other_record": 1}, f.getUsedRules())
}

func TestFailedTransactionCountsNoRule(t *testing.T) {
	f := newFixture(t)
	f.saveAsColleague("version 01")
	errAborted := errors.New("aborted")
	err := f.UpdateIn(replica.AllDirectories, func(t *staleness.Transaction) error { return errors.Join(judgeSave(t), errAborted) })
	require.ErrorIs(t, err, errAborted)
	require.Len(t, f.decisions, 1)
	assert.Empty(t, f.getUsedRules())
}
