package staleness

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// A client that may cache reads can load a file with no request but the open, provided that it has read the data before.

// RecordPossibleLoad records that the client may take source from its cache. It needs no sync: without its record, a save gets a
// notice or a copy too.
func (reader Reader) RecordPossibleLoad(source *localstate.Snapshot) {
	var plan readPlan
	err := reader.File.Read(func(view *replica.View) (err error) {
		plan, err = reader.planPossibleLoad(view, source)
		return err
	})
	if err == nil && plan.loaded != nil {
		reader.File.UpdateRecords(func(t *Transaction) (err error) {
			if plan, err = reader.planPossibleLoad(t.View, source); err != nil {
				return err
			}
			return t.applyReadPlan(reader.Client, plan)
		})
	}
}

func (reader Reader) planPossibleLoad(view *replica.View, source *localstate.Snapshot) (plan readPlan, err error) {
	tracker, key := reader.Tracker, reader.File.GetKey(view)
	if view.IsDisposable(key, source.Version) {
		return plan, nil
	}
	found, err := tracker.FindRecord(view, key, reader.Client, source)
	if err == nil {
		_, err = tracker.inheritRecordOfFormerName(view, key, reader.Client, source.Version, &found, false)
	}
	switch {
	case err != nil:
		return plan, err
	case found.State.HasVersion():
		own := found.Record
		isInProgram := own.GetReaderId() != 0 || isRecordOfWholeSave(own)
		if found.isLocalAndOwn() && found.NamesCurrentVersion && isInProgram && !own.IsLoadedTwice && !own.MayBeLoadedTwice {
			plan = readPlan{key: key, loaded: proto.CloneOf(own), countsLoad: true}
			plan.loaded.MayBeLoadedTwice = true
		}
		return plan, nil
	case found.State == conflict.RecordNone: // The cache may have the data from another name or user.
		own, err := tracker.config.State.GetLoadRecord(view, key, reader.Client)
		if own.GetSaveId() != source.Version.SaveId {
			plan = readPlan{key: key, loaded: newLoadRecord(source.Version), countsLoad: true}
			plan.loaded.IsPossibleLoad, plan.loaded.Time, plan.loaded.Address = true, tracker.now().UnixNano(), reader.Client.Address
			setPrevious(plan.loaded, nil) // Nor is it proof to a pair's member of an earlier release.
		}
		return plan, err
	case found.Record.GetScannedDataId() == namespace.GetDataID(source.Version): // The open stands for a second read.
		plan, err = reader.planRead(view, key, source, namespace.DataSize(source.Version))
		if plan.loaded != nil && tracker.namesVersion(plan.loaded, source.Version) {
			return plan, err
		}
	}
	return readPlan{}, err
}
