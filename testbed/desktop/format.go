package desktop

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
)

// editSet has one bit for each edit of a cell. A document is the set of edits that it contains.
type editSet uint16

const (
	firstVersion editSet = 1

	maxEditCount = 12
	// editUnitBytes times a document's editSet is what its edits add to its size. So a size identifies a version.
	editUnitBytes = 48
	sectionBytes  = 4096
)

// format encodes documents. seed makes each cell's content different.
type format struct {
	name   string
	encode func(seed string, document editSet) []byte
}

var (
	// formatText changes only the paragraph that was edited.
	formatText = format{"text", func(seed string, document editSet) []byte {
		const alphabet = "abcdefghijklmnopqrstuvwxyz     \n"
		content := encodeSections(seed, document, 80)
		for index, value := range content {
			content[index] = alphabet[int(value)%len(alphabet)]
		}
		return content
	}}
	// formatLayered compresses each layer separately, after a preview that every edit changes.
	formatLayered = format{"layered", func(seed string, document editSet) []byte {
		return append(generateBytes(2*sectionBytes, seed, "preview", document), encodeSections(seed, document, sectionBytes)...)
	}}
	// formatCompressed shares no bytes between versions.
	formatCompressed = newCompressedFormat("compressed", maxEditCount*sectionBytes)
	// formatLargeCompressed is too large to be pushed to other sites.
	formatLargeCompressed = newCompressedFormat("large-compressed", 5<<20)
	// formatLarge has all its edits beyond 8 MiB.
	formatLarge = format{"large", func(seed string, document editSet) []byte {
		return append(generateBytes(9<<20, "template"), encodeSections(seed, document, sectionBytes)...)
	}}
	// formatUpgraded is an old format that every editor converts in the same way at the first edit.
	formatUpgraded = format{"upgraded", func(seed string, document editSet) []byte {
		return append(generateBytes(maxEditCount*sectionBytes, seed, document == firstVersion), formatLog.encode(seed, document)...)
	}}
	// formatLog appends each edit.
	formatLog = format{"log", func(seed string, document editSet) (content []byte) {
		for index := range maxEditCount {
			content = append(content, generateBytes(editUnitBytes*int(document&(1<<index)), seed, "entry", index)...)
		}
		return content
	}}
	// formatPages is a database: an edit rewrites a counter in the header and one page, and adds free space.
	formatPages = format{"pages", func(seed string, document editSet) []byte {
		content := append(generateBytes(8, seed, "counter", document), make([]byte, sectionBytes-8)...)
		for index := range maxEditCount {
			content = append(content, generateBytes(sectionBytes, seed, index, document&(1<<index))...)
		}
		return append(content, make([]byte, editUnitBytes*int(document))...)
	}}

	defaultFormats = []format{formatText, formatLayered, formatCompressed}
)

func newCompressedFormat(name string, minSizeBytes int) format {
	return format{name, func(seed string, document editSet) []byte {
		return generateBytes(minSizeBytes+editUnitBytes*int(document), seed, document)
	}}
}

// generateBytes returns incompressible bytes that depend only on keys.
func generateBytes(sizeBytes int, keys ...any) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, keys...))).Read(content)
	return content
}

// encodeSections returns one section for each possible edit. An edit replaces the first replacedBytes of its section.
func encodeSections(seed string, document editSet, replacedBytes int) (content []byte) {
	for index := range maxEditCount {
		section := generateBytes(sectionBytes, seed, "section", index)
		if edit := document & (1 << index); edit != 0 {
			section = slices.Replace(section, 0, replacedBytes, generateBytes(replacedBytes+editUnitBytes*int(edit), seed, "edit", index)...)
		}
		content = append(content, section...)
	}
	return content
}

// identifyBySize returns the only document that can have sizeBytes bytes.
func (f format) identifyBySize(seed string, sizeBytes int64) (editSet, error) {
	addedBytes := sizeBytes - int64(len(f.encode(seed, 0)))
	if addedBytes < 0 || addedBytes%editUnitBytes != 0 || addedBytes/editUnitBytes >= 1<<maxEditCount {
		return 0, fmt.Errorf("no saved version has %d bytes", sizeBytes)
	}
	return editSet(addedBytes / editUnitBytes), nil
}

// decode fails unless content is exactly one document.
func (f format) decode(seed string, content []byte) (editSet, error) {
	document, err := f.identifyBySize(seed, int64(len(content)))
	if err == nil && !bytes.Equal(content, f.encode(seed, document)) {
		err = fmt.Errorf("content has the size of the version with edits %b, but other bytes", document)
	}
	return document, err
}
