package unpack

import (
	"archive/zip"
	"cmp"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxDirectoryBytes bounds the central directory of an archive, whose entries take several times that in memory.
const maxDirectoryBytes = 4 << 20

// memberKey identifies the stored bytes of a member. Its CRC does not: that of an encrypted member can be 0.
type memberKey struct {
	name   string
	method uint16
	hash   uint64
}

type member struct {
	*zip.File
	key memberKey
}

// listMembers returns the members of version in the order of their names. Their content may take up to 2*maxBytes of reads.
func listMembers(version *io.SectionReader, maxBytes int64) (members []member, err error) {
	input := &meteredReader{version, maxDirectoryBytes}
	archive, err := zip.NewReader(input, version.Size())
	if err != nil {
		return nil, err
	}
	input.remainingBytes = version.Size() // Members can overlap.
	buffer := make([]byte, 32<<10)
	for _, file := range archive.File {
		stored, err := file.OpenRaw()
		if err != nil {
			return nil, err
		}
		digest := xxhash.New()
		if _, err := io.CopyBuffer(digest, stored, buffer); err != nil {
			return nil, err
		}
		members = append(members, member{file, memberKey{file.Name, file.Method, digest.Sum64()}})
	}
	input.remainingBytes = 2 * maxBytes
	slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(a.Name, b.Name) })
	return members, nil
}

// unpackZIP joins the members in the order of their names. Those whose stored bytes are equal in all versions, such as most
// images, are neither unpacked nor counted.
func unpackZIP(versions []*io.SectionReader, maxBytes int64) (result Result, err error) {
	archives, versionCounts := make([][]member, len(versions)), map[memberKey]int{}
	for index, version := range versions {
		if archives[index], err = listMembers(version, maxBytes); err != nil {
			return Result{}, err
		}
		for _, file := range archives[index] {
			if versionCounts[file.key] == index {
				versionCounts[file.key]++
			}
		}
	}
	for _, files := range archives {
		output := &boundedBuffer{maxBytes: maxBytes}
		for _, file := range files {
			if versionCounts[file.key] == len(versions) || isDerivedMember(file.Name) {
				continue
			}
			content, err := file.Open()
			if err != nil {
				return Result{}, err
			}
			if err := cmp.Or(output.addMember(file.Name, content), content.Close()); err != nil {
				return Result{}, err
			}
		}
		result.Contents = append(result.Contents, output.buffer.Bytes())
	}
	return result, nil
}
