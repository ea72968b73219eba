package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/continuity"
)

// takeHandle returns the only handle of the previous process.
func (g *gateway) takeHandle(t *testing.T) vfs.RecoveredHandle {
	require.NoError(t, g.site.WaitReady(g.cluster.ctx))
	handles, _ := g.site.Volume.TakeRecoveredHandles()
	require.Len(t, handles, 1)
	return handles[0]
}

// Another site's save cancels the deletes that precede it, whether this gateway is running, down or starting. Its own do not.
func TestRecoveredHandleKnowsWhichDeletesAreCancelled(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				g, name := c.gateways[0], []string{"plan.dwg", "plan.dwg:tag"}[random.IntN(2)]
				isStream, user := strings.Contains(name, ":"), g.getClient("ana")
				c.runScript("share plan.dwg v1; A write plan.dwg:tag t1; sync")
				handle, err := user.open(name, vfs.OpenOptions{}, []*vfs.DataOptions{nil, {}, {Write: true}}[random.IntN(3)])
				require.NoError(t, err)
				require.NoError(t, handle.(vfs.ReclaimableHandle).StoreRecord(c.ctx, []byte("h")))
				var expected vfs.RemoteChanges
				changeRemotely := func(step int) {
					if expected.HasAny = true; random.IntN(2) == 0 {
						c.runScript(fmt.Sprintf("B read plan.dwg; B open r plan.dwg write; B write-at r 0 r%d; B close r", step))
						expected.CancelsFileDelete, expected.HasWrittenStream = true, expected.HasWrittenStream || !isStream
					} else {
						c.runScript(fmt.Sprintf("B read plan.dwg:tag; B write plan.dwg:tag r%d", step))
						expected.CancelsStreamDelete, expected.HasWrittenStream = isStream, expected.HasWrittenStream || isStream
					}
				}
				for step := range 6 {
					switch kind := random.IntN(5); {
					case step == 5 || kind == 0:
						synctest.Wait()
						disks := g.disks.cloneAfterKill()
						if g.cutPower(nil); random.IntN(2) == 0 {
							changeRemotely(step)
							c.runScript("wait 5s")
						}
						g.disks = disks
						g.start()
						c.runScript("sync")
						recovered := g.takeHandle(t)
						require.NoError(t, recovered.Err)
						require.Equal(t, expected, recovered.RemoteChanges, "after step %d", step)
						handle = recovered.Handle
					case kind == 1:
						changeRemotely(step)
					case kind == 2:
						c.runScript(fmt.Sprintf("A.bob read plan.dwg; A.bob open l plan.dwg write; A.bob write-at l 0 l%d; A.bob close l", step))
					default:
						deletesStream := isStream && kind == 3
						require.NoError(t, handle.(vfs.PendingDeleteRecorder).SetPendingDelete(c.ctx, deletesStream, &user.identity))
						expected.CancelsFileDelete, expected.CancelsStreamDelete = expected.CancelsFileDelete && deletesStream, expected.CancelsStreamDelete && !deletesStream
					}
					c.runScript("sync")
				}
			})
		})
	}
}

// revertBlobFiles gives the files of disk outside the journal at most their sizes on earlier.
func revertBlobFiles(t *testing.T, disk, earlier *memdisk.Disk) {
	for _, name := range disk.FileNames() {
		if strings.HasPrefix(name, "journal/") {
			continue
		}
		size := int64(0)
		if file, err := earlier.Open(name); err == nil {
			size, _ = file.Size()
		}
		file, err := disk.Open(name)
		require.NoError(t, err)
		if currentSize, _ := file.Size(); currentSize > size {
			require.NoError(t, file.Truncate(size))
		}
	}
}

// A standby may have the records of unanswered writes without their bytes. Any other journal has then lost answered ones.
func TestTakeoverContinuesBeforeWritesThatLackTheirBytes(t *testing.T) {
	const writeBytes, missingCount = 128 << 10, 3
	for _, answeredCount := range []int{12, 62, 63, 64} {
		for _, provenance := range []continuity.Provenance{continuity.ProvenanceStandby, continuity.ProvenanceOwn} {
			t.Run(fmt.Sprint(answeredCount, " writes, provenance ", provenance), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c, data := startCluster(t, true), make([]byte, (answeredCount+missingCount)*writeBytes)
					_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
					g := c.gateways[0]
					c.runScript("share plan.dwg v1; A partition; A open h plan.dwg truncate; A store-record h")
					write := func(handle vfs.Handle, start, end int) {
						for index := start; index < end; index++ {
							require.NoError(t, handle.(vfs.FileHandle).WriteAt(c.ctx, data[index*writeBytes:][:writeBytes], int64(index*writeBytes)))
						}
					}
					write(g.handles["h"], 0, answeredCount)
					earlier := g.disks.files.Clone()
					write(g.handles["h"], answeredCount, answeredCount+missingCount)
					disks := g.disks.cloneAfterKill()
					revertBlobFiles(t, disks.files, earlier)
					g.adjustConfig = func(config *site.Config) { config.Membership.Provenance = provenance }
					g.restartFrom(disks)
					c.runScript("A heal")
					recovered := g.takeHandle(t)
					if provenance == continuity.ProvenanceOwn {
						require.ErrorIs(t, recovered.Err, vfs.ErrHandleLost)
						c.runScript("A read plan.dwg => v1")
						return
					}
					require.NoError(t, recovered.Err)
					write(recovered.Handle, answeredCount, answeredCount+missingCount)
					require.NoError(t, recovered.Handle.Close(c.ctx))
					saved, err := g.getClient("bob").read("plan.dwg")
					require.NoError(t, err)
					require.True(t, bytes.Equal(data, saved), "the file has %d bytes that differ from the %d written ones", len(saved), len(data))
					c.runScript("A cut-off-saves =>")
				})
			})
		}
	}
}

func TestRestartKeepsHiddenDraftHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share plan.dwg 0123456789; A open h plan.dwg write; A lock h 0 10; A store-record h; A write-at h 0 ab; A flush h; A kill; A kill")
		recovered := c.gateways[0].takeHandle(t)
		require.NoError(t, recovered.Err)
		recovered.RestoreLock(0, 10)
		c.gateways[0].handles["h"] = recovered.Handle
		c.runScript("wait 10s; B read plan.dwg => 0123456789; A write-at h 2 cd; A close h; sync; tree => plan.dwg=abcd456789")
	})
}

func TestRecreatedFileKeepsItsStreamThroughKill(t *testing.T) {
	script := "A delete plan.dwg; A open h plan.dwg create; A write plan.dwg:tag tagged; A write-at h 0 new; A close h"
	runWithKills(t, script, 1, "tree => plan.dwg=new; B read plan.dwg:tag => tagged")
}
