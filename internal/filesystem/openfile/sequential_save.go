package openfile

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// One program of a device may read while another saves. That read returns a colleague's overlapping save, as on a file
// server, but the saving program knows nothing of it. See journal/interleaved-saves.md.

// sequentialSave is the state of a session before its overlay, if its changes were then the start of a save.
type sequentialSave struct {
	unread, merged byterange.Set
	readVector     versionVector
	hasRead        bool
}

// describeSequentialSave precedes the creation of the overlay. It returns nil unless the session has written from offset
// 0 without a gap, or has only emptied or created the stream, and has all of those bytes in Content.
func (s *Session) describeSequentialSave() *sequentialSave {
	written := s.isolated.written
	hasOnlyEmptied := len(written) == 0 && s.GetContentSize() == 0
	if isSequential := len(written) == 1 && written[0].Start == 0; !isSequential && !hasOnlyEmptied || len(s.isolated.displaced) > 0 {
		return nil
	}
	return &sequentialSave{unread: slices.Clone(s.unread), merged: slices.Clone(s.isolated.merged), readVector: s.readVector, hasRead: s.hasRead}
}

// resumeSequentialSave precedes a write at offset, or a resize to it. If that continues a save whose start the overlay has
// replaced, it discards the overlay. The flush then merges the two saves or keeps both, as if nothing had been read.
func (s *Session) resumeSequentialSave(offset int64, effects *Effects) {
	isolated, before := &s.isolated, s.beforeOverlay
	if before == nil || s.hasLocked || offset != isolated.written.CountBytes() {
		return
	}
	// A device that has emptied a shared file, and has read all that was added since, may be taking its turn at offset 0.
	if isStartReplaced := len(isolated.displaced) > 0 || offset == 0 && len(s.unread) > 0; !isStartReplaced {
		return
	}
	effects.release(s.overlay)
	s.view, s.overlay, s.overlaid, s.beforeOverlay = s.written.state, 0, nil, nil
	s.unread, s.readVector, s.hasRead = before.unread, before.readVector, before.hasRead
	isolated.displaced, isolated.merged, isolated.hasMerged = nil, before.merged, false
	isolated.releaseContent(effects)
}

// isolateRefill precedes a write at offset 0. If the session has only emptied the stream so far, that may be the start of its save,
// which does not expect what others have added since. So those bytes count as displacing, and ListMixedSaves has the save unless it
// replaces them all.
func (s *Session) isolateRefill(effects *Effects) {
	isolated := &s.isolated
	hasOnlyEmptied := len(isolated.written) == 0 && isolated.hasEmptied
	if hasOnlyEmptied && !s.hasLocked && isolated.content == 0 && s.Size() > 0 {
		isolated.displaced, isolated.content, isolated.size = byterange.Set{{End: s.Size()}}, s.stream.createBuffer(0, effects), 0
	}
}
