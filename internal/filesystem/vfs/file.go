package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// fileHandle is an open file, or one of its named streams.
type fileHandle struct {
	volume     *Volume
	node       *node
	client     Client
	wasCreated bool
	// reader tells the cache which reads of the data belong together.
	reader *cache.Reader
	// openedKey is the name that the client asked for. The file may have been renamed since.
	openedKey namespace.Key
	openTime  time.Time
	// isExchangedRemoteFile is set for another site's file that was opened under a conflict name (temporary_name.go).
	// Its reads are no load, because the device's next save to openedKey continues its own file.
	isExchangedRemoteFile bool
	// mayRead is set by EnablePrefetch.
	mayRead atomic.Pointer[ReadCheck]
	pattern readPattern

	// The other fields are guarded by node.mu.
	stream   string
	spelling namespace.PathSpelling
	// opened describes the file once its name shows nothing else. It may be nil.
	opened *record.Version
	// The handle reads session, which is one of branch, if those are set, else pinned. It holds a reference to each.
	branch  *branch
	session *session
	pinned  *localstate.Snapshot
	// beforeRename is what the handle read under openedKey, if the file has been renamed since.
	beforeRename *localstate.Snapshot
	// Until the handle joins a branch, joinedSaveID is the latest version that this site's locking devices have made of
	// what it reads, or the base of that draft. It is the only other data that the handle may join.
	joinedSaveID uint64

	cacheKey      [16]byte
	canWrite      bool
	hasWritten    bool
	keepWriteTime bool
	isInvalidated bool
	isClosed      bool
	// followsAllWrites is set if the handle began with ShareWorkingCopy for its own sake, not for a client cache.
	followsAllWrites bool
	// hasOwnChanges is set by each change of a client but a create, until another handle of the session overwrites the file.
	hasOwnChanges bool
	// hasAdvancedCache is set once advanceCache has run.
	hasAdvancedCache bool
	// repeatsTruncation is that of DataOptions, until endTruncatingOpens.
	repeatsTruncation bool
	// hasLocked is set by the first exclusive byte-range lock.
	hasLocked bool
	// cacheWriter is the other handle through which the client cache last wrote while this one was open for
	// writing. Linux sends a descriptor's writes through any handle of the file.
	cacheWriter *fileHandle
	// lostWriteErr is set once changes that were answered through the handle have been discarded.
	lostWriteErr error
	// recoveryID names the handle in the journal. It is 0 until that is needed, as for sessions and branches.
	recoveryID  uint64
	record      handleRecord
	reads       readProgress
	partialRead partialReadState
	appended    appendedData
	pass        readPass
}

// newFileHandle opens file at target, or a new node if file is nil. The caller has locked the directory.
func (v *Volume) newFileHandle(client Client, target location, stream string, file *node, opened *record.Version) *fileHandle {
	file = v.acquireFile(file, target.key, cmp.Or(opened.GetName(), target.name), opened)
	h := &fileHandle{volume: v, node: file, client: client, openedKey: target.key, spelling: target.spelling, openTime: v.now(), stream: stream}
	h.reader = v.config.Cache.NewReader(string(client.GUID[:]) + client.User)
	if file.ownsVersion(opened) {
		h.opened = opened
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.node.handles = append(h.node.handles, h)
	return h
}

func (h *fileHandle) Node() NodeID { return h.node.id }

func (h *fileHandle) WasCreated() bool { return h.wasCreated }

func (h *fileHandle) Path() (path string) {
	_ = h.volume.readNode(h.node, func(view *replica.View) error {
		path = h.getPath(view)
		if index := strings.LastIndexByte(path, '/'); index >= 0 {
			path = substituteHiddenNames(view, h.client, h.node.key.DirectoryID, path[:index]) + path[index:]
		}
		return nil
	})
	return path
}

func (v *Volume) getNodePath(file *node) (path string) {
	_ = v.readNode(file, func(view *replica.View) error {
		path = view.GetChildPath(file.key.DirectoryID, file.name)
		return nil
	})
	return path
}

func (h *fileHandle) getPath(view *replica.View) string {
	return view.GetChildPath(h.node.key.DirectoryID, h.node.name)
}

func (h *fileHandle) IsInvalidated() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.isInvalidated
}

func (h *fileHandle) LeaveCache() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.cacheKey, h.cacheWriter = [16]byte{}, nil
	h.node.refreshRecords()
}

func (h *fileHandle) IsPinned() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.branch == nil && h.pinned != nil
}

func (h *fileHandle) IsOvertaken() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.session != nil && h.session.isOvertaken() {
		return true
	} else if h.branch == nil || !h.isDataStream() || h.branch.hasVisibleData() {
		return false
	}
	return h.branch.isOvertaken || slices.ContainsFunc(h.node.branches, (*branch).hasVisibleData)
}

func (h *fileHandle) getStream() string {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.stream
}

// isDataStream needs node.mu or node.operationLock.
func (h *fileHandle) isDataStream() bool { return h.stream == "" }

// getSnapshot returns the version that the handle's data derives from, or nil before OpenData. The
// caller holds node.mu.
func (h *fileHandle) getSnapshot() *localstate.Snapshot {
	if h.branch != nil {
		return h.branch.base
	}
	return h.pinned
}

func (h *fileHandle) Info() (Info, error) {
	info, _, err := h.describe()
	return info, err
}

func (h *fileHandle) describe() (info Info, hasStream bool, err error) {
	err = h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		if err != nil {
			return err
		}
		fallback, err := h.volume.versions.FindFallback(view, h.node.getKey(view), getDevice(h.client))
		if err != nil {
			return err
		}
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		switch unsaved, hasUnsaved := h.volume.describeUnsaved(h.node, h.client, h.stream, shown.Version); {
		case h.branch != nil:
			info = h.branch.describe(shown.Version, h.client)
		case h.pinned != nil:
			info = describePinned(h.getPinnedData(), shown.Version)
		case hasUnsaved:
			info = unsaved
		case namespace.IsLive(shown.Version):
			info = describeVersion(shown.Version)
			info.useDataOf(fallback)
		case h.opened != nil:
			info = describeVersion(h.opened)
		default:
			return ErrNotFound
		}
		if h.pinned == nil || h.branch != nil {
			if err := h.node.restrictDetachedDrafts(view, shown.Version, &info); err != nil {
				return err
			}
			for _, b := range h.node.branches {
				b.getDeferredMetadata(h.client).applyTo(&info, shown.Version.GetMetadata())
			}
		}
		if !namespace.IsSameName(info.Name, h.node.name) {
			info.Name = h.node.name
		}
		if hasStream = info.SelectStream(h.stream); hasStream && h.session != nil {
			info.Size = h.session.state.QuerySize() // The device may have a newer session too.
		}
		return nil
	})
	return info, hasStream, err
}

// describePinned describes version with the changes of metadata since it was opened.
func describePinned(version, shown *record.Version) Info {
	if !namespace.IsLive(shown) || !merge.IsSameDocument(shown.Metadata, version.Metadata) {
		return describeVersion(version)
	}
	if shown.SaveId == version.SaveId {
		return describeVersion(shown)
	}
	metadata := withContentTimes(shown.Metadata, version.Metadata)
	metadata.FileId = version.Metadata.FileId
	return describeVersion(namespace.WithMetadata(version, metadata))
}

func (h *fileHandle) List(string, int) ([]Info, error) { return nil, ErrNotDirectory }

func (h *fileHandle) ListVersionTimes(ctx context.Context) ([]time.Time, error) {
	return h.volume.listVersionTimes(ctx, h.Path())
}

// runExclusive calls operation under the node's operationLock. Its effects survive a kill and a takeover on return.
func (h *fileHandle) runExclusive(ctx context.Context, operation func() error) error {
	if err := h.node.operationLock.Acquire(ctx); err != nil {
		return err
	}
	h.node.mu.Lock()
	err := h.checkEpoch()
	if h.isClosed {
		err = ErrClosed
	}
	h.node.mu.Unlock()
	if err == nil {
		err = translateError(operation())
	}
	confirmErr := h.volume.releaseAndConfirm(h.node)
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return cmp.Or(err, confirmErr, h.checkEpoch())
}

func (h *fileHandle) Close(ctx context.Context) error { return h.finish(ctx, h.saveOnOwnClose) }

func (h *fileHandle) Abort(ctx context.Context) error { return h.finish(ctx, h.saveOnAbort) }

// finish closes the handle, after calling save if it has written.
func (h *fileHandle) finish(ctx context.Context, save func(context.Context) error) (err error) {
	v, file := h.volume, h.node
	file.mu.Lock()
	if h.isClosed {
		file.mu.Unlock()
		return nil
	}
	b, pinned, mayHaveWritten := h.branch, h.pinned, h.canWrite || h.hasWritten
	hasWritten := h.hasWritten || h.cacheWriter != nil
	h.isClosed = true
	h.reader.Close()
	h.releaseSupersededRead()
	defer v.config.Cache.Release(h.appended.version.GetContent())
	if lostErr := h.checkEpoch(); lostErr != nil && h.session.isDirty() {
		save = func(ctx context.Context) error { return errors.Join(lostErr, h.saveOnAbort(ctx)) }
	}
	file.handles = slices.DeleteFunc(file.handles, func(other *fileHandle) bool { return other == h })
	if b != nil {
		file.closingHandles = append(file.closingHandles, h)
	}
	file.mu.Unlock()
	if hasWritten {
		h.renewJournalDraft(ctx)
		h.publishEarlierDrafts(ctx, openfile.TriggerLaterChange)
	}
	h.recordPartialRead()
	if b == nil || !mayHaveWritten {
		h.releaseExclusions()
		h.leaveSession()
	} else {
		// The handle's writes must be settled even if ctx has ended.
		_ = file.operationLock.Acquire(context.Background())
		h.releaseExclusions()
		file.mu.Lock()
		if start := file.overwriteStart; start != nil && start.handle == h {
			file.endOverwriteStart()
		}
		if isRollbackJournal(h.openedKey) { // SQLite closes a journal just before it deletes it.
			b.useTime = v.now()
		}
		file.mu.Unlock()
		if err = translateError(errors.Join(save(ctx), h.keepMixedSaves(context.WithoutCancel(ctx)))); err != nil {
			err = fmt.Errorf("close %q: %w", h.Path(), err)
		}
		if hasWritten && err == nil {
			err = h.protectSaveAtClose(ctx)
		}
		if hasWritten && file.deleter != nil && file.deleter.IsSameDevice(h.client) { // The delete is meant for this save too.
			err = errors.Join(err, h.recordPendingDelete(ctx))
		}
		h.leaveSession()
		file.updateLogs()
		file.operationLock.Release()
	}
	h.removeRecord()
	if b != nil {
		b.release()
	}
	if pinned != nil {
		v.config.Cache.Release(pinned.Version.Content)
	}
	v.releaseNode(file)
	return err
}

// leaveSession follows the close of h, which may have no session.
func (h *fileHandle) leaveSession() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.session != nil {
		h.node.closingHandles = slices.DeleteFunc(h.node.closingHandles, func(other *fileHandle) bool { return other == h })
		h.session.releaseHandle()
		h.session = nil
	}
}
