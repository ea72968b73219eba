package conflict

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newReader(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// buildContent joins the terms of expression: "label*size" for random bytes, "0*size" for zeros, or text.
func buildContent(expression string) *io.SectionReader {
	var data []byte
	for term := range strings.FieldsSeq(expression) {
		label, sizeText, _ := strings.Cut(term, "*")
		size, err := strconv.Atoi(sizeText)
		if err != nil {
			data = append(data, label...)
			continue
		}
		if data = append(data, make([]byte, size)...); label != "0" {
			_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(data[len(data)-size:])
		}
	}
	return newReader(data)
}

func TestCompareContents(t *testing.T) {
	for name, test := range map[string]struct {
		older, newer, saved string
		expected            Origin
	}{
		"equal to the newer":      {"a*99", "b*99", "b*99", OriginNewer},
		"no difference":           {"a*99", "a*99", "b*99", OriginNewer},
		"short appends":           {"0,", "0,1,", "0,1,2,", OriginNewer},
		"edits on both sides":     {"a*500 b*500 1 c*500 d*500", "a*500 b*500 2 c*500 d*500", "a*500 x b*500 2 c*500 y d*500", OriginNewer},
		"removal is kept":         {"a*500 b*500 c*500", "a*500 c*500", "a*500 c*500 d*9", OriginNewer},
		"change beyond 8 MiB":     {"a*9000000 1 b*99", "a*9000000 2 b*99", "x a*9000000 2 b*99", OriginNewer},
		"change among zeros":      {"0*5000 1 0*5000", "0*5000 2 0*5000", "0*5000 2 0*5000 x", OriginUnknown},
		"zeros before an anchor":  {"0*5000 1 0*5000 a*999", "0*5000 2 0*5000 a*999", "0*5000 2 0*5000 a*999 x", OriginNewer},
		"equal to the older":      {"a*99", "b*99", "a*99", OriginOlder},
		"one byte is undone":      {"a*500 1 b*500", "a*500 2 b*500", "a*500 1 b*500 x", OriginOlder},
		"undone beyond 8 MiB":     {"a*9000000 1 b*99", "a*9000000 2 b*99", "x a*9000000 1 b*99", OriginOlder},
		"insertion is missing":    {"a*500 c*500", "a*500 b*500 c*500", "x a*500 c*500", OriginOlder},
		"removed end is edited":   {"a*500 b*500 c*500", "a*500", "a*500 b*500 x c*500", OriginOlder},
		"old layer, new preview":  {"a*999 b*999 p*99999", "A*999 b*999 q*99999", "a*999 B*999 r*99999", OriginOlder},
		"compressed":              {"a*999", "b*999", "c*999", OriginUnknown},
		"both re-encode alike":    {"a*40000", "u*40000 b*2000", "u*40000 c*3000", OriginUnknown},
		"one of two changes kept": {"a*999 b*999 1 c*99", "A*999 b*999 2 c*99", "A*999 b*999 1 c*99", OriginUnknown},
		"user name returns":       {"ana h*999 a*999", "bob h*999 b*999", "ana h*999 c*999", OriginUnknown},
		"competing appends":       {"a*500", "a*500 line1", "a*500 line2", OriginUnknown},
		"removed end is replaced": {"a*500 b*500", "a*500", "a*500 c*500", OriginUnknown},
		"one byte by chance":      {"v0", "v1", "b1", OriginUnknown},
		"emptied":                 {"a*99", "", "b*99", OriginUnknown},
		"empty save":              {"a*99", "b*99", "", OriginUnknown},
	} {
		origin, err := CompareContents(buildContent(test.saved), buildContent(test.older), buildContent(test.newer))
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, origin, name)
	}
}

func TestUnreadableContentShowsNothing(t *testing.T) {
	truncated := io.NewSectionReader(buildContent("a*500"), 0, 999)
	origin, err := CompareContents(truncated, buildContent("b*999"), buildContent("a*999"))
	require.Error(t, err)
	assert.Equal(t, OriginUnknown, origin)
	isEqual, err := AreEqual(truncated, buildContent("a*999"))
	require.Error(t, err)
	assert.False(t, isEqual)
}

func TestHunksRebuildTheTarget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	buildRandom := func() ([]byte, chunkedContent) {
		var expression strings.Builder
		for range random.IntN(12) {
			fmt.Fprintf(&expression, "%d*%d ", random.IntN(8), random.IntN(3)*random.IntN(4000))
		}
		data, err := io.ReadAll(buildContent(expression.String()))
		require.NoError(t, err)
		content, err := splitContent(newReader(data), minChunkBytes)
		require.NoError(t, err)
		return data, content
	}
	for range 300 {
		data, source := buildRandom()
		expected, target := buildRandom()
		hunks, err := listHunks(source, target)
		require.NoError(t, err)
		for _, h := range slices.Backward(hunks) {
			data = slices.Replace(data, int(h.source.Start), int(h.source.End), expected[h.target.Start:h.target.End]...)
		}
		require.True(t, bytes.Equal(expected, data))
	}
}

func BenchmarkCompareContents(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, 1 << 20, 8 << 20, 128 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			saved, older, newer := buildContent(fmt.Sprint("a*", size)), buildContent(fmt.Sprint("b*", size)), buildContent(fmt.Sprint("c*", size))
			b.SetBytes(int64(size))
			for b.Loop() {
				_, err := CompareContents(saved, older, newer)
				require.NoError(b, err)
			}
		})
	}
}

// A hunk among similar rows has several equivalent positions, and none of them may hide an undone change.
func TestStaleEditOfSimilarRowsIsNeverNewer(t *testing.T) {
	edits := []func(rows []string, index int) []string{
		func(rows []string, index int) []string { return slices.Delete(rows, index, index+1) },
		func(rows []string, index int) []string {
			return slices.Insert(rows, index, strings.Replace(rows[index], "0", "7", 1))
		},
		func(rows []string, index int) []string {
			return slices.Replace(rows, index, index+1, strings.Replace(rows[index], "no", "yes", 1))
		},
	}
	for _, format := range []string{
		"D%03d,door,900,2100,oak veneer,FD30,satin stainless steel lever,no\r\n", "room %02d: no\n", "%02d no\n",
		"  0\nLINE\n  8\nno\n 10\n%[1]d00.0\n 20\n0.0\n 11\n%[1]d00.0\n 21\n3000.0\n", strings.Repeat("no,", 90) + "%02d\n",
	} {
		for _, rowCount := range []int{3, 4, 7, 12} {
			var rows []string
			for index := range rowCount {
				rows = append(rows, fmt.Sprintf(format, index))
			}
			var editedTexts []string
			for index := range rowCount * len(edits) {
				editedTexts = append(editedTexts, strings.Join(edits[index%len(edits)](slices.Clone(rows), index/len(edits)), ""))
			}
			newerTexts := editedTexts
			for index := 1; index < rowCount; index++ {
				swapped := slices.Clone(rows)
				slices.Reverse(swapped[index-1 : index+1])
				editedTexts = append(editedTexts, strings.Join(swapped, ""))
			}
			for newerIndex, newer := range newerTexts {
				for savedIndex, saved := range editedTexts {
					origin, err := CompareContents(newReader([]byte(saved)), newReader([]byte(strings.Join(rows, ""))), newReader([]byte(newer)))
					require.NoError(t, err)
					assert.Equal(t, saved == newer, origin == OriginNewer, "%d rows of %.20q, edits %d and %d", rowCount, format, newerIndex, savedIndex)
				}
			}
		}
	}
}
