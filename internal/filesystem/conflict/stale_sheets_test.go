package conflict

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

var sheetCount = flag.Uint64("sheets", 4000, "number of stale saves that TestStaleSheetIsRarelyTakenForATurn generates")

// sheetGenerator makes sheets of one-digit cells, in which different edits often give nearly the same bytes.
type sheetGenerator struct {
	*rand.Rand
	format     string
	digitCount int
}

func (g sheetGenerator) drawDigit() byte { return '0' + byte(g.IntN(g.digitCount)) }

// editCell returns other cells than it is given: it sets, inserts, removes or moves one.
func (g sheetGenerator) editCell(cells []byte) []byte {
	for {
		edited, index := slices.Clone(cells), g.IntN(len(cells))
		switch g.IntN(4) {
		case 0:
			edited[index] = g.drawDigit()
		case 1:
			edited = slices.Insert(edited, index, g.drawDigit())
		case 2:
			edited = slices.Delete(edited, index, index+1)
		default:
			edited = slices.Insert(slices.Delete(edited, index, index+1), g.IntN(len(cells)), cells[index])
		}
		if !slices.Equal(edited, cells) {
			return edited
		}
	}
}

func (g sheetGenerator) formatSheet(header string, cells []byte) []byte {
	sheet := []byte("<document><title>Quantities for the north wing</title>" + header)
	for _, digit := range cells {
		sheet = fmt.Appendf(sheet, g.format, digit)
	}
	return append(sheet, "</document>"...)
}

// Each of these stale saves differs from the newer version by a few cells at most, so a turn could have the same bytes. About
// 1 in 10,000 passes every check; see journal/unpacked-content.md.
func TestStaleSheetIsRarelyTakenForATurn(t *testing.T) {
	const settings = `<settings><zoom percent="100"/><font name="Liberation Sans"/><compatibility mode="15"/></settings>`
	formats := []string{"<c><v>%c</v></c>", `<table:table-cell office:value-type="float" office:value="%[1]c"><text:p>%[1]c</text:p></table:table-cell>`}
	var coincidenceCount, turnCount uint64
	for seed := range *sheetCount {
		g := sheetGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
		g.format, g.digitCount = formats[g.IntN(2)], []int{2, 3, 10}[g.IntN(3)]
		cells := make([]byte, 5+g.IntN([]int{15, 60, 300}[g.IntN(3)]))
		for index := range cells {
			cells[index] = g.drawDigit()
		}
		header := []string{"", settings, settings}[g.IntN(3)] // Both editors' applications add it.
		newerCells, staleCells := g.editCell(cells), g.editCell(cells)
		older, newer := g.formatSheet("", cells), g.formatSheet(header, newerCells)
		if continuesNewer(g.formatSheet(header, g.editCell(newerCells)), older, newer) {
			turnCount++
		}
		if continuesNewer(g.formatSheet(header, staleCells), older, newer) {
			coincidenceCount++
			t.Logf("seed %d: older %s, newer %s, stale %s", seed, cells, newerCells, staleCells)
		}
	}
	t.Logf("of %d sheets, %d turns and %d stale saves continue the newer version", *sheetCount, turnCount, coincidenceCount)
	assert.Positive(t, turnCount)
	assert.LessOrEqual(t, coincidenceCount, *sheetCount/4000)
}
