package vfs

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// A client that may cache reads can load a file with no request but the open, provided that it has read the data before.

// RecordPossibleLoad implements FileHandle. It needs no sync: without its record, a save gets a notice or a copy too.
func (h *fileHandle) RecordPossibleLoad() {
	h.node.mu.Lock()
	source, isData := h.getSnapshot(), h.stream == ""
	h.node.mu.Unlock()
	if !isData || source == nil || source.Version == nil {
		return
	}
	var plan readPlan
	err := h.volume.readNode(h.node, func(view *replica.View) (err error) {
		plan, err = h.planPossibleLoad(view, source)
		return err
	})
	if err == nil && plan.loaded != nil {
		h.updateRecords(func(t *transaction) (err error) {
			if plan, err = h.planPossibleLoad(t.View, source); err != nil {
				return err
			}
			return t.applyReadPlan(h.client, plan)
		})
	}
}

func (h *fileHandle) planPossibleLoad(view *replica.View, source *localstate.Snapshot) (plan readPlan, err error) {
	v, key := h.volume, h.node.getKey(view)
	if view.IsDisposable(key, source.Version) {
		return plan, nil
	}
	found, err := v.findRecord(view, key, h.client, source)
	if err == nil {
		_, err = v.inheritRecordOfFormerName(view, key, h.client, source.Version, &found, false)
	}
	switch {
	case err != nil:
		return plan, err
	case found.state.HasVersion():
		own := found.Record
		isInProgram := own.GetReaderId() != 0 || isRecordOfWholeSave(own)
		if found.isLocalAndOwn() && found.NamesCurrentVersion && isInProgram && !own.IsLoadedTwice && !own.MayBeLoadedTwice {
			plan = readPlan{key: key, loaded: proto.CloneOf(own), countsLoad: true}
			plan.loaded.MayBeLoadedTwice = true
		}
		return plan, nil
	case found.state == conflict.RecordNone: // The cache may have the data from another name or user.
		own, err := v.localState.GetLoadRecord(view, key, h.client)
		if own.GetSaveId() != source.Version.SaveId {
			plan = readPlan{key: key, loaded: newLoadRecord(source.Version), countsLoad: true}
			plan.loaded.IsPossibleLoad, plan.loaded.Time, plan.loaded.Address = true, v.now().UnixNano(), h.client.Address
			setPrevious(plan.loaded, nil) // Nor is it proof to a pair's member of an earlier release.
		}
		return plan, err
	case found.Record.GetScannedDataId() == namespace.GetDataID(source.Version): // The open stands for a second read.
		plan, err = h.planRead(view, key, source, namespace.DataSize(source.Version))
		if plan.loaded != nil && v.namesVersion(plan.loaded, source.Version) {
			return plan, err
		}
	}
	return readPlan{}, err
}
