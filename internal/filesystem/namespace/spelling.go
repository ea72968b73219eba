package namespace

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// FoldName equates more names than Windows does, and cannot change. This file tells those names apart.

// windowsCasedLetters holds the scripts in which Windows ignores case. Two names in another script count
// as different, which can only keep a file too many.
var windowsCasedLetters = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0041, Hi: 0x0586, Stride: 1}, {Lo: 0x1E00, Hi: 0x1FFF, Stride: 1}, {Lo: 0x2160, Hi: 0x24E9, Stride: 1}, {Lo: 0xFF21, Hi: 0xFF5A, Stride: 1},
}}

// distinctSymbols holds the characters whose canonical decomposition is not another encoding of the same
// letter: Greek punctuation, signs such as ohm and kelvin, and compatibility ideographs.
var distinctSymbols = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x037E, Hi: 0x037E, Stride: 1}, {Lo: 0x1FEF, Hi: 0x1FEF, Stride: 1}, {Lo: 0x2000, Hi: 0x2FFF, Stride: 1}, {Lo: 0xF900, Hi: 0xFAFF, Stride: 1},
	},
	R32: []unicode.Range32{{Lo: 0x2F800, Hi: 0x2FAFF, Stride: 1}},
}

var variantSuffixPattern = regexp.MustCompile(` \(spelling [0-9a-f]{8}\)`)

// IsASCII reports whether text has only ASCII characters.
func IsASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

// FoldLikeWindows equates only the two cases of a letter. It keeps the micro sign apart from mu, and a
// precomposed letter apart from a decomposed one.
func FoldLikeWindows(name string) string {
	return strings.Map(func(character rune) rune {
		lower := unicode.ToLower(character)
		if unicode.ToUpper(lower) == character && unicode.Is(windowsCasedLetters, character) {
			return lower
		}
		return character
	}, name)
}

// getSpellingKey is FoldLikeWindows, but also equates the encodings of an accented letter.
func getSpellingKey(name string) string {
	return FoldLikeWindows(string(decomposeName(name, distinctSymbols)))
}

// ComposeSpelling is getSpellingKey with precomposed letters. It is not stored, so it may change with Unicode.
func ComposeSpelling(name string) string {
	composed, _, _ := transform.String(runes.If(runes.In(distinctSymbols), nil, norm.NFC), getSpellingKey(name))
	return composed
}

// AreDistinctNames reports whether two names with the same folded form belong to different files.
func AreDistinctNames(first, second string) bool {
	if first == second || IsASCII(first) && IsASCII(second) {
		return false
	}
	return getSpellingKey(first) != getSpellingKey(second)
}

// FormatVariantName returns the name under which name is stored if a distinct name has taken its folded
// form. It is part of the bucket format.
func FormatVariantName(name string) string {
	hash := sha256.Sum256([]byte(getSpellingKey(name)))
	return InsertSuffix(name, fmt.Sprintf(" (spelling %x)", hash[:4]))
}

// ParseVariantName reverses FormatVariantName, and returns any other name unchanged.
func ParseVariantName(stored string) string {
	if !strings.Contains(stored, " (spelling ") {
		return stored
	}
	if name := variantSuffixPattern.ReplaceAllString(stored, ""); FormatVariantName(name) == stored {
		return name
	}
	return stored
}
