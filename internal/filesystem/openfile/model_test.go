package openfile

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"sitefs/internal/filesystem/byterange"
	"sitefs/testbed/interleaving"
)

// contentStore applies effects to strings, and panics on one that breaks its contract.
type contentStore map[ContentID]string

func resizeContent(content string, size int64) string {
	return (content + strings.Repeat(string(interleaving.Hole), max(0, int(size)-len(content))))[:size]
}

func (c contentStore) get(id ContentID) string {
	content, isFound := c[id]
	if !isFound && id != 0 {
		panic(fmt.Sprintf("content %d does not exist", id))
	}
	return content
}

func (c contentStore) write(id ContentID, offset int64, data string) {
	content := c.get(id)
	c[id] = resizeContent(content, offset) + data + content[min(len(content), int(offset)+len(data)):]
}

func (c contentStore) read(parts ...Part) (data string) {
	for _, part := range parts {
		if part.Content == 0 {
			data += resizeContent("", part.Range.End-part.Range.Start)
		} else {
			data += c.get(part.Content)[part.Range.Start:part.Range.End]
		}
	}
	return data
}

func (c contentStore) apply(effects Effects) {
	for _, effect := range effects {
		switch effect.Kind {
		case EffectCreate:
			c[effect.Target] = c.get(effect.Source)
		case EffectCopy, EffectZero:
			c.write(effect.Target, effect.Range.Start, c.read(Part{effect.Source, effect.Range}))
		case EffectResize:
			c[effect.Target] = resizeContent(c.get(effect.Target), effect.Range.End)
		case EffectRelease:
			c.get(effect.Target)
			delete(c, effect.Target)
		}
	}
}

// modelFile is the least that a caller of this package does. A block is one byte.
type modelFile struct {
	contentStore
	// streams has the first head and the remote one, if any. The head of current has the name.
	streams  []*Stream
	current  *Stream
	devices  [interleaving.MaxDeviceCount]modelDevice
	copies   map[CopyID]string
	finished interleaving.Outcome
}

type modelDevice struct {
	session  *Session
	letter   byte
	loaded   string
	revision Revision

	hasLocked, hasWritten bool
}

// staleBlocks is the Session.Owner: the blocks of the session's first head that its device has not read. It stands
// for the caller's check for stale saves, and knows nothing of later writes, so that it hides no fault of this package.
type staleBlocks struct{ unread, replaced byterange.Set }

func (s *staleBlocks) recordChange(r Range) {
	for _, part := range s.unread.Intersect(r) {
		s.replaced.Insert(part)
	}
}

func newModelFile() *modelFile {
	f := &modelFile{contentStore: contentStore{}, copies: map[CopyID]string{}}
	for device := range f.devices {
		f.devices[device] = modelDevice{letter: interleaving.GetLetter(device), loaded: interleaving.Original}
	}
	f.start(interleaving.Original)
	return f
}

func (f *modelFile) start(content string) {
	// One store holds the contents of all streams, so their IDs must differ.
	f.current = NewStream(int64(len(content)))
	f.current.lastID = uint64(len(f.streams)+1) << 32
	f.current.head.content = ContentID(f.current.lastID)
	f.streams, f.contentStore[f.current.Head()] = append(f.streams, f.current), content
}

func (f *modelFile) Apply(step interleaving.Step) (reply interleaving.Reply, err error) {
	d := &f.devices[step.Device]
	switch step.Kind {
	case interleaving.Open:
		f.open(d)
	case interleaving.Overwrite:
		f.open(d)
		f.resize(d.session, 0)
	case interleaving.Load:
		visible := f.current.GetVisible()
		d.loaded, d.revision = f.get(visible.Content), visible.Revision
		reply.Content = d.loaded
	case interleaving.Timer:
		f.publishDrafts()
	case interleaving.RemoteSave:
		// The other office has started from the original, so the conditional put keeps both.
		if head := f.get(f.current.Head()); head != interleaving.Original {
			f.finished.Copies = append(f.finished.Copies, head)
		}
		d.hasWritten = true
		f.start(interleaving.Remote)
	case interleaving.Crash:
		_, err = f.Finish()
		f.start(f.finished.Current)
	default:
		return f.applyRequest(d, step.Kind, Range{Start: int64(step.Start), End: int64(step.End)})
	}
	return reply, err
}

func (f *modelFile) applyRequest(d *modelDevice, kind interleaving.Kind, r Range) (reply interleaving.Reply, err error) {
	switch s := d.session; kind {
	case interleaving.Read:
		if r.End == 0 {
			r.End = math.MaxInt64
		}
		parts, effects := s.Read(r)
		f.apply(effects)
		reply.Content = f.read(parts...)
		s.Owner.(*staleBlocks).unread.Remove(r)
	case interleaving.Lock:
		f.apply(s.Lock())
		d.hasLocked = true
		if !slices.ContainsFunc(f.devices[:], func(other modelDevice) bool { return other.hasWritten && !other.hasLocked }) {
			s.Owner.(*staleBlocks).unread = nil
		}
	case interleaving.QuerySize:
		reply.Size = int(s.QuerySize())
	case interleaving.Write:
		d.hasWritten = true
		f.apply(s.PrepareWrite(r))
		f.write(s.Content(), r.Start, strings.Repeat(string(d.letter), int(r.End-r.Start)))
		f.apply(s.RecordWrite(r))
		s.Owner.(*staleBlocks).recordChange(r)
	case interleaving.Refuse:
		s.RefuseWrite(r)
	case interleaving.Resize:
		f.resize(s, r.Start)
	case interleaving.Flush:
		err = f.flush(s)
	case interleaving.Close, interleaving.Abort:
		if kind == interleaving.Close {
			f.apply(s.PrepareClose())
			err = f.flush(s)
		}
		drafts := s.stream.ListDrafts()
		if index := slices.IndexFunc(drafts, func(draft Draft) bool { return draft.Author == s }); index >= 0 {
			f.publish(s.stream, drafts[index])
		}
		for _, mixed := range s.ListMixedSaves() {
			f.finished.Reported = append(f.finished.Reported, f.get(mixed.Content))
		}
		f.apply(s.Close())
	}
	return reply, err
}

func (f *modelFile) open(d *modelDevice) {
	session, effects := f.current.Open()
	if f.get(f.current.Head()) == d.loaded {
		d.revision = f.current.GetHeadRevision()
	}
	f.apply(append(effects, session.Load(d.revision)...))
	stale := &staleBlocks{}
	for index, letter := range []byte(f.get(session.Content())) {
		if isLoaded := index < len(d.loaded) && d.loaded[index] == letter; !isLoaded && letter != d.letter && letter != interleaving.Hole {
			stale.unread.Insert(Range{Start: int64(index), End: int64(index + 1)})
		}
	}
	d.session, session.Owner = session, stale
}

func (f *modelFile) resize(s *Session, size int64) {
	f.apply(s.RecordResize(size))
	s.Owner.(*staleBlocks).recordChange(byterange.From(size))
}

func (f *modelFile) flush(s *Session) error {
	if !s.IsDirty() && !s.IsIncomplete() {
		return nil
	}
	flush, effects, err := s.PlanFlush()
	if err != nil {
		return err
	}
	f.apply(effects)
	if f.contentStore[flush.Draft.Content] = f.get(flush.Source); int64(len(f.get(flush.Source))) != flush.Draft.Size {
		return fmt.Errorf("draft %q has Size %d", f.get(flush.Source), flush.Draft.Size)
	}
	f.apply(s.ConfirmFlush(flush))
	return nil
}

func replacesStaleBlocks(stream *Stream, draft Draft) (isStale bool) {
	for _, contribution := range stream.ListContributions(draft) {
		if stale := contribution.Session.Owner.(*staleBlocks); len(stale.replaced) > 0 {
			isStale, *stale = true, staleBlocks{}
		}
	}
	return isStale
}

func (f *modelFile) publish(stream *Stream, draft Draft) {
	if replacesStaleBlocks(stream, draft) && draft.Placement == PlaceAsSuccessor {
		draft.Placement = PlaceOverHead
	}
	if stream != f.current && draft.Placement != PlaceAsCopy {
		f.finished.Copies, f.current = append(f.finished.Copies, f.get(f.current.Head())), stream
	}
	switch draft.Placement {
	case PlaceOverHead:
		f.copies[draft.Copy] = f.get(stream.Head())
	case PlaceAsCopy:
		f.copies[draft.Copy] = f.get(draft.Content)
	}
	for _, replaced := range draft.Replaced {
		if replaced.IsAmbiguous {
			f.finished.Reported = append(f.finished.Reported, f.get(replaced.Content))
		} else {
			f.finished.Copies = append(f.finished.Copies, f.get(replaced.Content))
		}
	}
	f.apply(stream.Publish(draft.Content, draft.Placement))
}

func (f *modelFile) publishDrafts() {
	for _, stream := range f.streams {
		for stream.HasDraft() {
			f.publish(stream, stream.ListDrafts()[0])
		}
	}
}

func (f *modelFile) Finish() (interleaving.Outcome, error) {
	f.publishDrafts()
	f.finished.Current = f.get(f.current.Head())
	// Equal bytes need no second file.
	copies := slices.AppendSeq(f.finished.Copies, maps.Values(f.copies))
	slices.Sort(copies)
	f.finished.Copies = slices.DeleteFunc(slices.Compact(copies), func(content string) bool { return content == f.finished.Current })
	for _, stream := range f.streams {
		f.apply(stream.Close())
	}
	if f.streams = nil; len(f.contentStore) > 0 {
		return f.finished, fmt.Errorf("contents %v were not released", f.contentStore)
	}
	return f.finished, nil
}
