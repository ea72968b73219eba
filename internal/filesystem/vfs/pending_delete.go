package vfs

import (
	"cmp"
	"context"
	"errors"
	"hash/crc64"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A file server carries out a delete at the file's last close. If the process ends first, the next start does.

// pendingDeleteTable maps a random ID to a Draft with the deleter, and the name and data ID of the file. Its base
// has the file's named streams, unless another site has written one. An earlier release wrote no base. For a directory it has
// that directory's ID and no name. For a named stream it also has that stream, and the file's metadata.
const pendingDeleteTable = 'x'

func (h *fileHandle) SetPendingDelete(ctx context.Context, isStream bool, deleter *Client) error {
	return h.runExclusive(ctx, func() error {
		if deleter != nil {
			h.RecordDeleteRequest(isStream)
		}
		if isStream {
			return h.volume.recordPendingRemoval(ctx, h.node, h.stream, deleter, h.describeRemoval)
		}
		if deleter != nil {
			h.node.publishStreamDrafts(ctx)
		}
		h.node.deleter = deleter
		h.node.hasRefusedRecreate.Store(false)
		h.node.deleteRequestTime.Store(h.volume.now().UnixNano())
		return h.recordPendingDelete(ctx)
	})
}

// publishStreamDrafts goes with the record of a pending delete, after which recovery takes any other named stream for another
// site's write. It needs the operationLock.
func (n *node) publishStreamDrafts(ctx context.Context) {
	for _, b := range n.listDirtyBranches() {
		if draft, _ := b.getDraft(); !draft.GetIsDataModified() {
			_ = b.publishIfDue(ctx, openfile.TriggerLaterChange) // A failure can only cause a needless copy.
		}
	}
}

// recordPendingDelete makes the record of the file match node.deleter and its current data. It needs the operationLock.
func (h *fileHandle) recordPendingDelete(ctx context.Context) error {
	file := h.node
	file.pendingDeleteID = cmp.Or(file.pendingDeleteID, platform.NewID(h.volume.config.Runtime))
	err := h.volume.updateNode(file, func(t *transaction) error {
		t.AllowOverflow()
		localKey := localstate.MakeKey(pendingDeleteTable, file.pendingDeleteID)
		shown, err := file.lookup(t.View)
		if file.deleter == nil || !namespace.IsLive(shown.Version) {
			t.PutLocal(localKey, nil)
			return err
		}
		base := &record.Version{}
		if !file.hasRemoteStreamWrite.Load() {
			base.Streams = shown.Version.Streams
		}
		t.PutRecord(localKey, &record.Draft{
			Id: file.pendingDeleteID, DirectoryId: file.key.DirectoryID, Client: localstate.EncodeClient(*file.deleter),
			Version: &record.Version{Name: file.name, DataId: namespace.GetDataID(shown.Version)},
			Base:    base, IsRecreateRefused: file.hasRefusedRecreate.Load() && isRestorable(file.key, namespace.DataSize(shown.Version)),
		})
		return err
	})
	if err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

// amendPendingDelete applies change to the record of n, if it has one. It does not sync, and needs the operationLock.
func (n *node) amendPendingDelete(t *transaction, change func(pending *record.Draft)) error {
	localKey := localstate.MakeKey(pendingDeleteTable, n.pendingDeleteID)
	pending, err := localstate.Get[record.Draft](t.View, localKey)
	if pending != nil {
		t.AllowOverflow()
		change(pending)
		t.PutRecord(localKey, pending)
	}
	return err
}

// recordSavedStreams goes with saved, a version of n in which client has changed only named streams. A pending delete by
// that device is meant for those too. It needs the operationLock.
func (n *node) recordSavedStreams(t *transaction, client Client, saved *record.Version) error {
	if n.deleter == nil || !n.deleter.IsSameDevice(client) || n.hasRemoteStreamWrite.Load() {
		return nil
	}
	return n.amendPendingDelete(t, func(pending *record.Draft) { pending.Base = &record.Version{Streams: saved.Streams} })
}

func (h *directoryHandle) SetPendingDelete(ctx context.Context, isStream bool, deleter *Client) error {
	_ = h.node.operationLock.Acquire(context.Background())
	defer h.node.operationLock.Release()
	if isStream {
		return h.volume.recordPendingRemoval(ctx, h.node, h.getStream(), deleter, h.describeRemoval)
	}
	return h.volume.recordPendingRemoval(ctx, h.node, "", deleter, func() (*record.Draft, error) {
		return &record.Draft{DirectoryId: h.opened.Id, Version: &record.Version{}}, nil
	})
}

// describeRemoval returns the record of the handle's named stream as its close will leave it.
func (h *fileHandle) describeRemoval() (pending *record.Draft, err error) {
	err = h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		version := shown.Version
		if !namespace.IsLive(version) && !h.node.isDetached { // Another site may have renamed the file.
			version = h.node.knownVersion
		}
		streams := version.GetStreams()
		if b := h.volume.findCurrentBranch(h.node, h.stream, shown.Version, true); b != nil {
			streams = b.predictStreams(h.stream)
		}
		s, streamErr := findSegment(0, streams, h.stream)
		if streamErr == nil {
			pending = &record.Draft{DirectoryId: h.node.key.DirectoryID, Version: &record.Version{
				Name: h.node.name, Metadata: version.GetMetadata(), Streams: streams[s.index : s.index+1],
			}}
		}
		return cmp.Or(err, streamErr)
	})
	return pending, err
}

// describeRemoval is that of fileHandle. A checksum stands for the write ID.
func (h *directoryHandle) describeRemoval() (*record.Draft, error) {
	data, err := h.getStreamData()
	if copied := h.getStreamCopy(); copied != nil {
		data = copied.data
	}
	stream := &record.Stream{Name: h.getStream(), Size: int64(len(data)), WriteId: crc64.Checksum(data, crc64.MakeTable(crc64.ECMA))}
	return &record.Draft{DirectoryId: h.opened.Id, Version: &record.Version{Streams: []*record.Stream{stream}}}, err
}

// recordPendingRemoval records or forgets the pending delete of a directory or a named stream. It needs the
// operationLock of n.
func (v *Volume) recordPendingRemoval(ctx context.Context, n *node, stream string, deleter *Client, describe func() (*record.Draft, error)) (err error) {
	if n.pendingRemovalIDs == nil {
		n.pendingRemovalIDs = map[string]uint64{}
	}
	stream = namespace.FoldName(stream)
	id := cmp.Or(n.pendingRemovalIDs[stream], platform.NewID(v.config.Runtime))
	var pending *record.Draft
	if deleter == nil {
		delete(n.pendingRemovalIDs, stream)
	} else if pending, err = describe(); errors.Is(err, ErrNotFound) {
		return nil // Another site has removed it.
	} else if err != nil {
		return err
	} else {
		n.pendingRemovalIDs[stream], pending.Id, pending.Client = id, id, localstate.EncodeClient(*deleter)
	}
	err = v.update(func(t *transaction) error {
		if t.AllowOverflow(); pending == nil {
			t.PutLocal(localstate.MakeKey(pendingDeleteTable, id), nil)
		} else {
			t.PutRecord(localstate.MakeKey(pendingDeleteTable, id), pending)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.sync(ctx)
}

// finishPendingRemoval removes a directory that is still empty, or a named stream that has not been written since.
func (v *Volume) finishPendingRemoval(ctx context.Context, pending *record.Draft) error {
	var path, stream string
	err := v.read(func(view *replica.View) error {
		id := view.ResolveDirectoryID(pending.DirectoryId)
		if metadata := pending.Version.Metadata; metadata != nil { // The delete of a stream follows renames of its file.
			key, found, err := view.FindRenamedFile(metadata, &record.FileName{DirectoryId: id, Name: pending.Version.Name})
			if err != nil || namespace.IsLive(found.Version) {
				path = view.GetChildPath(key.DirectoryID, found.Version.GetName())
				return err
			}
		}
		directory, err := view.GetDirectory(id)
		if directory == nil || id != pending.DirectoryId && pending.Version.Name == "" { // It has merged with another site's.
			return cmp.Or(err, ErrNotFound)
		}
		if path = getDirectoryPath(view, directory); pending.Version.Name != "" {
			path = view.GetChildPath(id, pending.Version.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(pending.Version.Streams) > 0 {
		stream = pending.Version.Streams[0].Name
	}
	handle, err := v.Open(ctx, localstate.DecodeClient(pending.Client), path, OpenOptions{Stream: stream})
	if err != nil {
		return err
	}
	isUnchanged := stream == ""
	if describer, ok := handle.(interface{ describeRemoval() (*record.Draft, error) }); ok && stream != "" {
		var current *record.Draft
		current, err = describer.describeRemoval()
		isUnchanged = err == nil && haveSameStream(current.Version.Streams, pending.Version.Streams, stream)
	} else if _, isDirectory := handle.(*directoryHandle); !isDirectory {
		isUnchanged = false
	}
	if isUnchanged {
		err = handle.Remove(ctx)
	}
	return errors.Join(err, handle.Close(ctx))
}

// finishPendingDeletes carries out the deletes that were pending when the process ended, except of files with new data
// or a refused create.
func (v *Volume) finishPendingDeletes() error {
	deletes, err := v.listDrafts(pendingDeleteTable)
	for _, pending := range slices.DeleteFunc(deletes, v.resumePendingDelete) {
		isFile := pending.Version.Name != "" && len(pending.Version.Streams) == 0
		if !isFile {
			if err := v.finishPendingRemoval(v.lifetime, pending); err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrNotEmpty) {
				v.config.Logger.Warn("cannot finish a pending delete", "directory_id", pending.DirectoryId, "name", pending.Version.Name, "error", err)
			}
		}
		v.updateRecords(func(t *transaction) error {
			if t.PutLocal(localstate.MakeKey(pendingDeleteTable, pending.Id), nil); !isFile || pending.IsRecreateRefused {
				return nil
			}
			found, err := v.avoidDistinctName(t.View, t.ResolveDirectoryID(pending.DirectoryId), pending.Version.Name)
			if err != nil || !namespace.IsLive(found.shown.Version) || namespace.GetDataID(found.shown.Version) != pending.Version.DataId {
				return err
			}
			return t.finishDelete(localstate.DecodeClient(pending.Client), found.key, found.shown, hasWrittenUserStream(pending.Base, found.shown.Version))
		})
	}
	return err
}

// hasWrittenUserStream is merge.WritesUserStream for current, a successor of previous. It is false if previous is nil.
func hasWrittenUserStream(previous, current *record.Version) bool {
	return previous != nil && merge.WritesUserStream(replica.NewRace(previous, current, nil))
}

// finishDelete is deleteVersion for a delete that may have waited for a close. hasStreamWrite means that another site has
// written a named stream meanwhile, which a conflict copy then keeps.
func (t *transaction) finishDelete(client Client, key namespace.Key, shown replica.Node, hasStreamWrite bool) error {
	if hasStreamWrite {
		if err := t.keepUnmerged(staleness.Replacement{Client: client, DirectoryID: key.DirectoryID, Version: shown.Version, Kind: staleness.ReplacesStream}); err != nil {
			return err
		}
	}
	return t.deleteVersion(client, key, shown)
}
