package names

import (
	"slices"
	"strings"
	"testing"

	"sitefs/internal/server/smb/wire"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string]Name{
		``:                     {},
		`a\b.txt`:              {Path: "a/b.txt"},
		`a\`:                   {Path: "a", HasDirectorySyntax: true},
		`a\b\..\c`:             {Path: "a/c"},
		`a\..`:                 {},
		`a::$DATA`:             {Path: "a", HasStreamSyntax: true},
		`a:Zone.Identifier`:    {Path: "a", Stream: "Zone.Identifier", HasStreamSyntax: true},
		`:AFP_AfpInfo:$data`:   {Stream: "AFP_AfpInfo", HasStreamSyntax: true},
		`a::$INDEX_ALLOCATION`: {Path: "a", HasDirectorySyntax: true},
	} {
		if actual, status := Parse(wire.AppendUTF16(nil, text)); status != wire.StatusSuccess || actual != expected {
			t.Errorf("Parse(%q) = %+v, %s, expected %+v", text, actual, status, expected)
		}
	}
	for expected, texts := range map[wire.Status][]string{
		wire.StatusObjectPathSyntaxBad: {`..`, `a\..\..\b`, `a/../../b`},
		wire.StatusObjectNameInvalid:   {`a\\b`, `.`, `a*`, "a\x00", `a:`, `a:b:c`, `a:b\c`, `a:b/c`, strings.Repeat("x", MaxNameLength+1)},
		wire.StatusNameTooLong:         {strings.Repeat(`a\`, MaxDepth) + "a", strings.Repeat("x", MaxPathLength+1)},
	} {
		for _, text := range texts {
			if _, status := Parse(wire.AppendUTF16(nil, text)); status != expected {
				t.Errorf("Parse(%.40q) returned %s, expected %s", text, status, expected)
			}
		}
	}
}

func FuzzParseStaysWithinShare(f *testing.F) {
	for _, text := range []string{`a\..\b:c:$DATA`, `..\a`, `a/./b`} {
		f.Add(wire.AppendUTF16(nil, text))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		name, _ := Parse(encoded)
		if name.Path != "" && slices.ContainsFunc(strings.Split(name.Path, "/"), func(part string) bool { return !IsValidComponent(part) }) {
			t.Fatalf("accepted path %q has an invalid component", name.Path)
		}
	})
}

func TestTrimDirectory(t *testing.T) {
	for _, test := range []struct {
		path, directory, expected string
		isInside                  bool
	}{
		{"a/b", "", "a/b", true}, {"A/b", "a", "b", true}, {"a", "a", "", true}, {"ab/c", "a", "", false}, {"a", "a/b", "", false},
	} {
		if actual, isInside := TrimDirectory(test.path, test.directory); actual != test.expected || isInside != test.isInside {
			t.Errorf("TrimDirectory(%q, %q) = %q, %t, expected %q, %t", test.path, test.directory, actual, isInside, test.expected, test.isInside)
		}
	}
}

func TestPatternMatch(t *testing.T) {
	for _, test := range []struct {
		pattern             string
		matching, differing []string
	}{
		{"*.DWG", []string{"plan.dwg", "a.b.Dwg", ".dwg"}, []string{"plan.dwg2", "dwg"}},
		{"a?c", []string{"abc", "a.c"}, []string{"ac", "abbc"}},
		{"<.txt", []string{"a.txt", "a.b.txt"}, []string{"a.txt.b"}},
		{`<"`, []string{"name", "name."}, []string{"name.txt"}},
		{`a>>"txt`, []string{"a.txt", "abc.txt"}, []string{"abcd.txt"}},
		{"U*.dwg", []string{"unit.dwg"}, []string{"Übersicht.dwg", "U\u0308bersicht.dwg"}},
		{"?bersicht", []string{"Übersicht", "U\u0308bersicht"}, nil},
		{"カ*", []string{"カメ"}, []string{"ガス"}},
		{"도*", []string{"도면"}, []string{"돔"}},
		{"10 \u00b5*", []string{"10 \u00b5m"}, []string{"10 \u03bcm"}},
		{"\u2126*", []string{"\u2126 é"}, []string{"\u03a9 é"}},
		{"É*", []string{"étage", "e\u0301tage"}, []string{"etage"}},
		{strings.Repeat("*a", 100) + "b", nil, []string{strings.Repeat("a", 255)}},
	} {
		pattern := NewPattern(test.pattern)
		for _, name := range slices.Concat(test.matching, test.differing) {
			if expected := slices.Contains(test.matching, name); pattern.Match(name) != expected {
				t.Errorf("pattern %q on %q: match is %t, expected %t", test.pattern, name, !expected, expected)
			}
		}
	}
}
