package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/vfs"
)

// TestSyncCounts counts the requests that wait for the disk: each sync takes simulated time, which
// nothing else in these scripts does.
func TestSyncCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("B write remote v1; sync; A.other read remote; wait 1m; A stop")
		c.gateways[0].open() // Background work would sync too.
		for _, test := range []struct {
			script string
			// Each commit syncs the journal's segment, and then its mirror.
			commitCount int
		}{
			{"A write a v*4096", 1},
			{"A open h b create; A write-at h 0 v*4096; A flush h; A close h", 1},
			{"A save rename-over a w*4096", 2},
			{"A open h c create; A write-at h 0 x*4096; A rename-handle h a; A close h", 1},
			{"A read remote", 1},
			{`A read remote; A read a; A exists a; A list ""`, 0},
		} {
			start := time.Now()
			c.runScript(test.script)
			if syncCount := int(time.Since(start) / syncDuration); syncCount != 2*test.commitCount {
				t.Errorf("%s: %d syncs, expected %d", test.script, syncCount, 2*test.commitCount)
			}
		}
	})
}

func TestConcurrentCreateHasOneWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startCluster(t, false).gateways[0]
		for index := range 30 {
			name := []string{"file%d", "file%d:stream", "directory%d"}[index%3]
			var createdCount atomic.Int32
			var clients sync.WaitGroup
			for range 8 {
				clients.Go(func() {
					options := vfs.OpenOptions{Create: true, Directory: index%3 == 2}
					err := g.getClient("user").withHandle(fmt.Sprintf(name, index), options, nil, func(handle vfs.Handle) error {
						if handle.WasCreated() {
							createdCount.Add(1)
						}
						return nil
					})
					if err != nil {
						t.Error(err)
					}
				})
			}
			if clients.Wait(); createdCount.Load() != 1 {
				t.Errorf("%q was created %d times", name, createdCount.Load())
			}
		}
	})
}

// TestConcurrentClients has every site's clients save and read a few shared files at once.
func TestConcurrentClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		var clients sync.WaitGroup
		for index := range 12 {
			clients.Go(func() {
				user := c.gateways[index%3].getClient(fmt.Sprint("user", index))
				for step := range 25 {
					name, temporaryName := fmt.Sprint("f", step%3), fmt.Sprintf("%d.tmp", index)
					err := errors.Join(user.write(temporaryName, bytes.Repeat([]byte{byte(25*index + step)}, 100_000+step)), user.rename(temporaryName, name))
					data, readErr := user.read(name)
					if err = errors.Join(err, readErr); err != nil || len(data) < 100_000 || bytes.Count(data, data[:1]) != len(data) {
						t.Errorf("client %d, step %d: read %d bytes that are not one version: %v (read error: %v)", index, step, len(data), err, readErr)
						return
					}
					time.Sleep(time.Duration(step%4) * 40 * time.Millisecond)
				}
			})
		}
		clients.Wait()
		if tree, err := c.runCommand([]string{"conflicts"}); err != nil || strings.Contains(tree, "!=") {
			t.Errorf("conflict copies by site: %s, %v", tree, err)
		}
		c.runScript("wait 2m") // For the local records to leave the journal.
		for _, g := range c.gateways {
			if count := g.site.Volume.Statistics().OpenNodeCount; count != 0 {
				t.Errorf("site %s has %d open nodes, expected none", g.name, count)
			}
			_, usedBytes := g.site.Cache.Space()
			if usedBytes != 0 { // The time of each status record passes through the journal, every 15 seconds.
				c.runScript("wait 7s")
				_, usedBytes = g.site.Cache.Space()
			}
			if usedBytes != 0 {
				t.Errorf("site %s has %d bytes in its journal, expected none", g.name, usedBytes)
			}
		}
	})
}
