package scenarios

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestFullyWrittenSaveDoesNotDependOnAnUnreadablePack(t *testing.T) {
	// The script runs between the commit of the save and its first chance to upload the chunks again.
	cases := map[string]struct{ script, name string }{
		"no other change":        {"wait 1s", "f"},
		"a restart":              {"A crash", "f"},
		"a rename":               {"A rename f g", "g"},
		"a rename by B":          {"B rename f g", "g"},
		"a rename and a restart": {"A rename f g; sync; A crash", "g"},
	}
	for _, refusal := range []error{objectstore.ErrArchived, objectstore.ErrAccessDenied} {
		for caseName, test := range cases {
			t.Run(refusal.Error()+"/"+caseName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, data := startCluster(t, false), generateRandomBytes(1, 3*mebibyte)
					writer, reader := c.gateways[0], c.gateways[2]
					writer.writeAndPause("f", data, func() {})
					c.waitUntilConverged()
					packs, err := c.getStore().List(c.ctx, objectstore.ListOptions{Prefix: record.PackPrefix})
					require.NoError(t, err)
					// The save puts one pack. Further ones are refused until isUploadAllowed.
					var isUploadAllowed atomic.Bool
					var packPutCount atomic.Int64
					for _, g := range c.gateways {
						g.restartWithRefusals(func(key string, isPut bool) error {
							if isPut && strings.Contains(key, record.PackPrefix) && packPutCount.Add(1) > 1 && !isUploadAllowed.Load() {
								return objectstore.ErrAccessDenied
							} else if !isPut && slices.ContainsFunc(packs.Objects, func(pack objectstore.ObjectInfo) bool { return strings.HasSuffix(key, pack.Key) }) {
								return refusal
							}
							return nil
						})
					}
					edited := append(slices.Clone(data), "one more sheet"...)
					writer.writeAndPause("f", edited, func() {})
					c.waitUntilConverged()
					c.runScript("wait 1m")
					require.True(t, writer.site.Cache.HasLateCheck())
					_, err = reader.getClient("user").read("f") // It caches the first manifest.
					require.Error(t, err)
					c.runScript(test.script + "; sync")
					isUploadAllowed.Store(true)
					c.runScript("wait 1m; sync; conflicts => 0")
					require.False(t, writer.site.Cache.HasLateCheck())
					reader.assertBytes(test.name, edited)
				})
			})
		}
	}
}
