package merge

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfirmationOutranksARemovalButNoEdit(t *testing.T) {
	base, confirmation := State{DataID: 1}, State{DataID: 1, IsConfirmation: true}
	for name, test := range map[string]struct{ winner, loser State }{
		"delete":            {confirmation, State{DataID: 1, IsDeleted: true}},
		"rename":            {confirmation, State{DataID: 1, IsDeleted: true, IsRenamed: true}},
		"edit, then delete": {confirmation, State{DataID: 2, IsDeleted: true}},
		"edit":              {State{DataID: 2}, confirmation},
	} {
		require.Equal(t, KeepLocal, Content(Race{Base: base, Local: test.winner, Remote: test.loser}).Outcome, name)
		require.Equal(t, KeepRemote, Content(Race{Base: base, Local: test.loser, Remote: test.winner}).Outcome, name)
	}
}
