package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// TestStalePatchBuildsOnLastLoad lets two editors take turns at writing one block, each after a load. The last two turns
// overlap, and write the same block. Both documents must be files, whatever the stale editor had written before its load.
func TestStalePatchBuildsOnLastLoad(t *testing.T) {
	const blockBytes, blockCount = 4096, 6
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				editors := []string{"A.ana", []string{"A.ben", "B.ben"}[seed%2]}
				current, editCount := slices.Repeat([]string{"original*4096"}, blockCount), 0
				savePatch := func(editor string, loaded []string, blockIndex int) []string {
					editCount++
					document := slices.Clone(loaded)
					document[blockIndex] = fmt.Sprintf("edit%d*%d", editCount, blockBytes)
					c.runScript(fmt.Sprintf("%[1]s open h f write; %[1]s write-at h %d %s; %[1]s close h; wait 10s", editor, blockIndex*blockBytes, document[blockIndex]))
					return document
				}
				c.runScript("A.ana write f " + strings.Join(current, "+") + "; sync")
				for range 2 + random.IntN(8) {
					editor := editors[random.IntN(2)]
					c.runScript(editor + " read f")
					current = savePatch(editor, current, 1+random.IntN(3))
				}
				c.runScript("conflicts => 0; A.ana read f; " + editors[1] + " read f")
				blockIndex := 1 + random.IntN(blockCount-1)
				for _, document := range [][]string{savePatch(editors[1], current, blockIndex), savePatch(editors[0], current, blockIndex)} {
					c.parseContent(strings.Join(document, "+")) // has-content knows only parsed expressions.
					c.runScript("A has-content " + strings.Join(document, "+") + " => true")
				}
			})
		})
	}
}
