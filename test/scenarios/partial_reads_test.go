package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
)

// A device that has an older version reads ranges of the current one through several handles, and then patches a block that the
// colleague has changed. That needs a conflict copy if no handle has read the block, and none if one has and another was a load.
func TestPatchAfterPartialReadsIsJudgedByAllOfThem(t *testing.T) {
	const seedCount, blockCount, blockBytes = 60, 10, 1000
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			changedIndex := random.IntN(blockCount)
			var original, changed, steps []string
			for index := range blockCount {
				original = append(original, fmt.Sprintf("block%d*%d", index, blockBytes))
			}
			changed = append(changed, original...)
			changed[changedIndex] = fmt.Sprintf("theirs*%d", blockBytes)
			var isChangeRead, hasLoad bool
			var openNames []string
			for handleIndex := range 1 + random.IntN(3) {
				name, readCount := fmt.Sprint("reader", handleIndex), 1+random.IntN(blockCount-2)
				start := random.IntN(blockCount - readCount + 1)
				isChangeRead, hasLoad = isChangeRead || start <= changedIndex && changedIndex < start+readCount, hasLoad || 2*readCount >= blockCount
				steps = append(steps, "B open "+name+" f read", fmt.Sprintf("B read-at %s %d %d", name, start*blockBytes, readCount*blockBytes))
				for openNames = append(openNames, name); len(openNames) > 0 && random.IntN(3) > 0; openNames = openNames[1:] {
					random.Shuffle(len(openNames), func(i, j int) { openNames[i], openNames[j] = openNames[j], openNames[i] })
					steps = append(steps, "B close "+openNames[0])
				}
			}
			steps = append(steps, fmt.Sprintf("B open h f write; B write-at h %d edit*%d; B close h", changedIndex*blockBytes, blockBytes))
			if !isChangeRead {
				steps = append(steps, "B has-content "+strings.Join(changed, "+")+" => true")
			} else if hasLoad {
				steps = append(steps, "conflicts => 0; reports => POSSIBLY_OVERWRITTEN")
			}
			t.Log(strings.Join(steps, "; "))
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share f " + strings.Join(original, "+") + "; A write f " + strings.Join(changed, "+") + "; wait 5s; " + strings.Join(steps, "; "))
			})
		})
	}
}
