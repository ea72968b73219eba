package namespace

import (
	"cmp"
	_ "embed"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// foldTable freezes the Unicode properties, because folded names determine object keys and must not
// change with a Go or library upgrade.
//
//go:embed fold_table.txt
var foldTable string

type runeProperties struct {
	combiningClass rune
	folded         rune // 0 if the rune folds to itself.
	decomposition  []rune
}

var loadRuneProperties = sync.OnceValue(func() map[rune]runeProperties {
	parseRune := func(text string) rune {
		value, _ := strconv.ParseInt(text, 16, 32) // An empty field is 0.
		return rune(value)
	}
	table := make(map[rune]runeProperties)
	for line := range strings.Lines(foldTable) {
		if line[0] == '#' {
			continue
		}
		fields := strings.Split(line, ";")
		properties := runeProperties{combiningClass: parseRune(fields[1]), folded: parseRune(fields[2])}
		for _, text := range strings.Fields(fields[3]) {
			properties.decomposition = append(properties.decomposition, parseRune(text))
		}
		table[parseRune(fields[0])] = properties
	}
	return table
})

// FoldName returns the form in which names are compared: canonical decomposition (NFD), then simple
// case folding, both as of Unicode 15.0. It is idempotent.
func FoldName(name string) string {
	var buffer [128]byte
	folded, allBits := append(buffer[:0], name...), byte(0)
	for index, character := range folded {
		// Without a branch, which mixed case would mispredict: the sign is set only from A to Z.
		folded[index] |= byte((('A'-1-int32(character))&(int32(character)-'Z'-1))>>31) & ('a' - 'A')
		allBits |= character
	}
	if allBits >= utf8.RuneSelf {
		return foldUnicode(string(folded))
	}
	if string(folded) == name {
		return name
	}
	return string(folded)
}

// foldUnicode folds a name that has no uppercase ASCII letters.
func foldUnicode(name string) string {
	table, runes := loadRuneProperties(), decomposeName(name, &unicode.RangeTable{})
	for index, character := range runes {
		if character < 'a' || character >= utf8.RuneSelf {
			runes[index] = cmp.Or(table[character].folded, character)
		}
	}
	return string(runes)
}

// decomposeName returns the canonical decomposition of name, except for the characters in kept.
func decomposeName(name string, kept *unicode.RangeTable) []rune {
	table := loadRuneProperties()
	runes := make([]rune, 0, 64)
	for _, character := range name {
		if character < utf8.RuneSelf || unicode.Is(kept, character) {
			runes = append(runes, character)
		} else if decomposition := table[character].decomposition; decomposition != nil {
			runes = append(runes, decomposition...)
		} else {
			runes = appendHangulDecomposition(runes, character)
		}
	}
	for end := 1; end < len(runes); end++ { // Canonical ordering: a stable sort of each run of marks.
		if runes[end] < utf8.RuneSelf {
			continue
		}
		class := table[runes[end]].combiningClass
		for index := end; class != 0 && index > 0 && table[runes[index-1]].combiningClass > class; index-- {
			runes[index-1], runes[index] = runes[index], runes[index-1]
		}
	}
	return runes
}

// appendHangulDecomposition appends the jamo of a Hangul syllable, and any other character as it is.
func appendHangulDecomposition(runes []rune, character rune) []rune {
	const syllableCount, vowelCount, trailingCount = 11172, 21, 28
	syllable := character - 0xac00
	if syllable < 0 || syllable >= syllableCount {
		return append(runes, character)
	}
	runes = append(runes, 0x1100+syllable/(vowelCount*trailingCount), 0x1161+syllable/trailingCount%vowelCount)
	if trailing := syllable % trailingCount; trailing != 0 {
		runes = append(runes, 0x11a7+trailing)
	}
	return runes
}
