package notify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
)

func TestBlocksMatchAuthors(t *testing.T) {
	blocks := []api.BlockedUser{{User: "ANA"}, {User: `corp\bob`}, {User: "S-1-5-21-1-2-3-1104", MatchedUser: `CORP\eve`}}
	for user, expected := range map[string]bool{
		"ana": true, `CORP\ana`: true, `CORP\Bob`: true, "bob": false, `OTHER\bob`: false, `CORP\eve`: true, "eve": false, "anabel": false,
	} {
		require.Equal(t, expected, isUserBlocked(blocks, user), user)
	}
}
