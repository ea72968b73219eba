package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

func TestTagOnAnUnstoredConflictCopyResolvesNoConflict(t *testing.T) {
	const copyName = "f (conflict A)"
	for content, expectedOriginal := range map[string]string{"tag": "f", "data": ""} {
		for _, fault := range []string{"wait 1s", "B crash"} {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share f v1; A write f v2; sync; B.colleague read f; wait 1m; B partition; B write f v3; " + fault)
				c.runScript(`B write "` + copyName + `:tag" red`)
				if content == "data" {
					c.runScript(`B read "` + copyName + `"; B write "` + copyName + `" merged`)
				}
				c.runScript("B heal; sync; conflicts => 1")
				entry, err := c.gateways[2].site.Index.GetEntry(namespace.NewKey(namespace.RootID, copyName))
				require.NoError(t, err)
				require.Equal(t, expectedOriginal, entry.Version.ConflictOf, "after a write of the %s", content)
			})
		}
	}
}
