package vfs

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file seals the changes of a session as a draft of the whole file. Its functions need the node's operationLock.

// commit is a draft on its way to the journal or to a version.
type commit struct {
	draft *record.Draft
	// author is the handle whose client the draft names.
	author *fileHandle
	change dataChange
	// session is nil if the draft has no unflushed changes. Otherwise flush is its plan.
	session     *session
	flush       openfile.Flush
	isConfirmed bool
	// isDelayedAppend is set for a close that openfile.AppendLimiter keeps from making a version.
	isDelayedAppend bool
	// restartedStreams are those that the draft removes or replaces other than through their sessions.
	restartedStreams []string
}

// hasDiverged reports whether the flush needs a conflict copy. It is then published at once, because recovery
// could not repeat that from the draft.
func (c *commit) hasDiverged() bool {
	return c.session != nil && (c.flush.Draft.Placement != openfile.PlaceAsSuccessor || len(c.flush.Draft.Replaced) > 0)
}

// planFlush returns a commit without a draft. The caller must end it.
func (s *session) planFlush(ctx context.Context) (c *commit, err error) {
	stream := s.stream
	for isRepeated := false; ; isRepeated = true {
		stream.branch.node.updateState() // Recovery may have to repeat the flush from it.
		c = &commit{session: s}
		keepsOtherDraft := false
		stream.execute(func() (effects openfile.Effects) {
			c.flush, effects, err = s.state.PlanFlush()
			keepsOtherDraft = stream.state.HasDraft() && len(c.flush.Superseded) == 0
			return effects
		})
		if err != nil {
			return nil, err
		}
		if draft, _ := stream.branch.getDraft(); isRepeated || draft == nil || !keepsOtherDraft && !c.hasDiverged() {
			return c, nil
		}
		// The journal has one draft for a branch, and this flush does not continue it.
		c.end()
		if err := stream.branch.publishDraft(ctx); err != nil {
			return nil, err
		}
	}
}

// sealSession completes c, the planned flush of the handle's session.
func (h *fileHandle) sealSession(ctx context.Context, c *commit) error {
	if err := errors.Join(c.reportUnloadedBases(), c.reportSkippedWrites()); err != nil {
		return err
	}
	if err := h.node.sealHeldVersions(ctx); err != nil {
		return err
	}
	s, b := c.session, c.session.stream.branch
	h.node.mu.Lock()
	for _, stream := range b.getCommitted().Streams {
		if s.removesStream(stream) {
			c.restartedStreams = append(c.restartedStreams, stream.Name)
		}
	}
	h.node.mu.Unlock()
	sealed, err := s.stream.sealFile(ctx, c.flush.Source, c.flush.Draft.Size, c.restartedStreams)
	if err != nil {
		return err
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	sealed.Metadata = withContentTimes(b.metadata, s.times)
	if c.describeDraft(h, sealed, h.isDataStream()); h.isDataStream() {
		c.change = s.fillEvidence(c.draft, c.flush.Draft)
	}
	c.draft.StreamWrites = s.listStreamWrites(c.draft.Version, c.flush.Draft)
	return nil
}

// sealFile returns the retained content and the streams of the last flush or version of the branch, with size bytes of
// the content id in place of s, and without removedStreams.
func (s *openStream) sealFile(ctx context.Context, id openfile.ContentID, size int64, removedStreams []string) (*record.Version, error) {
	b, v := s.branch, s.branch.volume
	buffer, err := s.getBuffer(id)
	if err != nil {
		return nil, err
	}
	committed := b.retainCommitted()
	defer v.config.Cache.Release(committed.Content)
	l := slices.DeleteFunc(newLayout(committed), func(source streamSource) bool { return slices.Contains(removedStreams, source.stream.Name) })
	if s.name == "" {
		l[0].stream.Size = size
		return v.sealLayout(ctx, l, buffer)
	}
	sealed, err := v.sealLayout(ctx, layout{{stream: &record.Stream{Size: size}}}, buffer)
	if err != nil {
		return nil, err
	}
	defer v.config.Cache.Release(sealed.Content)
	stream := &record.Stream{Name: s.name, Size: size, Data: v.readInlineData(l, s.name, sealed.Content)}
	index := l.findIndex(s.name)
	if index < len(l) {
		stream.Name = l[index].stream.Name
	}
	if isOnlyCreated := s.writeID == 0 && index == len(l); !isOnlyCreated {
		stream.WriteId = v.computeWriteID(ctx, sealed.Content)
	}
	return v.sealLayout(ctx, l.setStream(streamSource{stream, sealed.Content, 0}), b.findCommittedData())
}

// computeWriteID returns the write ID of a named stream, which is not 0. It is from the hash, so that no merge takes equal
// bytes for two edits. A save does not wait for the store, so content that is not all readable here gets a random one.
func (v *Volume) computeWriteID(ctx context.Context, content *record.Content) uint64 {
	if content.GetSize() == 0 {
		return 1
	}
	if v.config.Cache.IsCached(content) {
		if hash, err := v.config.Cache.ComputeHash(ctx, content); err == nil && len(hash) > 0 {
			return binary.BigEndian.Uint64(hash) | 1
		}
	}
	return v.config.Runtime.Uint64() | 1
}

// retainCommitted is getCommitted with a reference to the content. The caller does not hold node.mu.
func (b *branch) retainCommitted() *record.Version {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	committed := b.getCommitted()
	b.volume.config.Cache.Retain(committed.Content)
	return committed
}

// findCommittedData returns the buffer of a handle that can write, if that has the data of the last flush or version.
// Such a handle needs the operationLock to close.
func (b *branch) findCommittedData() *cache.WorkingCopy {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	for _, h := range b.node.handles {
		if h.branch == b && h.canWrite && h.isDataStream() && h.session.state.Content() == h.session.stream.committedBufferID {
			return h.session.stream.contents[h.session.state.Content()].buffer
		}
	}
	return nil
}

// describeDraft makes sealed, which h has changed, the draft of c. node.locate must complete it. It needs node.mu.
func (c *commit) describeDraft(h *fileHandle, sealed *record.Version, changesData bool) {
	v, b := h.volume, h.branch
	c.author, c.draft = h, &record.Draft{StreamWrites: b.flushed.GetStreamWrites()}
	if b.flushed.GetIsDataModified() && !changesData { // Tagging a file does not make a client the author of its data.
		c.author, c.draft, c.change = b.flushedBy, copyDraft(b.flushed), b.flushedChange
	}
	draft, client := c.draft, c.author.client
	draft.Id = b.draftSeries.AssignSaveID(b.flushed.GetVersion(), platform.NewID(v.config.Runtime))
	draft.Client, draft.Version = localstate.EncodeClient(client), sealed
	draft.Base, draft.WasBaseRecent, draft.IsNew = b.base.Version, b.base.IsRecent, b.isNew
	draft.IsDataModified = draft.IsDataModified || changesData || b.isNew
	// The save ID and time are fixed here, so that recovery repeats the same save.
	sealed.SaveId, sealed.SaveTime = draft.Id, max(v.now().UnixNano(), b.base.Version.GetSaveTime()+1)
	draft.EarlierSeriesIds = namespace.ListEarlierSeriesIDs(b.flushed, sealed)
	draft.ReplacesFlushedData = b.flushed.GetIsDataModified() || b.flushed.GetReplacesFlushedData()
	if !h.node.hasZeroHeader { // The database may have been closed since.
		draft.DatabaseDataIds = b.flushed.GetDatabaseDataIds()
	}
	b.planSave(sealed.SaveId, c.session)
	sealed.User, sealed.Author = client.User, namespace.NewAuthor(client.User, client.GUID, v.config.Replica.Site())
	if !draft.IsDataModified {
		sealed.Author = namespace.GetAuthor(b.base.Version)
	}
}

// confirm runs as an effect of the transaction that journals the draft of c or publishes it. It needs node.mu.
func (c *commit) confirm() {
	s := c.session
	if c.isConfirmed = true; s == nil {
		return
	}
	s.stream.bindContent(c.flush.Draft.Content, c.draft.Version)
	s.stream.queueEffects(s.state.ConfirmFlush(c.flush))
	s.markClean()
	c.recordExcusedBase()
	s.evidence.base, s.evidence.isNew = c.draft.Version, false
}

// advanceBranch follows confirm once the draft of c is the last flush or version of b. It needs node.mu.
func (c *commit) advanceBranch(b *branch) {
	b.metadata = withContentTimes(b.metadata, c.draft.Version.Metadata)
	if c.session != nil {
		c.session.stream.committedBufferID = c.flush.Source
	}
	for _, name := range c.restartedStreams {
		if stream := b.findStream(name); stream != nil {
			b.restartSessions(func(s *session) bool { return s.stream == stream }, stream.close)
		}
	}
}

// end releases the draft of c, and cancels its flush unless that was confirmed.
func (c *commit) end() {
	if c.draft != nil {
		c.author.volume.config.Cache.Release(c.draft.Version.Content)
	}
	if c.session == nil {
		return
	}
	c.session.stream.execute(func() openfile.Effects {
		if c.isConfirmed {
			return nil
		}
		return c.session.state.CancelFlush(c.flush)
	})
	c.session.stream.branch.node.updateLogs() // The sync of the flush also makes the end of the log durable.
}
