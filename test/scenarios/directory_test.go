package scenarios

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

func TestRemovalBehindALongUploadDelaysNoSave(t *testing.T) {
	scripts := map[string]struct{ duringUpload, expectedTree string }{
		"made again": {"B mkdir p; B mkdir p/d; B.colleague write p/d/b b; A write p/d/a a; A await p/d/b b; B await p/d/a a", "p/d/a=a, p/d/b=b"},
		"renamed elsewhere": {
			"B partition; B mkdir p; B write p/f b; A rename p sent; A write sent/f a; wait 10s; B heal; A await p/f b; wait 5s", "p/f=b, sent/d/, sent/f=a",
		},
		"another spelling":  {"B mkdir P; wait 20s", "P/"},
		"removed elsewhere": {"B partition; B mkdir p; A delete p/d; A delete p; wait 10s; B heal", "p/"},
		"same file name":    {"B mkdir p; B mkdir p/d; B write p/d/scan b; B.colleague write p/d/c c; A await p/d/c c; B crash", "p/d/c=c, p/d/scan=b"},
		"remote save":       {"A write p/d/a a; B await p/d/a a", "p/d/a=a"},
		"remote directory":  {"A mkdir p/e; A write p/e/a a; B await p/e/a a", "p/e/a=a"},
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				var allowsPacks atomic.Bool
				c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
					if isPut && !allowsPacks.Load() && strings.Contains(key, "packs/") {
						return errLinkDown
					}
					return nil
				})
				c.runScript("B mkdir p; B mkdir p/d; sync; B write p/d/scan scan*3000000; B delete p/d/scan; B delete p/d; B delete p; " + script.duringUpload)
				allowsPacks.Store(true)
				c.runScript("tree => " + script.expectedTree)
			})
		})
	}
}

func TestRespelledDirectoryDoesNotWaitForTheHistoryOfAReplacedFile(t *testing.T) {
	for _, fault := range []string{"wait 1s", "B crash", "wait 3100ms; B crash"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, false)
			var allowsPacks atomic.Bool
			c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
				if isPut && !allowsPacks.Load() && strings.Contains(key, "packs/") {
					return errLinkDown
				}
				return nil
			})
			c.runScript("B mkdir p; B write p/scan v1; sync; B write p/scan scan*3000000; B delete p/scan; B delete p; B mkdir P; B.colleague write p/f b")
			c.runScript(fault + "; wait 20s; A read p/f => b; A list => P; B list => P; B list P => f")
			allowsPacks.Store(true)
			c.runScript("tree => P/f=b")
		})
	}
}

func encodeOwnedDescriptor(owner uint32) []byte {
	dacl := &security.ACL{Entries: []security.ACE{{Mask: security.FileModify, SID: security.NewSID(5, 21, 9)}}}
	return (&security.Descriptor{Owner: security.NewSID(5, 21, owner), DACL: dacl}).Encode()
}

func TestMkdirsOfTwoOwnersMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		for index, g := range c.gateways[:2] {
			require.NoError(t, g.getClient("user").makeDirectory("d", encodeOwnedDescriptor(uint32(index))))
		}
		c.runScript("A write d/a a; B write d/b b; tree => d/a=a, d/b=b")
	})
}

func TestMkdirMergesWithTheDirectoryOfAShareIfItOnlyInherits(t *testing.T) {
	for expectedTree, descriptor := range map[string][]byte{"d/": security.NewDefaultDescriptor(true).Encode(), "d/, d (conflict B)/": encodeOwnedDescriptor(1)} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("B partition; A mkdir d; wait 1s")
			require.NoError(t, c.gateways[1].getClient("user").makeDirectory("d", descriptor))
			c.runScript("B heal; tree => " + expectedTree)
		})
	}
}

func TestCutOffSaveKeepsAChangeOfTheOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		user := c.gateways[0].getClient("user")
		c.runScript("A write f v0")
		require.NoError(t, user.setMetadata("f", vfs.MetadataChange{SecurityDescriptor: encodeOwnedDescriptor(1)}))
		c.runScript("sync; B read f; B partition")
		require.NoError(t, user.setMetadata("f", vfs.MetadataChange{SecurityDescriptor: encodeOwnedDescriptor(2)}))
		c.runScript("sync; A delete f; wait 10s; A write f other; sync; B write f edit; B heal; sync; A read f => edit")
		info, err := user.volume.Stat(user.identity, "f")
		require.NoError(t, err)
		require.Equal(t, encodeOwnedDescriptor(2), info.SecurityDescriptor)
	})
}

func TestRemovalOvertakesTheHistoryOfAnUnseenFile(t *testing.T) {
	scripts := map[string]struct{ duringUpload, expectedTree string }{
		"another spelling":    {"B mkdir P; B.colleague write P/f b; A await P/f b", "P/f=b"},
		"another ACL":         {"B mkdir p private; B.colleague write p/f b; A await p/f b; A metadata p => attributes=0 security=private", "p/f=b"},
		"a file at the name":  {"B write p b; A await p b", "p=b"},
		"a renamed directory": {"B mkdir q; B write q/f b; B rename q p; A await p/f b", "p/f=b"},
		"a remote save":       {"A partition; A write p/d/scan a; wait 10s; A heal; B await p/d/scan a", "p/d/scan=a"},
		"nothing else":        {"wait 10s; A exists p => false; B pending => 2", ""},
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				mayUpload := make(chan struct{})
				c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
					if isPut && strings.Contains(key, "packs/") {
						<-mayUpload
					}
					return nil
				})
				func() {
					defer close(mayUpload)
					c.runScript("B mkdir p; B mkdir p/d; sync; B write p/d/scan scan*3000000; B delete p/d/scan; B delete p/d; B delete p; " + script.duringUpload)
				}()
				c.runScript("tree => " + script.expectedTree)
			})
		})
	}
}
