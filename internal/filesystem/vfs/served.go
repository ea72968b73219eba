package vfs

import (
	"bytes"
	"context"
	"fmt"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file connects opens to the fallback.Selector.

// chooseVersion returns the live head or the last version served, or nil if the caller must try to fetch the head first.
func (v *Volume) chooseVersion(s *selection, state *record.NameState, shown replica.Node) *localstate.Snapshot {
	switch choice := v.versions.SelectVersion(&s.Open, state, shown.Version); {
	case choice.Version == nil:
		return nil
	case choice.Withheld != nil:
		v.counters.oldVersionOpens.Add(1)
		return newFallbackSnapshot(choice)
	}
	return v.localState.NewSnapshot(state, shown)
}

func newFallbackSnapshot(choice fallback.Choice) *localstate.Snapshot {
	return &localstate.Snapshot{Version: choice.Version, Withheld: choice.Withheld}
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
func (options DataOptions) checkFallback(s *localstate.Snapshot) error {
	if s == nil || s.Withheld == nil || options.MayRead == nil {
		return nil
	}
	descriptor := s.Version.Metadata.GetSecurityDescriptor()
	if bytes.Equal(descriptor, s.Withheld.Metadata.GetSecurityDescriptor()) || options.MayRead(descriptor) {
		return nil
	}
	return fmt.Errorf("%w: the client may not read the cached version", ErrUnavailable)
}

// recordUse writes the records that follow from an OpenData. They become durable before the first
// read of a new version returns.
func (h *fileHandle) recordUse(ctx context.Context, s *selection) {
	if s.options.Write && isRollbackJournal(s.Key) {
		h.recordJournalWriter(s.Key)
	}
	if namespace.IsEphemeral(s.Key.Name) {
		if s.options.Write {
			h.updateRecords(func(t *transaction) error { return t.staleness.TakeLock(h.client, s.Key, false) })
		}
		return
	}
	if h.getStream() != "" {
		return // File browsers open the streams of every file that they list.
	}
	if !h.wasCreated && !namespace.IsTemporary(s.Key.Name) {
		defer h.expectUse(s)
	}
	if h.volume.versions.RecordOpen(ctx, &s.Open, h.listVersionsInUse) {
		h.setStreamed(s.Key, s.Served)
	}
}

// listVersionsInUse returns the versions that the handles of the file read.
func (h *fileHandle) listVersionsInUse() (versions []*record.Version) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	for _, other := range h.node.handles {
		if read := other.getSnapshot(); read != nil && read.Version != nil {
			versions = append(versions, read.Version)
		}
	}
	return versions
}

// SuspendGrace is fallback.Selector.SuspendGrace.
func (v *Volume) SuspendGrace() { v.versions.SuspendGrace() }
