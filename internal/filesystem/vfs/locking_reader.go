package vfs

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/record"
)

// A pinned handle that asks for a session gets only the changes of devices that lock, or that read and then update in place.
// That holds before its first read too, because its client knows the size, and may have read from its cache.
// The functions of this file need node.mu.

// readsStreamOf reports whether version, which may be nil, is known to have the bytes that the pinned handle h reads.
func (h *fileHandle) readsStreamOf(version *record.Version) bool {
	return h.volume.hasSameStreamBytes(h.stream, h.getPinnedData(), version)
}

func (v *Volume) hasSameStreamBytes(stream string, a, b *record.Version) bool {
	if !namespace.IsLive(a) || !namespace.IsLive(b) {
		return false
	} else if stream == "" {
		return v.haveSameData(a, b)
	}
	return haveSameStream(a.Streams, b.Streams, stream)
}

// mayMoveTo reports whether version has the bytes that the pinned handle h reads, or only such changes of this site's
// devices beyond them.
func (h *fileHandle) mayMoveTo(version *record.Version) bool {
	return version.GetSaveId() == h.joinedSaveID || h.readsStreamOf(version)
}

// followNewBase precedes the change of the base of b to version, while the streams of b still have their drafts.
func (h *fileHandle) followNewBase(b *branch, version *record.Version) {
	if h.branch != nil || h.pinned == nil {
		return
	}
	isUnchanged := h.volume.hasSameStreamBytes(h.stream, b.base.Version, version)
	if h.readsStreamOf(version) || h.mayMoveTo(b.base.Version) && (isUnchanged || !h.missesUnlockedWrites(b)) {
		h.joinedSaveID = version.SaveId
	}
}

// wouldMixVersions reports whether a session in b would show the pinned handle h writes that no lock has ordered. The
// handles of one client cache must share a session in any case.
func (h *fileHandle) wouldMixVersions(b *branch) bool {
	isCacheInBranch := slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool {
		return other.branch == b && h.sharesCacheWith(other) && (other.canWrite || other.hasLocked)
	})
	return !isCacheInBranch && h.missesUnlockedWrites(b)
}

// missesUnlockedWrites reports whether a client that has not locked the file has made changes in b that are neither in its
// base nor in what the pinned handle h reads. It ignores updates in place after a read: a database on a Linux mount with nobrl
// takes no lock.
func (h *fileHandle) missesUnlockedWrites(b *branch) bool {
	stream := b.findStream(h.stream)
	if stream == nil {
		return false
	}
	hasOverwrite := b.flushedOverwriter != nil || slices.ContainsFunc(stream.sessions, func(s *session) bool { return s.hasEmptied })
	return slices.ContainsFunc(stream.state.ListUnlockedWriters(h.readsStreamOf(b.getCommitted())), func(writer *openfile.Session) bool {
		if writer.ReadsBeforeWriting() && !hasOverwrite {
			return false
		}
		return !slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.hasLocked && getWriter(other.client) == writer.Owner })
	})
}
