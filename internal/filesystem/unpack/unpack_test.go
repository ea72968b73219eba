package unpack

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func unpackBytes(maxBytes int64, versions ...[]byte) (Result, error) {
	var readers []*io.SectionReader
	for _, version := range versions {
		readers = append(readers, io.NewSectionReader(bytes.NewReader(version), 0, int64(len(version))))
	}
	return Unpack(readers, maxBytes)
}

// packZIP takes pairs of name and content.
func packZIP(pairs ...string) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for pair := range slices.Chunk(pairs, 2) {
		member, _ := archive.Create(pair[0])
		_, _ = io.WriteString(member, pair[1])
	}
	_ = archive.Close()
	return output.Bytes()
}

func packGzip(content string) []byte {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, _ = io.WriteString(writer, content)
	_ = writer.Close()
	return output.Bytes()
}

func packZstandard(content string) []byte {
	writer, _ := zstd.NewWriter(nil)
	return writer.EncodeAll([]byte(content), nil)
}

func encode(values ...any) (encoded []byte) {
	for _, value := range values {
		if text, isText := value.(string); isText {
			value = []byte(text)
		}
		encoded, _ = binary.Append(encoded, binary.LittleEndian, value)
	}
	return encoded
}

// packCompoundFile returns a file with the stream Workbook, which has content padded to 4 KiB.
func packCompoundFile(content string) []byte {
	const free, end, sectorBytes = 0xffffffff, 0xfffffffe, 512
	pad := func(data []byte, sizeBytes int, value byte) []byte {
		return append(data, bytes.Repeat([]byte{value}, sizeBytes-len(data))...)
	}
	encodeEntry := func(name string, kind uint8, child, start uint32, sizeBytes uint64) []byte {
		return encode(pad(encode(utf16.Encode([]rune(name))), 64, 0), uint16(2*len(name)+2), kind, uint8(1), []uint32{free, free, child}, [36]byte{}, start, sizeBytes)
	}
	header := encode("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", [16]byte{}, []uint16{0x3e, 3, 0xfffe, 9, 6}, [10]byte{}, []uint32{1, 1, 0, 4096, end, 0, end, 0, 0})
	table := encode([]uint32{0xfffffffd, end, 3, 4, 5, 6, 7, 8, 9, end})
	directory := slices.Concat(encodeEntry("Root Entry", 5, 1, end, 0), encodeEntry("Workbook", 2, free, 2, 4096))
	return slices.Concat(pad(header, sectorBytes, 0xff), pad(table, sectorBytes, 0xff), pad(directory, sectorBytes, 0), pad([]byte(content), 4096, 0))
}

// packBlenderFile returns a scene with one object, as a process with the given address and window saves it.
func packBlenderFile(address uint64, window string, position uint32) []byte {
	encodeBlock := func(code string, structureIndex uint32, body []byte) []byte {
		return encode(code, uint32(len(body)), address, structureIndex, uint32(1), body)
	}
	catalog := encode("SDNANAME", uint32(3), "*next\x00location[1]\x00session_uuid\x00\x00", "TYPE", uint32(3), "int\x00Link\x00Object\x00", "TLEN", []uint16{4, 8, 16, 0},
		"STRC", uint32(2), []uint16{1, 1, 1, 0}, []uint16{2, 3, 2, 0, 0, 1, 0, 2})
	return slices.Concat([]byte("BLENDER-v304"), encodeBlock("WM\x00\x00", 0, nil), encodeBlock("DATA", 0, []byte(window)),
		encodeBlock("OB\x00\x00", 1, encode(address>>20, position, uint32(address))), encodeBlock("DATA", 0, encode(address)), encodeBlock("DNA1", 0, catalog))
}

func TestEachFormatUnpacksWithinItsLimit(t *testing.T) {
	content := strings.Repeat("wall ", 800)
	for name, pack := range map[string]func(string) []byte{
		"gzip": packGzip, "Zstandard": packZstandard, "compound": packCompoundFile, "ZIP": func(content string) []byte { return packZIP("a", content) },
	} {
		t.Run(name, func(t *testing.T) {
			versions := [][]byte{pack(content), pack(content + "door")}
			result, err := unpackBytes(1<<20, versions...)
			require.NoError(t, err)
			require.Contains(t, string(result.Contents[1]), content+"door")
			require.False(t, result.MayOmitEdits)
			_, err = unpackBytes(3000, versions...)
			require.ErrorIs(t, err, ErrTooLarge)
			_, err = unpackBytes(1<<20, versions[0], versions[1][:len(versions[1])/2])
			require.ErrorIs(t, err, ErrUnknownFormat)
			_, err = unpackBytes(1<<20, versions[0], []byte(content))
			require.ErrorIs(t, err, ErrUnknownFormat)
		})
	}
}

func TestOnlyEditsMakeVersionsDiffer(t *testing.T) {
	image := strings.Repeat("pixel", 10_000)
	for name, pack := range map[string]func(author, title string) []byte{
		"Office Open XML": func(author, title string) []byte {
			return packZIP("image", image, "docProps/core.xml", "<cp:lastModifiedBy>"+author+"</cp:lastModifiedBy><dc:title>"+title+"</dc:title>")
		},
		"OpenDocument": func(author, title string) []byte {
			return packZIP("Thumbnails/thumbnail.png", author, "meta.xml", "<dc:creator>"+author+"</dc:creator><dc:title>"+title+"</dc:title>")
		},
		"FreeCAD": func(author, title string) []byte {
			return packZIP("Document.xml", `<Property name="LastModifiedBy" type="String"> <String value="`+author+`"/></Property>`+title)
		},
		"Excel 97": func(author, title string) []byte {
			return packCompoundFile("\x5c\x00\x70\x00" + author + strings.Repeat(" ", 112-len(author)) + title)
		},
		"Blender": func(author, title string) []byte {
			return packZstandard(string(packBlenderFile(0x7f00_0000_0000+uint64(len(author))<<24, author, uint32(len(title)))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := unpackBytes(10_000, pack("alice", "plan"), pack("bob", "plan"), pack("alice", "section"))
			require.NoError(t, err)
			require.Equal(t, result.Contents[0], result.Contents[1])
			require.NotEqual(t, result.Contents[0], result.Contents[2])
		})
	}
}

func FuzzUnpack(f *testing.F) {
	for _, seed := range [][]byte{packZIP("meta.xml", "a"), packGzip("a"), packZstandard("a"), packCompoundFile("a"), packBlenderFile(1<<44, "a", 1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, version []byte) {
		const maxBytes = 1 << 16
		if result, err := unpackBytes(maxBytes, version, packZIP()); err == nil {
			require.LessOrEqual(t, len(result.Contents[0]), maxBytes)
		}
		if result, err := unpackBytes(maxBytes, version); err == nil {
			require.LessOrEqual(t, len(result.Contents[0]), maxBytes)
		}
	})
}

// A member that is encrypted with AES has the CRC 0.
func TestMembersWithEqualChecksumsAreCompared(t *testing.T) {
	pack := func(content string) []byte {
		var output bytes.Buffer
		archive := zip.NewWriter(&output)
		size := uint64(len(content))
		writer, err := archive.CreateRaw(&zip.FileHeader{Name: "fees.csv", CompressedSize64: size, UncompressedSize64: size})
		require.NoError(t, err)
		_, _ = io.WriteString(writer, content)
		require.NoError(t, archive.Close())
		return output.Bytes()
	}
	result, err := unpackBytes(1000, pack("total,41"), pack("total,46"))
	require.NoError(t, err)
	require.NotEqual(t, result.Contents[0], result.Contents[1])
}
