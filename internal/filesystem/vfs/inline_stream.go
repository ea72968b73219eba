package vfs

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// File browsers read small named streams of every file that they list. So a version repeats those in its metadata, which
// every site has. The content stays their primary copy.
const (
	maxInlineStreamBytes = 4 << 10
	// maxInlineBytesPerFile bounds a file's index row and feed records.
	maxInlineBytesPerFile = 8 << 10
)

// readInlineData returns the record.Stream.Data for content that becomes the stream name of l, or nil.
func (v *Volume) readInlineData(l layout, name string, content *record.Content) []byte {
	totalBytes := content.GetSize()
	if totalBytes == 0 || totalBytes > maxInlineStreamBytes {
		return nil
	}
	for _, other := range l {
		if !namespace.IsSameName(other.stream.Name, name) {
			totalBytes += int64(len(other.stream.Data))
		}
	}
	data := make([]byte, content.Size)
	if totalBytes > maxInlineBytesPerFile || !v.config.Cache.ReadCachedAt(content, data, 0) {
		return nil
	}
	return data
}

// getInlineData returns the bytes of s if the metadata of version has them, and otherwise nil.
func (s segment) getInlineData(version *record.Version) []byte {
	if s.index < 0 || int64(len(version.Streams[s.index].Data)) != s.size {
		return nil
	}
	return version.Streams[s.index].Data
}
