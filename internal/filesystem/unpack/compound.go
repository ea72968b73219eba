package unpack

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/richardlehane/mscfb"
)

// readCompoundFile joins the streams of an MS-CFB file in the order of their paths. Its summary streams stay whole, since they
// hold the title and custom properties.
func readCompoundFile(version *io.SectionReader, output *boundedBuffer) (err error) {
	if version.Size() > output.maxBytes {
		return ErrTooLarge
	}
	if err := checkSectorCounts(version); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil { // Any client can supply the input.
			err = fmt.Errorf("parse compound file: %v", cause)
		}
	}()
	document, err := mscfb.New(output.limitInput(version))
	if err != nil {
		return err
	}
	paths, pathBytes := map[*mscfb.File]string{}, int64(0)
	for _, file := range document.File {
		paths[file] = strings.Join(append(slices.Clip(file.Path), file.Name), "/")
		// Every path repeats the names of its storages, so together they can be far larger than the file.
		if pathBytes += int64(len(paths[file])); pathBytes > version.Size() {
			return fmt.Errorf("the paths have over %d bytes, expected at most the file's size", version.Size())
		}
	}
	streams := slices.SortedStableFunc(slices.Values(document.File), func(a, b *mscfb.File) int { return cmp.Compare(paths[a], paths[b]) })
	for _, stream := range streams {
		if stream.FileInfo().IsDir() {
			continue
		}
		if stream.Size > version.Size() {
			return fmt.Errorf("stream %q has %d bytes, expected at most the file's %d", stream.Name, stream.Size, version.Size())
		}
		if err := output.addMember(paths[stream], stream); err != nil {
			return err
		}
	}
	return nil
}

// checkSectorCounts rejects a header whose counts of sectors, for which a parser allocates, exceed the file.
func checkSectorCounts(version *io.SectionReader) error {
	const minSectorBytes = 512
	var header [76]byte
	if _, err := version.ReadAt(header[:], 0); err != nil {
		return err
	}
	for _, offset := range []int{40, 44, 64, 72} { // Directory, FAT, mini FAT and DIFAT.
		if count := int64(binary.LittleEndian.Uint32(header[offset:])); count > version.Size()/minSectorBytes {
			return fmt.Errorf("the sector count at offset %d is %d, expected at most %d", offset, count, version.Size()/minSectorBytes)
		}
	}
	return nil
}
