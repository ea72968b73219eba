package vfs

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file chooses what a handle reads: one version, or the session of its device in a branch.

// selection is the progress of choosing the version behind a handle.
type selection struct {
	fallback.Open
	options DataOptions

	// mayStayPinned allows attach to give a pinned handle no session, although options ask for one.
	mayStayPinned bool
	// isForRemoval says that the handle deletes its stream, and reads no more.
	isForRemoval bool
	// mayAwaitOverwrite allows attach to return with overwriteStart set, and nothing attached.
	mayAwaitOverwrite bool
	overwriteStart    *overwriteStart
}

func (h *fileHandle) OpenData(ctx context.Context, options DataOptions) error {
	v := h.volume
	options.Write = options.Write || options.Truncate
	if options.Truncate && !h.wasCreated { // Open has begun that save, and a refusal now would leave it empty.
		if err := v.requireSpace(); err != nil {
			return err
		}
	}
	if options.Truncate {
		if err := h.publishForeignDrafts(ctx); err != nil {
			return err
		}
	}
	if options.Replaces != nil {
		options.Replaces.FollowAppends()
	}
	mayStayPinned := !options.Write && h.IsPinned()
	if mayStayPinned {
		h.FollowAppends()
	}
	h.preloadRecords()
	s := &selection{options: options, mayStayPinned: mayStayPinned}
	s.Open = fallback.Open{Client: getDevice(h.client), IsNamedStream: h.getStream() != "", Truncates: options.Truncate, IsReadOnly: !options.Write, MayFetch: !options.Truncate}
	if err := h.attachAfterOverwriteStart(ctx, s); err != nil {
		return err
	}
	if s.Uncached != nil {
		defer v.config.Cache.Release(s.Uncached.Content)
		_, lock := v.localState.Locks.Find(s.Key, h.client)
		s.HoldsLockFile = lock != nil
		v.versions.WaitForHead(ctx, &s.Open, options.checkFallback(newFallbackSnapshot(s.Predecessor)) == nil)
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := h.attach(s); err != nil {
			return err
		}
	}
	h.node.mu.Lock()
	chosen := h.getSnapshot()
	h.node.mu.Unlock()
	if err := options.checkFallback(chosen); err != nil {
		return err
	}
	h.recordUse(ctx, s)
	if options.DeniesReaders {
		h.denyReaders()
	}
	if options.ShareWorkingCopy {
		h.followUpdates()
	}
	if options.Truncate {
		return h.overwriteStream(ctx)
	}
	if !options.Write {
		return h.trackRead(ctx, 0, 0) // A client does not read a file that it knows to be empty.
	}
	return nil
}

// joinWithoutFetch gives the handle a session, unless it has one.
func (h *fileHandle) joinWithoutFetch() error {
	return h.attach(&selection{options: DataOptions{ShareWorkingCopy: true}})
}

// attach gives the handle a version or a session.
func (h *fileHandle) attach(s *selection) error {
	v, file := h.volume, h.node
	return v.readNode(file, func(view *replica.View) error {
		s.Key = file.getKey(view)
		shown, err := file.lookup(view)
		if err != nil {
			return err
		}
		state, err := localstate.GetShared[record.NameState](v.localState, view, localstate.MakeKey(localstate.NameTable, s.Key.DirectoryID, s.Key.Name))
		if err != nil {
			return err
		} else if state == nil {
			state = &record.NameState{}
		}
		if file.isDetached {
			if s.options.Write {
				return ErrNotFound // The writes would be discarded.
			}
			shown.Version, state = file.lastVersion, &record.NameState{}
		} else if shown.Version == nil && !s.options.Write && h.isReplacedSinceOpen(view) {
			shown.Version, state = h.opened, &record.NameState{}
		}
		shown.Version = v.usePendingContent(view, s.Key, shown.Version)
		v.retainNode(file) // For a new branch.
		file.mu.Lock()
		branchCount := len(file.branches)
		err = h.attachLocked(s, state, shown)
		file.refreshRecords()
		isReferenceUsed := len(file.branches) > branchCount
		file.mu.Unlock()
		if !isReferenceUsed {
			v.releaseNode(file)
		}
		if err != nil || !s.options.Write {
			return err
		}
		return h.recordLoadedHead(view, s.Key)
	})
}

// recordLoadedHead tells the handle's new session if the load record of its device names the head that it starts from.
func (h *fileHandle) recordLoadedHead(view *replica.View, key namespace.Key) error {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s := h.session
	if s == nil || h.branch.isNew || s.handleCount > 1 || s.evidence.firstBase != h.branch.base.Version {
		return nil
	}
	if !h.isDataStream() {
		return s.recordLoadedStream(view)
	}
	found, err := h.volume.staleness.FindOwnRecord(view, key, h.client, h.branch.base.Version)
	if s.evidence.hasLoadedFirstBase = found.State.HasVersion(); s.evidence.hasLoadedFirstBase {
		s.stream.queueEffects(s.state.Load(s.stream.state.GetHeadRevision()))
	}
	return err
}

// isReplacedSinceOpen reports whether another site's file has taken the name from the version that the handle was opened
// on, and that version is still readable. The name exists throughout, so the open must not fail.
func (h *fileHandle) isReplacedSinceOpen(view *replica.View) bool {
	current, err := view.Lookup(h.node.key)
	if err != nil || !namespace.IsLive(current.Version) || h.opened == nil {
		return false
	}
	return h.opened.Content.GetLocalId() == 0 || h.volume.config.Cache.IsCached(h.opened.Content)
}

func (h *fileHandle) attachLocked(s *selection, state *record.NameState, shown replica.Node) error {
	if h.isClosed {
		return ErrClosed
	}
	if h.isInvalidated {
		return ErrStaleHandle
	}
	if s.options.CacheKey != [16]byte{} {
		h.cacheKey = s.options.CacheKey
	}
	needsSession := s.options.Write || s.options.ShareWorkingCopy
	if start := h.node.overwriteStart; s.mayAwaitOverwrite && !needsSession && start.getRemainingTime(h.volume.now()) > 0 {
		s.overwriteStart = start
		return nil
	}
	if h.branch == nil && (h.pinned == nil || needsSession) {
		h.followsAllWrites = s.options.ShareWorkingCopy && h.pinned == nil && h.cacheKey == [16]byte{}
		b, chosen, err := h.chooseSource(s, state, shown, needsSession)
		switch {
		case err != nil || b == nil && chosen == nil:
			return err
		case b != nil && s.mayStayPinned && h.wouldMixVersions(b):
		case b != nil:
			h.joinBranch(b)
		case needsSession:
			h.joinBranch(h.volume.newBranch(h.node, chosen))
		default:
			h.volume.config.Cache.Retain(chosen.Version.Content)
			h.pinned = chosen
		}
		if h.branch != nil {
			h.advanceCache()
		}
	}
	h.canWrite = h.canWrite || s.options.Write
	h.repeatsTruncation = h.repeatsTruncation || s.options.RepeatsTruncation
	return nil
}

// chooseSource returns a branch to join or a version to start from. It returns neither if the
// head must be fetched first.
func (h *fileHandle) chooseSource(s *selection, state *record.NameState, shown replica.Node, needsSession bool) (*branch, *localstate.Snapshot, error) {
	file, reader := h.node, h
	if replaced, _ := s.options.Replaces.(*fileHandle); replaced != nil && !replaced.isClosed {
		switch {
		case replaced.isInvalidated:
			return nil, nil, ErrStaleHandle
		case replaced.branch != nil:
			return replaced.branch, nil, nil
		}
		reader = replaced
	}
	pinned := reader.getPinnedSnapshot()
	// One client cache must not hold two versions, and a handle that writes or locks cannot be invalidated. For a reader
	// without locks, a session would bring in the saves of colleagues, so it joins only on request or at its cache's next write.
	isJoinable := func(other *fileHandle) bool {
		return other.branch != nil && h.sharesCacheWith(other) && (needsSession && other.canWrite || other.hasLocked)
	}
	if index := slices.IndexFunc(file.handles, isJoinable); index >= 0 {
		return file.handles[index].branch, nil, nil
	}
	// A device goes on with its own unflushed writes, whichever branch is current.
	for _, b := range slices.Backward(file.branches) {
		if needsSession && pinned == nil && h.isDataStream() && b.findDeviceSession("", h.client).isDirty() {
			return b, nil, nil
		}
	}
	isOwnLineage := func(other *localstate.Snapshot) bool {
		// A delete on an older version would lose the merge with this site's later write.
		isRemovable := s.isForRemoval && (other.IsLocalSave() || !reader.reads.hasStarted)
		return pinned == nil || isRemovable || reader.mayMoveTo(other.Version)
	}
	var chosen *localstate.Snapshot
	dirty := h.volume.findClientBranch(file, h.client, h.stream, shown.Version, needsSession)
	readsWrites := needsSession || dirty != nil && (dirty.isBeingCreated(h.stream) || h.mayFollowCreator(dirty))
	switch {
	case dirty != nil && !readsWrites && dirty.flushed != nil:
		h.joinedSaveID = dirty.base.Version.GetSaveId()
		return nil, &localstate.Snapshot{Version: dirty.flushed.Version}, nil
	case dirty != nil && (readsWrites || file.isDetached) && isOwnLineage(dirty.base):
		if !dirty.hasChangedStream(h.stream) {
			dirty = cmp.Or(h.findSharedBranch(dirty.base.Version), dirty)
		}
		return dirty, nil, nil
	case namespace.IsLive(shown.Version):
		if chosen = h.volume.chooseVersion(s, state, shown); chosen == nil {
			return nil, nil, nil
		}
	case pinned == nil:
		return nil, nil, ErrNotFound
	}
	if chosen == nil || !isOwnLineage(chosen) {
		chosen, s.Served = pinned, nil
	}
	if needsSession {
		if shared := h.findSharedBranch(chosen.Version); shared != nil {
			return shared, nil, nil
		}
	}
	for _, b := range file.branches {
		if needsSession && !b.isNew && b.base.Version.SaveId == chosen.Version.SaveId {
			return b, nil, nil
		}
	}
	h.joinedSaveID = chosen.Version.SaveId
	return nil, chosen, nil
}

// findClientBranch is findCurrentBranch without the other devices' unflushed writes to a stream that shown has replaced.
// Those can last indefinitely, so they must not hide shown from client. It needs node.mu.
func (v *Volume) findClientBranch(file *node, client Client, stream string, shown *record.Version, includesUnflushed bool) *branch {
	isOutdated := func(b *branch) bool {
		if b.isNew || !namespace.IsLive(shown) || b.findDeviceSession(stream, client).isDirty() {
			return false
		}
		base := b.base.Version
		if stream == "" {
			return !v.haveSameData(base, shown)
		}
		return !haveSameStream(base.Streams, shown.Streams, stream) && haveSameStream(base.Streams, b.getCommitted().Streams, stream)
	}
	if b := v.findCurrentBranch(file, stream, shown, includesUnflushed); b == nil || !isOutdated(b) {
		return b
	} else if stream == "" {
		return v.findCurrentBranch(file, stream, shown, false)
	}
	for _, b := range slices.Backward(file.branches) {
		if b.hasChangedStream(stream) && !isOutdated(b) {
			return b
		}
	}
	return nil
}

// hasChangedStream reports whether the named stream of b has changes that its base lacks. It needs node.mu.
func (b *branch) hasChangedStream(name string) bool {
	if name == "" {
		return b.hasVisibleData() || b.hasWriter(name)
	}
	return b.isNew || b.hasWriter(name) || !haveSameStream(b.getCommitted().Streams, b.base.Version.Streams, name)
}

// findCurrentBranch returns the dirty branch of file that stands for a stream in place of shown, or nil. The
// unchanged data or named stream of an outdated base never does. It needs node.mu.
func (v *Volume) findCurrentBranch(file *node, stream string, shown *record.Version, includesUnflushed bool) *branch {
	dirty := file.getDirtyBranch()
	if dirty == nil {
		return nil
	} else if stream != "" {
		return file.findCurrentStreamBranch(stream, shown)
	}
	for _, b := range slices.Backward(file.branches) {
		if b.hasVisibleData() || includesUnflushed && b.hasWriter("") && !b.isOvertaken {
			return b
		}
	}
	if namespace.IsLive(shown) && !v.haveSameData(dirty.base.Version, shown) {
		return nil
	}
	return dirty
}

// findCurrentStreamBranch is findCurrentBranch for a named stream.
func (n *node) findCurrentStreamBranch(stream string, shown *record.Version) (unchanged *branch) {
	for _, b := range slices.Backward(n.branches) {
		switch {
		case !b.isDirty():
		case !namespace.IsLive(shown) || b.hasChangedStream(stream):
			return b
		case unchanged == nil && haveSameStream(b.base.Version.Streams, shown.Streams, stream):
			unchanged = b
		}
	}
	return unchanged
}

// findSharedBranch returns the branch through which other handles use the handle's stream of version, whatever its
// other streams, or nil. It needs node.mu.
func (h *fileHandle) findSharedBranch(version *record.Version) *branch {
	for _, b := range h.node.branches {
		if b.isNew || b.findStream(h.stream) == nil {
			continue
		}
		base := b.base.Version
		if h.isDataStream() && h.volume.haveSameData(base, version) || !h.isDataStream() && haveSameStream(base.Streams, version.Streams, h.stream) {
			return b
		}
	}
	return nil
}
