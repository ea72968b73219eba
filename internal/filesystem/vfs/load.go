package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file turns reads into load records. A record is durable before the read that causes it returns,
// because otherwise a power loss would forget which version the client holds.

// readProgress is what a handle has read of the unnamed stream. It is guarded by node.mu.
type readProgress struct {
	hasStarted bool
	// saveID is the version that the next fields describe. A shared working copy moves on to later ones.
	saveID uint64
	// ranges stops growing once no read can change the records, and delivered does not.
	ranges, delivered byterange.Set
	// nextCheckBytes is the size of ranges at which a read can next change the records.
	nextCheckBytes      int64
	followsNotification bool
	// copyTarget is the file that the data was last copied to within the gateway.
	copyTarget NodeID
	// readerID tells this handle's reads of the version from those of another, also after a restart.
	readerID uint64
}

// trackRead updates the client's load record before the data of a read is returned.
func (h *fileHandle) trackRead(ctx context.Context, offset, length int64) error {
	if ctx.Value(internalReadKey{}) != nil {
		return nil
	}
	if err := h.checkPartialRead(ctx, offset, length); err != nil {
		return err
	}
	if err := h.endLineAfterSharedRead(); err != nil {
		return err
	}
	if err := h.trackStreamRead(ctx, offset, length); err != nil {
		return err
	}
	source, readBytes := h.countRead(offset, length)
	h.syncIfComplete(ctx, offset, length)
	h.trackCopyRead(offset, length)
	if source == nil || h.isExchangedRemoteFile {
		return nil
	}
	plan, err := h.recordRead(ctx, source, readBytes)
	if err != nil {
		return err
	}
	file := h.node
	file.mu.Lock()
	defer file.mu.Unlock()
	if h.reads.saveID == source.Version.SaveId {
		h.reads.nextCheckBytes = plan.nextCheckBytes
	}
	file.partialReaders = slices.DeleteFunc(file.partialReaders, func(other *fileHandle) bool { return other.client == h.client && other != h })
	isPartial := readBytes < conflict.GetLoadBytes(namespace.DataSize(source.Version), 0)
	if plan.isLargestRead && isPartial && !h.isClosed {
		file.partialReaders = append(file.partialReaders, h)
	}
	return nil
}

// countRead returns the version that the handle reads and how much of it, or nil if the read cannot
// change the records.
func (h *fileHandle) countRead(offset, length int64) (source *localstate.Snapshot, readBytes int64) {
	file, progress := h.node, &h.reads
	file.mu.Lock()
	defer file.mu.Unlock()
	source = h.getSnapshot()
	if h.stream != "" || length == 0 && namespace.DataSize(source.Version) > 0 {
		return nil, 0
	}
	source, ranges := h.attributeRead(source, offset, length)
	if len(ranges) == 0 {
		return nil, 0
	}
	size := namespace.DataSize(source.Version)
	if progress.saveID != source.Version.SaveId || !progress.hasStarted {
		*progress = readProgress{hasStarted: true, saveID: source.Version.SaveId, readerID: h.volume.lastReaderID.Add(1)}
	}
	if progress.nextCheckBytes > size && !slices.Contains(file.partialReaders, h) {
		return nil, 0
	}
	for _, read := range ranges {
		progress.ranges.Add(read.Start, read.End)
	}
	if readBytes = progress.ranges.CountBytes(); readBytes >= conflict.GetLoadBytes(size, 0) {
		h.endPartialRead()
	}
	if readBytes < progress.nextCheckBytes {
		return nil, 0
	}
	return source, readBytes
}

// endPartialRead needs node.mu.
func (h *fileHandle) endPartialRead() (wasPartialReader bool) {
	readerCount := len(h.node.partialReaders)
	h.node.partialReaders = slices.DeleteFunc(h.node.partialReaders, func(other *fileHandle) bool { return other == h })
	return len(h.node.partialReaders) < readerCount
}

// recordPartialRead runs when the handle closes. Until then its record asks for half of the next
// version, so a read of the whole file costs one write.
func (h *fileHandle) recordPartialRead() {
	h.recordUnloadedRanges()
	h.node.mu.Lock()
	wasPartialReader, saveID, readBytes := h.endPartialRead(), h.reads.saveID, h.reads.ranges.CountBytes()
	h.node.mu.Unlock()
	if !wasPartialReader {
		return
	}
	h.updateRecords(func(t *transaction) error {
		key := h.node.getKey(t.View)
		loaded, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, h.client))
		if loaded == nil || loaded.SaveId != saveID {
			return err
		}
		loaded.PartialBytes = readBytes
		return t.putLoadRecord(key, h.client, loaded)
	})
}

// readPlan is the effect of a read on the records of one name.
type readPlan struct {
	key namespace.Key
	// encodedRecord is the device's record from which the plan was made.
	encodedRecord []byte
	// loaded, if not nil, replaces that record.
	loaded    *record.LoadRecord
	needsSync bool
	// countsLoad is set if loaded only counts a load, and so keeps its time and stays in this office.
	countsLoad bool
	// bindsLock is set for the first load under a lock file that is newer than the version.
	bindsLock bool
	// isLargestRead is set if the device has not read more of the version before.
	isLargestRead  bool
	nextCheckBytes int64
}

// recordRead returns the plan that it has carried out for the file's current name.
func (h *fileHandle) recordRead(ctx context.Context, source *localstate.Snapshot, readBytes int64) (plan readPlan, err error) {
	v := h.volume
	var wasRenamed bool
	err = v.readNode(h.node, func(view *replica.View) (err error) {
		plan, err = h.planRead(view, h.node.getKey(view), source, readBytes)
		wasRenamed = h.getOpenedKey(view) != plan.key
		return err
	})
	if err != nil {
		return plan, err
	}
	if plan.loaded != nil || wasRenamed {
		h.updateRecords(func(t *transaction) error {
			// The search for an inherited record is repeated under the exclusive lock only after a race.
			key := h.node.getKey(t.View)
			encoded, err := t.GetLocal(localstate.MakeLoadKey(key, h.client))
			if err == nil && (key != plan.key || !bytes.Equal(encoded, plan.encodedRecord)) {
				plan, err = h.planRead(t.View, key, source, readBytes)
			}
			if err != nil {
				return err
			}
			return errors.Join(t.applyReadPlan(h.client, plan), t.recordOpenedName(h, source, readBytes, &plan))
		})
	}
	if plan.needsSync || wasRenamed {
		err = v.syncRecords(ctx)
	}
	return plan, err
}

func (t *transaction) applyReadPlan(client Client, plan readPlan) error {
	if plan.loaded == nil {
		return nil
	}
	if plan.countsLoad {
		t.PutRecord(localstate.MakeLoadKey(plan.key, client), plan.loaded)
		return nil
	}
	if plan.bindsLock {
		t.bindLock(plan.key, client)
	}
	return t.putLoadRecord(plan.key, client, plan.loaded)
}

// recordOpenedName covers the name that h was opened by, if the file has another now. A colleague's
// save renames the file aside, and the client will still save to the opened name. It brings the next check of
// current, the plan for the other name, forward if the opened name needs it.
func (t *transaction) recordOpenedName(h *fileHandle, source *localstate.Snapshot, readBytes int64, current *readPlan) error {
	key := h.getOpenedKey(t.View)
	h.node.mu.Lock()
	source = cmp.Or(h.beforeRename, source)
	h.node.mu.Unlock()
	if key == h.node.getKey(t.View) || source.Version == nil {
		return nil
	}
	plan, err := h.planRead(t.View, key, source, readBytes)
	if err != nil {
		return err
	}
	current.nextCheckBytes = min(current.nextCheckBytes, plan.nextCheckBytes)
	return t.applyReadPlan(h.client, plan)
}

func (h *fileHandle) planRead(view *replica.View, key namespace.Key, source *localstate.Snapshot, readBytes int64) (readPlan, error) {
	plan := readPlan{key: key, nextCheckBytes: math.MaxInt64}
	if view.IsDisposable(key, source.Version) {
		return plan, nil
	}
	found, err := h.volume.findRecord(view, key, h.client, source)
	if err != nil {
		return plan, err
	}
	if plan.loaded, err = h.volume.inheritRecordOfFormerName(view, key, h.client, source.Version, &found, true); err != nil {
		return plan, err
	}
	// The record of the version served shares this sync, and so does a colleague's save, which is visible
	// before it is durable. A device that lost its own record would later inherit a newer one.
	plan.needsSync = !found.isLocalAndOwn() || found.Record.GetSaveId() != source.Version.SaveId ||
		source.Withheld != nil && found.Record.GetWithheldDataId() != namespace.GetDataID(source.Withheld)
	plan.bindsLock = h.volume.describeLockAtRead(key, h.client, source) == conflict.LockCurrent
	if found.NamesCurrentVersion {
		h.planRepeatedRead(&plan, found, source, readBytes)
	} else {
		err = h.planFirstRead(view, &plan, found, source, readBytes)
	}
	if err != nil || plan.loaded == nil {
		return plan, err
	}
	if plan.isLargestRead {
		plan.loaded.ReaderId = h.getReaderID()
	}
	if source.Withheld != nil {
		plan.loaded.WithheldDataId = namespace.GetDataID(source.Withheld)
		plan.loaded.WithheldTime = h.volume.now().UnixNano()
	}
	plan.encodedRecord, err = view.GetLocal(localstate.MakeLoadKey(key, h.client))
	return plan, err
}

// planRepeatedRead handles a read of the data that found names. Most need no write.
func (h *fileHandle) planRepeatedRead(plan *readPlan, found deviceRecord, source *localstate.Snapshot, readBytes int64) {
	if partialBytes := found.Record.PartialBytes; partialBytes >= max(1, readBytes) {
		plan.nextCheckBytes = partialBytes + 1
	} else {
		plan.isLargestRead = partialBytes != 0
	}
	needsRenewal := !found.isLocalAndOwn() || source.Withheld != nil || h.volume.getAge(found.Record.Time) > localstate.RefreshInterval
	if plan.needsSync || plan.isLargestRead || plan.bindsLock || needsRenewal {
		loaded := proto.CloneOf(found.Record)
		if plan.isLargestRead {
			loaded.PartialBytes, loaded.UnloadedRanges = 0, nil
		}
		loaded.SaveId = source.Version.SaveId
		loaded.DataId = source.Version.DataId
		loaded.SaveTime = source.Version.SaveTime
		if !found.IsSameDevice {
			loaded.LineId = 0
		}
		plan.loaded = loaded
	}
	if found.Record.PartialBytes == 0 && found.IsSameDevice {
		h.planRepeatedLoad(plan, found.Record, source, readBytes)
	}
}

// planRepeatedLoad notices that a second handle loads the version that own names. It may be another program's.
func (h *fileHandle) planRepeatedLoad(plan *readPlan, own *record.LoadRecord, source *localstate.Snapshot, readBytes int64) {
	readerID := h.getReaderID()
	if own.IsLoadedTwice || own.ReaderId == readerID {
		return
	}
	if loadBytes := conflict.GetLoadBytes(namespace.DataSize(source.Version), 0); readBytes < loadBytes {
		plan.nextCheckBytes = loadBytes
		return
	}
	if plan.loaded == nil {
		plan.loaded, plan.countsLoad = proto.CloneOf(own), true
	}
	if isOfOnlyLoad(own) && len(own.UnloadedRanges) == 0 && h.node.hasOpenReader(own.ReaderId) { // Each close subtracts its reads.
		plan.loaded.UnloadedRanges = encodeRecordedRanges(listPartialReads(own, source.Version).ListGaps(0, namespace.DataSize(source.Version)))
	}
	plan.loaded.IsLoadedTwice, plan.loaded.ReaderId = own.ReaderId != 0, readerID
}

func (h *fileHandle) getReaderID() uint64 {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.reads.readerID
}

// planFirstRead handles a read of a version that found does not name.
func (h *fileHandle) planFirstRead(view *replica.View, plan *readPlan, found deviceRecord, source *localstate.Snapshot, readBytes int64) error {
	precedesRecord := source.Version.SaveTime < found.Record.GetSaveTime()
	if found.Record == nil && found.state != conflict.RecordLost || precedesRecord && !found.IsSameDevice {
		// Any read makes a first record, and another device's newer one says nothing about this device.
		plan.loaded = newLoadRecord(source.Version)
		plan.isLargestRead, plan.loaded.IsFirstRead = true, true
		if h.followsNotification(view, source) {
			setPrevious(plan.loaded, nil) // It does not show that the user has seen the version.
		}
		mayBeLost, err := h.volume.mayLackRecordSinceRestart(view, source)
		plan.loaded.MayFollowLostRecord = mayBeLost && found.state == conflict.RecordNone
		return err
	}
	if precedesRecord { // A slow reader of an old version does not move the record back.
		if shown, err := view.Lookup(plan.key); err != nil || shown.Version.GetSaveId() != source.Version.SaveId {
			if found.Record.LineId != 0 { // The next save may continue what it reads.
				plan.loaded = proto.CloneOf(found.Record)
				plan.loaded.LineId = 0
			}
			return err
		}
	}
	loadBytes := conflict.GetLoadBytes(namespace.DataSize(source.Version), found.Record.GetPartialBytes())
	evidence := conflict.ReadEvidence{
		IsLoad:              readBytes >= loadBytes,
		Lock:                h.volume.describeLockAtRead(plan.key, h.client, source),
		HoldsOtherVersion:   h.holdsOtherVersion(h.node, source),
		FollowsNotification: h.followsNotification(view, source),
		WasWithheld:         found.IsSameDevice && found.Record.WithheldDataId == namespace.GetDataID(source.Version),
		ReopenDelay:         h.openTime.Sub(time.Unix(0, found.Record.GetWithheldTime())),
	}
	switch effect := conflict.ClassifyRead(evidence); {
	case effect == conflict.ReadLoads:
		plan.loaded = newLoadRecord(source.Version)
		plan.isLargestRead = true
		if !found.Record.GetMayBeOtherDocument() {
			setPrevious(plan.loaded, found.Record)
		}
		if found.Record.GetUnloadedDataId() == source.Version.SaveId && localstate.IsWrittenBy(source.Version, h.client) { // It is still no whole save.
			plan.loaded.UnloadedDataId, plan.loaded.HasLayers = source.Version.SaveId, !lacksLayers(found.Record)
		}
		if found.Record.GetPartialReadSaveId() == source.Version.SaveId {
			plan.loaded.PartialReadSaveId, plan.loaded.PartialReadRanges = source.Version.SaveId, found.Record.PartialReadRanges
		}
	case effect == conflict.ReadEndsLine && found.Record != nil:
		plan.loaded = proto.CloneOf(found.Record)
		plan.loaded.LineId = 0
		if plan.loaded.ScannedDataId != namespace.GetDataID(source.Version) {
			plan.loaded.HasUnlistedVersion = hasFurtherVersion(found.Record, namespace.GetDataID(source.Version))
			plan.loaded.ScannedDataId, plan.loaded.CopyTarget = namespace.GetDataID(source.Version), nil
		}
	case !evidence.IsLoad:
		plan.nextCheckBytes = loadBytes
	case evidence.HoldsOtherVersion && found.Record.GetLineId() != 0: // That handle may be a viewer's, and this read the editor's.
		plan.loaded = proto.CloneOf(found.Record)
		plan.loaded.LineId = 0
	}
	return nil
}

// holdsOtherVersion reports whether the client has used other data than that of source through a handle
// of file that is still open.
func (h *fileHandle) holdsOtherVersion(file *node, source *localstate.Snapshot) bool {
	file.mu.Lock()
	defer file.mu.Unlock()
	return slices.ContainsFunc(file.handles, func(other *fileHandle) bool {
		hasUsedData := other.stream == "" && (other.reads.hasStarted || other.hasWritten)
		if !other.client.IsSameDevice(h.client) || !hasUsedData || h.sharesWritesWith(other) {
			return false
		}
		held := other.getSnapshot().Version
		return namespace.GetDataID(held) != namespace.GetDataID(source.Version) && !isSameVersion(held, source.Version)
	})
}

// syncRecords ignores a full disk, on which cached files stay readable.
func (v *Volume) syncRecords(ctx context.Context) error {
	if err := v.sync(ctx); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return nil
}

func (h *fileHandle) getOpenedKey(view *replica.View) namespace.Key {
	return namespace.Key{DirectoryID: view.ResolveDirectoryID(h.openedKey.DirectoryID), Name: h.openedKey.Name}
}
