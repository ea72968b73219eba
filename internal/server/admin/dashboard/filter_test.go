package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
)

func TestFilterMatchesPathsAndUsers(t *testing.T) {
	for text, expectedCount := range map[string]int{"": 2, `P\Ü.docx`: 1, "/p/u\u0308.docx": 1, `\\gateway\files\q`: 1, `corp\Alice`: 2, "absent": 0} {
		rows := filterRows([]string{"p/ü.docx", "q/b.docx"}, text, api.SharePaths{"files": ""}, func(path string) ([]string, string) { return []string{path}, `CORP\alice` })
		require.Len(t, rows, expectedCount, text)
	}
}
