package vfs

import (
	"cmp"
	"context"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// A file server carries out a delete at the file's last close. If the process ends first, the next start does.

// pendingDeleteTable maps a random ID to a Draft with the deleter, and the name and data ID of the file.
const pendingDeleteTable = 'x'

func (h *fileHandle) SetPendingDelete(ctx context.Context, deleter *Client) error {
	return h.runExclusive(ctx, func() error {
		h.node.deleter = deleter
		return h.recordPendingDelete(ctx)
	})
}

// recordPendingDelete makes the record of the file match node.deleter and its current data. It needs the operationLock.
func (h *fileHandle) recordPendingDelete(ctx context.Context) error {
	file := h.node
	file.pendingDeleteID = cmp.Or(file.pendingDeleteID, platform.NewID(h.volume.config.Runtime))
	err := h.volume.updateNode(file, func(t *transaction) error {
		t.AllowOverflow()
		localKey := makeLocalKey(pendingDeleteTable, file.pendingDeleteID)
		shown, err := file.lookup(t.View)
		if file.deleter == nil || !namespace.IsLive(shown.Version) {
			t.PutLocal(localKey, nil)
			return err
		}
		t.putRecord(localKey, &record.Draft{
			Id: file.pendingDeleteID, DirectoryId: file.key.DirectoryID, Client: encodeClient(*file.deleter),
			Version: &record.Version{Name: file.name, DataId: namespace.GetDataID(shown.Version)},
		})
		return err
	})
	if err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

// finishPendingDeletes deletes the files whose delete was pending when the process ended, unless they have new data.
func (v *Volume) finishPendingDeletes() error {
	deletes, err := v.listDrafts(pendingDeleteTable)
	for _, pending := range deletes {
		v.updateRecords(func(t *transaction) error {
			t.PutLocal(makeLocalKey(pendingDeleteTable, pending.Id), nil)
			key := namespace.NewKey(t.ResolveDirectoryID(pending.DirectoryId), pending.Version.Name)
			shown, err := t.Lookup(key)
			if err != nil || !namespace.IsLive(shown.Version) || namespace.GetDataID(shown.Version) != pending.Version.DataId {
				return err
			}
			return t.deleteVersion(decodeClient(pending.Client), key, shown)
		})
	}
	return err
}
