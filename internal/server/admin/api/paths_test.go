package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func resolveTestPath(text string) (string, error) {
	existing := []string{"", "work/2027", "p/a b.docx", "work/2027/plan", " leading space", "leading space", "Volumes/files/old"}
	return SharePaths{"files": "", "Projects": "work/2027"}.ResolvePath(text, func(path string) bool { return slices.Contains(existing, path) })
}

func TestResolvePastedPath(t *testing.T) {
	for text, expected := range map[string]string{
		`p\a b.docx`:                              "p/a b.docx",
		`/p/a b.docx/`:                            "p/a b.docx",
		`//p/a b.docx`:                            "p/a b.docx",
		"p/a b.docx \n":                           "p/a b.docx",
		`p/100%20.docx`:                           "p/100%20.docx",
		` leading space`:                          " leading space",
		`/Volumes/files/old`:                      "Volumes/files/old",
		` "\\gateway\FILES\p\a b.docx" `:          "p/a b.docx",
		`\\gateway\projects\p\a b.docx`:           "work/2027/p/a b.docx",
		`\\?\UNC\gateway\projects\p`:              "work/2027/p",
		`\\gateway\projects`:                      "work/2027",
		`\\gateway\files`:                         "",
		`smb://alice@gateway/Projects/a%20b.docx`: "work/2027/a b.docx",
		`'/Volumes/Projects/a b.docx'`:            "work/2027/a b.docx",
		`file:///Volumes/Projects/a%20b.docx`:     "work/2027/a b.docx",
		`"Z:\p\a b.docx"`:                         "p/a b.docx",
		`Z:\plan`:                                 "work/2027/plan",
		`file:///Z:/p/a%20b.docx`:                 "p/a b.docx",
		`\`:                                       "",
	} {
		actual, err := resolveTestPath(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestAmbiguousOrEmptyPathIsRefused(t *testing.T) {
	for _, text := range []string{``, `""`, `Z:\`, `Z:\absent`, `"\\gateway\projects\..\plan"`} {
		_, err := resolveTestPath(text)
		require.Error(t, err, text)
	}
}
