package scenarios

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// In each case the puts of f fail at B until A has saved that file, so B learns of the race after it has planned them all.
func TestDeleteOrRenameWaitsForASaveThatMeetsItsFirstRace(t *testing.T) {
	backlogs := map[string]string{
		"delete in bulk":               "repeat 20 B write g$i v1; B write f b; B delete note; repeat 20 B write h$i v1",
		"delete far behind the save":   "B write f b; repeat 100 B write g$i v1; B delete note",
		"rename in bulk":               "repeat 20 B write g$i v1; B write f b; B rename note new; repeat 20 B write h$i v1",
		"delete in a group":            "B write note n2; B write f b; B delete note",
		"delete embedded in a group":   "B write g v1; B write f b; B delete note; B write g v2",
		"delete behind another's save": "B.colleague read note; B.colleague write note n2; B read note; B write f b; B delete note",
	}
	for name, backlog := range backlogs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript("share f v0; share note n; wait 2m")
				isRefused := c.gateways[1].refusePuts("f", "f (conflict B)")
				c.runScript("B wait-ready; B partition; B crash; B wait-ready")
				for command := range strings.SplitSeq(backlog, "; ") {
					c.runLine(scriptLine{"inline script", command})
				}
				c.runScript("wait 30s; B reconnect; wait 5s; A write f a; wait 1m; C exists note => true; C exists new => false")
				isRefused.Store(false)
				c.runScript(`sync; C exists note => false; C read "f (conflict B)" => b`)
			})
		})
	}
}

// A commit takes about 4 s here, so one for each delete would take minutes.
func TestAlternateSavesAndDeletesAreStoredInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runLine(scriptLine{"inline script", "repeat 100 A write old$i v1"})
		c.runScript("sync; A latency 250ms; A partition; A crash; A wait-ready")
		for number := 1; number <= 100; number++ {
			c.runScript(fmt.Sprintf("A write new%[1]d v1; A delete old%[1]d", number))
		}
		c.runScript("A write last v1; wait 30s; A reconnect; C await new1 v1; C await last v1; elapsed-below 10s; C exists old100 => false")
	})
}

// checkRacingBacklog stores random saves and deletes of B while A saves the same files. Each save of B is longer than
// its last and than those of A, so a file or its conflict copy shows by its size which save has appeared.
func checkRacingBacklog(t *testing.T, random *rand.Rand) {
	const deleteCount = 20
	c, fileCount := startCluster(t, drawElement(random, false, true)), drawElement(random, 2, 6, 24)
	c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d B write f$i v", fileCount)})
	c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d B write note$i v", deleteCount)})
	c.runScript("sync; B partition; B latency " + drawElement(random, "10ms", "100ms"))
	savedSizes, sizesBeforeDelete := map[string]int64{}, map[string]map[string]int64{}
	for number := 1; number <= deleteCount; {
		note, name := fmt.Sprint("note", number), fmt.Sprint("f", 1+random.IntN(fileCount))
		switch random.IntN(6) {
		case 0:
			c.runScript("B write " + note + " edited")
		case 1, 2:
			c.runScript(drawElement(random, "B delete "+note, "B rename "+note+" renamed-"+note))
			sizesBeforeDelete[note] = maps.Clone(savedSizes)
			number++
		default:
			savedSizes[name] += 2
			require.NoError(t, c.gateways[1].getClient("user").write(name, make([]byte, savedSizes[name])))
		}
	}
	c.runScript("wait 3s; B reconnect")
	for startTime := time.Now(); c.gateways[1].site.Replica.Statistics().PendingCount > 0; time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(startTime), 5*time.Minute, "the backlog is not stored")
		if time.Since(startTime) < 6*time.Second && random.IntN(15) == 0 {
			c.runScript(fmt.Sprintf("A write f%d a", 1+random.IntN(fileCount)))
		}
		synctest.Wait()
		children, err := c.gateways[2].getClient("user").list("")
		require.NoError(t, err)
		shownSizes := map[string]int64{}
		for _, child := range children {
			original, _, _ := strings.Cut(child.Name, " ")
			shownSizes[original] = max(shownSizes[original], child.Size)
		}
		for note, expectedSizes := range sizesBeforeDelete {
			for name, expectedSize := range expectedSizes {
				if hasAppeared := shownSizes[note] == 0 || shownSizes["renamed-"+note] > 0; hasAppeared && shownSizes[name] < expectedSize {
					t.Fatalf("the removal of %s has appeared while %s has %d bytes, expected at least %d", note, name, shownSizes[name], expectedSize)
				}
			}
		}
	}
}

func TestRemovalsOfARacingBacklogAppearAfterItsSaves(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 4, 5, 61, 130, 322} { // In the last three, a rename follows a contested save.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRacingBacklog(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}
