package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
)

func TestRacingExtendedAttributesMergeByName(t *testing.T) {
	encodeAttributes := func(names ...string) []byte {
		chain := fscc.Chain{Alignment: 4}
		for _, name := range names {
			fscc.ExtendedAttribute{Name: name, Value: []byte("1")}.AppendTo(&chain)
		}
		return chain.Buffer
	}
	for _, laterCommand := range []string{"wait 1s", "B write f v1"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			first, second := c.gateways[0].getClient("user"), c.gateways[1].getClient("user")
			setAttributes := func(user client, names ...string) {
				require.NoError(t, user.setMetadata("f", vfs.MetadataChange{ExtendedAttributes: new(encodeAttributes(names...))}))
			}
			c.runScript("share f v0")
			setAttributes(first, "DRAFT", "KEPT")
			c.runScript("sync; B partition")
			setAttributes(second, "KEPT", "CHECKED")
			setAttributes(first, "DRAFT", "KEPT", "APPROVED")
			c.runScript(laterCommand + "; wait 1s; B heal; sync")
			info, err := first.volume.Stat(first.identity, "f")
			require.NoError(t, err)
			require.Equal(t, encodeAttributes("APPROVED", "CHECKED", "KEPT"), info.ExtendedAttributes)
		})
	}
}
