package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// selection is the progress of choosing the version behind a handle.
type selection struct {
	options DataOptions
	// isNamedStream is set if the handle is not for the file's data.
	isNamedStream bool
	// mayFetch allows attach to return with uncached set, and nothing attached.
	mayFetch bool
	// uncached is a head, with retained content, that has a cached predecessor.
	uncached *record.Version
	// prefersCached chooses the later of those two that is cached, unless the current head is.
	prefersCached bool
	// wasFetched is set once all of uncached has been downloaded, whether or not the cache has kept it.
	wasFetched bool
	// predecessor is that cached version, and predecessorKey the name that the file had then.
	predecessor    *snapshot
	predecessorKey namespace.Key
	// partialReaders are the users who have read part of a later version than predecessor.
	partialReaders []string

	// mayAwaitOverwrite allows attach to return with overwriteStart set, and nothing attached.
	mayAwaitOverwrite bool
	overwriteStart    *overwriteStart

	key namespace.Key
	// served is set if the name's state must record the chosen version.
	served *record.Version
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
	h.preloadRecords()
	s := &selection{options: options, isNamedStream: h.getStream() != "", mayFetch: !options.Truncate}
	if err := h.attachAfterOverwriteStart(ctx, s); err != nil {
		return err
	}
	if s.uncached != nil {
		defer v.config.Cache.Release(s.uncached.Content)
		s.mayFetch, s.prefersCached = false, !h.waitForHead(ctx, s)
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
	if options.Truncate {
		return h.resetStream(ctx)
	}
	if !options.Write {
		return h.trackRead(ctx, 0, 0) // A client does not read a file that it knows to be empty.
	}
	return nil
}

// joinWithoutFetch returns the working copy of the handle, which it attaches if necessary.
func (h *fileHandle) joinWithoutFetch() (*workingCopy, error) {
	if err := h.attach(&selection{options: DataOptions{ShareWorkingCopy: true}}); err != nil {
		return nil, err
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.working, nil
}

// attach gives the handle a version or a working copy.
func (h *fileHandle) attach(s *selection) error {
	v, file := h.volume, h.node
	return v.readNode(file, func(view *replica.View) error {
		s.key = file.getKey(view)
		shown, err := file.lookup(view)
		if err != nil {
			return err
		}
		state, err := getSharedRecord[record.NameState](v, view, makeLocalKey(nameTable, s.key.DirectoryID, s.key.Name))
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
		shown.Version = v.usePendingContent(view, s.key, shown.Version)
		v.retainNode(file) // For a new working copy.
		file.mu.Lock()
		copyCount := len(file.copies)
		err = h.attachLocked(s, state, shown)
		isReferenceUsed := len(file.copies) > copyCount
		file.mu.Unlock()
		if !isReferenceUsed {
			v.releaseNode(file)
		}
		return err
	})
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
	needsCopy := s.options.Write || s.options.ShareWorkingCopy
	if start := h.node.overwriteStart; s.mayAwaitOverwrite && !needsCopy && start.getRemainingTime(h.volume.now()) > 0 {
		s.overwriteStart = start
		return nil
	}
	if h.working == nil && (h.pinned == nil || needsCopy) {
		h.followsAllWrites = s.options.ShareWorkingCopy && h.pinned == nil && h.cacheKey == [16]byte{}
		working, chosen, err := h.chooseSource(s, state, shown, needsCopy)
		switch {
		case err != nil || working == nil && chosen == nil:
			return err
		case working != nil:
			h.joinCopy(working)
		case needsCopy:
			h.joinCopy(h.volume.newWorkingCopy(h.node, chosen))
		default:
			h.volume.config.Cache.Retain(chosen.version.Content)
			h.pinned = chosen
		}
		h.invalidateOlderReaders()
	}
	h.canWrite = h.canWrite || s.options.Write
	h.beginsSave = h.beginsSave || s.options.BeginsSave || s.options.Truncate
	h.repeatsTruncation = h.repeatsTruncation || s.options.RepeatsTruncation
	h.carriesOtherWrites = h.carriesOtherWrites || s.options.CarriesOtherWrites
	return nil
}

// chooseSource returns a working copy to join or a version to start from. It returns neither if the
// head must be fetched first.
func (h *fileHandle) chooseSource(s *selection, state *record.NameState, shown replica.Node, needsCopy bool) (*workingCopy, *snapshot, error) {
	file := h.node
	// One client cache must not hold two versions, and a working copy cannot be invalidated.
	if index := slices.IndexFunc(file.handles, func(other *fileHandle) bool { return other.working != nil && h.sharesCacheWith(other) }); index >= 0 {
		return file.handles[index].working, nil, nil
	}
	// Two overlapping saves are judged like those of two sites.
	if s.options.Truncate && namespace.IsLive(shown.Version) && slices.ContainsFunc(file.copies, h.overlapsSave) {
		return nil, h.volume.chooseVersion(s, state, shown), nil
	}
	// A client goes on with its own unflushed writes, whichever copy is current.
	isOwnWriter := func(writer *fileHandle) bool { return writer.client == h.client && writer.isDataStream() }
	for _, working := range slices.Backward(file.copies) {
		if needsCopy && h.pinned == nil && h.isDataStream() && slices.ContainsFunc(working.writers, isOwnWriter) {
			return working, nil, nil
		}
	}
	// A handle that has read one version goes on only to that version's local successors.
	isOwnLineage := func(other *snapshot) bool {
		return h.pinned == nil || !h.reads.hasStarted || other.version.GetSaveId() == h.joinedSaveID || h.volume.haveSameData(other.version, h.pinned.version)
	}
	var chosen *snapshot
	switch dirty := h.volume.findCurrentCopy(file, h.client, h.stream, shown.Version, needsCopy); {
	case dirty != nil && !needsCopy && dirty.flushed != nil:
		h.joinedSaveID = dirty.base.version.GetSaveId()
		return nil, &snapshot{version: dirty.flushed.Version}, nil
	case dirty != nil && (needsCopy || dirty.isNew || file.isDetached) && isOwnLineage(dirty.base):
		isUnchanged := !dirty.hasVisibleData() && !dirty.hasDataWriter()
		if !h.isDataStream() {
			isUnchanged = !dirty.isNew && haveSameStream(dirty.streams, dirty.base.version.Streams, h.stream)
		}
		if isUnchanged {
			dirty = cmp.Or(h.findSharedCopy(dirty.base.version), dirty)
		}
		return dirty, nil, nil
	case namespace.IsLive(shown.Version):
		if chosen = h.volume.chooseVersion(s, state, shown); chosen == nil {
			return nil, nil, nil
		}
	case h.pinned == nil:
		return nil, nil, ErrNotFound
	}
	if chosen == nil || !isOwnLineage(chosen) {
		chosen, s.served = h.pinned, nil
	}
	if needsCopy {
		if shared := h.findSharedCopy(chosen.version); shared != nil {
			return shared, nil, nil
		}
	}
	for _, working := range file.copies {
		if needsCopy && !working.isNew && working.base.version.SaveId == chosen.version.SaveId && !working.hasForeignRemoval(h.client, h.stream) {
			return working, nil, nil
		}
	}
	h.joinedSaveID = chosen.version.SaveId
	return nil, chosen, nil
}

// findCurrentCopy returns the dirty copy of file that stands for a stream in place of shown, or nil. The
// unchanged data or named stream of an outdated base never does. It needs node.mu.
func (v *Volume) findCurrentCopy(file *node, client Client, stream string, shown *record.Version, includesUnflushed bool) *workingCopy {
	dirty := file.getDirtyCopy()
	if dirty == nil {
		return nil
	} else if stream != "" {
		return file.findCurrentStreamCopy(client, stream, shown)
	}
	for _, working := range slices.Backward(file.copies) {
		if working.hasVisibleData() || includesUnflushed && working.hasDataWriter() && !working.isOvertaken {
			return working
		}
	}
	if namespace.IsLive(shown) && !v.haveSameData(dirty.base.version, shown) {
		return nil
	}
	return dirty
}

// findCurrentStreamCopy is findCurrentCopy for a named stream.
func (n *node) findCurrentStreamCopy(client Client, stream string, shown *record.Version) (unchanged *workingCopy) {
	for _, working := range slices.Backward(n.copies) {
		switch baseStreams := working.base.version.GetStreams(); {
		case !working.isDirty() || working.hasForeignRemoval(client, stream):
		case working.isNew || !namespace.IsLive(shown) || !haveSameStream(working.streams, baseStreams, stream):
			return working
		case unchanged == nil && haveSameStream(baseStreams, shown.Streams, stream):
			unchanged = working
		}
	}
	return unchanged
}

// hasForeignRemoval reports whether w lacks a named stream of its base only because of another device's unflushed
// overwrite. For client that stream still exists, like the data. It needs node.mu.
func (w *workingCopy) hasForeignRemoval(client Client, stream string) bool {
	if stream == "" || w.isNew || !w.isBeingOverwritten() {
		return false
	}
	baseStreams := w.base.version.Streams
	isRemoved := haveSameStream(w.streams, nil, stream) && !haveSameStream(baseStreams, nil, stream)
	isOwnWriter := func(writer *fileHandle) bool { return writer.isDataStream() && writer.client.isSameDevice(client) }
	return isRemoved && haveSameStream(w.getCommitted().Streams, baseStreams, stream) && !slices.ContainsFunc(w.writers, isOwnWriter)
}

// haveSameStream reports whether the named stream is from the same write in a and b, or in neither.
func haveSameStream(a, b []*record.Stream, name string) bool {
	findStream := func(streams []*record.Stream) *record.Stream {
		if s, err := findSegment(0, streams, name); err == nil {
			return streams[s.index]
		}
		return nil
	}
	return proto.Equal(findStream(a), findStream(b))
}

// findSharedCopy returns the working copy through which other handles use the handle's stream of version, whatever its
// other streams, or nil. It needs node.mu.
func (h *fileHandle) findSharedCopy(version *record.Version) *workingCopy {
	for _, working := range h.node.copies {
		usesStream := func(other *fileHandle) bool { return other.working == working && isSameName(other.stream, h.stream) }
		if working.isNew || working.hasForeignRemoval(h.client, h.stream) || !slices.ContainsFunc(h.node.handles, usesStream) {
			continue
		}
		base := working.base.version
		if h.isDataStream() && h.volume.haveSameData(base, version) || !h.isDataStream() && haveSameStream(base.Streams, version.Streams, h.stream) {
			return working
		}
	}
	return nil
}

func (h *fileHandle) sharesCacheWith(other *fileHandle) bool {
	return other != h && h.cacheKey != [16]byte{} && other.cacheKey == h.cacheKey && other.client.GUID == h.client.GUID && isSameName(other.stream, h.stream)
}

// invalidateOlderReaders ends the read-only handles that would put another version into the same
// client cache. Those with the version that a working copy starts from join it.
func (h *fileHandle) invalidateOlderReaders() {
	version := h.getSnapshot().version
	for _, other := range h.node.handles {
		if other.working != nil || other.pinned == nil || !h.sharesCacheWith(other) {
			continue
		}
		if !isSameVersion(other.pinned.version, version) {
			other.isInvalidated = true
		} else if h.working != nil {
			other.joinCopy(h.working)
		}
	}
}

// pinOtherReaders goes with the emptying of a stream through h, or a save without locks. Other clients' read-only handles share the working
// copy to see updates in place, a new file grow, or their own cache's writes. This is another version, so they keep the last one.
// With isAppend, those that were opened on the writes of h go on following them. It needs both locks of the node.
func (h *fileHandle) pinOtherReaders(isAppend bool) {
	followers, others := h.listSharingReaders()
	if h.pinReaders(others); !isAppend {
		h.pinReaders(followers)
	}
}

// listSharingReaders returns the handles that pinOtherReaders pins. The followers were opened on the writes of h. It
// needs node.mu.
func (h *fileHandle) listSharingReaders() (followers, others []*fileHandle) {
	working := h.working
	if _, err := findSegment(0, working.getCommitted().Streams, h.stream); err != nil || working.isNew {
		return nil, nil
	}
	ownIndex := slices.Index(h.node.handles, h)
	for index, other := range h.node.handles {
		isWriter := func(writer *fileHandle) bool { return writer.canWrite && other.isSameWriter(writer) }
		switch {
		case other.working != working || other.hasWritten || other.followsAllWrites || !isSameName(other.stream, h.stream) || slices.ContainsFunc(h.node.handles, isWriter):
		case other.pinned == nil && index > ownIndex:
			followers = append(followers, other)
		default:
			others = append(others, other)
		}
	}
	return followers, others
}

// pinReaders moves readers from the working copy of h to its last flush or version. It needs both locks of the node.
func (h *fileHandle) pinReaders(readers []*fileHandle) {
	working, contents := h.working, h.volume.config.Cache
	for _, other := range readers {
		committed := working.getCommitted()
		contents.Retain(committed.Content)
		if other.pinned != nil {
			contents.Release(other.pinned.version.Content)
		}
		other.working, other.pinned, other.joinedSaveID = nil, &snapshot{version: committed}, working.base.version.GetSaveId()
		working.referenceCount-- // h holds another reference.
	}
}

// pinFollowersBeforeRewrite precedes a change of s from offset on, which writes data unless that is nil. A change of
// bytes of the last flush or version is no append, so the followers keep those. An append may repeat them, since a
// client cache writes whole pages. It needs the operationLock.
func (h *fileHandle) pinFollowersBeforeRewrite(ctx context.Context, s segment, offset int64, data []byte) {
	h.node.mu.Lock()
	working, committed := h.working, h.working.getCommitted()
	previous, err := findSegment(namespace.DataSize(committed), committed.Streams, h.stream)
	var followers []*fileHandle
	if err == nil && offset < previous.size && !h.hasClientLocked() {
		followers, _ = h.listSharingReaders()
	}
	h.node.mu.Unlock()
	if len(followers) == 0 {
		return
	}
	if repeated := previous.clip(data, offset); len(repeated) > 0 && previous.size <= s.size {
		if current, err := working.readRange(ctx, s.offset+offset, int64(len(repeated))); err == nil && bytes.Equal(current, repeated) {
			return
		}
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	followers, _ = h.listSharingReaders() // Some may have been closed meanwhile.
	h.pinReaders(followers)
}

// hasClientLocked reports whether the client of h has locked the file, as the writers of a database do. Without that, a
// write is no update that the readers with locks expect. It needs node.mu.
func (h *fileHandle) hasClientLocked() bool {
	return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.hasLocked && other.client == h.client })
}

func (h *fileHandle) IdentifyData() (identity DataIdentity, err error) {
	err = h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		version := shown.Version
		switch current := h.volume.findCurrentCopy(h.node, h.client, "", version, false); {
		case h.working != nil:
			version = h.working.getCommitted()
		case h.pinned != nil:
			version = h.pinned.version
		case current != nil:
			version = current.getCommitted()
		}
		if identity.IsOwn = isWrittenBy(version, h.client); namespace.DataSize(version) > 0 {
			identity.DataID = namespace.GetDataID(version)
		}
		return err
	})
	return identity, err
}

// checkReadable needs node.mu.
func (h *fileHandle) checkReadable() error {
	switch {
	case h.isClosed:
		return ErrClosed
	case h.isInvalidated:
		return ErrStaleHandle
	case h.getSnapshot() == nil:
		return errors.New("read from a handle before OpenData")
	}
	return nil
}

func (h *fileHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d, expected at least 0", offset)
	}
	h.node.mu.Lock()
	working, pinned, stream, err := h.working, h.pinned, h.stream, h.checkReadable()
	h.node.mu.Unlock()
	if err != nil {
		return 0, err
	}
	if working != nil {
		if count, err = h.readWorkingCopy(ctx, working, stream, buffer, offset); err == nil {
			h.recordReadAfterInterruption(offset, offset+int64(len(buffer)))
		}
	} else {
		count, err = h.volume.readVersion(ctx, pinned.version, stream, buffer, offset)
	}
	if err == nil && offset == 0 {
		h.recordJournalMagic(buffer[:count])
	}
	if err == nil {
		h.recordReadDuringSaves(offset, offset+int64(count))
		err = h.trackRead(ctx, offset, int64(count))
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (h *fileHandle) readWorkingCopy(ctx context.Context, working *workingCopy, stream string, buffer []byte, offset int64) (count int, err error) {
	// An unmodified copy is read without the operationLock, so that cold reads overlap.
	content, s, err := h.retainUnmodifiedContent()
	if err != nil {
		return 0, err
	}
	if content != nil {
		defer h.volume.config.Cache.Release(content)
		if count, err = h.volume.readSegment(ctx, content, s, buffer, offset); err == nil && stream == "" {
			working.rememberHeader(content, offset, buffer[:count])
		}
		return count, err
	}
	if count, isComplete, err := h.readUnwrittenData(ctx, working, buffer, offset); isComplete || err != nil {
		return count, err
	}
	err = h.runExclusive(ctx, func() (err error) {
		h.node.mu.Lock()
		working, pinned := h.working, h.pinned
		h.node.mu.Unlock()
		if working == nil { // pinOtherReaders ran during the wait.
			count, err = h.volume.readVersion(ctx, pinned.version, stream, buffer, offset)
			return err
		}
		s, err := working.findSegment(stream)
		if buffer = s.clip(buffer, offset); err == nil && len(buffer) > 0 {
			count, err = working.content.ReadAt(ctx, buffer, s.offset+offset)
			h.recordSharedRead(working, offset, offset+int64(count))
			h.recordCurrentRead(working, offset, offset+int64(count))
		}
		return err
	})
	return count, err
}

// readUnwrittenData reads the parts of a range of the data that working still has from its base. It takes no
// operationLock, so that a wait for the store delays no save. Unless isComplete, it has only cached them.
func (h *fileHandle) readUnwrittenData(ctx context.Context, working *workingCopy, buffer []byte, offset int64) (count int, isComplete bool, err error) {
	h.node.mu.Lock()
	base, end := working.base.version, min(offset+int64(len(buffer)), working.dataSize)
	if working.isNew || !h.isDataStream() || offset >= end {
		h.node.mu.Unlock()
		return 0, false, nil
	}
	var written rangeSet
	if working.isDataModified {
		written = working.written
	}
	gaps := written.listGaps(offset, min(end, namespace.DataSize(base)))
	h.volume.config.Cache.Retain(base.Content)
	h.node.mu.Unlock()
	defer h.volume.config.Cache.Release(base.Content)
	for _, gap := range gaps {
		if _, err := h.volume.config.Cache.ReadAt(ctx, base.Content, buffer[gap.start-offset:gap.end-offset], gap.start); err != nil {
			return 0, false, translateError(err)
		}
	}
	return int(end - offset), gaps.countBytes() == end-offset, nil
}

func (v *Volume) readVersion(ctx context.Context, version *record.Version, stream string, buffer []byte, offset int64) (int, error) {
	s, err := findSegment(namespace.DataSize(version), version.Streams, stream)
	if err != nil {
		return 0, err
	}
	return v.readSegment(ctx, version.Content, s, buffer, offset)
}

func (v *Volume) readSegment(ctx context.Context, content *record.Content, s segment, buffer []byte, offset int64) (int, error) {
	if buffer = s.clip(buffer, offset); len(buffer) == 0 {
		return 0, nil
	}
	count, err := v.config.Cache.ReadAt(ctx, content, buffer, s.offset+offset)
	if err == nil && offset+int64(count) == s.size {
		v.config.Cache.SyncContent(ctx, content) // A file that was read stays readable after a crash.
	}
	return count, translateError(err)
}
