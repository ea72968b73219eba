package vfs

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

type internalReadKey struct{}

// WithInternalReads marks the reads made with the result as the file server's own, which no client receives.
func WithInternalReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, internalReadKey{}, true)
}

// copyKey identifies the target of a client's server-side copy by the name that it was opened by.
type copyKey struct {
	client Client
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

// recordCopy records that the client has copied data of the handle's file to target. That is no load, since an
// editor that has an older version may be making a backup, or a temporary file that it will overwrite.
func (h *fileHandle) recordCopy(ctx context.Context, target *fileHandle) error {
	v := h.volume
	h.node.mu.Lock()
	source, isRecorded := h.getSnapshot(), h.stream != "" || h.reads.copyTarget == target.node.id
	h.reads.copyTarget = target.node.id
	h.node.mu.Unlock()
	if isRecorded {
		return nil
	}
	v.serverCopies.Remove(copyKey{h.client, target.openedKey})
	h.updateRecords(func(t *transaction) error {
		sourceKey := h.node.getKey(t.View)
		found, err := v.findRecord(t.View, sourceKey, h.client, source)
		if err != nil || found.state.HasVersion() || found.state == conflict.RecordLost || namespace.IsEphemeral(sourceKey.Name) {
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
		v.serverCopies.Set(copyKey{h.client, target.openedKey}, &serverCopy{sourceKey: sourceKey, source: source}, proto.Size(source.Version))
		return t.putLoadRecord(sourceKey, h.client, copied)
	})
	h.recordCopyBack(target)
	return v.syncRecords(ctx)
}

// findCopiedRecord returns the version at key, and client's own record there if client has copied that version.
func (t *transaction) findCopiedRecord(client Client, key namespace.Key) (*record.Version, *record.LoadRecord, error) {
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

// trackCopyRead notices when the client has loaded its server-side copy of another file, while that still has
// the copied data. The record of that file then names the copy.
func (h *fileHandle) trackCopyRead(offset, length int64) {
	v, key := h.volume, copyKey{h.client, h.openedKey}
	pending, isCopy := v.serverCopies.Get(key)
	if !isCopy || length == 0 || h.getStream() != "" {
		return
	}
	pending.mu.Lock()
	if !pending.openTime.Equal(h.openTime) {
		pending.read, pending.openTime = nil, h.openTime
	}
	pending.read.Add(offset, offset+length)
	isLoad := pending.read.CountBytes() >= conflict.GetLoadBytes(namespace.DataSize(pending.source.Version), 0)
	pending.mu.Unlock()
	if !isLoad {
		return
	}
	evidence := conflict.ReadEvidence{IsLoad: true, Lock: v.describeLockAtRead(pending.sourceKey, h.client, pending.source)}
	if file := v.findFile(pending.sourceKey); file != nil {
		evidence.HoldsOtherVersion = h.holdsOtherVersion(file, pending.source)
	}
	if v.serverCopies.Remove(key); conflict.ClassifyRead(evidence) != conflict.ReadLoads {
		return
	}
	if !conflict.KeepsOtherBytes(h.countSharedBytes(pending.source.Version.Content), namespace.DataSize(pending.source.Version)) {
		return
	}
	v.updateRecordsIn(pending.sourceKey.DirectoryID, func(t *transaction) error {
		_, copied, err := t.findCopiedRecord(h.client, pending.sourceKey)
		if copied.GetScannedDataId() != namespace.GetDataID(pending.source.Version) {
			return err
		}
		copied.CopyTarget = &record.FileName{DirectoryId: h.openedKey.DirectoryID, Name: h.openedKey.Name}
		return t.putLoadRecord(pending.sourceKey, h.client, copied)
	})
}

// recordCopyBack runs when the client copies the handle's file to target. If that file is the copy of target that
// the client has loaded, the version of target counts as loaded.
func (h *fileHandle) recordCopyBack(target *fileHandle) {
	target.updateRecords(func(t *transaction) error {
		key := target.node.getKey(t.View)
		version, copied, err := t.findCopiedRecord(target.client, key)
		if !hasLoadedCopy(copied, h.openedKey) || t.volume.namesVersion(copied, version) {
			return err
		}
		loaded := newLoadRecord(version)
		setPrevious(loaded, copied)
		return t.putLoadRecord(key, target.client, loaded)
	})
}

func hasLoadedCopy(copied *record.LoadRecord, key namespace.Key) bool {
	target := copied.GetCopyTarget()
	return target != nil && key == namespace.Key{DirectoryID: target.DirectoryId, Name: target.Name}
}

// renamesOwnCopy reports whether the save renames the device's server-side copy of the replaced version, which
// the device has loaded or has only changed in part.
func (v *Volume) renamesOwnCopy(check *saveCheck) bool {
	copied, replaced := check.found.Record, check.replaced.Version
	if check.source == nil || copied.GetScannedDataId() != namespace.GetDataID(replaced) {
		return false
	}
	// A copy of an earlier version can share most bytes with replaced too.
	unloaded, isUnloaded := v.serverCopies.Get(copyKey{check.client, check.sourceKey})
	return hasLoadedCopy(copied, check.sourceKey) || isUnloaded && v.haveSameData(unloaded.source.Version, replaced) &&
		conflict.KeepsOtherBytes(v.config.Cache.CountSharedBytes(check.incoming.Content, replaced.Content), namespace.DataSize(replaced))
}
