package staleness

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// This file handles reads whose data stays in the gateway. They are no loads.

// copyKey identifies the target of a client's server-side copy by the name that it was opened by.
type copyKey struct {
	client localstate.Client
	target namespace.Key
}

// serverCopy is a copy of source, the version at sourceKey, that its client has not loaded yet.
type serverCopy struct {
	sourceKey namespace.Key
	source    *localstate.Snapshot
	mu        sync.Mutex
	// read is what the handle that was opened at openTime has read.
	read     byterange.Set
	openTime time.Time
}

// RecordCopy records that the client has copied data of source to target. That is no load, since an
// editor that has an older version may be making a backup, or a temporary file that it will overwrite.
func (reader Reader) RecordCopy(ctx context.Context, source *localstate.Snapshot, target Reader) error {
	tracker := reader.Tracker
	tracker.serverCopies.Remove(copyKey{reader.Client, target.OpenedKey})
	reader.File.UpdateRecords(func(t *Transaction) error {
		sourceKey := reader.File.GetKey(t.View)
		found, err := tracker.FindRecord(t.View, sourceKey, reader.Client, source)
		if err != nil || found.State.HasVersion() || found.State == conflict.RecordLost || namespace.IsEphemeral(sourceKey.Name) {
			return err
		}
		copied := proto.CloneOf(found.Record)
		if copied == nil {
			copied = newLoadRecord(source.Version)
			setPrevious(copied, nil)
		}
		if copied.LineId = 0; copied.ScannedDataId != namespace.GetDataID(source.Version) {
			copied.ScannedDataId, copied.CopyTarget = namespace.GetDataID(source.Version), nil
		}
		tracker.serverCopies.Set(copyKey{reader.Client, target.OpenedKey}, &serverCopy{sourceKey: sourceKey, source: source}, proto.Size(source.Version))
		return t.putLoadRecord(sourceKey, reader.Client, copied)
	})
	reader.RecordCopyBack(target)
	return tracker.host.SyncRecords(ctx)
}

// findCopiedRecord returns the version at key, and client's own record there if client has copied that version.
func (t *Transaction) findCopiedRecord(client localstate.Client, key namespace.Key) (*record.Version, *record.LoadRecord, error) {
	copied, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, client))
	if copied.GetScannedDataId() == 0 {
		return nil, nil, err
	}
	shown, err := t.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || copied.ScannedDataId != namespace.GetDataID(shown.Version) {
		return nil, nil, err
	}
	return shown.Version, copied, nil
}

// RecordCopyRead notices when the client has loaded its server-side copy of another file, while that still has
// the copied data. The record of that file then names the copy.
func (reader Reader) RecordCopyRead(offset, length int64) {
	tracker, key := reader.Tracker, copyKey{reader.Client, reader.OpenedKey}
	pending, isCopy := tracker.serverCopies.Get(key)
	if !isCopy || length == 0 || reader.File.IsNamedStream() {
		return
	}
	pending.mu.Lock()
	if !pending.openTime.Equal(reader.OpenTime) {
		pending.read, pending.openTime = nil, reader.OpenTime
	}
	pending.read.Add(offset, offset+length)
	isLoad := pending.read.CountBytes() >= conflict.GetLoadBytes(namespace.DataSize(pending.source.Version), 0)
	pending.mu.Unlock()
	if !isLoad {
		return
	}
	evidence := conflict.ReadEvidence{IsLoad: true, Lock: tracker.describeLockAtRead(pending.sourceKey, reader.Client, pending.source)}
	evidence.HoldsOtherVersion = reader.File.HoldsOtherVersionAt(pending.sourceKey, pending.source)
	if tracker.serverCopies.Remove(key); conflict.ClassifyRead(evidence) != conflict.ReadLoads {
		return
	}
	if !conflict.KeepsOtherBytes(reader.File.CountSharedBytes(pending.source.Version.Content), namespace.DataSize(pending.source.Version)) {
		return
	}
	tracker.host.UpdateRecordsIn(pending.sourceKey.DirectoryID, func(t *Transaction) error {
		_, copied, err := t.findCopiedRecord(reader.Client, pending.sourceKey)
		if copied.GetScannedDataId() != namespace.GetDataID(pending.source.Version) {
			return err
		}
		copied.CopyTarget = &record.FileName{DirectoryId: reader.OpenedKey.DirectoryID, Name: reader.OpenedKey.Name}
		return t.putLoadRecord(pending.sourceKey, reader.Client, copied)
	})
}

// RecordCopyBack runs when the client copies the reader's file to target. If that file is the copy of target that
// the client has loaded, the version of target counts as loaded.
func (reader Reader) RecordCopyBack(target Reader) {
	target.File.UpdateRecords(func(t *Transaction) error {
		key := target.File.GetKey(t.View)
		version, copied, err := t.findCopiedRecord(target.Client, key)
		if !hasLoadedCopy(copied, reader.OpenedKey) || t.Tracker.namesVersion(copied, version) {
			return err
		}
		loaded := newLoadRecord(version)
		setPrevious(loaded, copied)
		return t.putLoadRecord(key, target.Client, loaded)
	})
}

func hasLoadedCopy(copied *record.LoadRecord, key namespace.Key) bool {
	target := copied.GetCopyTarget()
	return target != nil && key == namespace.Key{DirectoryID: target.DirectoryId, Name: target.Name}
}

// renamesOwnCopy reports whether the save renames the device's server-side copy of the replaced version, which
// the device has loaded or has only changed in part.
func (tracker *Tracker) renamesOwnCopy(check *Check) bool {
	copied, replaced := check.Found.Record, check.Replaced.Version
	if check.Source == nil || copied.GetScannedDataId() != namespace.GetDataID(replaced) {
		return false
	}
	// A copy of an earlier version can share most bytes with replaced too.
	unloaded, isUnloaded := tracker.serverCopies.Get(copyKey{check.Client, check.SourceKey})
	return hasLoadedCopy(copied, check.SourceKey) || isUnloaded && tracker.config.Contents.HaveSameData(unloaded.source.Version, replaced) &&
		conflict.KeepsOtherBytes(tracker.config.Cache.CountSharedBytes(check.Incoming.Content, replaced.Content), namespace.DataSize(replaced))
}
