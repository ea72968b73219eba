package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/kv"
)

// A delete keeps a named stream that another site has written since the open, wherever the kills are.
func TestKillKeepsRemoteStreamWriteFromDelete(t *testing.T) {
	const writeStream = "B write plan.dwg:notes checked; sync"
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				g := c.gateways[0]
				c.runScript("share plan.dwg v1; A.ana open h plan.dwg read; A store-record h")
				steps := []string{writeStream, "A kill; A reclaim; sync"}
				for range random.IntN(4) {
					step := []string{"A kill; A reclaim; sync", "A.bob read plan.dwg; A.bob update plan.dwg", "A store-record h"}[random.IntN(3)]
					steps = slices.Insert(steps, random.IntN(len(steps)+1), step)
				}
				for index, step := range steps {
					c.runScript(strings.Replace(step, "update plan.dwg", fmt.Sprintf("open w plan.dwg write; A write-at w 0 w%d; A close w; sync", index), 1))
				}
				c.runScript("wait 10m; A.ana read plan.dwg")
				if handle := g.handles["h"]; random.IntN(2) == 0 {
					require.NoError(t, handle.Remove(c.ctx))
					c.runScript("A close h")
				} else {
					require.NoError(t, handle.(vfs.PendingDeleteRecorder).SetPendingDelete(c.ctx, false, new(g.getClient("ana").identity)))
					require.NoError(t, handle.(vfs.ReclaimableHandle).StoreRecord(c.ctx, nil))
					c.runScript("A kill; A reclaim =>")
				}
				c.runScript("sync; A exists plan.dwg => false; A count => 1")
			})
		})
	}
}

func TestRecoveredReaderKnowsOfUnpublishedFlush(t *testing.T) {
	for _, name := range []string{"jobs.log", "jobs.log:rows"} {
		for writes, expected := range map[string]bool{"wait 1ms": false, "A write-at w 2 r2; A flush w": true} {
			t.Run(name+" "+writes, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript(fmt.Sprintf("share jobs.log r1; A write jobs.log:rows r1; sync; A.bob open r %s read; A store-record r; A open w %[1]s write; A store-record w", name))
					c.runScript("A read-handle r => r1; " + writes + "; A kill")
					require.NoError(t, c.gateways[0].site.WaitReady(c.ctx))
					handles, _ := c.gateways[0].site.Volume.TakeRecoveredHandles()
					require.Len(t, handles, 2)
					require.Equal(t, expected, handles[0].HasChanged)
				})
			})
		}
	}
}

// The handle's base has local content that was stored before the kill. A standby has no record of that in its cache.
func TestRenameAfterKillKeepsBaseOfStaleUpdate(t *testing.T) {
	const rename = "A.bob rename a.dat c.dat"
	for _, test := range []struct {
		beforeKill, afterKill string
		losesCache            bool
	}{{"sync", rename, false}, {"sync", rename, true}, {rename, "sync", false}, {rename, "sync", true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("B write a.dat 00112233; sync; B copy a.dat old.dat; sync; A read a.dat; A.bob read a.dat; A partition; A.bob write a.dat CCCC")
				c.runScript("A open h a.dat write; A store-record h; A heal; sync; " + test.beforeKill + "; sync")
				g := c.gateways[0]
				disks := g.disks.cloneAfterKill()
				if test.losesCache {
					disks.cache = kv.NewMemory()
					for _, name := range disks.files.FileNames() {
						if strings.HasPrefix(name, "cache") {
							require.NoError(t, disks.files.Remove(name))
						}
					}
				}
				g.restartFrom(disks)
				c.runScript("A reclaim; A.carol read old.dat; " + test.afterKill + "; A write-at h 6 HH; A close h; contents => 00112233, 001122HH, CCCC")
			})
		})
	}
}
