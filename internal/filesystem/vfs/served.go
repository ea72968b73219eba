package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Learning of a new version must not make a cached file unreadable. So each name's state holds the
// last version served or prefetched, which an open gets while the head cannot be fetched.

const (
	// recentUseInterval is how long after its last use a name's new versions are prefetched.
	recentUseInterval = 3 * 24 * time.Hour
	// maxRetryDelay is how soon a deleted name must be saved again to count as the same file.
	maxRetryDelay = 5 * time.Minute
	// graceInterval is how long after its arrival a head may stay unserved while it is being fetched.
	// It leaves a third of the 30 seconds for the feed.
	graceInterval = 20 * time.Second
	// graceFetchTimeout is how long an open waits for the head during graceInterval.
	graceFetchTimeout = 3 * time.Second
	// outageFetchTimeout exceeds the time in which the cache detects an unreachable store.
	outageFetchTimeout = 6 * time.Second
	// A head gets maxAwaitedAttempts such timeouts, which stay below the 30 seconds that SMB clients
	// wait at least.
	maxAwaitedAttempts = 4
	// A head that lacks over minStreamedBytes gets no attempts that are too few at the rate of the last one. The rate
	// of a smaller head may show only a flapping link.
	minStreamedBytes   = 64 << 20
	fetchRetryInterval = 500 * time.Millisecond
)

// arrivalTable holds the names whose head is not cached although an older version is.
type arrivalTable struct {
	timers  *timerQueue[namespace.Key]
	mu      sync.Mutex
	entries map[namespace.Key]*arrival
	// graceResumeTime is when arrivals get a grace again, after SuspendGrace.
	graceResumeTime time.Time
}

type arrival struct {
	graceDeadline time.Time
	// wasOldServed means that clients need an event when the head can be served.
	wasOldServed bool
}

func newArrivalTable(runtime platform.Runtime) *arrivalTable {
	return &arrivalTable{timers: newTimerQueue[namespace.Key](runtime, time.Second), entries: map[namespace.Key]*arrival{}}
}

// add creates the entry of key with graceDeadline, unless it exists.
func (a *arrivalTable) add(key namespace.Key, graceDeadline time.Time, wasOldServed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.entries[key] == nil {
		a.entries[key] = &arrival{graceDeadline: graceDeadline}
		a.timers.add(key)
	}
	a.entries[key].wasOldServed = a.entries[key].wasOldServed || wasOldServed
}

func (a *arrivalTable) get(key namespace.Key) (entry arrival, exists bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if found := a.entries[key]; found != nil {
		return *found, true
	}
	return arrival{}, false
}

func (a *arrivalTable) remove(key namespace.Key) (wasOldServed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := a.entries[key]
	delete(a.entries, key)
	return entry != nil && entry.wasOldServed
}

// hasGrace reports whether an open of key that starts at now may stop waiting for the head after graceFetchTimeout.
func (a *arrivalTable) hasGrace(key namespace.Key, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := a.entries[key]
	return entry != nil && entry.graceDeadline.Sub(now) > graceFetchTimeout && !now.Before(a.graceResumeTime)
}

// SuspendGrace makes opens wait for the versions that have arrived so far. A gateway calls it after
// catching up, because an old disk's last served versions are older than those its clients have seen.
func (v *Volume) SuspendGrace() {
	v.arrivals.mu.Lock()
	defer v.arrivals.mu.Unlock()
	v.arrivals.graceResumeTime = v.now().Add(graceInterval)
}

// chooseVersion returns the live head or the last version served, or nil if the caller must try to
// fetch the head first.
func (v *Volume) chooseVersion(s *selection, state *record.NameState, shown replica.Node) *snapshot {
	head, served := shown.Version, state.Served
	isServed := served != nil && served.SaveId == head.SaveId
	isOwnStream := s.isNamedStream && state.LocalSaveId == head.SaveId
	hasFallback := served != nil && !isServed && !isOwnStream && (s.mayFetch || s.prefersCached) && !v.config.Cache.IsCached(head.Content)
	if hasFallback && s.uncached != nil && namespace.IsLater(s.uncached, served) && v.config.Cache.IsCached(s.uncached.Content) {
		served, s.served = s.uncached, s.uncached // The next version arrived during the fetch.
	}
	if hasFallback {
		served = namespace.CopyVersion(served)
		served.Content = v.config.Cache.ResolveAlias(served.Content)
	}
	hasFallback = hasFallback && v.config.Cache.IsCached(served.Content)
	switch {
	case hasFallback && s.mayFetch:
		v.config.Cache.Retain(head.Content)
		s.uncached, s.predecessor, s.predecessorKey = head, &snapshot{version: served, withheld: head}, s.key
		s.partialReaders = listPartialReaders(state)
		return nil
	case s.prefersCached && (served == nil || s.key != s.predecessorKey) && !v.config.Cache.IsCached(head.Content):
		v.counters.oldVersionOpens.Add(1)
		return s.predecessor // A colleague's save has moved or replaced the file during the wait.
	case hasFallback:
		v.counters.oldVersionOpens.Add(1)
		v.arrivals.add(s.key, time.Time{}, true)
		return &snapshot{version: served, withheld: head}
	}
	// Stored content outlives the local ID under which it was saved.
	isNowStored := isServed && served.Content.GetLocalId() != head.Content.GetLocalId()
	if !s.options.Truncate && (!isServed || isNowStored || v.getAge(state.Time) > refreshInterval) {
		s.served = head
	}
	return v.newSnapshot(state, shown)
}

// usePendingContent returns version, which key shows. If that is another site's conflict copy of a save whose put has not
// been answered, the result has the journal's content, since the cache does not know its stored form yet.
func (v *Volume) usePendingContent(view *replica.View, key namespace.Key, version *record.Version) *record.Version {
	if !namespace.IsLive(version) || version.ConflictOf == "" || v.config.Cache.IsCached(version.Content) {
		return version
	}
	for _, change := range view.GetQueue(namespace.NewKey(key.DirectoryID, version.ConflictOf)) {
		if pending := change.GetFile().Version; pending.SaveId == version.SaveId && pending.Content.GetSize() == version.Content.GetSize() {
			version = namespace.CopyVersion(version)
			version.Content = pending.Content
			break
		}
	}
	return version
}

// waitForHead fetches s.uncached. It reports whether to serve it although it is not cached, which is so
// unless the store is unreachable or the head has just arrived.
func (h *fileHandle) waitForHead(ctx context.Context, s *selection) (mustStream bool) {
	v, key, head := h.volume, s.key, s.uncached.Content
	// The file must not go backwards for a user who has read part of the head.
	refusesFallback := slices.Contains(s.partialReaders, h.client.User) || s.options.checkFallback(s.predecessor) != nil
	if !v.config.IsStoreReachable() {
		return refusesFallback
	}
	v.prefetcher.Add(key, "", head.GetSize())
	if refusesFallback {
		return true
	}
	attemptCount, timeout := maxAwaitedAttempts, outageFetchTimeout
	hasGrace := len(s.partialReaders) == 0 && v.arrivals.hasGrace(key, v.now())
	if hasGrace {
		timeout = graceFetchTimeout
	} else if len(s.partialReaders) > 0 {
		attemptCount = 1 // It only has to notice an outage.
	}
	// Counting attempts, and not time, keeps a pause of the process from ending the wait.
	for remainingCount := attemptCount - 1; remainingCount >= 0; remainingCount-- {
		missingBytesBefore := v.config.Cache.CountMissingBytes(head)
		err := v.fetchWithin(ctx, head, timeout)
		if err == nil {
			s.wasFetched = true
			return !v.config.Cache.IsCached(head) // The cache may have had no room.
		}
		if isPermanentFetchError(err) {
			return true
		}
		if hasGrace || !v.config.IsStoreReachable() {
			return false
		}
		missingBytes := v.config.Cache.CountMissingBytes(head)
		if missingBytes > max(minStreamedBytes, int64(remainingCount)*(missingBytesBefore-missingBytes)) {
			break
		}
	}
	return true
}

// isPermanentFetchError excludes denied access, which is an outage if it holds for every object.
func isPermanentFetchError(err error) bool {
	return objectstore.IsClassified(err) && !errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, record.ErrCorrupt)
}

// fetchWithin retries until timeout, a permanent error or an outage.
func (v *Volume) fetchWithin(ctx context.Context, content *record.Content, timeout time.Duration) error {
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := v.config.Cache.Fetch(ctx, content)
		if err == nil || isPermanentFetchError(err) || !v.config.IsStoreReachable() || platform.Sleep(ctx, v.config.Runtime, fetchRetryInterval) != nil {
			return err
		}
	}
}

// checkFallback refuses a version that stands in for a newer one, unless its own access rights admit the client.
func (options DataOptions) checkFallback(s *snapshot) error {
	if s == nil || s.withheld == nil || options.MayRead == nil {
		return nil
	}
	descriptor := s.version.Metadata.GetSecurityDescriptor()
	if bytes.Equal(descriptor, s.withheld.Metadata.GetSecurityDescriptor()) || options.MayRead(descriptor) {
		return nil
	}
	return fmt.Errorf("%w: the client may not read the cached version", ErrUnavailable)
}

// recordUse writes the records that follow from an OpenData. They become durable before the first
// read of a new version returns.
func (h *fileHandle) recordUse(ctx context.Context, s *selection) {
	v := h.volume
	if s.options.Write && isRollbackJournal(s.key) {
		h.recordJournalWriter(s.key)
	}
	if namespace.IsEphemeral(s.key.Name) {
		if s.options.Write {
			h.updateRecords(func(t *transaction) error { return t.takeLock(h.client, s.key, false) })
		}
		return
	}
	if h.getStream() != "" {
		return // File browsers open the streams of every file that they list.
	}
	if !h.wasCreated && !namespace.IsTemporary(s.key.Name) {
		v.config.MarkUsed(s.key.ObjectKey())
	}
	switch {
	case s.served == nil:
	case s.uncached != nil && !s.prefersCached && !s.wasFetched && !v.config.Cache.IsCached(s.served.Content):
		h.setPartialRead(partialReadState{headKey: &s.key})
	case s.uncached == nil && h.hasEarlierReader(s.served) && !v.config.Cache.IsCached(s.served.Content):
		h.setPartialRead(partialReadState{headKey: &s.key})
		v.prefetcher.Add(s.key, "", s.served.Content.GetSize())
	default:
		v.recordServed(ctx, s.key, s.served)
	}
}

// hasEarlierReader reports whether another handle is reading an earlier version than head, which may be cached first.
func (h *fileHandle) hasEarlierReader(head *record.Version) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool {
		read := other.getSnapshot()
		return read != nil && read.version != nil && namespace.IsLater(head, read.version) && !h.volume.config.Cache.IsCached(read.version.Content)
	})
}

func (v *Volume) recordServed(ctx context.Context, key namespace.Key, served *record.Version) {
	v.config.Cache.SyncContent(ctx, served.Content) // After a crash, the record must not name lost content.
	var head *record.Version
	v.updateRecordsIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if err != nil {
			return err
		}
		shown, err := t.Lookup(key)
		head = shown.Version
		isLatest := state.Served != nil && namespace.IsLater(served, state.Served)
		// A name without a version served is either unused, or has lost its file to a local delete.
		isFirst := state.Served == nil && namespace.IsLive(head) && (state.Time == 0 || merge.IsSameDocument(head.Metadata, served.Metadata))
		if err == nil && (head.GetSaveId() == served.SaveId || isLatest || isFirst) {
			state.Served = served
			t.putNameState(key, state)
		}
		return err
	})
	if namespace.IsLive(head) && head.SaveId != served.SaveId {
		v.prefetchRetries.add(key) // It may have arrived before the name was in use.
	}
}

// carryNameState gives the name that another site has renamed a file to the use and the fallback of its source.
func (v *Volume) carryNameState(source, destination namespace.Key, moved *record.Version) error {
	if namespace.IsTemporary(destination.Name) || savestep.IsBackupRename(source, destination) {
		return nil
	}
	var carried *record.NameState
	v.preloadNameState(source)
	err := v.read(func(view *replica.View) (err error) {
		source.DirectoryID, destination.DirectoryID = view.ResolveDirectoryID(source.DirectoryID), view.ResolveDirectoryID(destination.DirectoryID)
		carried, err = getNameState(view, source)
		return err
	})
	v.config.Cache.KeepAdoptedManifest(carried.GetServed().GetContent())
	if err != nil || carried.Served == nil || !merge.IsSameDocument(carried.Served.Metadata, moved.GetMetadata()) {
		return err
	}
	return v.updateIn(destination.DirectoryID, func(t *transaction) error {
		state, stateErr := getNameState(t.View, destination)
		shown, err := t.Lookup(destination)
		isMovedFile := namespace.IsLive(shown.Version) && merge.IsSameDocument(shown.Version.Metadata, moved.GetMetadata())
		if err = errors.Join(err, stateErr); err != nil || !isMovedFile {
			return err
		}
		if isBetterFallback(carried.Served, state.Served, moved) {
			state.Served, state.PartialReaders, state.PartialReadFallbackId = carried.Served, carried.PartialReaders, carried.PartialReadFallbackId
		} else if state.Time >= carried.Time {
			return nil
		}
		state.Time = max(state.Time, carried.Time)
		t.putRecord(makeLocalKey(nameTable, destination.DirectoryID, destination.Name), state)
		t.onCommit(func() { v.prefetchRetries.add(destination) })
		return nil
	})
}

// carryToRenamedFile is carryNameState for the document of metadata, if a rename without an event has taken it from
// source. movedTo may be nil.
func (v *Volume) carryToRenamedFile(source namespace.Key, metadata *record.Metadata, movedTo *record.FileName) error {
	var destination namespace.Key
	var moved replica.Node
	err := v.read(func(view *replica.View) (err error) {
		destination, moved, err = view.FindRenamedFile(metadata, movedTo)
		return err
	})
	if err != nil || !moved.IsLive() || moved.IsPending {
		return err
	}
	return v.carryNameState(source, destination, moved.Version)
}

// isBetterFallback reports whether carried, which the source of a rename served, should replace existing, which may be nil,
// at the destination. A document that was changed and renamed cannot be told from a temporary file that was read
// half-written, so a new name gets only the data that was moved to it.
func isBetterFallback(carried, existing, moved *record.Version) bool {
	if existing == nil {
		return namespace.GetDataID(carried) == namespace.GetDataID(moved)
	}
	return merge.IsSameDocument(existing.Metadata, carried.Metadata) && namespace.IsLater(carried, existing)
}

// prefetchRemoteVersion starts the fetch of a new version of a recently used name.
func (v *Volume) prefetchRemoteVersion(key namespace.Key, before, after *record.Version) error {
	if before.GetSaveId() == after.GetSaveId() {
		return nil
	}
	v.config.Pins.RecordChange(key)
	// A save that follows the rename at once hides its source, and the source's tombstone may be late.
	var carryErr error
	if source := after.GetMovedFrom(); source != nil && after.ConflictOf == "" {
		carryErr = v.carryNameState(namespace.NewKey(source.DirectoryId, source.Name), key, after)
	} else if destination := after.GetMovedTo(); destination != nil {
		carryErr = v.carryNameState(key, namespace.NewKey(destination.DirectoryId, destination.Name), after.Replaced)
	} else if namespace.IsLive(before) && namespace.IsLive(after) && !merge.IsSameDocument(before.Metadata, after.Metadata) {
		carryErr = v.carryToRenamedFile(key, before.Metadata, nil)
	}
	if carryErr != nil {
		return carryErr
	}
	v.preloadNameState(key)
	var state *record.NameState
	var isPinned bool
	err := v.read(func(view *replica.View) (err error) {
		if state, err = getNameState(view, key); err == nil {
			isPinned, err = v.config.Pins.Covers(view, key)
		}
		return err
	})
	if err != nil || state.Time == 0 && !isPinned {
		return err
	}
	if !namespace.IsLive(after) {
		v.recentDeletes.add(key, v.now())
		return nil // This may be the first half of an interrupted save.
	}
	// A local delete has forgotten the version served already, unless it was a step of a save.
	isRemoteDelete := before.GetIsTombstone() && before.Site != v.config.Replica.Site() && !namespace.IsBackupTombstone(before)
	// The two save times can come from different clocks, so the local clock overrides their difference.
	wasRecentlyLive := v.recentDeletes.contains(key, v.now()) || v.getAge(state.Time) <= maxRetryDelay
	if isRemoteDelete && !wasRecentlyLive && time.Duration(after.SaveTime-before.SaveTime) > maxRetryDelay {
		return v.replaceServed(key, state.Served, nil)
	}
	isServedReplaced := state.Served.GetSaveId() == before.GetSaveId()
	// The version served gets its stored form and its last access rights. A pinned file counts as served.
	hasChanged := state.Served.GetContent().GetLocalId() != before.GetContent().GetLocalId() ||
		!bytes.Equal(state.Served.GetMetadata().GetSecurityDescriptor(), before.GetMetadata().GetSecurityDescriptor())
	// A merge with another site's named streams makes a version without an event. The save that it repeats may never be stored.
	repeatsServed := state.Served != nil && namespace.IsLive(before) && namespace.GetDataID(before) == namespace.GetDataID(state.Served)
	countsAsServed := repeatsServed || isPinned && !v.config.IsIndexRebuilding() && namespace.IsLive(before)
	if isServedReplaced && hasChanged || countsAsServed && namespace.IsLater(before, state.Served) && v.config.Cache.IsCached(before.Content) {
		isServedReplaced, err = true, v.replaceServed(key, state.Served, before)
	}
	if !isPinned && v.getAge(state.Time) >= recentUseInterval {
		return err
	}
	if !v.config.Cache.IsCached(after.Content) {
		if isServedReplaced {
			v.arrivals.add(key, v.now().Add(graceInterval), false)
		}
		v.config.MarkUsed(key.ObjectKey()) // A restart forgets which files to ask pushes for.
	}
	v.prefetcher.Add(key, namespace.GetAuthorKey(after), after.Content.GetSize())
	return err
}

// replaceServed changes the version served if it is still expected. That is not a use of the name.
func (v *Volume) replaceServed(key namespace.Key, expected, version *record.Version) error {
	return v.updateIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if err == nil && state.Served.GetSaveId() == expected.GetSaveId() {
			state.Served, state.Time = version, cmp.Or(state.Time, v.now().UnixNano())
			t.putRecord(makeLocalKey(nameTable, key.DirectoryID, key.Name), state)
		}
		return err
	})
}

// checkArrival ends the entry of key once opens would no longer get the old version.
func (v *Volume) checkArrival(_ context.Context, key namespace.Key) (isDone bool) {
	entry, exists := v.arrivals.get(key)
	if exists && (v.now().Before(entry.graceDeadline.Add(-graceFetchTimeout)) || entry.wasOldServed && !v.config.IsStoreReachable()) {
		return false
	}
	v.announceHead(key)
	return true
}

// announceHead tells clients that were given the old version to read the file again.
func (v *Volume) announceHead(key namespace.Key) {
	if !v.arrivals.remove(key) {
		return
	}
	v.publishEvent(func(view *replica.View) Event {
		name := key.Name
		if shown, _ := view.Lookup(key); shown.Version != nil {
			name = shown.Version.Name
		}
		return Event{Kind: EventModified, Path: view.GetChildPath(key.DirectoryID, name), Node: v.findFile(key).getID()}
	})
}
