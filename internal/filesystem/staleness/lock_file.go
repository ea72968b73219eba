package staleness

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A client holds an application's lock file from writing it until it removes it. That does not depend on
// the file's existence, because the application in another office deletes the same file when it closes.

// TakeLock records that client writes the file at key, if that is a lock file. Rewriting an existing
// lock file does not renew the record, because applications do that while the document is open.
func (t *Transaction) TakeLock(client localstate.Client, key namespace.Key, isCreated bool) error {
	if !namespace.IsLockFile(key.Name) {
		return nil
	}
	lock, err := localstate.Get[record.HeldLock](t.View, localstate.MakeLockKey(key, client))
	if err != nil || !isCreated && lock != nil && localstate.MatchesClient(lock.Client, client) {
		return err
	}
	taken := &record.HeldLock{Time: t.Tracker.now().UnixNano(), Client: localstate.EncodeClient(client), Position: t.Position()}
	taken.EarlySaveIds = t.ListEarlySaveIDs(key.DirectoryID)
	if !isCreated && lock == nil {
		if isLost, err := t.Tracker.isLockRecordLost(t.View, key, client); err != nil {
			return err
		} else if isLost {
			taken.Position, taken.EarlySaveIds = 0, nil
		}
	}
	t.PutRecord(localstate.MakeLockKey(key, client), taken)
	return nil
}

// bindLock records that client has loaded or saved the document at key under its lock file, if it has one.
func (t *Transaction) bindLock(key namespace.Key, client localstate.Client) {
	if name, lock := t.Tracker.config.State.Locks.Find(key, client); lock != nil && lock.Document == "" {
		bound := proto.CloneOf(lock)
		bound.Document = key.Name
		t.PutRecord(localstate.MakeLockKey(namespace.Key{DirectoryID: key.DirectoryID, Name: name}, client), bound)
	}
}

func (t *Transaction) ReleaseLock(client localstate.Client, key namespace.Key) error {
	if !namespace.IsLockFile(key.Name) {
		return nil
	}
	lock, err := localstate.Get[record.HeldLock](t.View, localstate.MakeLockKey(key, client))
	if lock != nil && localstate.MatchesClient(lock.Client, client) {
		t.PutLocal(localstate.MakeLockKey(key, client), nil)
	}
	return err
}

// predatesVersion compares feed positions for a remote version, because clocks of two sites can disagree.
func predatesVersion(lock *record.HeldLock, s *localstate.Snapshot) bool {
	if s.IsLocalSave() {
		return lock.Time < s.LocalSaveTime
	}
	if isDraft := s.Version.GetSite() == "" && s.Sequence == 0; isDraft {
		return lock.Time < s.Version.GetSaveTime()
	}
	return lock.Position < s.Sequence && !slices.Contains(lock.EarlySaveIds, s.Version.GetSaveId())
}

// describeLockAtRead returns conflict.LockOlder if the application has opened the document before this read.
func (tracker *Tracker) describeLockAtRead(key namespace.Key, client localstate.Client, source *localstate.Snapshot) conflict.LockState {
	switch _, lock := tracker.config.State.Locks.Find(key, client); {
	case lock == nil:
		return conflict.LockNone
	case lock.Document != "" || predatesVersion(lock, source):
		return conflict.LockOlder
	}
	return conflict.LockCurrent
}

func (tracker *Tracker) describeLockAtSave(key namespace.Key, client localstate.Client, replaced *localstate.Snapshot, found DeviceRecord) conflict.LockState {
	_, lock := tracker.config.State.Locks.Find(key, client)
	if lock == nil {
		return conflict.LockNone
	}
	if !found.State.HasVersion() {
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
