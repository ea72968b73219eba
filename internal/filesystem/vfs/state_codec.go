package vfs

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/filesystem/statecodec"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file visits the branches, streams and sessions of a file for package statecodec. state_fields_test.go says how
// each other field is recovered.

// stateVersion must change with what this file or openfile.Stream.Visit visits. Handles of any other are not reclaimed.
const stateVersion = 4

// fileState is a node's part of the state. Encoding needs both locks of the node. Decoding makes objects that no node or
// volume has, that retain nothing, and whose handles have only a recoveryID and the visited fields.
type fileState struct {
	branches []branchState
	// handles are those with a session.
	handles []*fileHandle
	// overwriteStart is nil from its first flush on, because that is held back for less time than a restart takes.
	overwriteStart                 *overwriteStart
	hasZeroHeader, hasJournalMagic bool
	exclusions                     []*exclusion

	// contentSections and logTags are results of the encoding. See record.OpenFileState.
	contentSections []uint32
	logTags         []uint64
	contents        []*record.Content
}

type branchState struct {
	*branch
	// draft is the version of branch.flushed, or nil.
	draft          *record.Version
	isDataModified bool
	contents       map[*openStream][]contentState
}

// contentState has the bytes of id. They are those of aliasID, else of the log with logTag, else of a segment of sealed.
type contentState struct {
	id, aliasID openfile.ContentID
	logTag      uint64
	sealed      *record.Content
	segment     segment
}

// describeContents needs both locks of the node, and no effect may be pending. getLogTag is called for each buffer.
func (s *openStream) describeContents(getLogTag func(*streamContent) uint64) (list []contentState) {
	for _, id := range slices.Sorted(maps.Keys(s.contents)) {
		content := s.contents[id]
		switch aliasID := s.state.FindEqualFlush(id); {
		case content.buffer == nil:
			list = append(list, contentState{id: id, sealed: content.sealed, segment: content.segment})
		case aliasID != 0:
			list = append(list, contentState{id: id, aliasID: aliasID})
		default:
			list = append(list, contentState{id: id, logTag: getLogTag(content)})
		}
	}
	return list
}

func (f *fileState) visit(c *statecodec.Codec) {
	statecodec.Slice(c, &f.handles, visitHandleReference)
	statecodec.Pointer(c, &f.overwriteStart, func(start *overwriteStart, _ *statecodec.Codec) {
		visitHandleReference(&start.handle, c)
		c.Bool(&start.isRepeated, &start.isFlushSkipped, &start.isFlushOwed)
	})
	c.Bool(&f.hasZeroHeader, &f.hasJournalMagic)
	statecodec.Slice(c, &f.branches, f.visitBranch)
	statecodec.Slice(c, &f.exclusions, func(e **exclusion, _ *statecodec.Codec) { statecodec.RequiredPointer(c, e, f.visitExclusion) })
}

func (f *fileState) visitExclusion(e *exclusion, c *statecodec.Codec) {
	visitHandleReference(&e.holder, c)
	statecodec.Integer(c, &e.offset, &e.length)
	c.Bool(&e.isShareMode, &e.isFlushed)
	c.Time(&e.useTime)
	index := slices.IndexFunc(f.branches, func(b branchState) bool { return b.branch == e.guarded })
	if statecodec.Integer(c, &index); c.IsDecoding() && index >= 0 && index < len(f.branches) {
		e.guarded = f.branches[index].branch
	}
}

// visitDraft visits what b knows of its draft besides the record.
func (b *branchState) visitDraft(c *statecodec.Codec) {
	if !c.IsPresent(b.draft != nil) {
		return
	}
	visitHandleReference(&b.flushedBy, c)
	visitClient(&b.flushedBy.client, c)
	c.String(&b.flushedBy.stream, &b.flushedBy.openedKey.Name)
	statecodec.Integer(c, &b.flushedBy.openedKey.DirectoryID)
	visitRanges(c, &b.flushedChange.written)
	c.Bool(&b.flushedChange.isAppend, &b.flushedChange.isClosed, &b.hasDelayedAppend)
	statecodec.Pointer(c, &b.flushedOverwriter, visitClient)
	c.Time(&b.firstFlushTime, &b.useTime)
}

func (d *deferredMetadata) visit(c *statecodec.Codec) {
	visitClient(&d.client, c)
	statecodec.Pointer(c, &d.change.Attributes, func(attributes *uint32, _ *statecodec.Codec) { statecodec.Integer(c, attributes) })
	statecodec.Pointer(c, &d.change.ExtendedAttributes, func(attributes *[]byte, _ *statecodec.Codec) { c.Bytes(attributes) })
	c.Bytes(&d.change.SecurityDescriptor)
	c.Bytes(&d.interimDescriptor)
	c.Bytes(&d.draftDescriptor)
	statecodec.Message(c, &d.base)
}

func (f *fileState) visitBranch(b *branchState, c *statecodec.Codec) {
	if c.IsDecoding() {
		b.branch, b.contents = &branch{}, map[*openStream][]contentState{}
	}
	statecodec.Integer(c, &b.recoveryID, &b.plannedSaveID)
	c.Bool(&b.isNew, &b.isOvertaken, &b.isDataModified)
	statecodec.RequiredPointer(c, &b.base, visitSnapshot)
	statecodec.SharedMessage(c, &b.draft)
	b.visitDraft(c)
	statecodec.Message(c, &b.metadata)
	statecodec.Slice(c, &b.deferredMetadata, (*deferredMetadata).visit)
	if !b.isNew {
		f.visitContent(new(b.base.Version.GetContent()), c)
	}
	f.visitContent(new(b.draft.GetContent()), c)
	statecodec.Integer(c, &b.header.dataID)
	statecodec.Integer(c, &b.header.offset)
	c.Section(func() { c.Bytes(&b.header.data) })
	statecodec.Slice(c, &b.streams, func(stream **openStream, _ *statecodec.Codec) {
		statecodec.RequiredPointer(c, stream, (*openStream).visit)
		contents := b.contents[*stream]
		if statecodec.Slice(c, &contents, f.visitContentState); c.IsDecoding() {
			b.contents[*stream] = contents
		}
	})
}

func visitSnapshot(s *localstate.Snapshot, c *statecodec.Codec) {
	statecodec.SharedMessage(c, &s.Version)
	statecodec.SharedMessage(c, &s.Tombstone)
	statecodec.SharedMessage(c, &s.Withheld)
	statecodec.Integer(c, &s.LocalSaveTime)
	statecodec.Integer(c, &s.Sequence)
	c.Bool(&s.IsRecent, &s.IsRecentArrival, &s.IsConflictCopy)
}

// visitContent visits a content that the state retains.
func (f *fileState) visitContent(content **record.Content, c *statecodec.Codec) {
	if c.IsDecoding() {
		*content = nil
	}
	if index := statecodec.SharedMessage(c, content); index >= 0 {
		f.contentSections, f.contents = append(f.contentSections, uint32(index)), append(f.contents, *content)
	}
}

func (f *fileState) visitContentState(content *contentState, c *statecodec.Codec) {
	statecodec.Integer(c, &content.id, &content.aliasID)
	if statecodec.Integer(c, &content.logTag); content.logTag != 0 {
		f.logTags = append(f.logTags, content.logTag)
	}
	f.visitContent(&content.sealed, c)
	statecodec.Integer(c, &content.segment.index)
	statecodec.Integer(c, &content.segment.offset, &content.segment.size)
}

func (s *openStream) visit(c *statecodec.Codec) {
	if c.IsDecoding() {
		s.state = &openfile.Stream{}
	}
	c.String(&s.name)
	statecodec.Integer(c, &s.startedSessionCount)
	statecodec.Integer(c, &s.writeID)
	s.state.Visit(c, func(owner *any) {
		writer, _ := (*owner).(cache.Writer)
		if visitWriter(&writer, c); c.IsDecoding() {
			*owner = writer
		}
	})
	statecodec.Slice(c, &s.sessions, func(visited **session, _ *statecodec.Codec) {
		statecodec.RequiredPointer(c, visited, (*session).visit)
		s.state.VisitSession(c, &(*visited).state)
	})
	statecodec.Map(c, &s.loadedRevisions, compareWriters, func(writer *cache.Writer, revision *openfile.Revision) {
		visitWriter(writer, c)
		revision.Visit(c)
	})
	statecodec.Map(c, &s.unloadedBases, compareWriters, func(writer *cache.Writer, base *staleness.UnloadedBase) {
		visitWriter(writer, c)
		visitUnloadedBase(base, c)
	})
	statecodec.Map(c, &s.copyLineIDs, cmp.Compare, func(id *openfile.CopyID, lineID *uint64) {
		statecodec.Integer(c, id)
		statecodec.Integer(c, lineID)
	})
}

func visitUnloadedBase(base *staleness.UnloadedBase, c *statecodec.Codec) {
	visitClient(&base.Client, c)
	statecodec.SharedMessage(c, &base.Version)
	c.Bool(&base.PrecedesReads)
	c.Bool(&base.IsLocked)
	c.Bool(&base.MayBeLoaded)
	visitRanges(c, &base.Written)
	visitRanges(c, &base.Unread)
}

func (s *session) visit(c *statecodec.Codec) {
	statecodec.Integer(c, &s.recoveryID)
	visitClient(&s.client, c)
	statecodec.Slice(c, &s.writers, visitHandleReference)
	c.Bool(&s.isRollbackJournal, &s.isUpdateFinished)
	statecodec.Pointer(c, &s.unfinished.writer, (*fileHandle).visit)
	statecodec.SharedMessage(c, &s.unfinished.base)
	c.Bool(&s.unfinished.isOverwrite)
	s.visitRefusalCause(c)
	s.evidence.visit(c)
}

func (e *sessionEvidence) visit(c *statecodec.Codec) {
	statecodec.SharedMessage(c, &e.base)
	statecodec.SharedMessage(c, &e.firstBase)
	c.Bool(&e.isNew, &e.hasLoadedFirstBase, &e.isFirstBaseExcused, &e.wasTruncated, &e.hasLocked, &e.usesJournal, &e.followsUpdates)
	visitRanges(c, &e.excusedWrites, &e.skipped, &e.written, &e.own, &e.unread, &e.read)
}

func visitHandleReference(h **fileHandle, c *statecodec.Codec) {
	statecodec.RequiredPointer(c, h, (*fileHandle).visit)
}

// visit has the fields that change with each read or write. record.OpenHandle has the others.
func (h *fileHandle) visit(c *statecodec.Codec) {
	if !c.IsDecoding() {
		h.volume.assignID(&h.recoveryID)
	}
	statecodec.Integer(c, &h.recoveryID, &h.reads.saveID, &h.reads.readerID)
	statecodec.Integer(c, &h.reads.nextCheckBytes)
	c.Bool(&h.hasOwnChanges, &h.reads.hasStarted, &h.reads.followsNotification)
	visitRanges(c, &h.reads.ranges, &h.reads.delivered)
	statecodec.Pointer(c, &h.cacheWriter, (*fileHandle).visit)
}

func visitClient(client *Client, c *statecodec.Codec) {
	c.Array(client.GUID[:])
	c.String(&client.User, &client.Address)
}

func visitWriter(writer *cache.Writer, c *statecodec.Codec) {
	c.Array(writer.Device[:])
	c.String(&writer.User)
}

func compareWriters(a, b cache.Writer) int {
	return cmp.Or(bytes.Compare(a.Device[:], b.Device[:]), cmp.Compare(a.User, b.User))
}

func visitRanges(c *statecodec.Codec, sets ...*byterange.Set) {
	for _, set := range sets {
		statecodec.Ranges(c, set, func(r *byterange.Range) (start, end *int64) { return &r.Start, &r.End })
	}
}
