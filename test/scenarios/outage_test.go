package scenarios

import (
	"testing"
	"testing/synctest"
)

func TestOpenKeepsItsFallbackWhileAColleagueSaves(t *testing.T) {
	for _, style := range []string{"autocad", "word", "rename-over"} {
		t.Run(style, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript("share f.dwg v1; B delay-pack-reads 1h; A write f.dwg v2*3000000; wait 30s")
				var data []byte
				finished := make(chan error)
				go func() {
					var err error
					data, err = c.gateways[1].getClient("user").read("f.dwg")
					finished <- err
				}()
				c.runScript("wait 1s; B.colleague save " + style + " f.dwg v3; B partition")
				if err := <-finished; err != nil || string(data) != "v1" {
					t.Fatalf("read %q (%v), expected the cached v1", data, err)
				}
			})
		})
	}
}
