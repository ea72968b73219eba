package vfs

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// A read need not wait for the sync of its load record if a durable ReaderMarker stands for it. A marker of an earlier
// epoch shows that a power loss may have taken records of its device, and which versions have arrived since. The device
// then counts as having an older version of those files, so its stale save of one still gets a conflict copy.
// journal/one-sync.md has the limits.

const (
	// markerRefreshInterval is how far the position of an active device's marker can lag.
	markerRefreshInterval = time.Minute
	// loadSyncInterval separates the syncs for the records that no read waits for.
	loadSyncInterval = 20 * time.Millisecond
)

// unsyncedLoads is the state of this file in a Volume.
type unsyncedLoads struct {
	// markerTimes has the time of each marker that this process has synced, by the string of its key.
	markerTimes  kv.Cache[string, int64]
	syncRequests *timerQueue[struct{}]
	isSyncDue    atomic.Bool
}

func makeReaderKey(client Client) []byte {
	return append(makeLocalKey(readerTable, 0, client.User), client.GUID[:]...)
}

// usesReaderMarkers excludes pairs, which have no RunState, and volumes that a release without markers may open.
func (v *Volume) usesReaderMarkers() bool {
	return v.config.MayLackPeerState == nil && v.config.Recovery.IsEnabled()
}

// isSettledLoad reports whether the record of a read of source, which replaces found, is the only thing that its sync would
// make durable, and whether it only moves the device on to the current version.
func (v *Volume) isSettledLoad(view *replica.View, key namespace.Key, source *snapshot, found deviceRecord) bool {
	version := source.version
	if source.withheld != nil || found.Record.GetSaveTime() > version.SaveTime {
		return false
	}
	// The journal is in order, so a local save is durable if its record as the version served is. An error costs a sync.
	localKey := makeLocalKey(nameTable, key.DirectoryID, key.Name)
	encoded, _ := view.GetDurableLocal(localKey)
	if len(encoded) == 0 {
		return false
	}
	state, _ := decodeRecord[record.NameState](localKey, encoded)
	shown, _ := view.Lookup(key)
	return state.GetServed().GetSaveId() == version.SaveId && shown.Version.GetSaveId() == version.SaveId
}

// refreshReaderMarker returns the time of the marker that it has written in a transaction with scope, or 0.
func (v *Volume) refreshReaderMarker(client Client, scope uint64) (markerTime int64) {
	key := makeReaderKey(client)
	if syncedTime, _ := v.unsyncedLoads.markerTimes.Get(string(key)); !v.usesReaderMarkers() || v.getAge(syncedTime).Abs() < markerRefreshInterval {
		return 0
	}
	err := v.updateIn(scope, func(t *transaction) error {
		previous, err := getRecord[record.ReaderMarker](t.View, key)
		marker := &record.ReaderMarker{Time: v.now().UnixNano(), Epoch: v.config.Recovery.Continuity.GetEpoch(), FeedPosition: t.Position()}
		marker.Lost, markerTime = v.findLostMarker(previous), marker.Time
		t.putRecord(key, marker)
		return err
	})
	if err != nil { // Reads then wait for their syncs, once the last marker is too old.
		return 0
	}
	return markerTime
}

// findLostMarker returns the earliest state of marker, which may be nil, after which records may have been lost.
func (v *Volume) findLostMarker(marker *record.ReaderMarker) *record.ReaderMarker {
	lost := marker.GetLost()
	if lost != nil && v.isExpired(lost.LastLossTime+int64(refreshInterval)) {
		lost = nil
	}
	if marker == nil || marker.Epoch == v.config.Recovery.Continuity.GetEpoch() {
		return lost
	}
	earliest := cmp.Or(lost, marker)
	return &record.ReaderMarker{Time: earliest.Time, FeedPosition: earliest.FeedPosition, LastLossTime: marker.Time}
}

// getLostMarker is findLostMarker for the marker of client.
func (v *Volume) getLostMarker(view *replica.View, client Client) (*record.ReaderMarker, error) {
	marker, err := getSharedRecord[record.ReaderMarker](v, view, makeReaderKey(client))
	return v.findLostMarker(marker), err
}

// commitLoad returns once the load record that client has just got is durable, or its marker stands for it.
func (v *Volume) commitLoad(ctx context.Context, client Client, scope uint64, isSettled bool) error {
	loads, key := &v.unsyncedLoads, string(makeReaderKey(client))
	syncedTime, _ := loads.markerTimes.Get(key)
	markerTime := v.refreshReaderMarker(client, scope)
	hasMarker := v.getAge(syncedTime).Abs() < refreshInterval
	var err error
	if isSettled && hasMarker && v.config.Replica.FlushLocal() {
		if !loads.isSyncDue.Swap(true) {
			loads.syncRequests.add(struct{}{})
		}
	} else if err = v.sync(ctx); errors.Is(err, ErrDiskFull) { // Cached files stay readable.
		return nil
	}
	if err == nil && markerTime != 0 {
		loads.markerTimes.Set(key, markerTime, len(key))
	}
	return err
}

func (v *Volume) syncLoads(ctx context.Context) error {
	return v.unsyncedLoads.syncRequests.run(ctx, func(ctx context.Context, _ struct{}) bool {
		v.unsyncedLoads.isSyncDue.Store(false)
		_ = v.config.Replica.SyncInBackground(ctx) // The next save meets the same error.
		_ = platform.Sleep(ctx, v.config.Runtime, loadSyncInterval)
		return true
	})
}

// mayHaveLostLoad reports whether selected, the best record about compared, may hide a lost record of the device's own.
func (v *Volume) mayHaveLostLoad(view *replica.View, client Client, selected conflict.Candidate, compared *snapshot) (bool, error) {
	// An own record of other data with equal content is from before a colleague's revert.
	hasLoadedData := selected.IsSameDevice && getRecordDataID(selected.Record) == namespace.GetDataID(compared.version)
	if !selected.NamesCurrentVersion || hasLoadedData || isOwnSave(compared.version, client, nil) {
		return false, nil
	}
	lost, err := v.getLostMarker(view, client)
	if lost == nil || selected.IsSameDevice && selected.Record.Time > lost.LastLossTime+int64(markerRefreshInterval) {
		return false, err
	}
	return v.mayLackRecordSinceRestart(view, client, compared)
}

// mayHaveLostPathRecord reports whether a power loss may have taken the record of client for another file that had the path
// of compared. A swap of directories changes no version, so the position of compared does not exclude that.
func (v *Volume) mayHaveLostPathRecord(view *replica.View, client Client, compared *snapshot) (bool, error) {
	lost, err := v.getLostMarker(view, client)
	if lost == nil || v.getAge(compared.version.SaveTime) > 2*recordLifetime {
		return false, err
	}
	state, err := getSharedRecord[record.RunState](v, view, makeRunKey())
	return v.hasRecentUncleanRestart(state), err
}
