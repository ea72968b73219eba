package localstate

import (
	"cmp"
	"encoding/binary"
	"strings"
	"sync"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// LockIndex mirrors LockTable, so that a read needs no scan of the local state.
type LockIndex struct {
	mu sync.RWMutex
	// byOwner holds immutable records by the folded name of the lock file.
	byOwner map[lockOwner]map[string]*record.HeldLock
}

type lockOwner struct {
	directoryID uint64
	user        string
}

func MakeLockKey(key namespace.Key, client Client) []byte {
	return MakeKey(LockTable, key.DirectoryID, client.User, key.Name)
}

// applyWrite mirrors a write to LockTable. An empty or damaged value removes the lock.
func (l *LockIndex) applyWrite(localKey, value []byte) {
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

// Find returns the oldest lock that client holds on the document at key, or nil.
func (l *LockIndex) Find(key namespace.Key, client Client) (oldestName string, oldest *record.HeldLock) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for name, lock := range l.byOwner[lockOwner{key.DirectoryID, client.User}] {
		isOfDocument := lock.Document == key.Name || lock.Document == "" && conflict.IsLockOf(name, key.Name)
		if !isOfDocument || !MatchesClient(lock.Client, client) {
			continue
		}
		if oldest == nil || cmp.Or(cmp.Compare(lock.Position, oldest.Position), cmp.Compare(lock.Time, oldest.Time), cmp.Compare(name, oldestName)) < 0 {
			oldestName, oldest = name, lock
		}
	}
	return oldestName, oldest
}

// ListKeys returns the name of the lock file of each record.
func (l *LockIndex) ListKeys() map[*record.HeldLock]namespace.Key {
	l.mu.RLock()
	defer l.mu.RUnlock()
	keys := map[*record.HeldLock]namespace.Key{}
	for owner, locks := range l.byOwner {
		for name, lock := range locks {
			keys[lock] = namespace.Key{DirectoryID: owner.directoryID, Name: name}
		}
	}
	return keys
}

// Load fills the index from LockTable.
func (l *LockIndex) Load(view *replica.View) error {
	l.byOwner = map[lockOwner]map[string]*record.HeldLock{}
	return view.ScanLocal([]byte{LockTable}, func(localKey, value []byte) bool {
		l.applyWrite(localKey, value)
		return true
	})
}
