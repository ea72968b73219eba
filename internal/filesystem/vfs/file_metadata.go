package vfs

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
)

func (h *fileHandle) SetMetadata(ctx context.Context, change MetadataChange) error {
	if err := change.validate(); err != nil {
		return err
	}
	h.publishEarlierDrafts(ctx, openfile.TriggerUpdateBoundary)
	return h.runExclusive(ctx, func() error {
		needsSync := false
		for _, b := range h.node.listDirtyBranches() {
			h.node.mu.Lock()
			needsSync = needsSync || b.flushed != nil // The file has been flushed, so its metadata must be durable too.
			isFlushed := len(b.listDirtySessions()) == 0
			h.node.mu.Unlock()
			if isFlushed {
				if err := b.publishIfDue(ctx, openfile.TriggerUpdateBoundary); err != nil {
					return err
				}
			}
		}
		err := h.volume.updateNode(h.node, func(t *transaction) error {
			isChanged, err := t.setFileMetadata(h, h.client, change, nil)
			needsSync = needsSync || isChanged
			return err
		})
		if err != nil || !needsSync {
			return err
		}
		return errors.Join(h.node.refreshDrafts(), h.volume.sync(ctx))
	})
}

// setFileMetadata changes the branches and the shown version. The content times of a file
// with unflushed writes belong to its next version, so they wait for it, unless a device that has none sets the write
// time. source is the branch that had deferred change, or nil.
func (t *transaction) setFileMetadata(h *fileHandle, client Client, change MetadataChange, source *branch) (isJournaled bool, err error) {
	file := h.node
	shown, err := file.lookup(t.View)
	if err != nil {
		return false, err
	}
	file.mu.Lock()
	dirty := file.getDirtyBranch()
	isNew := dirty != nil && dirty.isNew
	ownSessions, hasOtherWriter := file.listDirtySessions(client)
	isSaving := len(ownSessions) > 0 || slices.ContainsFunc(file.handles, func(other *fileHandle) bool { return other.client.IsSameDevice(client) && other.lostWriteErr != nil })
	setsCommittedTime := source == nil && change.WriteTime != nil && hasOtherWriter && !isSaving
	current := shown.Version.GetMetadata()
	if len(ownSessions) > 0 {
		current = withContentTimes(dirty.metadata, ownSessions[0].times)
	} else if dirty != nil {
		current = dirty.metadata
	}
	if !proto.Equal(change.applyTo(current), current) {
		change = change.withChangeTime(t.volume.now())
	}
	getStage := func(b *branch) overwriteStage {
		if isNew || !namespace.IsLive(shown.Version) {
			return overwriteNone
		}
		return b.getOverwriteStage(client)
	}
	isOverwritten := func(b *branch) bool { return getStage(b) != overwriteNone }
	if index := slices.IndexFunc(file.branches, isOverwritten); source == nil && index >= 0 {
		source = file.branches[index]
	}
	deferred, immediate := deferredMetadata{}, change
	if source != nil {
		deferred, immediate = source.getDeferredMetadata(client).splitChange(change, shown.Version.GetMetadata(), client, getStage(source))
	}
	file.mu.Unlock()
	if dirty == nil && !namespace.IsLive(shown.Version) && !file.isDetached {
		return false, ErrNotFound
	}
	t.onCommit(func() {
		file.mu.Lock()
		defer file.mu.Unlock()
		assignIfSet(&h.keepWriteTime, change.KeepWriteTime)
		for _, b := range file.branches {
			if changed := immediate.applyTo(b.metadata); isSaving && !isNew {
				b.metadata = withContentTimes(changed, b.metadata)
			} else {
				b.metadata = changed
			}
			for _, s := range b.listDirtySessions() {
				if !isSaving || s.client.IsSameDevice(client) {
					s.times = withContentTimes(nil, immediate.applyTo(s.times))
				}
			}
			if setsCommittedTime && b.flushed != nil { // refreshDrafts journals it.
				b.flushed = proto.CloneOf(b.flushed)
				b.flushed.Version.Metadata = immediate.applyTo(b.flushed.Version.Metadata)
			}
			if b == source {
				b.setDeferredMetadata(deferred)
			} else if source == nil {
				for index, other := range b.deferredMetadata {
					b.deferredMetadata[index], _ = other.splitChange(change, shown.Version.GetMetadata(), client, overwriteNone)
				}
			}
		}
	})
	if namespace.IsLive(shown.Version) && !isNew {
		metadata := immediate.applyTo(shown.Version.Metadata)
		if (dirty != nil || isSaving) && !setsCommittedTime {
			metadata = withContentTimes(metadata, shown.Version.Metadata)
		}
		if isJournaled = !proto.Equal(metadata, shown.Version.Metadata); isJournaled {
			key := file.getKey(t.View)
			if err := t.preserveArrival(key, shown, false); err != nil {
				return false, err
			}
			if err := t.SetFileMetadata(key, metadata, client.User); err != nil {
				return false, err
			}
		}
	}
	if isJournaled || dirty != nil {
		t.emitLocal(h, &h.client, Event{Kind: EventMetadataChanged, Path: h.getPath(t.View)})
	}
	return isJournaled, nil
}

// listDirtySessions returns those of the device of client, and reports whether there are others. It needs node.mu.
func (n *node) listDirtySessions(client Client) (own []*session, hasOthers bool) {
	for _, b := range n.branches {
		for _, s := range b.listDirtySessions() {
			if s.client.IsSameDevice(client) {
				own = append(own, s)
			} else {
				hasOthers = true
			}
		}
	}
	return own, hasOthers
}
