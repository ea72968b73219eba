package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"
)

func TestSaveHasOneCopyInALongSeriesOfConflictNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		takeNames := func(firstNumber, lastNumber int) {
			for number := firstNumber; number <= lastNumber; number++ {
				c.runScript(fmt.Sprintf(`A write "f (conflict A %d).txt" other`, number))
			}
		}
		c.runScript(`share f.txt v0; A.colleague read f.txt; A.colleague write f.txt edit; sync; B partition; B write f.txt b; A write "f (conflict A).txt" other`)
		takeNames(2, 20)
		c.runScript(`wait 1s; A write f.txt a; A read "f (conflict A 21).txt" => edit`)
		takeNames(22, 45)
		c.runScript("wait 30s; B heal; sync; conflicts => 46") // 44 other files, and one copy each of "edit" and "b".
	})
}
