package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

// photoName is only ever tagged and written in place, so nothing removes its streams.
const (
	taggedDirectory = "tagged"
	photoName       = taggedDirectory + "/photo.jpg"
)

var streamNames = []string{"com.apple.metadata", "Zone.Identifier"}

var streamTheme = theme{
	directory: taggedDirectory,
	setUp:     func(s *session) error { return s.writeFile(photoName, s.newContent(nil)) },
	operations: []func(*client) error{
		(*client).tagPhoto, (*client).tagPhoto, (*client).editPhoto, (*client).tagAnyFile, (*client).tagAnyFile, (*client).tagAnyFile, (*client).viewFile,
		(*client).editShared, (*client).editInTurn, (*client).editAndRemove,
	},
}

// tag is one write of a named stream. Its size is its index in model.tags, plus 1.
type tag struct {
	name, stream string
	data         []byte
	// content is the data of the tagged file, or nil.
	content *content
	disk    acknowledgingDisk
	// successors holds the tags whose writers saw this one in the stream.
	successors               []*tag
	isAcknowledged, isStored bool
}

func (t *tag) isDurable() bool { return t.isAcknowledged && !t.disk.isLost() }

// getTag returns the tag with sizeBytes, or nil.
func (m *model) getTag(sizeBytes int64) *tag {
	if sizeBytes < 1 || sizeBytes > int64(len(m.tags)) {
		return nil
	}
	return m.tags[sizeBytes-1]
}

func (m *model) observeStoredTags(version *record.Version) {
	for _, stream := range version.Streams {
		if stored := m.getTag(stream.Size); stored != nil {
			stored.isStored = true
		}
	}
}

func (c *client) editPhoto() error { return c.editWhileOpen(photoName) }

func (c *client) tagPhoto() error {
	return c.write(func(s *session) error { return s.writeTag(photoName) })
}

// tagAnyFile tags a file that others save, rename and delete. That entitles the client to replace nothing.
func (c *client) tagAnyFile() error {
	return c.write(func(s *session) error {
		if name := s.drawPath(false); name != workDirectory && c.drawChance(0.3) {
			return s.writeTag(name)
		}
		return s.writeTag(drawElement(c.simulation, fixedNames...))
	})
}

// writeTag overwrites a named stream of an existing file.
func (s *session) writeTag(name string) error {
	if !s.exists(name) {
		return nil
	}
	number := len(s.model.tags) + 1
	written := &tag{name: name, stream: drawElement(s.simulation, streamNames...), data: bytes.Repeat([]byte{byte(number)}, number), disk: s.getCurrentDisk()}
	s.model.tags = append(s.model.tags, written)
	err := s.withHandle(name, vfs.OpenOptions{Stream: written.stream, Create: true}, func(handle vfs.Handle) error {
		info, err := handle.Info()
		if err != nil {
			return err
		}
		if replaced := s.model.getTag(info.Size); replaced != nil {
			replaced.successors = append(replaced.successors, written)
		}
		if contents := s.listContents(name); len(contents) == 1 {
			written.content = contents[0]
		}
		s.trace("%s writes tag %d over tag %d in %q of %q %v", s.identity.User, number, info.Size, written.stream, name, s.listContents(name))
		defer s.pauseBetweenSteps()
		return s.overwrite(handle, written.data)
	})
	if written.isAcknowledged = err == nil && !s.process.isDead; written.isAcknowledged {
		s.result.TagCount++
	}
	return err
}

// viewFile stamps the header of a file and restores it, as some viewers do. That changes no data, so it
// entitles the client to replace nothing.
func (c *client) viewFile() error {
	name := drawElement(c.simulation, fixedNames...)
	return c.write(func(s *session) error {
		handle, err := s.site.Volume.Open(s.ctx, c.newClient(readerNumber+4).identity, name, vfs.OpenOptions{})
		if err != nil {
			return err
		}
		c.trace("a viewer stamps %q %v", name, s.listContents(name))
		if err := s.stampAndRestore(handle); err != nil {
			return errors.Join(err, handle.Abort(s.ctx))
		}
		return handle.Close(s.ctx)
	})
}

func (s *session) stampAndRestore(handle vfs.Handle) error {
	stamp := []byte("open")
	header := make([]byte, len(stamp))
	if err := handle.OpenData(s.ctx, vfs.DataOptions{Write: true}); err != nil {
		return err
	}
	if _, err := handle.ReadAt(s.ctx, header, 0); err != nil {
		return err
	}
	if err := handle.WriteAt(s.ctx, stamp, 0); err != nil {
		return err
	}
	s.pauseBetweenSteps()
	return handle.WriteAt(s.ctx, header, 0)
}

// readTags checks that each of the streams of name holds exactly one tag, or is empty after a failed write.
func (s *session) readTags(name string, streams []vfs.StreamInfo) error {
	for _, stream := range streams {
		expected := s.model.getTag(stream.Size)
		if stream.Size == 0 && slices.ContainsFunc(s.model.tags, func(t *tag) bool { return !t.isAcknowledged }) {
			continue
		}
		data := make([]byte, stream.Size)
		err := s.withHandle(name, vfs.OpenOptions{Stream: stream.Name}, func(handle vfs.Handle) error {
			err := handle.OpenData(s.ctx, vfs.DataOptions{})
			if err == nil {
				_, err = handle.ReadAt(s.ctx, data, 0)
			}
			return err
		})
		if err != nil {
			return err
		}
		if expected == nil || expected.stream != stream.Name || !bytes.Equal(data, expected.data) {
			return fmt.Errorf("%w: %x in stream %q", errTornRead, data, stream.Name)
		}
	}
	return nil
}

// checkFinalTags checks that the streams of photoName merged one by one: each ends with a tag that nobody
// overwrote, and a tag that lost a collision was stored.
func (s *simulation) checkFinalTags(tree map[string]vfs.Info) error {
	streams := tree[photoName].Streams
	for _, written := range s.model.tags {
		if written.name != photoName || !written.isDurable() {
			continue
		}
		index := slices.IndexFunc(streams, func(stream vfs.StreamInfo) bool { return stream.Name == written.stream })
		switch {
		case index < 0:
			return fmt.Errorf("stream %q of %q is lost", written.stream, photoName)
		case len(written.successors) == 0 && !written.isStored:
			return fmt.Errorf("tag %d of %q lost a collision and is in no stored version", len(written.data), photoName)
		case s.model.getTag(streams[index].Size) == written && slices.ContainsFunc(written.successors, (*tag).isDurable):
			return fmt.Errorf("stream %q of %q went back to tag %d", written.stream, photoName, len(written.data))
		}
	}
	return nil
}
