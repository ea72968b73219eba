package vfs

import (
	"cmp"
	"context"
	"fmt"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file stores the flushes that do not build on all of the head, and the contents that they replace. Its functions
// need the node's operationLock.

// saveDiverged publishes c where package openfile has placed it. The branch has no draft.
func (b *branch) saveDiverged(ctx context.Context, c *commit) error {
	s, planned := c.session, c.flush.Draft
	b.isSynced = false
	if err := c.copyExcusedBase(); err != nil {
		return err
	}
	replacesHead := planned.Placement == openfile.PlaceOverHead
	for _, replaced := range planned.Replaced {
		var err error
		switch {
		case !replaced.IsHead:
			err = c.keepReplaced(ctx, replaced)
		case !replaced.IsAmbiguous:
			replacesHead = true
		case planned.Placement == openfile.PlaceAsSuccessor:
			c.draft.OverwrittenRanges = nil // The notice is the verdict on these.
			err = b.updateAttached(func(t *transaction, directoryID uint64) error {
				head := t.nameVersion(b.node, b.base.Version)
				if shown, err := b.node.lookup(t.View); err != nil {
					return err
				} else if shown.Version.GetSaveId() == GetMergedSaveID(head) { // The notice must name the version that was stored.
					head = shown.Version
				}
				return t.applyDecision(conflict.DecideCollision(head, true), staleness.Replacement{Client: s.client, DirectoryID: directoryID, Version: head, Kind: staleness.ReplacesState})
			})
		}
		if err != nil {
			return err
		}
	}
	isData := s.stream.name == ""
	if planned.Placement != openfile.PlaceAsSuccessor && isData && !s.evidence.isNew && b.volume.contents.HasEqualData(ctx, c.draft.Version, s.evidence.base) {
		b.node.mu.Lock()
		defer b.node.mu.Unlock()
		c.confirmWithoutName() // A viewer has written back what it read.
		return nil
	}
	if planned.Placement == openfile.PlaceAsCopy {
		return b.saveAsCopy(c)
	}
	if replacesHead {
		if err := b.copyHead(ctx, c); err != nil {
			return err
		}
	}
	return b.saveCommit(ctx, c)
}

// markHeadKept tells the check for stale saves that it has nothing left to protect.
func (c *commit) markHeadKept() {
	if c.session.stream.name == "" {
		c.draft.IsBaseShared, c.draft.KeptBytes, c.draft.OverwrittenRanges, c.draft.ReadRanges = true, 0, nil, nil
		c.change = dataChange{written: byterange.Set{{Start: 0, End: MaxFileSize}}}
	} else {
		c.draft.StreamWrites[len(c.draft.StreamWrites)-1].WasJudged = true
	}
}

// copyHead makes a conflict copy of the head, which c replaces unread.
func (b *branch) copyHead(ctx context.Context, c *commit) error {
	v, stream, head := b.volume, c.session.stream, namespace.CopyVersion(b.base.Version)
	position, _ := findVersionSegment(head, stream.name) // An absent stream is empty.
	if c.markHeadKept(); position.size == 0 || stream.name == "" && v.contents.HasEqualData(ctx, c.draft.Version, head) {
		return nil
	}
	head.LineId = platform.NewID(v.config.Runtime) // Only saveAsCopy may continue the copy.
	b.node.mu.Lock()
	stream.recordCopy(c.flush.Draft.Copy, head)
	b.node.mu.Unlock()
	return b.updateAttached(func(t *transaction, directoryID uint64) error {
		return t.keepUnmergedState(c.session, directoryID, t.nameVersion(b.node, head))
	})
}

// recordCopy needs node.mu.
func (s *openStream) recordCopy(id openfile.CopyID, version *record.Version) {
	if s.copyLineIDs == nil {
		s.copyLineIDs = map[openfile.CopyID]uint64{}
	}
	s.copyLineIDs[id] = namespace.GetLineID(version)
}

// updateAttached runs change in the directory of the file, unless that has left the namespace.
func (b *branch) updateAttached(change func(t *transaction, directoryID uint64) error) error {
	return b.volume.updateNode(b.node, func(t *transaction) error {
		if b.node.isDetached {
			return nil
		}
		return change(t, b.node.getKey(t.View).DirectoryID)
	})
}

// sealReplaced returns the file with the bytes of replaced, as a save by their author. Its content is retained.
func (s *openStream) sealReplaced(ctx context.Context, replaced openfile.Replaced) (*record.Version, error) {
	b, v := s.branch, s.branch.volume
	version, err := s.sealFile(ctx, replaced.Content, replaced.Size, nil)
	if err != nil {
		return nil, err
	}
	version.SaveId, version.SaveTime = platform.NewID(v.config.Runtime), v.now().UnixNano()
	b.node.mu.Lock()
	committed := cmp.Or(s.contents[replaced.Content].held, b.getCommitted())
	version.Metadata, version.User, version.Author = cloneMetadata(b.metadata), committed.User, namespace.GetAuthor(committed)
	if replaced.Author != nil {
		author := replaced.Author.Owner.(cache.Writer)
		version.User, version.Author = author.User, namespace.NewAuthor(author.User, author.Device, v.config.Replica.Site())
	}
	b.node.mu.Unlock()
	return version, nil
}

// keepReplaced keeps a content of which c has overwritten unread bytes.
func (c *commit) keepReplaced(ctx context.Context, replaced openfile.Replaced) error {
	stream := c.session.stream
	b, v := stream.branch, stream.branch.volume
	version, err := stream.sealReplaced(ctx, replaced)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(version.Content)
	return b.updateAttached(func(t *transaction, directoryID uint64) error {
		named := t.nameVersion(b.node, version)
		switch decision := conflict.DecideCollision(named, replaced.IsAmbiguous); {
		case decision.Verdict == conflict.VerdictAmbiguous && decision.Notice == conflict.NoticeVersion: // History has no such version.
			draft := &record.Draft{Id: named.SaveId, DirectoryId: directoryID, Version: named}
			t.addCutOffSave(draft, named.User, fmt.Sprintf("another client replaced unflushed writes; the gateway keeps the file's %d bytes for recovery", namespace.DataSize(named)))
		case stream.name == "":
			return t.keepUnmerged(staleness.Replacement{Client: c.session.client, DirectoryID: directoryID, Version: named})
		default:
			return t.keepUnmergedState(c.session, directoryID, named)
		}
		return nil
	})
}

// nameVersion returns version as one that this site has saved under the name of file.
func (t *transaction) nameVersion(file *node, version *record.Version) *record.Version {
	version = namespace.CopyVersion(version)
	version.Name, version.Site = file.name, t.volume.config.Replica.Site()
	return version
}

// keepUnmergedState is keepUnmerged for version, which collides with s in the stream of s.
func (t *transaction) keepUnmergedState(s *session, directoryID uint64, version *record.Version) error {
	if s.stream.name != "" { // A copy with the same data must not stand for this one.
		lineID := version.LineId
		version = namespace.CopyForStreamConflict(version)
		version.SaveId, version.LineId = platform.NewID(t.volume.config.Runtime), lineID
	}
	return t.keepUnmerged(staleness.Replacement{Client: s.client, DirectoryID: directoryID, Version: version, Kind: staleness.ReplacesState})
}

// saveAsCopy makes c a conflict copy, or the next version of the one that has its session's earlier writes.
func (b *branch) saveAsCopy(c *commit) error {
	file, stream := b.node, c.session.stream
	return b.volume.updateNode(file, func(t *transaction) error {
		version := t.nameVersion(file, c.draft.Version)
		version.LineId = cmp.Or(stream.copyLineIDs[c.flush.Draft.Copy], version.SaveId) + 1
		t.onCommit(func() {
			file.mu.Lock()
			defer file.mu.Unlock()
			stream.recordCopy(c.flush.Draft.Copy, version)
			c.confirmWithoutName()
		})
		if file.isDetached {
			return nil
		}
		return t.keepUnmergedState(c.session, file.getKey(t.View).DirectoryID, version)
	})
}

// confirmWithoutName is confirm for a diverged flush that has left the name to the head. It needs node.mu.
func (c *commit) confirmWithoutName() {
	stream := c.session.stream
	stream.branch.discardDeferredMetadata(c.session.client)
	c.confirm()
	stream.queueEffects(stream.state.Publish(c.flush.Draft.Content, openfile.PlaceAsCopy))
}
