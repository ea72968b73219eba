package vfs

import (
	"path"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file holds the evidence that a read came from a previewer or a virus scanner while the user
// still edits an older version: a change notification, and an application's lock file.

// notificationWindow is how long after a notification a read does not count as loading the file.
const notificationWindow = 2 * time.Second

type notificationKey struct {
	guid       [16]byte
	user, path string
}

// notificationTimes keeps two generations of entries, and drops the older once per window.
type notificationTimes struct {
	mu                sync.Mutex
	current, previous map[notificationKey]time.Time
	rotationTime      time.Time
}

// RecordNotification implements FileSystem.
func (v *Volume) RecordNotification(client Client, path string) {
	n, now, key := &v.notifications, v.now(), notificationKey{client.GUID, client.User, namespace.FoldName(path)}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current == nil || now.Sub(n.rotationTime).Abs() > notificationWindow {
		n.current, n.previous, n.rotationTime = map[notificationKey]time.Time{}, n.current, now
	}
	n.current[key] = now
}

// followsNotification reports whether the client was notified about the file shortly before this
// call or an earlier one, so that it also covers a long read.
func (h *fileHandle) followsNotification(view *replica.View) bool {
	n, key := &h.volume.notifications, notificationKey{h.client.GUID, h.client.User, namespace.FoldName(h.getPath(view))}
	n.mu.Lock()
	notificationTime, ok := n.current[key]
	if !ok {
		notificationTime, ok = n.previous[key]
	}
	n.mu.Unlock()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.reads.followsNotification = h.reads.followsNotification || ok && h.volume.now().Sub(notificationTime) <= notificationWindow
	return h.reads.followsNotification
}

func isLockFile(foldedName string) bool {
	return namespace.IsEphemeral(foldedName) && foldedName != "thumbs.db" && foldedName != ".ds_store"
}

// isLockOf reports whether an application names the lock file of document so. Both are folded.
func isLockOf(lock, document string) bool {
	if rest, ok := strings.CutPrefix(lock, "~$"); ok { // Office replaces up to two leading characters.
		replaced, ok := strings.CutSuffix(document, rest)
		return ok && utf8.RuneCountInString(replaced) <= 2
	}
	if lock == ".~lock."+document+"#" {
		return true
	}
	stem := strings.TrimSuffix(lock, path.Ext(lock))
	if end := strings.LastIndex(stem, "~"); path.Ext(lock) == ".idlk" && end > 0 { // "~" start of the name "~" token.
		return strings.HasPrefix(document, stem[1:end])
	}
	return stem == document || stem == strings.TrimSuffix(document, path.Ext(document))
}

func makeLockKey(key namespace.Key, client Client) []byte {
	return makeLocalKey(lockTable, key.DirectoryID, client.User, key.Name)
}

// takeLock records that client writes the file at key, if that is a lock file. Rewriting an existing
// lock file does not renew the record, because applications do that while the document is open.
func (t *transaction) takeLock(client Client, key namespace.Key, isCreated bool) error {
	if !isLockFile(key.Name) {
		return nil
	}
	lock, err := getRecord[record.HeldLock](t.View, makeLockKey(key, client))
	if err != nil || !isCreated && lock != nil && matchesClient(lock.Client, client) {
		return err
	}
	taken := &record.HeldLock{Time: t.volume.now().UnixNano(), Client: encodeClient(client), Position: t.Position()}
	if !isCreated && lock == nil {
		if isLost, err := t.volume.isLockRecordLost(t.View, key, client); err != nil {
			return err
		} else if isLost {
			taken.Position = 0
		}
	}
	t.putRecord(makeLockKey(key, client), taken)
	return nil
}

func (t *transaction) releaseLock(client Client, key namespace.Key) error {
	if !isLockFile(key.Name) {
		return nil
	}
	lock, err := getRecord[record.HeldLock](t.View, makeLockKey(key, client))
	if lock != nil && matchesClient(lock.Client, client) {
		t.PutLocal(makeLockKey(key, client), nil)
	}
	return err
}

// findLock returns the oldest lock that client holds on the document at key, or nil.
func (t *transaction) findLock(key namespace.Key, client Client) (oldest *record.HeldLock, err error) {
	prefix := makeLocalKey(lockTable, key.DirectoryID, client.User)
	err = scanRecords(t.View, prefix, func(lockKey []byte, lock *record.HeldLock) {
		name := string(lockKey[len(prefix) : len(lockKey)-1])
		if matchesClient(lock.Client, client) && isLockOf(name, key.Name) && (oldest == nil || lock.Position < oldest.Position) {
			oldest = lock
		}
	})
	return oldest, err
}
