package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
)

var contentionSeedCount = flag.Int("contention-seeds", 48, "number of seeds of TestUploadsDrainAfterRacingRenames")

// generateContentionScript returns commands with which two sites save, tag, rename and delete small sets of names.
func generateContentionScript(seed uint64) (commands [][]string) {
	const setCount = 12
	random := rand.New(rand.NewPCG(seed, 0))
	drawElement := func(elements ...string) string { return elements[random.IntN(len(elements))] }
	addCommand := func(fields ...string) { commands = append(commands, fields) }
	names := strings.Fields(drawElement("f.dwg f.bak g.dwg", "f.dwg f.bak", "f.dwg g.dwg", "f.dwg g.dwg x.tmp"))
	operations := strings.Fields(drawElement("write tag rename", "write rename", "tag rename rename", "write tag rename rename delete", "write rename rename rename-copy"))
	sites, prefix := strings.Fields(drawElement("A B", "A B B B")), drawElement("d%d/", "d0/%d")
	faults := strings.Fields(drawElement("heal", "partition", "partition heal", "partition heal heal crash"))
	for index := range setCount {
		addCommand("A", "mkdir", fmt.Sprintf("d%d", index))
		addCommand("A", "write", fmt.Sprintf(prefix, index)+"f.dwg", "v0")
	}
	addCommand("sync")
	addCommand("B", "latency", drawElement("10ms", "100ms"))
	for index := range setCount * (8 + random.IntN(30)) {
		if index%(5*setCount) == 0 {
			addCommand("B", drawElement(faults...))
			addCommand("wait", drawElement("1ms", "1s"))
		}
		actor, order, set := drawElement(sites...)+drawElement("", "", "", ".colleague"), random.Perm(len(names)), fmt.Sprintf(prefix, random.IntN(setCount))
		source, destination := set+names[order[0]], set+names[order[1]]
		switch operation := drawElement(operations...); operation {
		case "write":
			addCommand(actor, "write", source, fmt.Sprintf("v%d", index+1))
		case "tag":
			addCommand(actor, "write", source+drawElement(":tag", ":comment"), fmt.Sprintf("t%d", index))
		case "rename-copy":
			addCommand(actor, "rename", fmt.Sprintf("%sf (conflict %s).dwg", set, drawElement("A", "B")), destination)
		default:
			addCommand(actor, operation, source, destination)
		}
		addCommand("wait", drawElement("0s", "1ms", "10ms"))
	}
	return commands
}

func TestUploadsDrainAfterRacingRenames(t *testing.T) {
	for seed := range *contentionSeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, seed%2 == 0)
				c.runScript("C stop")
				for _, fields := range generateContentionScript(uint64(seed)) {
					if _, err := c.runCommand(fields); err != nil && !errors.Is(err, vfs.ErrNotFound) && !errors.Is(err, vfs.ErrUnavailable) {
						t.Fatalf("%q: %v", fields, err)
					}
				}
				c.runScript("B heal")
				if tree, err := c.runCommand([]string{"tree"}); err != nil || strings.Contains(tree, " != ") {
					t.Errorf("the sites show %q (error %v), expected one tree", tree, err)
				}
			})
		})
	}
}
