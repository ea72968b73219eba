package vfs

import (
	"slices"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A use of a file subscribes the site to all its versions, for recentUseInterval. A use is a save, an open for writing, a failed
// read or one of more than a header. A device that is scanning only renews one. A subscription decides only what is fetched
// ahead: the version served stays without one, until a later one is listed or opened (journal/subscriptions.md).

const (
	// maxBrowsedBytes bounds the reads that a use needs, which are otherwise half of the file.
	maxBrowsedBytes = 1 << 20
	// unsubscribedCount is the NameState.UnopenedCount of a name without a subscription.
	unsubscribedCount = feed.MaxUnopenedVersionCount + 1
)

// pendingUse is the use that a handle makes once it has read remainingBytes more.
type pendingUse struct {
	key            namespace.Key
	remainingBytes int64
}

// isSubscribed reports whether the new versions of the name with state are fetched ahead.
func (v *Volume) isSubscribed(state *record.NameState) bool {
	return state.UnopenedCount < unsubscribedCount && v.getAge(state.Time) < recentUseInterval
}

// expectUse follows the OpenData of the unnamed stream.
func (h *fileHandle) expectUse(s *selection) {
	h.node.mu.Lock()
	if source := h.getSnapshot(); source != nil {
		h.partialRead.use = &pendingUse{
			key:            s.key,
			remainingBytes: min(conflict.GetLoadBytes(namespace.DataSize(source.version), 0), maxBrowsedBytes+1),
		}
	}
	h.node.mu.Unlock()
	if s.options.Write {
		h.trackUse(maxBrowsedBytes + 1)
	}
}

// trackUse counts a read of length bytes.
func (h *fileHandle) trackUse(length int64) {
	h.node.mu.Lock()
	use := h.partialRead.use
	isComplete := use != nil && length >= use.remainingBytes
	if isComplete {
		h.partialRead.use = nil
	} else if use != nil {
		use.remainingBytes -= length
	}
	h.node.mu.Unlock()
	if isComplete {
		h.volume.subscribe(use.key, h.reader.IsScanning())
	}
}

// subscribe with isScanning only renews a subscription, since a person who follows a large file can count as scanning too.
func (v *Volume) subscribe(key namespace.Key, isScanning bool) {
	localKey := makeLocalKey(nameTable, key.DirectoryID, key.Name)
	var shared *record.NameState
	_ = v.read(func(view *replica.View) (err error) { // The next open reports an error.
		shared, err = getSharedRecord[record.NameState](v, view, localKey)
		return err
	})
	if isScanning && (shared == nil || !v.isSubscribed(shared)) {
		return
	}
	if v.config.MarkUsed(key.ObjectKey()); shared.GetUnopenedCount() == 0 {
		return
	}
	v.updateRecordsIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if err != nil || state.UnopenedCount == 0 {
			return err
		}
		state.UnopenedCount = 0
		t.putNameState(key, state)
		shown, err := t.Lookup(key)
		if namespace.IsLive(shown.Version) && shown.Version.SaveId != state.Served.GetSaveId() {
			t.onCommit(func() { v.prefetchRetries.Add(key) })
		}
		return err
	})
}

// mayFollowAppends reports whether a handle of the file at key may go on to a longer version.
func (v *Volume) mayFollowAppends(key namespace.Key) bool {
	return slices.ContainsFunc(v.listFiles(key), func(file *node) bool {
		file.mu.Lock()
		defer file.mu.Unlock()
		return slices.ContainsFunc(file.handles, func(h *fileHandle) bool {
			return h.pinned != nil && h.isDataStream() && h.appended.rejectedSaveID == 0
		})
	})
}
