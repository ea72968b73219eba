package conflict

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var textCaseCount = flag.Int("text-cases", 6000, "number of seeds of TestStaleEditOfRepetitiveTextIsNoProof")

var rowFormats = []string{
	"door,oak,%d00\r\n", "%d\n", "<c><v>%d</v></c>", "  0\r\nLINE\r\n  8\r\nlayer%d\r\n 10\r\n0.0\r\n 20\r\n0.0\r\n",
	"#0=IFCCARTESIANPOINT((0.,0.,%d.));\n", strings.Repeat("no,", 120) + "%d\n",
}

// drawRows returns the values of rows that are periodic, random or all different.
func drawRows(random *rand.Rand) []int {
	rows, kind, period := make([]int, 3+random.IntN(150)), random.IntN(3), 2+random.IntN(4)
	for index := range rows {
		rows[index] = []int{index % period / 2, random.IntN(period), index}[kind]
	}
	return rows
}

// editRows removes, repeats, changes, moves, inserts or appends a row.
func editRows(random *rand.Rand, rows []int) []int {
	rows, index := slices.Clone(rows), random.IntN(len(rows))
	row := rows[index]
	switch random.IntN(6) {
	case 0:
		return slices.Delete(rows, index, index+1)
	case 1:
		return slices.Insert(rows, index, row)
	case 2:
		return slices.Replace(rows, index, index+1, row+1)
	case 3:
		return slices.Insert(slices.Delete(rows, index, index+1), random.IntN(len(rows)), row)
	case 4:
		return slices.Insert(rows, index, random.IntN(10))
	}
	return append(rows, random.IntN(10))
}

// countRowEdits returns the least number of rows to insert and remove that turns a into b.
func countRowEdits(a, b []int) int {
	previous := make([]int, len(b)+1)
	for _, row := range a {
		lengths := make([]int, len(b)+1)
		for index := range b {
			if lengths[index+1] = max(lengths[index], previous[index+1]); row == b[index] {
				lengths[index+1] = previous[index] + 1
			}
		}
		previous = lengths
	}
	return len(a) + len(b) - 2*previous[len(b)]
}

// holdsEdit reports whether a shortest sequence of row edits from older to saved leads through newer, or all three have
// as many rows and saved has each row that newer has changed.
func holdsEdit(saved, older, newer []int) bool {
	hasChangedRows := len(saved) == len(older) && len(newer) == len(older)
	for index := 0; hasChangedRows && index < len(older); index++ {
		hasChangedRows = newer[index] == older[index] || saved[index] == newer[index]
	}
	return hasChangedRows || countRowEdits(older, saved) == countRowEdits(older, newer)+countRowEdits(newer, saved)
}

// Two editors change the rows of one version, and may change its header alike.
func TestStaleEditOfRepetitiveTextIsNoProof(t *testing.T) {
	provenTurnCount := 0
	for seed := range uint64(*textCaseCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		format, olderRows := rowFormats[random.IntN(len(rowFormats))], drawRows(random)
		newerRows, staleRows := editRows(random, olderRows), editRows(random, olderRows)
		nextHeader := []string{"revision 1\n", "revision 2\n", "revision 10\n", "revision 1, converted by another release\n"}[random.IntN(4)]
		encode := func(header string, rows []int) []byte {
			text := []byte(header)
			for _, row := range rows {
				text = fmt.Appendf(text, format, row)
			}
			return text
		}
		compare := func(savedRows []int) Origin {
			origin, err := CompareContents(openBytes(encode(nextHeader, savedRows)), openBytes(encode("revision 1\n", olderRows)), openBytes(encode(nextHeader, newerRows)))
			require.NoError(t, err)
			return origin
		}
		if !holdsEdit(staleRows, olderRows, newerRows) && compare(staleRows) == OriginNewer {
			t.Errorf("seed %d: a stale save counts as newer\nformat %.30q, header %q\nolder %v\nnewer %v\nsaved %v", seed, format, nextHeader, olderRows, newerRows, staleRows)
		}
		if compare(editRows(random, newerRows)) == OriginNewer {
			provenTurnCount++
		}
	}
	t.Logf("content proves %d of %d turns", provenTurnCount, *textCaseCount)
	require.Greater(t, provenTurnCount, *textCaseCount/5)
}
