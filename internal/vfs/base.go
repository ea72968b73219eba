package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// The epoch of a name changes when its content changes other than by a local client. It is derived
// rather than counted, so the feed never has to write here: a local save inherits the epoch of the
// version it replaces, and any other version's epoch is its save ID. A client's base is the
// epoch of the version that it last loaded or saved.

// snapshot is a live version together with what a base record needs to know about it.
type snapshot struct {
	version *record.Version
	epoch   uint64
	// sequence is the feed position at which the version arrived, or 0.
	sequence uint64
	// isRecent is set if another site's version had just arrived.
	isRecent bool
	// isEpochCopied is set if a conflict copy has been made of a version with this epoch.
	isEpochCopied bool
	// tombstone is set if version was deleted, or renamed other than to a backup name.
	tombstone *record.Version
}

// newSnapshot describes the last live version of shown, which may be nil.
func (v *Volume) newSnapshot(state *record.NameState, shown replica.Node) *snapshot {
	version := replica.GetLastLive(shown.Version)
	// A file that is created and removed before it is stored leaves no trace, so the name goes back to
	// its stored tombstone. That of an earlier local save is not a remote change.
	if shown.Version.GetIsTombstone() && !shown.IsPending && version != nil && version.ConflictOf == "" && version.Site == v.config.Replica.Site() && version.SaveTime <= state.LocalSaveTime {
		return &snapshot{version: version, epoch: state.LocalEpoch, isEpochCopied: state.IsEpochCopied}
	}
	isBackedUp := namespace.IsBackupTombstone(shown.Version)
	isRecent := shown.ArrivedRecently && (namespace.IsLive(shown.Version) || isBackedUp && shown.Version.Site != v.config.Replica.Site()) ||
		state.RecentSaveId == version.GetSaveId() && v.now().UnixNano() < state.RecentUntil
	result := &snapshot{version: version, epoch: getEpoch(state, version), sequence: shown.Sequence, isRecent: isRecent && state.LocalSaveId != version.GetSaveId()}
	result.isEpochCopied = state.IsEpochCopied && result.epoch == state.LocalEpoch
	if shown.Version.GetIsTombstone() && !isBackedUp {
		result.tombstone = shown.Version
	}
	return result
}

func getEpoch(state *record.NameState, version *record.Version) uint64 {
	if version != nil && version.SaveId == state.LocalSaveId {
		return state.LocalEpoch
	}
	return version.GetSaveId()
}

func isSameVersion(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.HaveSameContent(a, b)
}

// isCurrentBase reports whether no remote change lies between base and s.
func (v *Volume) isCurrentBase(base *record.LoadRecord, s *snapshot) bool {
	return base.Epoch == s.epoch || base.DataId == s.version.GetSaveId() || v.haveSameHash(base.Content, s.version.GetContent())
}

// haveSameHash also recognizes a local save that has been stored since.
func (v *Volume) haveSameHash(a, b *record.Content) bool {
	if a.GetSize() != b.GetSize() {
		return false
	}
	hash := v.config.Cache.GetHash(a)
	return len(hash) > 0 && bytes.Equal(hash, v.config.Cache.GetHash(b))
}

func makeBaseKey(key namespace.Key, client Client) []byte {
	return append(makeLocalKey(baseTable, key.DirectoryID, key.Name, client.User), client.GUID[:]...)
}

// getBase returns the client's base or, failing that, a substitute for one older than compared that was
// lost with a disk, or the latest of the same user and address.
func (v *Volume) getBase(view *replica.View, key namespace.Key, client Client, compared *snapshot) (base *record.LoadRecord, isOwn bool, err error) {
	baseKey := makeBaseKey(key, client)
	if base, err = getRecord[record.LoadRecord](view, baseKey); err != nil || base != nil && !v.isExpired(base.Time) {
		return base, true, err
	}
	base = nil
	address := []byte(client.Address)
	hasAddress := func(encoded []byte) bool { return bytes.Contains(encoded, address) }
	err = scanRecordsIf(view, baseKey[:len(baseKey)-len(client.GUID)], hasAddress, func(_ []byte, other *record.LoadRecord) {
		isLater := other.Time > base.GetTime() || other.Time == base.GetTime() && other.SaveTime > base.GetSaveTime()
		if other.Address == client.Address && isLater && !v.isExpired(other.Time) {
			base = other
		}
	})
	// Two machines can share a user and an address, so an inherited base does not rule out a lost one.
	// One copy per epoch is enough for a script that has a new GUID each time.
	if err != nil || base != nil && compared.isEpochCopied {
		return base, false, err
	}
	lost, err := v.getLostBase(view, compared)
	return cmp.Or(lost, base), false, err
}

func (t *transaction) putBase(key namespace.Key, client Client, s *snapshot, previous *record.Content) {
	t.putRecord(makeBaseKey(key, client), &record.LoadRecord{
		Time: t.volume.now().UnixNano(), Address: client.Address, Epoch: s.epoch,
		DataId: s.version.SaveId, SaveTime: s.version.SaveTime, Content: s.version.Content, Previous: previous,
	})
}

// readProgress is what a handle has read of the unnamed stream.
type readProgress struct {
	hasStarted bool
	// isRecorded is set once the first read is in the records, and isFinished once no further read
	// can change them.
	isRecorded, isFinished bool
	followsNotification    bool
	ranges                 rangeSet
	streamed               *streamedVersion
}

// noteRead updates the client's base before the data of a read is returned.
func (h *fileHandle) noteRead(ctx context.Context, offset, length int64) error {
	if err := h.noteStreamedRead(ctx, length); err != nil {
		return err
	}
	file, progress := h.node, &h.reads
	file.mu.Lock()
	source := h.getSnapshot()
	size := namespace.DataSize(source.version)
	// Reading back one's own writes says nothing about the version that they replace.
	isUnsaved := h.hasWritten || h.working != nil && h.working.isNew
	if dirty := file.getDirtyCopy(); dirty != nil && dirty.flushed != nil && dirty.flushedBy.client == h.client {
		isUnsaved = isUnsaved || h.working == dirty || source.version.SaveId == dirty.flushed.Version.SaveId
	}
	if progress.isFinished || h.stream != "" || isUnsaved || length == 0 && size > 0 {
		file.mu.Unlock()
		return nil
	}
	progress.hasStarted = true
	progress.ranges.add(offset, offset+length)
	// Applications skip unused parts of a document, such as an embedded preview.
	isLoad := progress.ranges.countBytes() >= size-size/16
	needsRecord := isLoad || !progress.isRecorded
	file.mu.Unlock()
	if !needsRecord {
		return nil
	}
	isFinished, err := h.recordRead(ctx, source, isLoad)
	if err == nil {
		file.mu.Lock()
		progress.isRecorded, progress.isFinished = true, progress.isFinished || isFinished
		file.mu.Unlock()
	}
	return err
}

func (h *fileHandle) recordRead(ctx context.Context, source *snapshot, isLoad bool) (isFinished bool, err error) {
	v := h.volume
	var needsUpdate, needsSync, isFirstRead bool
	var key namespace.Key
	err = v.read(func(view *replica.View) error {
		key = h.node.getKey(view)
		if h.getOpenedKey(view) != key {
			isFinished, needsUpdate, needsSync = isLoad, true, true
			return nil
		}
		if isFinished = namespace.IsEphemeral(key.Name); isFinished {
			return nil
		}
		base, isOwn, err := v.getBase(view, key, h.client, source)
		isCurrent := base != nil && v.isCurrentBase(base, source)
		// Another local client's save may be visible before it is durable.
		isFinished, needsSync = base == nil || isCurrent || isLoad, !isCurrent || base.DataId != source.version.SaveId
		needsUpdate, isFirstRead = needsSync || !isOwn || v.getAge(base.Time) > refreshInterval, base == nil
		return err
	})
	if err != nil || !needsUpdate {
		return isFinished, err
	}
	h.updateRecords(func(t *transaction) error {
		// The search for an inherited base is not repeated under the exclusive lock.
		if isFirstRead && h.node.getKey(t.View) == key {
			if own, err := t.GetLocal(makeBaseKey(key, h.client)); err == nil && len(own) == 0 {
				t.putBase(key, h.client, source, nil)
				return nil
			}
		}
		return errors.Join(t.setOpenedNameBase(h, source), t.advanceBase(h, source, isLoad))
	})
	if needsSync { // The record of the version served shares this sync.
		err = v.syncRecords(ctx)
	}
	return isFinished, err
}

// syncRecords ignores a full disk, on which cached files stay readable.
func (v *Volume) syncRecords(ctx context.Context) error {
	if err := v.sync(ctx); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return nil
}

func (h *fileHandle) getOpenedKey(view *replica.View) namespace.Key {
	return namespace.Key{DirectoryID: view.ResolveDirectoryID(h.openedKey.DirectoryID), Name: h.openedKey.Name}
}

// setOpenedNameBase sets a first base for the name that h was opened by, if the file has another now.
// A colleague's save renames the file aside, and the client will still save to the opened name.
func (t *transaction) setOpenedNameBase(h *fileHandle, source *snapshot) error {
	key := h.getOpenedKey(t.View)
	if key == h.node.getKey(t.View) || namespace.IsEphemeral(key.Name) {
		return nil
	}
	h.node.mu.Lock()
	source = cmp.Or(h.beforeRename, source)
	h.node.mu.Unlock()
	base, isOwn, err := t.volume.getBase(t.View, key, h.client, source)
	if err == nil && source.version != nil && (base == nil || !isOwn && precedesBase(source, base)) {
		t.putBase(key, h.client, source, nil)
	}
	return err
}

func precedesBase(source *snapshot, base *record.LoadRecord) bool {
	return source.version.GetSaveTime() < base.SaveTime
}

// advanceBase makes source the base of the handle's client, unless the read is not the user's.
func (t *transaction) advanceBase(h *fileHandle, source *snapshot, isLoad bool) error {
	key := h.node.getKey(t.View)
	if namespace.IsEphemeral(key.Name) {
		return nil
	}
	base, isOwn, err := t.volume.getBase(t.View, key, h.client, source)
	if err != nil || base == nil || t.volume.isCurrentBase(base, source) {
		if err == nil {
			t.putBase(key, h.client, source, base.GetPrevious())
		}
		return err
	}
	if !isOwn && precedesBase(source, base) { // The newer base is another client's, and this one has not seen it.
		t.putBase(key, h.client, source, nil)
		return nil
	}
	isBackgroundRead := h.followsNotification(t.View) || h.holdsOtherVersion(source)
	if !isLoad || isBackgroundRead {
		return nil
	}
	shown, err := t.Lookup(key)
	if err != nil || precedesBase(source, base) && shown.Version.GetSaveId() != source.version.SaveId {
		return err // A slow reader of an old version does not move the base back.
	}
	lock, err := t.findLock(key, h.client)
	switch {
	case err != nil || lock != nil && lock.Position < source.sequence:
		return err
	case lock != nil: // The application opened the document after this version arrived.
		t.putBase(key, h.client, source, nil)
	default:
		t.putBase(key, h.client, source, base.Content)
	}
	return nil
}

// holdsOtherVersion reports whether the client has read another epoch through a handle that is
// still open.
func (h *fileHandle) holdsOtherVersion(source *snapshot) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool {
		held := other.getSnapshot()
		return other.client == h.client && other.stream == "" && held != nil && (other.reads.hasStarted || other.hasWritten) &&
			held.epoch != source.epoch && !isSameVersion(held.version, source.version)
	})
}

func (h *fileHandle) HasOutdatedBase() (isOutdated bool) {
	v := h.volume
	err := v.read(func(view *replica.View) error {
		key := h.node.getKey(view)
		shown, err := h.node.lookup(view)
		if err != nil || !namespace.IsLive(shown.Version) {
			return err
		}
		// Most opens are decided without the name's state, which can only rule a lost base out.
		base, _, err := v.getBase(view, key, h.client, &snapshot{version: shown.Version, epoch: shown.Version.SaveId})
		if err != nil || base == nil || base.DataId == shown.Version.SaveId {
			return err
		}
		state, err := getNameState(view, key)
		current := v.newSnapshot(state, shown)
		if err == nil && isLostContent(base.Content) {
			base, _, err = v.getBase(view, key, h.client, current)
		}
		isOutdated = base != nil && !v.isCurrentBase(base, current)
		return err
	})
	return isOutdated || err != nil
}
