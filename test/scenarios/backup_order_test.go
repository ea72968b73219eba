package scenarios

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

var documentNames = [...]string{"f.dwg", "g.dwg", "f.bak", "g.bak"}

// documentSizes holds the size of each of documentNames, or 0 for an absent file.
type documentSizes [len(documentNames)]int64

func (g *gateway) readDocumentSizes() (sizes documentSizes) {
	require.NoError(g.cluster.t, g.site.Replica.Read(func(view *replica.View) error {
		for index, name := range documentNames {
			node, err := view.Lookup(namespace.NewKey(namespace.RootID, name))
			if err != nil {
				return err
			}
			sizes[index] = node.Version.GetContent().GetSize()
		}
		return nil
	}))
	return sizes
}

// orderChecker checks that observer shows only the writer's states, in their order.
type orderChecker struct {
	observer *gateway
	// states starts with the one that observer showed last.
	states []documentSizes
}

// addState adds next, after the state in which a rename has both its names.
func (o *orderChecker) addState(next documentSizes) {
	intermediate := next
	for index, size := range o.states[len(o.states)-1] {
		intermediate[index] = cmp.Or(next[index], size)
	}
	o.states = append(o.states, intermediate, next)
}

func (o *orderChecker) checkStates(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		shown := o.observer.readDocumentSizes()
		index := slices.Index(o.states, shown)
		if index < 0 {
			o.observer.cluster.t.Fatalf("%q have the sizes %v, expected one of %v", documentNames, shown, slices.Compact(o.states))
		}
		o.states = o.states[index:]
	}
}

// checkSavesAroundCrash saves two documents in random styles, each time one byte longer, and crashes the gateway at a random step.
func checkSavesAroundCrash(t *testing.T, random *rand.Rand) {
	c := startCluster(t, drawElement(random, false, true))
	writer, data := c.gateways[0], make([]byte, drawElement(random, 10, 10, 10, 20_000, 20_000, 1_100_000))
	c.runScript("A write f.dwg v0; A write g.dwg v0; sync; A latency " + drawElement(random, "10ms", "50ms", "250ms"))
	checker := &orderChecker{c.gateways[2], []documentSizes{writer.readDocumentSizes()}}
	stepsUntilCrash := 1 + random.IntN(10)
	for range 3 + random.IntN(4) {
		data = append(data, 0)
		name := documentNames[random.IntN(2)]
		checker.checkStates(drawElement[time.Duration](random, 0, 0, 100, 500, 2500) * time.Millisecond)
		for _, step := range saveStyles[drawElement(random, "autocad", "autocad", "autocad", "word", "truncate", "recreate", "delete-rename")] {
			t.Log(time.Now().Format(time.StampMilli), name, step, len(data))
			require.NoError(t, writer.getClient("user").runSaveSteps([]string{step}, name, data))
			checker.addState(writer.readDocumentSizes())
			checker.checkStates(drawElement[time.Duration](random, 0, 0, 0, 60, 300) * time.Millisecond)
			if stepsUntilCrash--; stepsUntilCrash == 0 {
				t.Log("crash")
				writer.cutPower(nil)
				checker.checkStates(drawElement[time.Duration](random, 0, 2, 4, 13, 30) * time.Second)
				writer.start()
				c.runScript("A wait-ready")
				checker.addState(writer.readDocumentSizes())
			}
		}
	}
	checker.checkStates(30 * time.Second)
	c.runScript("sync")
}

func TestBackupAppearsAfterEarlierSavesDespiteACrash(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkSavesAroundCrash(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}
