package vfs

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A client holds an application's lock file from writing it until it removes it. That does not depend on
// the file's existence, because the application in another office deletes the same file when it closes.

// heldLocks mirrors lockTable, so that a read needs no scan of the local state.
type heldLocks struct {
	mu sync.RWMutex
	// byOwner holds immutable records by the folded name of the lock file.
	byOwner map[lockOwner]map[string]*record.HeldLock
}

type lockOwner struct {
	directoryID uint64
	user        string
}

func makeLockKey(key namespace.Key, client Client) []byte {
	return makeLocalKey(lockTable, key.DirectoryID, client.User, key.Name)
}

func (v *Volume) loadLocks() error {
	v.locks.byOwner = map[lockOwner]map[string]*record.HeldLock{}
	return v.read(func(view *replica.View) error {
		return view.ScanLocal([]byte{lockTable}, func(localKey, value []byte) bool {
			v.locks.applyWrite(localKey, value)
			return true
		})
	})
}

// applyWrite mirrors a write to lockTable. An empty or damaged value removes the lock.
func (l *heldLocks) applyWrite(localKey, value []byte) {
	user, name, _ := strings.Cut(string(localKey[9:len(localKey)-1]), "\x00")
	owner := lockOwner{binary.BigEndian.Uint64(localKey[1:]), user}
	lock := &record.HeldLock{}
	isHeld := len(value) > 0 && record.Decode(value, lock) == nil
	l.mu.Lock()
	defer l.mu.Unlock()
	switch locks := l.byOwner[owner]; {
	case !isHeld:
		if delete(locks, name); len(locks) == 0 {
			delete(l.byOwner, owner)
		}
	case locks == nil:
		l.byOwner[owner] = map[string]*record.HeldLock{name: lock}
	default:
		locks[name] = lock
	}
}

// find returns the oldest lock that client holds on the document at key, or nil.
func (l *heldLocks) find(key namespace.Key, client Client) (oldestName string, oldest *record.HeldLock) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for name, lock := range l.byOwner[lockOwner{key.DirectoryID, client.User}] {
		isOfDocument := lock.Document == key.Name || lock.Document == "" && conflict.IsLockOf(name, key.Name)
		if !isOfDocument || !matchesClient(lock.Client, client) {
			continue
		}
		if oldest == nil || cmp.Or(cmp.Compare(lock.Position, oldest.Position), cmp.Compare(lock.Time, oldest.Time), cmp.Compare(name, oldestName)) < 0 {
			oldestName, oldest = name, lock
		}
	}
	return oldestName, oldest
}

// takeLock records that client writes the file at key, if that is a lock file. Rewriting an existing
// lock file does not renew the record, because applications do that while the document is open.
func (t *transaction) takeLock(client Client, key namespace.Key, isCreated bool) error {
	if !namespace.IsLockFile(key.Name) {
		return nil
	}
	lock, err := getRecord[record.HeldLock](t.View, makeLockKey(key, client))
	if err != nil || !isCreated && lock != nil && matchesClient(lock.Client, client) {
		return err
	}
	taken := &record.HeldLock{Time: t.volume.now().UnixNano(), Client: encodeClient(client), Position: t.Position()}
	taken.EarlySaveIds = t.ListEarlySaveIDs(key.DirectoryID)
	if !isCreated && lock == nil {
		if isLost, err := t.volume.isLockRecordLost(t.View, key, client); err != nil {
			return err
		} else if isLost {
			taken.Position, taken.EarlySaveIds = 0, nil
		}
	}
	t.putRecord(makeLockKey(key, client), taken)
	return nil
}

// bindLock records that client has loaded or saved the document at key under its lock file, if it has one.
func (t *transaction) bindLock(key namespace.Key, client Client) {
	if name, lock := t.volume.locks.find(key, client); lock != nil && lock.Document == "" {
		bound := proto.CloneOf(lock)
		bound.Document = key.Name
		t.putRecord(makeLockKey(namespace.Key{DirectoryID: key.DirectoryID, Name: name}, client), bound)
	}
}

func (t *transaction) releaseLock(client Client, key namespace.Key) error {
	if !namespace.IsLockFile(key.Name) {
		return nil
	}
	lock, err := getRecord[record.HeldLock](t.View, makeLockKey(key, client))
	if lock != nil && matchesClient(lock.Client, client) {
		t.PutLocal(makeLockKey(key, client), nil)
	}
	return err
}

// predatesVersion compares feed positions for a remote version, because clocks of two sites can disagree.
func predatesVersion(lock *record.HeldLock, s *snapshot) bool {
	if s.isLocalSave() {
		return lock.Time < s.localSaveTime
	}
	if isDraft := s.version.GetSite() == "" && s.sequence == 0; isDraft {
		return lock.Time < s.version.GetSaveTime()
	}
	return lock.Position < s.sequence && !slices.Contains(lock.EarlySaveIds, s.version.GetSaveId())
}

// describeLockAtRead returns conflict.LockOlder if the application has opened the document before this read.
func (v *Volume) describeLockAtRead(key namespace.Key, client Client, source *snapshot) conflict.LockState {
	switch _, lock := v.locks.find(key, client); {
	case lock == nil:
		return conflict.LockNone
	case lock.Document != "" || predatesVersion(lock, source):
		return conflict.LockOlder
	}
	return conflict.LockCurrent
}

func (v *Volume) describeLockAtSave(key namespace.Key, client Client, replaced *snapshot, found deviceRecord) conflict.LockState {
	_, lock := v.locks.find(key, client)
	if lock == nil {
		return conflict.LockNone
	}
	if !found.state.HasVersion() {
		if predatesVersion(lock, replaced) {
			return conflict.LockOlder
		}
		return conflict.LockNone
	}
	// Some applications create their lock file only after loading the document.
	delay := time.Duration(lock.Time - found.Record.GetTime())
	followsLoad := delay >= 0 && delay < conflict.MaxLockDelay
	// No read changes the record while the lock is bound.
	// The device may also have saved the version in another office, which the lock here knows nothing of.
	if found.NamesCurrentVersion && (lock.Document != "" || followsLoad) {
		return conflict.LockCurrent
	}
	return conflict.LockNone
}
