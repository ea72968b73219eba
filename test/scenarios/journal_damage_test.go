package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// damageContent inverts the byte at offset of the content with expression, in each file of the disk that has it.
func (g *gateway) damageContent(expression string, offset int) {
	t, pattern, damageCount := g.cluster.t, g.cluster.parseContent(expression)[offset:offset+16], 0
	synctest.Wait()
	for _, name := range g.disks.files.FileNames() {
		file, err := g.disks.files.Open(name)
		require.NoError(t, err)
		size, _ := file.Size()
		data := make([]byte, size)
		_, _ = file.ReadAt(data, 0)
		if index := bytes.Index(data, pattern); index >= 0 {
			_, err = file.WriteAt([]byte{^pattern[0]}, int64(index))
			err, damageCount = errors.Join(err, file.Sync()), damageCount+1
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.NotZero(t, damageCount, "a file has the content")
}

func TestDamagedSaveLeavesTheStoredDocument(t *testing.T) {
	for _, style := range []string{"truncate", "recreate", "rename-over", "delete-rename", "word", "excel", "autocad", "macos"} {
		for _, content := range []string{"v2*100000", "v2*2000000"} {
			t.Run(style+" "+content, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript("share plan.dwg v1; A partition; wait 30s; A mkdir other; A save " + style + " plan.dwg " + content + "; wait 30s; A stop")
					c.gateways[0].damageContent(content, 5000)
					c.runScript("A start; A heal; sync; A read plan.dwg => v1; B read plan.dwg => v1")
				})
			})
		}
	}
}

func TestDamageToTheStoredBytesOfAnOpenFileLosesNoFlush(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				size := 1000 + random.IntN([]int{10_000, 900_000, 3_000_000}[seed%3])
				content := fmt.Sprint("v1*", size)
				c.runScript("A open h f create; A write-at h 0 " + content + "; A flush h; wait 1m; B read f => " + content)
				c.gateways[0].damageContent(content, []int{size - 16, random.IntN(size - 16)}[seed%2])
				for index := range 3 {
					c.runScript(fmt.Sprintf("A write-at h %d row%d; A flush h; wait 1m", size+4*index, index))
					content += fmt.Sprint("+row", index)
				}
				c.runScript("A close h; sync")
				c.gateways[1].assertBytes("f", c.parseContent(content))
				c.runScript("A reports => ")
			})
		})
	}
}

func TestCopyOfADeletedVersionIsStoredFromTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f v1*3000000; B partition; wait 30s")
		require.NoError(t, c.gateways[1].copyOnServer("f", "copy"))
		versions, err := c.getStore().ListVersions(c.ctx, objectstore.ListOptions{Prefix: record.EntryPrefix})
		require.NoError(t, err)
		c.runScript("A write f v2*3000000; wait 1m")
		require.NoError(t, c.getStore().Delete(c.ctx, versions.Objects[0].Key, versions.Objects[0].VersionID))
		c.runScript("B crash; B heal; sync; C read copy => v1*3000000")
	})
}

func TestHandleWithDamagedWritesIsNotReclaimed(t *testing.T) {
	for _, content := range []string{"v2*100000", "v2*2000000"} {
		t.Run(content, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share f v1; A open h f write; A store-record h; A write-at h 0 " + content + "; wait 1m; A write other x; sync")
				c.gateways[0].damageContent(content, 5000)
				c.runScript("A kill")
				require.Error(t, c.gateways[0].takeHandle(t).Err)
				c.runScript("wait 10m; sync; B read f => v1")
				require.Zero(t, c.gateways[0].site.GetBacklog().PendingCount, "the cut-off save is stored")
			})
		})
	}
}

func TestIntactSaveBeforeADamagedOneSurvivesARace(t *testing.T) {
	for _, style := range []string{"truncate", "recreate", "rename-over", "delete-rename", "word", "excel", "autocad", "macos"} {
		for _, race := range []string{"$saves; wait 5s; B write plan.dwg other", "B write plan.dwg other; wait 5s; $saves", "$saves"} {
			t.Run(style+" "+race, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					saves := "A save " + style + " plan.dwg v2*100000; wait 1m; A save " + style + " plan.dwg v3*100000"
					c.runScript("share plan.dwg v1; A partition; wait 30s; A mkdir other; " + strings.Replace(race, "$saves", saves, 1) + "; wait 30s; A stop")
					c.gateways[0].damageContent("v3*100000", 5000)
					c.runScript("A start; A heal; sync")
					tree, err := c.runCommand([]string{"tree"})
					require.NoError(t, err)
					require.Regexp(t, `\.dwg=v2\*100000`, tree)
					require.Equal(t, race != "$saves", strings.Contains(tree, ".dwg=other"), tree)
				})
			})
		}
	}
}
