package vfs

import (
	"cmp"
	"context"
	"fmt"

	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// Package openfile decides what each session contains. This file holds the bytes, and performs its effects.
//
// Events run under node.mu, so that opens, size queries and reads need not wait for a sync. An effect that changes a
// buffer can block, so it waits in a queue for a holder of the operationLock.

// streamContent is the bytes of an openfile.ContentID. Its fields are guarded by node.mu.
type streamContent struct {
	// buffer is nil until the first change. Until then the bytes are segment of sealed, which is retained.
	buffer  *cache.WorkingCopy
	sealed  *record.Content
	segment segment
	// held is nil, or the file with these bytes, for its record. Its content is retained.
	held *record.Version
	// err is set once an effect has failed. The bytes are then wrong, and every use of them fails.
	err error
	// logID is 0, or names the log of buffer while that has no unflushed changes.
	logID uint64
	log   contentLog
}

func (c *streamContent) release(contents *cache.Cache) {
	contents.Release(c.held.GetContent())
	if c.buffer != nil {
		c.buffer.Close()
	} else {
		contents.Release(c.sealed)
	}
}

// bindContent makes id stand for the bytes of s in version. It needs node.mu.
func (s *openStream) bindContent(id openfile.ContentID, version *record.Version) {
	position, _ := findVersionSegment(version, s.name) // An absent stream is empty.
	s.branch.volume.config.Cache.Retain(version.Content)
	s.contents[id] = &streamContent{sealed: version.Content, segment: position}
}

// replaceSealed makes the contents that refer to local refer to stored, which has the same bytes. It needs node.mu.
func (s *openStream) replaceSealed(local, stored *record.Content) {
	for _, content := range s.contents {
		if content.sealed.GetLocalId() == local.LocalId {
			s.branch.volume.config.Cache.Retain(stored)
			s.branch.volume.config.Cache.Release(content.sealed)
			content.sealed = stored
		}
	}
}

// execute runs event under node.mu, and performs its effects and all earlier ones. It needs the operationLock.
func (s *openStream) execute(event func() openfile.Effects) {
	s.branch.node.mu.Lock()
	defer s.branch.node.mu.Unlock()
	s.performEffects(event())
}

// performEffects is execute for a caller that holds node.mu, which it releases during each effect that can block.
func (s *openStream) performEffects(effects openfile.Effects) {
	file := s.branch.node
	for s.queueEffects(effects); len(s.pendingEffects) > 0; s.queueEffects(nil) {
		effect := s.pendingEffects[0]
		file.mu.Unlock()
		err := s.changeBuffer(effect)
		file.mu.Lock()
		if err != nil {
			s.contents[effect.Target].err = translateError(fmt.Errorf("update the content of an open file: %w", err))
		}
		s.pendingEffects = s.pendingEffects[1:]
	}
}

// queueEffects performs effects up to the first that can block, and leaves the rest to performEffects. It needs node.mu.
func (s *openStream) queueEffects(effects openfile.Effects) {
	contents := s.branch.volume.config.Cache
	for s.pendingEffects = append(s.pendingEffects, effects...); len(s.pendingEffects) > 0; s.pendingEffects = s.pendingEffects[1:] {
		effect := s.pendingEffects[0]
		switch source := s.contents[effect.Source]; {
		case s.isSealing:
			return
		case effect.Kind == openfile.EffectRelease:
			s.releaseContent(s.contents[effect.Target])
			delete(s.contents, effect.Target)
		case effect.Kind != openfile.EffectCreate || s.contents[effect.Target] != nil:
			return
		case source == nil:
			s.contents[effect.Target] = &streamContent{}
		case source.buffer == nil:
			contents.Retain(source.sealed)
			s.contents[effect.Target] = new(*source)
		default: // changeBuffer fills it.
			s.contents[effect.Target] = &streamContent{}
			return
		}
	}
}

// changeBuffer needs the operationLock.
func (s *openStream) changeBuffer(effect openfile.Effect) error {
	ctx, start, length := context.Background(), effect.Range.Start, effect.Range.End-effect.Range.Start
	target, err := s.getBuffer(effect.Target)
	switch {
	case err != nil:
		return err
	case effect.Kind == openfile.EffectZero:
		return target.ZeroRange(ctx, start, length)
	case effect.Kind == openfile.EffectResize:
		return target.Truncate(ctx, effect.Range.End)
	}
	s.branch.node.mu.Lock()
	source := *s.contents[effect.Source]
	s.branch.node.mu.Unlock()
	if source.buffer == nil {
		return cmp.Or(source.err, target.CopyFrom(ctx, source.sealed, source.segment.offset+start, start, length))
	}
	if effect.Kind == openfile.EffectCreate {
		length = source.buffer.Size()
	}
	return cmp.Or(source.err, target.CopyFromWorkingCopy(ctx, source.buffer, start, length))
}

// getBuffer returns the content id for a change. It needs the operationLock.
func (s *openStream) getBuffer(id openfile.ContentID) (*cache.WorkingCopy, error) {
	v, file := s.branch.volume, s.branch.node
	file.mu.Lock()
	content := s.contents[id]
	if content.log.tag = 0; s.committedBufferID == id {
		s.committedBufferID = 0
	}
	file.mu.Unlock()
	if content.buffer != nil || content.err != nil {
		return content.buffer, content.err
	}
	buffer := v.config.Cache.NewWorkingCopy(nil)
	if s.name == "" {
		buffer.AllowStreaming(v.newBaseLister(file), v.newPackAnnouncer(file))
	}
	if content.segment.size > 0 {
		if err := buffer.CopyFrom(context.Background(), content.sealed, content.segment.offset, 0, content.segment.size); err != nil {
			buffer.Close()
			return nil, err
		}
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	v.config.Cache.Release(content.sealed)
	*content = streamContent{buffer: buffer}
	return buffer, nil
}

// capturedPart holds the bytes of an openfile.Part, so that they are read with no lock held. They are those of reader
// if isBuffer is set, else those of segment in the retained sealed, or zeros if that is nil.
type capturedPart struct {
	openfile.Range
	isBuffer bool
	reader   cache.RangeReader
	sealed   *record.Content
	segment  segment
	err      error
}

// captureParts needs node.mu, and no effect may be pending. The caller passes the result to readParts.
func (s *openStream) captureParts(parts []openfile.Part) []capturedPart {
	captured := make([]capturedPart, len(parts))
	for index, part := range parts {
		switch content := s.contents[part.Content]; {
		case content == nil:
		case content.buffer != nil:
			captured[index] = capturedPart{isBuffer: true, reader: content.buffer.NewRangeReader(part.Range.Start, part.Range.End-part.Range.Start), err: content.err}
		default:
			s.branch.volume.config.Cache.Retain(content.sealed)
			captured[index] = capturedPart{sealed: content.sealed, segment: content.segment, err: content.err}
		}
		captured[index].Range = part.Range
	}
	return captured
}

// readParts fills buffer from consecutive parts, and releases them.
func (v *Volume) readParts(ctx context.Context, parts []capturedPart, buffer []byte) (count int, err error) {
	defer func() {
		for _, part := range parts {
			if part.isBuffer {
				part.reader.Close()
			} else {
				v.config.Cache.Release(part.sealed)
			}
		}
	}()
	for _, part := range parts {
		target := buffer[count:][:part.End-part.Start]
		partCount := len(target)
		switch {
		case part.err != nil:
			err = part.err
		case part.isBuffer:
			partCount, err = part.reader.ReadAll(ctx, target)
		case part.sealed != nil:
			partCount, err = v.readSegment(ctx, part.sealed, part.segment, target, part.Start)
		default:
			clear(target)
		}
		if count += partCount; err != nil || partCount < len(target) {
			break
		}
	}
	return count, translateError(err)
}
