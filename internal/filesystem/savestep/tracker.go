package savestep

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

const (
	// maxTemporaryFileCount bounds the saves that one client is known to have in progress in one directory.
	maxTemporaryFileCount = 16
	// minPruneCount is the size of a table below which expired entries stay.
	minPruneCount = 1024
)

// Tracker knows the saves that are in progress at one site. It is safe for concurrent use, and its zero value is ready.
// It holds only hints, so a transaction that is repeated or fails need not undo its calls.
type Tracker struct {
	mu sync.Mutex
	// files holds the temporary files that have not left their names, oldest first. Invariant: no list is empty.
	files map[Scope][]TemporaryFile
	// useTimes holds when each directory last got a temporary name, from any client.
	useTimes map[uint64]time.Time
	// pruneCount is the size of both tables together at which their expired entries are removed next.
	pruneCount int
}

// Scope identifies the changes of one client, a record.FileChange.ClientId, in one directory.
type Scope struct{ ClientID, DirectoryID uint64 }

// TemporaryFile is a temporary file that a client has written.
type TemporaryFile struct {
	Key       namespace.Key
	name      string
	writeTime time.Time
}

// Label sets the save step and the temporary names of file, which is being accepted at now. isRenameTarget says that it gets
// its content by a rename.
func (t *Tracker) Label(file *record.FileChange, isRenameTarget bool, now time.Time) {
	version, scope := file.Version, Scope{file.ClientId, file.DirectoryId}
	file.SaveStep = classify(version)
	writesTemporary := file.SaveStep == record.FileChange_SAVE_STEP_WRITE_TEMPORARY && !isRenameTarget
	if file.ClientId == 0 || !writesTemporary && !version.IsTombstone {
		return
	}
	key := namespace.NewKey(file.DirectoryId, version.Name)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !namespace.IsTemporary(version.Name) {
		for _, temporary := range t.files[scope] {
			if now.Sub(temporary.writeTime) < SlowStepTimeout && !namespace.IsEphemeral(version.Name) {
				file.TemporaryNames = append(file.TemporaryNames, temporary.name)
			}
		}
		return
	}
	t.prepareTables(now)
	files := slices.DeleteFunc(t.files[scope], func(temporary TemporaryFile) bool { return temporary.Key == key })
	if writesTemporary {
		files = append(files[max(0, len(files)+1-maxTemporaryFileCount):], TemporaryFile{Key: key, name: version.Name, writeTime: now})
	}
	if t.files[scope] = files; len(files) == 0 {
		delete(t.files, scope)
	}
}

// prepareTables precedes an insertion. It needs mu.
func (t *Tracker) prepareTables(now time.Time) {
	if t.files == nil {
		t.files, t.useTimes = map[Scope][]TemporaryFile{}, map[uint64]time.Time{}
	}
	if len(t.files)+len(t.useTimes) < max(t.pruneCount, minPruneCount) {
		return
	}
	maps.DeleteFunc(t.files, func(_ Scope, files []TemporaryFile) bool {
		return now.Sub(files[len(files)-1].writeTime) >= AbandonTimeout
	})
	maps.DeleteFunc(t.useTimes, func(_ uint64, useTime time.Time) bool { return now.Sub(useTime) > 2*SlowStepTimeout })
	t.pruneCount = 2 * (len(t.files) + len(t.useTimes))
}

// FindTemporaryFile returns the temporary file of the latest save that is in progress in scope.
func (t *Tracker) FindTemporaryFile(scope Scope, now time.Time) (key namespace.Key, exists bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if files := t.files[scope]; len(files) > 0 && now.Sub(files[len(files)-1].writeTime) < AbandonTimeout {
		return files[len(files)-1].Key, true
	}
	return key, false
}

// RecordPending must see each pending change, also those that a start replays.
func (t *Tracker) RecordPending(change *record.Change) {
	file, operation := change.GetFile(), change.GetDirectoryOperation()
	if usesTemporaryName := file != nil && IsTemporaryWrite(change) || namespace.IsTemporary(operation.GetName()); !usesTemporaryName {
		return
	}
	acceptTime := time.Unix(0, change.AcceptTime)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.prepareTables(acceptTime)
	// A new form of an old change must not replace a later time.
	if id := max(file.GetDirectoryId(), operation.GetParentId()); acceptTime.After(t.useTimes[id]) {
		t.useTimes[id] = acceptTime
	}
}

// IsNearTemporaryName reports whether the directory of tombstone last got a temporary file or directory within
// SlowStepTimeout of it. A slow application is then probably about to put a replacement in place.
func (t *Tracker) IsNearTemporaryName(tombstone *record.Change) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Unix(0, tombstone.AcceptTime).Sub(t.useTimes[tombstone.GetFile().DirectoryId]).Abs() < SlowStepTimeout
}
