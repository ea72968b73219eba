package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

func TestRaceOfThreeSitesForOneNameLosesNoStream(t *testing.T) {
	const seedCount = 150
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, seed%2 == 0), rand.New(rand.NewPCG(seed, 16))
				chooseOption := func(options ...string) string { return options[random.IntN(len(options))] }
				script := chooseOption("share f v0", "sync") + "; A partition; B partition; C partition"
				var expected []string
				for _, index := range random.Perm(3) {
					site := c.gateways[index].name
					if data := chooseOption("", "equal", "data"+site); data != "" {
						script += fmt.Sprintf("; %s write f %s", site, data)
						expected = append(expected, data)
					}
					script += fmt.Sprintf("; %s write f:%s stream%[1]s; wait 100ms", site, chooseOption("notes", site))
					expected = append(expected, "stream"+site)
				}
				for _, index := range random.Perm(3) {
					script += fmt.Sprintf("; %s heal; wait %s", c.gateways[index].name, chooseOption("0s", "20ms", "5s"))
				}
				c.runScript(script + "; sync")

				var actual []string
				observer := c.gateways[0].getClient("observer")
				require.NoError(t, observer.walk("", func(name string, info vfs.Info) error {
					for _, stream := range append(info.Streams, vfs.StreamInfo{}) {
						data, err := observer.read(name + ":" + stream.Name)
						require.NoError(t, err)
						actual = append(actual, string(data))
					}
					return nil
				}))
				require.Subset(t, actual, expected, script)
			})
		})
	}
}

func TestTwoStreamWritesThatRaceADeleteAreBothKept(t *testing.T) {
	const seedCount = 120
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, seed%2 == 0), rand.New(rand.NewPCG(seed, 107))
				chooseOption := func(options ...string) string { return options[random.IntN(len(options))] }
				changes := []string{"A write f:notes streamA", "B write f:notes streamB", chooseOption("C delete f", "C delete f", "C rename g f")}
				script := "share f v0; share g other; A partition; B partition; C partition"
				for _, index := range random.Perm(3) {
					script += fmt.Sprintf("; %s; %s latency %s; wait 100ms", changes[index], c.gateways[index].name, chooseOption("1ms", "10ms", "50ms"))
				}
				script += "; wait 10s"
				for _, index := range random.Perm(3) {
					script += fmt.Sprintf("; %s heal; wait %s", c.gateways[index].name, chooseOption("0s", "20ms", "100ms"))
				}
				c.runScript(script + "; sync")

				var actual []string
				observer := c.gateways[0].getClient("observer")
				require.NoError(t, observer.walk("", func(name string, info vfs.Info) error {
					for _, stream := range info.Streams {
						data, err := observer.read(name + ":" + stream.Name)
						require.NoError(t, err)
						actual = append(actual, string(data))
					}
					return nil
				}))
				require.Subset(t, actual, []string{"streamA", "streamB"}, script)
			})
		})
	}
}
