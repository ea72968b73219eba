package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testShares = map[string]string{"files": "", "Projects": "work/2027"}

func TestPastedPaths(t *testing.T) {
	for text, expected := range map[string]string{
		`p\a b.docx`:                              "/p/a b.docx",
		`/p/a b.docx/`:                            "/p/a b.docx",
		`p/100%20.docx`:                           "/p/100%20.docx",
		` leading space`:                          "/ leading space",
		` "\\gateway\FILES\p\a b.docx" `:          "/p/a b.docx",
		`\\gateway\projects\p\a b.docx`:           "/work/2027/p/a b.docx",
		`\\?\UNC\gateway\projects\p`:              "/work/2027/p",
		`\\gateway\projects`:                      "/work/2027",
		`smb://alice@gateway/Projects/a%20b.docx`: "/work/2027/a b.docx",
		`'/Volumes/Projects/a b.docx'`:            "/work/2027/a b.docx",
		`file:///Volumes/Projects/a%20b.docx`:     "/work/2027/a b.docx",
		`"Z:\p\a b.docx"`:                         "/p/a b.docx",
		`file:///Z:/p/a%20b.docx`:                 "/p/a b.docx",
		`\`:                                       "/",
	} {
		require.Equal(t, expected, listPathCandidates(text, testShares)[0], text)
	}
	require.Contains(t, listPathCandidates(`Z:\p`, testShares), "/work/2027/p")
	require.Contains(t, listPathCandidates("p/a.docx ", testShares), "/p/a.docx")
}

func TestFilterMatchesPathsAndUsers(t *testing.T) {
	for text, expectedCount := range map[string]int{"": 2, `P\Ü.docx`: 1, "/p/u\u0308.docx": 1, `\\gateway\files\q`: 1, `corp\Alice`: 2, "absent": 0} {
		rows := filterRows([]string{"p/ü.docx", "q/b.docx"}, text, testShares, func(path string) ([]string, string) { return []string{path}, `CORP\alice` })
		require.Len(t, rows, expectedCount, text)
	}
}
