package staleness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file turns reads into load records. A record is durable before the read that causes it returns,
// because otherwise a power loss would forget which version the client holds.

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

// RecordRead durably records that the open has read readBytes of source. No read can change the records again before that count is
// nextCheckBytes. isLargestRead is set if the device has not read more of the version before.
func (reader Reader) RecordRead(ctx context.Context, source *localstate.Snapshot, readBytes int64) (nextCheckBytes int64, isLargestRead bool, err error) {
	var plan readPlan
	var wasRenamed bool
	err = reader.File.Read(func(view *replica.View) (err error) {
		plan, err = reader.planRead(view, reader.File.GetKey(view), source, readBytes)
		wasRenamed = reader.File.GetOpenedKey(view) != plan.key
		return err
	})
	if err != nil {
		return 0, false, err
	}
	if plan.loaded != nil || wasRenamed {
		reader.File.UpdateRecords(func(t *Transaction) error {
			// The search for an inherited record is repeated under the exclusive lock only after a race.
			key := reader.File.GetKey(t.View)
			encoded, err := t.GetLocal(localstate.MakeLoadKey(key, reader.Client))
			if err == nil && (key != plan.key || !bytes.Equal(encoded, plan.encodedRecord)) {
				plan, err = reader.planRead(t.View, key, source, readBytes)
			}
			if err != nil {
				return err
			}
			return errors.Join(t.applyReadPlan(reader.Client, plan), t.recordOpenedName(reader, source, readBytes, &plan))
		})
	}
	if plan.needsSync || wasRenamed {
		err = reader.Tracker.host.SyncRecords(ctx)
	}
	return plan.nextCheckBytes, plan.isLargestRead, err
}

func (t *Transaction) applyReadPlan(client localstate.Client, plan readPlan) error {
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
func (t *Transaction) recordOpenedName(reader Reader, source *localstate.Snapshot, readBytes int64, current *readPlan) error {
	key := reader.File.GetOpenedKey(t.View)
	source = cmp.Or(reader.File.GetSnapshotBeforeRename(), source)
	if key == reader.File.GetKey(t.View) || source.Version == nil {
		return nil
	}
	plan, err := reader.planRead(t.View, key, source, readBytes)
	if err != nil {
		return err
	}
	current.nextCheckBytes = min(current.nextCheckBytes, plan.nextCheckBytes)
	return t.applyReadPlan(reader.Client, plan)
}

func (reader Reader) planRead(view *replica.View, key namespace.Key, source *localstate.Snapshot, readBytes int64) (readPlan, error) {
	plan := readPlan{key: key, nextCheckBytes: math.MaxInt64}
	if view.IsDisposable(key, source.Version) {
		return plan, nil
	}
	found, err := reader.Tracker.FindRecord(view, key, reader.Client, source)
	if err != nil {
		return plan, err
	}
	if plan.loaded, err = reader.Tracker.inheritRecordOfFormerName(view, key, reader.Client, source.Version, &found, true); err != nil {
		return plan, err
	}
	// The record of the version served shares this sync, and so does a colleague's save, which is visible
	// before it is durable. A device that lost its own record would later inherit a newer one.
	plan.needsSync = !found.isLocalAndOwn() || found.Record.GetSaveId() != source.Version.SaveId ||
		source.Withheld != nil && found.Record.GetWithheldDataId() != namespace.GetDataID(source.Withheld)
	plan.bindsLock = reader.Tracker.describeLockAtRead(key, reader.Client, source) == conflict.LockCurrent
	if found.NamesCurrentVersion {
		reader.planRepeatedRead(&plan, found, source, readBytes)
	} else {
		err = reader.planFirstRead(view, &plan, found, source, readBytes)
	}
	if err != nil || plan.loaded == nil {
		return plan, err
	}
	if plan.isLargestRead {
		plan.loaded.ReaderId = reader.File.GetReaderID()
	}
	if source.Withheld != nil {
		plan.loaded.WithheldDataId = namespace.GetDataID(source.Withheld)
		plan.loaded.WithheldTime = reader.Tracker.now().UnixNano()
	}
	plan.encodedRecord, err = view.GetLocal(localstate.MakeLoadKey(key, reader.Client))
	return plan, err
}

// planRepeatedRead handles a read of the data that found names. Most need no write.
func (reader Reader) planRepeatedRead(plan *readPlan, found DeviceRecord, source *localstate.Snapshot, readBytes int64) {
	if partialBytes := found.Record.PartialBytes; partialBytes >= max(1, readBytes) {
		plan.nextCheckBytes = partialBytes + 1
	} else {
		plan.isLargestRead = partialBytes != 0
	}
	needsRenewal := !found.isLocalAndOwn() || source.Withheld != nil || reader.Tracker.config.State.GetAge(found.Record.Time) > localstate.RefreshInterval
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
		reader.planRepeatedLoad(plan, found.Record, source, readBytes)
	}
}

// planRepeatedLoad notices that a second handle loads the version that own names. It may be another program's.
func (reader Reader) planRepeatedLoad(plan *readPlan, own *record.LoadRecord, source *localstate.Snapshot, readBytes int64) {
	readerID := reader.File.GetReaderID()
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
	if isOfOnlyLoad(own) && len(own.UnloadedRanges) == 0 && reader.File.HasOpenReader(own.ReaderId) { // Each close subtracts its reads.
		plan.loaded.UnloadedRanges = encodeRecordedRanges(listPartialReads(own, source.Version).ListGaps(0, namespace.DataSize(source.Version)))
	}
	plan.loaded.IsLoadedTwice, plan.loaded.ReaderId = own.ReaderId != 0, readerID
}

// planFirstRead handles a read of a version that found does not name.
func (reader Reader) planFirstRead(view *replica.View, plan *readPlan, found DeviceRecord, source *localstate.Snapshot, readBytes int64) error {
	precedesRecord := source.Version.SaveTime < found.Record.GetSaveTime()
	if found.Record == nil && found.State != conflict.RecordLost || precedesRecord && !found.IsSameDevice {
		// Any read makes a first record, and another device's newer one says nothing about this device.
		plan.loaded = newLoadRecord(source.Version)
		plan.isLargestRead, plan.loaded.IsFirstRead = true, true
		if reader.followsNotification(view, source) {
			setPrevious(plan.loaded, nil) // It does not show that the user has seen the version.
		}
		mayBeLost, err := reader.Tracker.mayLackRecordSinceRestart(view, source)
		plan.loaded.MayFollowLostRecord = mayBeLost && found.State == conflict.RecordNone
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
		Lock:                reader.Tracker.describeLockAtRead(plan.key, reader.Client, source),
		HoldsOtherVersion:   reader.File.HoldsOtherVersion(source),
		FollowsNotification: reader.followsNotification(view, source),
		WasWithheld:         found.IsSameDevice && found.Record.WithheldDataId == namespace.GetDataID(source.Version),
		ReopenDelay:         reader.OpenTime.Sub(time.Unix(0, found.Record.GetWithheldTime())),
	}
	switch effect := conflict.ClassifyRead(evidence); {
	case effect == conflict.ReadLoads:
		plan.loaded = newLoadRecord(source.Version)
		plan.isLargestRead = true
		if !found.Record.GetMayBeOtherDocument() {
			setPrevious(plan.loaded, found.Record)
		}
		if found.Record.GetUnloadedDataId() == source.Version.SaveId && localstate.IsWrittenBy(source.Version, reader.Client) { // It is still no whole save.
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
