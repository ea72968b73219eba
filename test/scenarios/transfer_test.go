package scenarios

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/vfs"
)

const mebibyte = 1 << 20

func generateRandomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// writeAndPause returns the bytes that g uploads while the written file is still open.
func (g *gateway) writeAndPause(name string, data []byte, whileOpen func()) (streamedBytes int64) {
	user, previousBytes := g.getClient("user"), g.site.Cache.Statistics().UploadedBytes
	g.cluster.requireNoError(user.withHandle(name, vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true, Truncate: true}, func(handle vfs.Handle) error {
		err := user.writeRange(handle, 0, data)
		time.Sleep(5 * time.Second)
		streamedBytes = g.site.Cache.Statistics().UploadedBytes - previousBytes
		whileOpen()
		return err
	}))
	return streamedBytes
}

func (g *gateway) assertBytes(name string, expected []byte) {
	g.cluster.t.Helper()
	if actual, err := g.getClient("user").read(name); err != nil || !bytes.Equal(actual, expected) {
		g.cluster.t.Fatalf("%s read %d bytes of %q (%v), which differ from the expected %d", g.name, len(actual), name, err, len(expected))
	}
}

func TestOnlyNewChunksAreStreamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, true), generateRandomBytes(1, 10*mebibyte)
		if streamedBytes := c.gateways[0].writeAndPause("f", data, func() { c.runScript("B exists f => false") }); streamedBytes < 4*mebibyte {
			t.Fatalf("%d bytes of a new file were streamed, expected at least a pack", streamedBytes)
		}
		// Neither B nor C has read the version that it replaces.
		for index, name := range []string{"f.tmp", "f"} {
			c.waitUntilConverged()
			g := c.gateways[1+index]
			data = slices.Insert(data, 3*mebibyte+1, generateRandomBytes(byte(2+index), 1000)...)
			if g.writeAndPause(name, data, func() {}); name != "f" {
				c.requireNoError(g.getClient("user").rename(name, "f"))
			}
			c.waitUntilConverged()
			if uploadedBytes := g.site.Cache.Statistics().UploadedBytes; uploadedBytes > mebibyte {
				t.Fatalf("an insertion that was written to %q uploaded %d bytes, expected a few chunks", name, uploadedBytes)
			}
			c.gateways[0].assertBytes("f", data)
		}
	})
}
