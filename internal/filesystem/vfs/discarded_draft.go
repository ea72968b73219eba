package vfs

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A new file that is deleted as a draft leaves no tombstone. The other member of a pair may have the draft without its
// delete, and publish it. So a member records the delete until its peer has it, and repeats it on a version with that data.

// discardedDraftTable has the directory ID, the folded name and the draft's ID as its key. Its value is a Draft
// with only the save IDs, the user and the time of the delete.
const discardedDraftTable = 'K'

const (
	discardedDraftCheckDelay = time.Second
	// splitTimeMargin exceeds the time from Config.GetSplitTime to the last write that the peer can have received.
	splitTimeMargin = time.Minute
)

type discardedDraftTracker struct {
	// keys holds each namespace.Key that is in checks.
	keys sync.Map
	// deletedKeys holds each namespace.Key whose published draft this process has deleted, until that is stored.
	deletedKeys sync.Map
	checks      *platform.TimerQueue[namespace.Key]
}

func (d *discardedDraftTracker) addKey(key namespace.Key) {
	if _, isQueued := d.keys.Swap(key, true); !isQueued {
		d.checks.Add(key)
	}
}

func parseDiscardedDraftKey(localKey []byte) namespace.Key {
	name, _, _ := strings.Cut(string(localKey[localstate.KeyPrefixBytes:]), "\x00")
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: name}
}

// recordDiscardedDrafts precedes the removal of the drafts of file, which has no version.
func (t *transaction) recordDiscardedDrafts(file *node, client Client) {
	v := t.volume
	if v.config.GetSplitTime == nil {
		return
	}
	for _, b := range file.listDirtyBranches() {
		file.mu.Lock()
		draft, firstFlushTime := b.flushed, b.firstFlushTime
		file.mu.Unlock()
		if splitTime := v.config.GetSplitTime(); draft == nil || splitTime != 0 && firstFlushTime.Sub(time.Unix(0, splitTime)) > splitTimeMargin {
			continue
		}
		key := namespace.NewKey(t.ResolveDirectoryID(draft.DirectoryId), draft.Version.Name)
		discarded := &record.Draft{
			Version: &record.Version{SaveId: draft.Version.SaveId, User: client.User, SaveTime: v.now().UnixNano()}, EarlierSeriesIds: draft.EarlierSeriesIds,
		}
		t.PutRecord(localstate.MakeKey(discardedDraftTable, key.DirectoryID, key.Name, strconv.FormatUint(draft.Id, 16)), discarded)
		t.onCommit(func() { v.discardedDrafts.addKey(key) })
	}
}

// mergeDiscardedDraft adds a record of the peer.
func (t *transaction) mergeDiscardedDraft(localKey, value []byte) {
	t.PutLocal(localKey, value)
	t.onCommit(func() { t.volume.discardedDrafts.addKey(parseDiscardedDraftKey(localKey)) })
}

func listDiscardedDraftKeys(view *replica.View) (keys []namespace.Key, err error) {
	err = view.ScanLocal([]byte{discardedDraftTable}, func(localKey, _ []byte) bool {
		keys = append(keys, parseDiscardedDraftKey(localKey))
		return true
	})
	return slices.Compact(keys), err
}

func (v *Volume) loadDiscardedDrafts() error {
	return v.read(func(view *replica.View) error {
		keys, err := listDiscardedDraftKeys(view)
		for _, key := range keys {
			v.discardedDrafts.addKey(key)
		}
		return err
	})
}

// discardedDraftSet is the result of findDiscardedDrafts.
type discardedDraftSet struct {
	localKeys [][]byte
	// lastTime is that of the last delete.
	lastTime int64
	// published is the version of the name if it is a state of one of them, which deleter has deleted.
	published *record.Version
	deleter   string
}

func findDiscardedDrafts(view *replica.View, key namespace.Key) (found discardedDraftSet, err error) {
	shown, lookupErr := view.Lookup(key)
	err = localstate.Scan(view, localstate.MakeKey(discardedDraftTable, key.DirectoryID, key.Name), func(localKey []byte, draft *record.Draft) {
		found.localKeys, found.lastTime = append(found.localKeys, slices.Clone(localKey)), max(found.lastTime, draft.Version.GetSaveTime())
		lastSaveIDs := append(slices.Clone(draft.EarlierSeriesIds), draft.Version.GetSaveId())
		// A later save, as of a named stream, keeps the data ID but has a save ID outside of the series.
		isUnchanged := namespace.HasDraftData(&record.Version{SaveId: shown.Version.GetSaveId()}, lastSaveIDs)
		if isUnchanged && namespace.HasDraftData(shown.Version, lastSaveIDs) {
			found.published, found.deleter = shown.Version, draft.Version.GetUser()
		}
	})
	return found, errors.Join(lookupErr, err)
}

// mayPeerLackRecords reports whether the other member of a pair may have served without the last synced records.
func (v *Volume) mayPeerLackRecords() bool {
	return v.config.GetSplitTime == nil || v.config.GetSplitTime() != 0
}

// AwaitsJournalDelete reports whether key is a database whose commit must not be stored yet, because the peer may have
// published the rollback journal of that transaction. isIndexCurrent reports whether view has all that the peer has stored.
func (v *Volume) AwaitsJournalDelete(view *replica.View, key namespace.Key, isIndexCurrent func() bool) bool {
	if _, isDeleted := v.discardedDrafts.deletedKeys.Load(getJournalKey(key)); isDeleted {
		if queue := view.GetQueue(getJournalKey(key)); len(queue) > 0 && queue[0].GetFile().Version.IsTombstone {
			return true
		}
		v.discardedDrafts.deletedKeys.Delete(getJournalKey(key))
	}
	if _, isTracked := v.discardedDrafts.keys.Load(getJournalKey(key)); !isTracked || !v.mayPeerLackRecords() {
		return false
	}
	found, err := findDiscardedDrafts(view, getJournalKey(key))
	return err == nil && len(found.localKeys) > 0 && (found.published != nil || !isIndexCurrent())
}

// checkDiscardedDrafts deletes the version at key if it has the data of a discarded draft, and removes the records that the peer has.
func (v *Volume) checkDiscardedDrafts(ctx context.Context, key namespace.Key) (isDone bool) {
	var synced discardedDraftSet
	err := v.read(func(view *replica.View) (err error) {
		synced, err = findDiscardedDrafts(view, key)
		return err
	})
	isObsolete := v.localState.IsExpired(synced.lastTime) || !v.mayPeerLackRecords() && v.config.Replica.SyncInBackground(ctx) == nil && !v.mayPeerLackRecords()
	if err != nil || synced.published == nil && !isObsolete {
		return false
	}
	err = v.update(func(t *transaction) error {
		t.AllowOverflow() // The version holds up uploads that would free space.
		found, err := findDiscardedDrafts(t.View, key)
		if err != nil || found.published != nil && (v.findFile(key).isOpenForWriting() || v.hasUnrecoveredDrafts.Load()) {
			return err
		}
		for _, localKey := range synced.localKeys {
			t.PutLocal(localKey, nil)
		}
		if isDone = len(found.localKeys) == len(synced.localKeys); isDone {
			t.onCommit(func() { v.discardedDrafts.keys.Delete(key) })
		}
		if found.published == nil {
			return nil
		}
		if isRollbackJournal(key) {
			t.onCommit(func() { v.discardedDrafts.deletedKeys.Store(key, true) })
		}
		return t.deletePublishedDraft(key, found.published, found.deleter, "deleted a file that the peer has published, because its writer had deleted it here")
	})
	return isDone && err == nil
}

// DeletePublishedDrafts deletes the versions that the peer has made of drafts which were deleted here.
func (v *Volume) DeletePublishedDrafts(ctx context.Context) {
	var keys []namespace.Key
	_ = v.read(func(view *replica.View) (err error) { // Their timers retry.
		keys, err = listDiscardedDraftKeys(view)
		return err
	})
	for _, key := range keys {
		v.checkDiscardedDrafts(ctx, key)
	}
}
