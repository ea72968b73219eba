package vfs

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Learning of a new version must not make a cached file unreadable. So each name's state holds the
// last version served or prefetched, which an open gets while the head cannot be fetched.

// resolveFallback returns served, with its cached content, if it can stand in for head, and otherwise nil. Opens, listings
// and attributes all decide by it.
func (v *Volume) resolveFallback(served, head *record.Version) *record.Version {
	if served == nil || !namespace.IsLive(head) || served.SaveId == head.SaveId || v.config.Cache.IsCached(head.Content) {
		return nil
	}
	fallback := namespace.CopyVersion(served)
	if fallback.Content = v.config.Cache.ResolveAlias(served.Content); !v.config.Cache.IsCached(fallback.Content) {
		return nil
	}
	return fallback
}

// chooseVersion returns the live head or the last version served, or nil if the caller must try to
// fetch the head first.
func (v *Volume) chooseVersion(s *selection, state *record.NameState, shown replica.Node) *snapshot {
	head, served := shown.Version, state.Served
	isServed := served != nil && served.SaveId == head.SaveId
	isOwnStream := s.isNamedStream && state.LocalSaveId == head.SaveId
	var fallback *record.Version
	if served != nil && !isServed && !isOwnStream && (s.mayFetch || s.prefersCached) {
		if s.uncached != nil && namespace.IsLater(s.uncached, served) && v.resolveFallback(s.uncached, head) != nil {
			served, s.served = s.uncached, s.uncached // The next version arrived during the fetch.
		}
		fallback = v.resolveFallback(served, head)
	}
	switch {
	case fallback != nil && s.mayFetch:
		v.config.Cache.Retain(head.Content)
		s.uncached, s.predecessor, s.predecessorKey = head, &snapshot{version: fallback, withheld: head}, s.key
		s.partialReaders = listPartialReaders(state)
		return nil
	case s.prefersCached && (served == nil || s.key != s.predecessorKey) && !v.config.Cache.IsCached(head.Content):
		v.counters.oldVersionOpens.Add(1)
		return s.predecessor // A colleague's save has moved or replaced the file during the wait.
	case fallback != nil:
		v.counters.oldVersionOpens.Add(1)
		v.arrivals.add(s.key, time.Time{}, true)
		return &snapshot{version: fallback, withheld: head}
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
		defer h.expectUse(s)
	}
	switch {
	case s.served == nil:
	case s.uncached != nil && !s.prefersCached && !s.wasFetched && !v.config.Cache.IsCached(s.served.Content):
		h.setPartialRead(&s.key)
	case s.uncached == nil && h.hasEarlierReader(s.served) && !v.config.Cache.IsCached(s.served.Content):
		h.setPartialRead(&s.key)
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
			if state.Served = served; !v.isSubscribed(state) { // An open alone starts no subscription.
				state.UnopenedCount = unsubscribedCount
			}
			t.putNameState(key, state)
		}
		return err
	})
	if namespace.IsLive(head) && head.SaveId != served.SaveId {
		v.prefetchRetries.Add(key) // It may have arrived before the name was in use.
	}
}
