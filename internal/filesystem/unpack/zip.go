package unpack

import (
	"archive/zip"
	"cmp"
	"io"
	"slices"
)

// maxDirectoryBytes bounds the central directory of an archive, whose entries take several times that in memory.
const maxDirectoryBytes = 4 << 20

type memberKey struct {
	name      string
	checksum  uint32
	sizeBytes uint64
}

func getMemberKey(file *zip.File) memberKey {
	return memberKey{file.Name, file.CRC32, file.UncompressedSize64}
}

// unpackZIP joins the members in the order of their names. Those that are equal in all versions, such as most images,
// are neither read nor counted.
func unpackZIP(versions []*io.SectionReader, maxBytes int64) (result Result, err error) {
	archives, versionCounts := make([][]*zip.File, len(versions)), map[memberKey]int{}
	for index, version := range versions {
		input := &meteredReader{version, maxDirectoryBytes}
		archive, err := zip.NewReader(input, version.Size())
		if err != nil {
			return Result{}, err
		}
		input.remainingBytes = 2 * maxBytes
		archives[index] = slices.SortedStableFunc(slices.Values(archive.File), func(a, b *zip.File) int { return cmp.Compare(a.Name, b.Name) })
		for _, file := range archive.File {
			if key := getMemberKey(file); versionCounts[key] == index {
				versionCounts[key]++
			}
		}
	}
	for _, files := range archives {
		output := &boundedBuffer{maxBytes: maxBytes}
		for _, file := range files {
			if versionCounts[getMemberKey(file)] == len(versions) || isDerivedMember(file.Name) {
				continue
			}
			member, err := file.Open()
			if err != nil {
				return Result{}, err
			}
			if err := cmp.Or(output.addMember(file.Name, member), member.Close()); err != nil {
				return Result{}, err
			}
		}
		result.Contents = append(result.Contents, output.buffer.Bytes())
	}
	return result, nil
}
