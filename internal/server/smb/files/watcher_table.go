package files

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/names"
)

// Bits of a completion filter.
const (
	filterFileName      = 0x001
	filterDirectoryName = 0x002
	filterAttributes    = 0x004
	filterSize          = 0x008
	filterLastWrite     = 0x010
	filterLastAccess    = 0x020
	filterCreation      = 0x040
	filterEA            = 0x080
	filterSecurity      = 0x100
	filterStreamName    = 0x200
	filterStreamSize    = 0x400
	filterStreamWrite   = 0x800
)

// Actions of FILE_NOTIFY_INFORMATION.
const (
	actionAdded = iota + 1
	actionRemoved
	actionModified
	actionRenamedFrom
	actionRenamedTo
	actionAddedStream
	actionRemovedStream
	actionModifiedStream
)

// change is one entry of a change notification.
type change struct {
	action, filter uint32
	path           string
}

func (c change) getMemoryBytes() int { return changeBytes + len(c.path) }

// isInterestedIn reports whether w asked for entry, whose path is relative to the watched directory.
func (w *watcher) isInterestedIn(entry change) bool {
	return w.filter&entry.filter != 0 && (w.isRecursive || !strings.Contains(entry.path, "/"))
}

func getNameFilter(isDirectory bool) uint32 {
	if isDirectory {
		return filterDirectoryName
	}
	return filterFileName
}

// watcherTable finds the watchers of a change by the folded paths of its ancestors.
type watcherTable struct {
	runtime      platform.Runtime
	count        atomic.Int64
	mu           sync.RWMutex
	byDirectory  map[string]*watcherGroup
	startTask    func(func())
	batchLimiter *rate.Limiter
}

func (t *watcherTable) add(w *watcher) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byDirectory == nil {
		t.byDirectory = map[string]*watcherGroup{}
		t.batchLimiter = rate.NewLimiter(batchesPerSecond, maxImmediateWatcherCount)
	}
	t.insertLocked(w)
}

func (t *watcherTable) insertLocked(w *watcher) {
	w.key = names.Fold(w.open.handle.Path())
	w.storedKey = w.key
	if handle, ok := w.open.handle.(vfs.StoredPathHandle); ok {
		w.storedKey = names.Fold(handle.GetStoredPath())
	}
	for _, key := range w.listKeys() {
		group := cmp.Or(t.byDirectory[key], &watcherGroup{})
		group.watchers = append(group.watchers, w)
		t.byDirectory[key] = group
		t.count.Add(1)
	}
}

func (w *watcher) listKeys() []string { return slices.Compact([]string{w.key, w.storedKey}) }

func (t *watcherTable) remove(w *watcher) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeLocked(w)
}

func (t *watcherTable) removeLocked(w *watcher) {
	for _, key := range w.listKeys() {
		t.removeKeyLocked(w, key)
	}
}

func (t *watcherTable) removeKeyLocked(w *watcher, key string) {
	group := t.byDirectory[key]
	if group == nil {
		return
	}
	switch index := slices.Index(group.watchers, w); {
	case index < 0:
		return
	case len(group.watchers) == 1:
		delete(t.byDirectory, key)
	default:
		group.watchers = slices.Delete(group.watchers, index, index+1)
	}
	t.count.Add(-1)
}

// listLocked returns the watchers of directory and of the directories beneath it.
func (t *watcherTable) listLocked(directory string) []*watcher {
	var found []*watcher
	prefix := names.Fold(directory)
	for key, group := range t.byDirectory {
		if rest, ok := strings.CutPrefix(key, prefix); ok && (prefix == "" || rest == "" || rest[0] == '/') {
			found = append(found, group.watchers...)
		}
	}
	slices.SortStableFunc(found, func(a, b *watcher) int { return cmp.Compare(a.key, b.key) })
	return found
}

// updatePaths makes the watchers at and beneath oldPath follow their directories, and returns them.
func (t *watcherTable) updatePaths(oldPath string) []*watcher {
	t.mu.Lock()
	defer t.mu.Unlock()
	watchers := t.listLocked(oldPath)
	for _, w := range watchers {
		t.removeLocked(w)
		t.insertLocked(w)
	}
	return watchers
}

// followRename calls updatePaths for the directory of w, unless w is registered under path.
func (t *watcherTable) followRename(w *watcher, path string) {
	t.mu.RLock()
	key := w.storedKey
	t.mu.RUnlock()
	if key != names.Fold(path) {
		t.updatePaths(key)
	}
}

// publish delivers changes, which are in one directory and have one filter, to that directory's watchers
// and to the recursive watchers of its ancestors.
func (t *watcherTable) publish(changes ...change) {
	if t.count.Load() == 0 || changes[0].path == "" {
		return
	}
	key := names.Fold(names.GetParent(changes[0].path))
	t.mu.RLock()
	defer t.mu.RUnlock()
	for depth := 1; ; depth++ {
		if group := t.byDirectory[key]; group != nil {
			t.publishToGroup(group, makeRelative(changes, depth))
		}
		if key == "" {
			return
		}
		key = names.GetParent(key)
	}
}

// makeRelative returns changes with only the last componentCount components of their paths.
func makeRelative(changes []change, componentCount int) []change {
	relative := slices.Clone(changes)
	for index := range relative {
		path := relative[index].path
		directory := path
		for range componentCount {
			directory = names.GetParent(directory)
		}
		relative[index].path = strings.TrimPrefix(path[len(directory):], "/")
	}
	return relative
}

// publishRename reports a rename within one directory as a pair, and a move as a removal and an addition.
func (t *watcherTable) publishRename(oldPath, newPath string, isDirectory bool) {
	if t.count.Load() == 0 {
		return
	}
	if isDirectory {
		t.updatePaths(oldPath)
	}
	filter := getNameFilter(isDirectory)
	if names.IsEqual(names.GetParent(oldPath), names.GetParent(newPath)) {
		t.publish(change{actionRenamedFrom, filter, oldPath}, change{actionRenamedTo, filter, newPath})
		return
	}
	t.publish(change{actionRemoved, filter, oldPath})
	t.publish(change{actionAdded, filter, newPath})
}

// publishModification reports a change of the metadata of o that matches filter.
func (s *Server) publishModification(o *open, filter uint32) {
	if s.watchers.count.Load() > 0 {
		s.watchers.publish(change{action: actionModified, filter: filter, path: o.handle.Path()})
	}
}
