package names

import (
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// Pattern is a search pattern with the wildcards of MS-FSA 2.1.4.4. It is not safe for concurrent use.
type Pattern struct {
	text       string
	characters []rune
	// current and next are the active states of the pattern's automaton, one for each character and
	// one for the end. Simulating it bounds a match by len(name) * len(pattern) steps.
	current, next []bool
}

// NewPattern compiles text. The empty pattern matches everything.
func NewPattern(text string) *Pattern {
	if text == "" || text == "*" || text == "*.*" {
		return &Pattern{}
	}
	characters := []rune(foldLetters(text))
	return &Pattern{text, characters, make([]bool, len(characters)+1), make([]bool, len(characters)+1)}
}

// foldLetters returns text with one rune for each letter. In the decomposed form of Fold, "u*" would match "ü".
func foldLetters(text string) string {
	if namespace.IsASCII(text) {
		return Fold(text)
	}
	// Folding turns U+0130 into an i and a dot, which have no composed form.
	return strings.ReplaceAll(namespace.ComposeSpelling(text), "i\u0307", "\u0130")
}

// MatchesAll reports whether every name matches.
func (p *Pattern) MatchesAll() bool { return p.text == "" }

// GetLiteral returns the only name that matches, if the pattern has no wildcard.
func (p *Pattern) GetLiteral() (string, bool) { return p.text, IsValidComponent(p.text) }

// Match reports whether name matches, ignoring letter case.
func (p *Pattern) Match(name string) bool {
	if p.MatchesAll() {
		return true
	}
	name = foldLetters(name)
	lastDot := strings.LastIndexByte(name, '.')
	clear(p.current)
	p.current[0] = true
	for offset, character := range name {
		p.skipEmptyMatches(character == '.', false)
		p.consumeCharacter(character, offset == lastDot)
		if !slices.Contains(p.current, true) {
			return false
		}
	}
	p.skipEmptyMatches(false, true)
	return p.current[len(p.characters)]
}

// skipEmptyMatches activates the states behind wildcards that can match nothing at this position.
func (p *Pattern) skipEmptyMatches(isAtDot, isAtEnd bool) {
	for index, wildcard := range p.characters {
		canSkip := wildcard == '*' || wildcard == '<' || wildcard == '>' && (isAtDot || isAtEnd) || wildcard == '"' && isAtEnd
		if p.current[index] && canSkip {
			p.current[index+1] = true
		}
	}
}

func (p *Pattern) consumeCharacter(character rune, isLastDot bool) {
	clear(p.next)
	for index, expected := range p.characters {
		if !p.current[index] {
			continue
		}
		switch {
		case expected == '*', expected == '<' && !isLastDot:
			p.next[index] = true
		case expected == character, expected == '?', expected == '<',
			expected == '>' && character != '.', expected == '"' && character == '.':
			p.next[index+1] = true
		}
	}
	p.current, p.next = p.next, p.current
}
