package scenarios

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
)

var moveDeleteSeedCount = flag.Int("move-delete-seeds", 24, "number of seeds of TestMoveAndDeleteOfATreeEndWithWhatTheMoverHad")

// Site A moves a tree while site B deletes it. The result is what A had, whichever is stored first and whatever B then suffers.
func TestMoveAndDeleteOfATreeEndWithWhatTheMoverHad(t *testing.T) {
	for seed := range *moveDeleteSeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 1))
				draw := func(choices ...string) string { return choices[random.IntN(len(choices))] }
				steps := []string{
					"A mkdir p; A mkdir p/d; A mkdir p/empty; share p/f v1; share p/d/g v2; share p/d/earlier v3; B delete p/d/earlier; sync; wait 1m",
					"A partition; B partition; wait 15s; A rename p kept; B delete-tree p",
				}
				expected := "kept/d/g=v2, kept/empty/, kept/f=v1"
				if random.IntN(3) == 0 {
					steps, expected = append(steps, "A delete-tree kept"), ""
				}
				if random.IntN(2) == 0 {
					steps = append(steps, "B heal; wait 15s", draw("B lose-disk", "B crash", "B partition", "wait 1s"), "A heal", draw("wait 1s", "wait 20s"), draw("A crash", "wait 1s"))
				} else {
					steps = append(steps, "A heal; wait 15s", draw("A trim-feed; wait 2m", "B crash", "wait 1s"))
				}
				script := fmt.Sprintf("%s; wait 20s; B heal; sync; wait 20s; sync; tree => %s", strings.Join(steps, "; "), expected)
				t.Log(script)
				startCluster(t, seed%2 == 0).runScript(script)
			})
		})
	}
}
