package cache

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// A stream does not know which version its file will replace. It leaves out the chunks of the likely ones, and sends the others
// as differences from them. A wrong guess only costs bytes: Prepare uploads whatever the actual base lacks.

// errUnstoredBase pauses a stream. The chunks of that base are unknown, and it has the first claim on the link.
var errUnstoredBase = errors.New("a base of the file is not stored yet")

// omitBaseChunks omits the chunks of the listed bases, of draftChunks and of an earlier process's upload.
func (c *Cache) omitBaseChunks(ctx context.Context, s *stream, draftChunks []*record.Chunk) error {
	if !s.hasListedBases {
		bases, isUsable := s.listBases()
		if !isUsable {
			return errors.New("the bases of the file are unknown")
		}
		s.bases, s.hasListedBases = slices.DeleteFunc(bases, func(base *record.Content) bool { return base.GetSize() <= c.config.InlineBytes }), true
	}
	var storedBases []*record.Content
	for _, base := range s.bases {
		if stored := c.findStored(base); stored != nil {
			storedBases = append(storedBases, stored)
		} else if c.IsAvailable(base) {
			return errUnstoredBase
		}
	}
	views := make([]*view, len(storedBases))
	err := platform.ForEach(ctx, c.config.Runtime, len(views), len(views)+1, func(ctx context.Context, index int) (err error) {
		if views[index], err = c.loadView(ctx, storedBases[index]); isPackFault(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	s.differ.addUnpackedBases(storedBases...)
	for _, v := range views {
		if v != nil {
			s.addBase(v)
		}
	}
	s.omitChunks(slices.Concat(s.resumedChunks, draftChunks))
	s.hasLoadedBases = true
	return nil
}

// omitSourceChunks adds a base, under any name, that this process has read or stored, if hash is one of its sampled chunks.
func (c *Cache) omitSourceChunks(s *stream, hash []byte) {
	if s.isOmitted[slab.Key(hash)] || len(s.isSource) == maxSourceCandidateCount {
		return
	}
	if source := c.sources.get(makeHashKey(hash)); source != nil && !s.isSource[source] {
		s.isSource[source] = true
		if v := c.findView(source); v != nil {
			s.addBase(v)
			c.PrefetchManifest(source)
		}
	}
}

func (s *stream) addBase(v *view) {
	s.differ.addBases(v)
	s.omitChunks(v.manifest.Chunks)
}

func (s *stream) omitChunks(chunks []*record.Chunk) {
	for _, chunk := range chunks {
		s.isOmitted[slab.Key(chunk.Hash)] = true
	}
}
