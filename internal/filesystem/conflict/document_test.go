package conflict

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// packDocument returns a text document with the given paragraphs after 40 that never change.
func packDocument(author string, paragraphs ...string) *io.SectionReader {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	var body strings.Builder
	for index := range 40 {
		fmt.Fprintf(&body, "<p>Paragraph %d of the specification</p>", index*index)
	}
	body.WriteString("<p>" + strings.Join(paragraphs, "</p><p>") + "</p></body></document>")
	for member := range slices.Chunk([]string{"meta.xml", "<dc:creator>" + author + "</dc:creator>", "content.xml", body.String()}, 2) {
		writer, _ := archive.Create(member[0])
		_, _ = io.WriteString(writer, member[1])
	}
	_ = archive.Close()
	return openBytes(output.Bytes())
}

func TestCompareUnpacked(t *testing.T) {
	const walls, roof, doors = "The walls are of concrete, 200 mm thick", "The roof is of timber and has a pitch", "All doors on the ground floor are of steel"
	thickerWalls, thinnerWalls := strings.Replace(walls, "200", "300", 1), strings.Replace(walls, "200", "100", 1)
	const stairs = "The stairs lead from the entrance hall to a gallery on each upper level. Their treads are 280 mm deep, and their railings are of oak"
	older := packDocument("alice", walls, roof)
	for name, test := range map[string]struct {
		newer, saved []string
		// expected is OriginOlder if the origin that the packed bytes show must stand.
		expected Origin
	}{
		"a turn": {[]string{thickerWalls, roof}, []string{thickerWalls, roof, doors}, OriginLikelyNewer},
		"a deletion beside an insertion may be a move": {[]string{roof}, []string{roof, doors}, OriginOlder},
		"a turn right after an insertion":              {[]string{walls, roof, stairs}, []string{walls, roof, stairs, doors}, OriginLikelyNewer},
		"a turn after a save without edits":            {[]string{walls, roof}, []string{walls, roof, doors}, OriginLikelyNewer},
		"a stale save":                                 {[]string{thickerWalls, roof}, []string{walls, roof, doors}, OriginOlder},
		"a stale save after a deletion":                {[]string{roof}, []string{walls, roof, doors}, OriginOlder},
		"two edits of one value":                       {[]string{thickerWalls, roof}, []string{thinnerWalls, roof}, OriginOlder},
		"an equal edit beside a lost one":              {[]string{thickerWalls, roof, doors}, []string{walls, roof, doors}, OriginOlder},
		"an equal edit beside a rival one":             {[]string{thickerWalls, roof, doors}, []string{thinnerWalls, roof, doors}, OriginOlder},
	} {
		saved, newer := packDocument("alice", test.saved...), packDocument("bob", test.newer...)
		origin, isOverLimit := CompareUnpacked(OriginOlder, saved, older, newer, 1<<20)
		assert.Equal(t, []any{test.expected, false}, []any{origin, isOverLimit}, name)
		origin, _ = CompareUnpacked(OriginUnknown, saved, older, newer, 1<<20)
		assert.NotEqual(t, OriginOlder, origin, name)
		origin, isOverLimit = CompareUnpacked(OriginOlder, saved, older, newer, 1000)
		assert.Equal(t, []any{OriginOlder, true}, []any{origin, isOverLimit}, name)
	}
}

func TestSharedRewriteHidesNoEdit(t *testing.T) {
	// The cells are so alike that a changed one has few phrases of its own.
	packSheet := func(format string, changedIndex int) *io.SectionReader {
		cells := make([]string, 300)
		for index := range cells {
			value := index * index % 7 % 2
			if index == changedIndex {
				value = 1 - value
			}
			cells[index] = fmt.Sprintf(format, index, value)
		}
		return packDocument("", cells...)
	}
	const original, rewritten = "<c r=%d><v>%d</v></c>", `<cell row="%d" style="default" type="number"><value>%d</value></cell>`
	origin, _ := CompareUnpacked(OriginUnknown, packSheet(rewritten, 200), packSheet(original, -1), packSheet(rewritten, 100), 1<<20)
	assert.Equal(t, OriginUnknown, origin)
}

func TestSharedChangeHidesNoEditOfRepetitiveCells(t *testing.T) {
	const settings = `<settings><zoom percent="100"/><font name="Liberation Sans"/><compatibility mode="15"/></settings>`
	packSheet := func(header, digits string) *io.SectionReader {
		cells := []string{header}
		for _, digit := range digits {
			cells = append(cells, fmt.Sprintf("<c><v>%c</v></c>", digit))
		}
		return packDocument("", cells...)
	}
	older, newer, stale := packSheet("", "010100110100101100"), packSheet(settings, "0010100110100101100"), packSheet(settings, "010100111100101100")
	origin, _ := CompareUnpacked(OriginUnknown, stale, older, newer, 1<<20)
	assert.Equal(t, OriginUnknown, origin)
}

// The diffs of the two pairs of versions align the equal cells differently, so no edit overlaps the colleague's change.
func TestShiftedRowHidesNoEdit(t *testing.T) {
	const settings = `<settings><zoom percent="100"/><font name="Liberation Sans"/><compatibility mode="15"/></settings>`
	const short, long = "<c><v>%c</v></c>", `<table:table-cell office:value-type="float" office:value="%[1]c"><text:p>%[1]c</text:p></table:table-cell>`
	for _, test := range []struct{ format, older, newer, saved string }{
		{short, "926606122236", "9266061222236", "926636122206"},
		{long, "17199", "17109", "17190"},
	} {
		packSheet := func(header, values string) *io.SectionReader {
			cells := []string{header}
			for _, value := range values {
				cells = append(cells, fmt.Sprintf(test.format, value))
			}
			return packDocument("", cells...)
		}
		origin, _ := CompareUnpacked(OriginUnknown, packSheet(settings, test.saved), packSheet("", test.older), packSheet(settings, test.newer), 1<<20)
		assert.Equal(t, OriginUnknown, origin, test.saved)
	}
}

func TestTurnFarFromADeletionIsCurrent(t *testing.T) {
	const walls, roof, doors = "The walls are of concrete", "The roof is of timber and has a pitch of 30 degrees towards the yard", "All doors are of steel"
	for packedOrigin, expected := range map[Origin]Origin{OriginUnknown: OriginUnpackedNewer, OriginOlder: OriginLikelyNewer} {
		origin, _ := CompareUnpacked(packedOrigin, packDocument("alice", roof, doors), packDocument("alice", walls, roof), packDocument("bob", roof), 1<<20)
		assert.Equal(t, expected, origin)
	}
}
