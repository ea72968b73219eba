package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// This file reads the open files of the previous process. It reopens the handles that can go on, and makes cut-off saves
// of the other sessions' writes.

// recoveredFile is an open file of the previous process.
type recoveredFile struct {
	*record.OpenFile
	// journalID is 0 if only the ID of the file is known.
	journalID journal.ID
	handles   []*recoveredHandle
	logs      []*recoveredLog
	state     recoveredState
	// resumable has the handles that can go on. decoded is empty unless one of them has a session.
	resumable []*recoveredHandle
	decoded   *fileState
	// retained has the contents that the records name.
	retained []*record.Content
}

type recoveredHandle struct {
	*record.OpenHandle
	journalID journal.ID
	// handle is nil unless it has been reopened.
	handle ReclaimableHandle
}

// recoveredLog has the content of a session with unflushed changes, or another buffer of a state.
type recoveredLog struct {
	*record.SessionDescription
	copy cache.RecoveredCopy
	// isResumed says that the content needs no cut-off save.
	isResumed bool
}

// recoveryState holds the files from New until recoverOpenFiles, and the handles until TakeRecoveredHandles.
type recoveryState struct {
	files   map[uint64]*recoveredFile
	mu      sync.Mutex
	handles []*recoveredHandle
	// orphanedSaveIDs holds the save ID of each draft whose writer is lost, but whose branch other handles continue.
	orphanedSaveIDs  sync.Map
	cutOffOverwrites cutOffOverwriteIndex
}

// replayLatest visits the last record of kind with each ID, in the order of the first ones, and retires the others.
func replayLatest[T any, P interface {
	localstate.MessagePointer[T]
	GetId() uint64
}](log *journal.Journal, kind journal.Kind, visit func(journal.ID, P)) error {
	var journalIDs []journal.ID
	var messages []P
	indexes := map[uint64]int{}
	err := log.Replay(kind, func(journalID journal.ID, data []byte) error {
		message := P(new(T))
		if err := record.Decode(data, message); err != nil {
			return fmt.Errorf("decode journal record %d: %w", journalID, err)
		}
		if index, exists := indexes[message.GetId()]; exists {
			log.Retire(journalIDs[index])
			journalIDs[index], messages[index] = journalID, message
			return nil
		}
		indexes[message.GetId()], journalIDs, messages = len(messages), append(journalIDs, journalID), append(messages, message)
		return nil
	})
	for index, message := range messages {
		visit(journalIDs[index], message)
	}
	return err
}

// loadOpenFiles reads the records and the logs, and retains the contents that they name.
func (v *Volume) loadOpenFiles() error {
	state, log := &v.recovery, v.config.Recovery.Journal
	state.files = map[uint64]*recoveredFile{}
	getFile := func(id uint64, retained ...*record.Version) *recoveredFile {
		file := cmp.Or(state.files[id], &recoveredFile{OpenFile: &record.OpenFile{Id: id}})
		for _, version := range retained {
			v.config.Cache.Retain(version.GetContent())
			file.retained = append(file.retained, version.GetContent())
		}
		state.files[id] = file
		return file
	}
	err := replayLatest(log, journal.KindOpenFile, func(journalID journal.ID, message *record.OpenFile) {
		if message.State != nil {
			recorded := &getFile(message.State.FileId).state
			recorded.journalIDs, recorded.messages = append(recorded.journalIDs, journalID), append(recorded.messages, message.State)
			return
		}
		file := getFile(message.Id)
		file.OpenFile, file.journalID = message, journalID
		for _, held := range message.HeldVersions {
			if held.Cause != record.HeldVersion_CAUSE_OTHER_CLOSE {
				getFile(message.Id, held.Version)
			}
		}
	})
	err = errors.Join(err, replayLatest(log, journal.KindHandle, func(journalID journal.ID, message *record.OpenHandle) {
		h := &recoveredHandle{OpenHandle: message, journalID: journalID}
		if state.handles = append(state.handles, h); message.DirectoryId == nil {
			file := getFile(message.FileId, message.Pinned)
			file.handles = append(file.handles, h)
		}
	}))
	for _, recovered := range v.config.Cache.TakeRecoveredCopies() {
		next := &recoveredLog{SessionDescription: &record.SessionDescription{}, copy: recovered}
		err = errors.Join(err, record.Decode(recovered.Description, next.SessionDescription))
		if next.HasLogTimes {
			next.Metadata.WriteTime, next.Metadata.ChangeTime = toFileTime(recovered.Time), toFileTime(recovered.Time)
		}
		file := getFile(cmp.Or(next.FileId, next.StateFileId), next.Base)
		next.isResumed = next.FileId == 0
		if previous := file.findLog(next.Id); previous != nil { // A process has ended while it resumed the session.
			previous.copy.Close()
			*previous = *next
		} else {
			file.logs = append(file.logs, next)
		}
	}
	for _, file := range state.files {
		for _, content := range file.selectState() {
			v.config.Cache.Retain(content)
			file.retained = append(file.retained, content)
		}
	}
	return err
}

// findLog may return nil.
func (f *recoveredFile) findLog(sessionID uint64) *recoveredLog {
	if index := slices.IndexFunc(f.logs, func(log *recoveredLog) bool { return log.Id == sessionID }); index >= 0 {
		return f.logs[index]
	}
	return nil
}

// recoverOpenFiles follows the recovery of the drafts, and precedes every client.
func (v *Volume) recoverOpenFiles() {
	for _, id := range slices.Sorted(maps.Keys(v.recovery.files)) {
		file := v.recovery.files[id]
		isReopened := v.reopenFile(file)
		if v.abandonLogs(file, isReopened) != nil {
			v.background.Go(func() error { return v.retryAbandonment(file, isReopened) })
		}
	}
	v.recovery.files = nil
	for _, h := range v.recovery.handles {
		if h.DirectoryId != nil && h.Epoch == v.config.Recovery.Continuity.GetEpoch() {
			v.reopenDirectory(h)
		}
	}
}

func (v *Volume) reopenDirectory(recovered *recoveredHandle) {
	_ = v.read(func(view *replica.View) error { // After an error the handle is lost.
		directory, err := view.GetDirectory(view.ResolveDirectoryID(recovered.GetDirectoryId()))
		if directory != nil {
			h := v.newDirectoryHandle(localstate.DecodeClient(recovered.Client), directory, "")
			h.recoveryID, h.record = recovered.Id, recovered.getRecord()
			recovered.handle, h.node.isReopened = h, true
		}
		return err
	})
}

func (h *recoveredHandle) getRecord() handleRecord {
	return handleRecord{
		epoch: h.Epoch, serverRecord: append([]byte{}, h.ServerRecord...), journalID: h.journalID, isOutdated: true,
		deniesReaders: h.DeniesReaders, remoteChanges: decodeRemoteChanges(h.OpenHandle),
	}
}

// abandonLogs makes cut-off saves of the logs that are not resumed, and then releases file. After an error it can be repeated.
func (v *Volume) abandonLogs(file *recoveredFile, isReopened bool) error {
	// Without its log, a later process would reopen the handle as one that has written nothing.
	for _, h := range file.handles {
		if h.handle == nil && !h.IsLost && h.Epoch == v.config.Recovery.Continuity.GetEpoch() {
			v.markHandleLost(h)
		}
	}
	v.config.Recovery.Journal.Retire(file.state.journalIDs...)
	for ; len(file.logs) > 0; file.logs = file.logs[1:] {
		if log := file.logs[0]; !log.isResumed {
			if err := v.keepAbandonedWrites(file, log); err != nil {
				v.config.Logger.Error("cannot keep the unflushed writes to a file yet", "name", file.Name, "error", err)
				return err
			}
		}
		file.logs[0].copy.Close()
	}
	if err := v.abandonHeldVersions(file); err != nil {
		v.config.Logger.Error("cannot keep a replaced version of a file yet", "name", file.Name, "error", err)
		return err
	}
	if !isReopened {
		v.retireRecord(&file.journalID)
	}
	for _, content := range file.retained {
		v.config.Cache.Release(content)
	}
	v.config.Cache.RequestJournalSync()
	return nil
}

func (v *Volume) markHandleLost(h *recoveredHandle) {
	v.recovery.mu.Lock()
	defer v.recovery.mu.Unlock()
	h.IsLost = true
	if v.replaceRecords([]journal.Record{{Kind: journal.KindHandle, Data: record.Encode(h.OpenHandle)}}, []*journal.ID{&h.journalID}) != nil {
		v.retireRecord(&h.journalID)
	}
}

func (v *Volume) retryAbandonment(file *recoveredFile, isReopened bool) error {
	for backoff := (platform.Backoff{Minimum: time.Second, Maximum: time.Minute}); backoff.Sleep(v.lifetime, v.config.Runtime) == nil; {
		if v.abandonLogs(file, isReopened) == nil {
			break
		}
	}
	return nil
}

// keepAbandonedWrites makes a cut-off save of log. Its ID depends only on the log, so that a repetition makes no second one.
func (v *Volume) keepAbandonedWrites(file *recoveredFile, log *recoveredLog) error {
	ctx, size, client := context.Background(), log.copy.Size(), localstate.DecodeClient(log.Client)
	// The record of a file ends only after its logs have, unless it is damaged.
	wasSaved := file.journalID == 0 && len(v.config.Recovery.Journal.Damaged()) == 0
	if size == 0 || file.IsDetached || wasSaved {
		return nil
	}
	content, err := log.copy.Seal(ctx)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(content)
	base := log.Base
	if !v.config.Cache.IsAvailable(base.GetContent()) {
		base = emptyVersion
	}
	version, err := v.sealLayout(ctx, newLayout(base).setStream(streamSource{&record.Stream{Name: log.Stream, Size: size}, content, 0}), nil)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(version.Content)
	id := record.HashHold(fmt.Sprint(log.Id, size), fmt.Sprint(log.Metadata.ChangeTime))>>1 | 1<<32
	version.Name, version.Metadata = cmp.Or(file.Name, fmt.Sprintf("unnamed-%016x", file.Id)), proto.CloneOf(log.Metadata)
	version.SaveId, version.SaveTime = id, v.now().UnixNano()
	version.User, version.Author = client.User, namespace.NewAuthor(client.User, client.GUID, v.config.Replica.Site())
	return v.update(func(t *transaction) error {
		existing, err := t.GetLocal(localstate.MakeKey(localstate.CutOffTable, id))
		if existing == nil && err == nil {
			draft := &record.Draft{Id: id, DirectoryId: t.ResolveDirectoryID(cmp.Or(file.DirectoryId, namespace.RootID)), Version: version, Client: log.Client}
			draft.Base, draft.WasTruncated = log.Base, log.HasEmptied && log.Stream == ""
			t.keepUnflushedWrites(draft, "the gateway stopped with")
		}
		return err
	})
}

// TakeRecoveredHandles implements HandleRecoverer.
func (v *Volume) TakeRecoveredHandles() (handles []RecoveredHandle, isComplete bool) {
	state := &v.recovery
	state.mu.Lock()
	taken := state.handles
	state.handles = nil
	state.mu.Unlock()
	for _, recovered := range taken {
		next := RecoveredHandle{ServerRecord: recovered.ServerRecord, Client: localstate.DecodeClient(recovered.Client), Handle: recovered.handle}
		if h, isDirectory := recovered.handle.(*directoryHandle); isDirectory {
			next.RestoreLock = h.LockRange
		} else if h, isFile := recovered.handle.(*fileHandle); isFile {
			next.HasChanged, next.RestoreLock = h.readsOutdatedData(), h.restoreLock
			h.node.mu.Lock()
			next.RemoteChanges = h.record.remoteChanges
			h.node.mu.Unlock()
		} else if recovered.handle == nil {
			next.Err, next.DiscardRecord = ErrHandleLost, func() {
				state.mu.Lock()
				defer state.mu.Unlock()
				v.retireRecord(&recovered.journalID)
				v.config.Cache.RequestJournalSync()
			}
		}
		handles = append(handles, next)
	}
	return handles, v.config.Recovery.Continuity.IsContinuous()
}

// readsOutdatedData reports whether the file's name or a draft has other bytes for the handle's stream than the handle builds on.
func (h *fileHandle) readsOutdatedData() (isOutdated bool) {
	err := h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		own := h.getSnapshot()
		switch {
		case h.branch != nil && h.branch.isNew:
		case !namespace.IsLive(shown.Version):
			isOutdated = own != nil || h.node.getDirtyBranch() == nil
		case own != nil:
			isOutdated = !h.volume.haveSameStreamData(own.Version, shown.Version, h.stream)
			if current := h.volume.findCurrentBranch(h.node, h.stream, shown.Version, false); current != nil && current != h.branch && current.flushed != nil {
				isOutdated = isOutdated || !h.volume.haveSameStreamData(own.Version, current.flushed.Version, h.stream)
			}
		}
		return err
	})
	return isOutdated || err != nil
}

// haveSameStreamData is HaveSameData for the stream name, which is empty for the data.
func (v *Volume) haveSameStreamData(a, b *record.Version, name string) bool {
	if name == "" {
		return v.haveSameData(a, b)
	}
	return haveSameStream(a.GetStreams(), b.GetStreams(), name)
}

// resumePendingDelete leaves pending to the file server, and reports whether a reopened handle keeps its subject open.
func (v *Volume) resumePendingDelete(pending *record.Draft) (isOpen bool) {
	_ = v.read(func(view *replica.View) error {
		directoryID, version := view.ResolveDirectoryID(pending.DirectoryId), pending.Version
		subject := v.findDirectory(directoryID)
		if version.Name != "" {
			subject = v.findFile(namespace.NewKey(directoryID, version.Name))
		}
		if isOpen = subject != nil && subject.isReopened; !isOpen {
			return nil
		}
		if subject.pendingRemovalIDs == nil {
			subject.pendingRemovalIDs = map[string]uint64{}
		}
		switch {
		case len(version.Streams) > 0:
			subject.pendingRemovalIDs[namespace.FoldName(version.Streams[0].Name)] = pending.Id
		case version.Name == "":
			subject.pendingRemovalIDs[""] = pending.Id
		default:
			subject.pendingDeleteID, subject.deleter = pending.Id, new(localstate.DecodeClient(pending.Client))
			subject.hasRefusedRecreate.Store(pending.IsRecreateRefused)
			shown, _ := subject.lookup(view) // The delete meets the same error.
			if hasWrittenUserStream(pending.Base, shown.Version) {
				subject.hasRemoteStreamWrite.Store(true)
			}
		}
		return nil
	})
	return isOpen
}
