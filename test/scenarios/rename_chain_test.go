package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

var renameChainSeedCount = flag.Int("rename-chain-seeds", 60, "number of seeds of TestRacingRenameChainsLoseNoTag")

// tagRace records the tags and contents that must end in a file. Each tag is a stream with a name of its own.
type tagRace struct {
	*cluster
	isExpected map[string]bool
	commands   []string
}

// runIfPresent runs command, and reports whether its file existed and was readable.
func (r *tagRace) runIfPresent(command string) bool {
	_, err := r.runCommand(strings.Fields(command))
	if err != nil && !errors.Is(err, vfs.ErrNotFound) && !errors.Is(err, vfs.ErrUnavailable) {
		r.t.Fatalf("%q: %v", command, err)
	}
	if err == nil {
		r.commands = append(r.commands, command)
	}
	return err == nil
}

// listParts returns the content and the tags that user sees at name.
func listParts(user client, name string) (parts []string, err error) {
	data, readErr := user.read(name) // It can take time, in which a tag arrives.
	info, err := user.volume.Stat(user.identity, name)
	for _, stream := range info.Streams {
		parts = append(parts, stream.Name)
	}
	return append(parts, string(data)), errors.Join(err, readErr)
}

// Sites rename files through each other's names, and tag, create and delete them. A delete or replacement may remove only what
// its user has seen.
func TestRacingRenameChainsLoseNoTag(t *testing.T) {
	for seed := range uint64(*renameChainSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, random := &tagRace{cluster: startCluster(t, seed%2 == 0), isExpected: map[string]bool{}}, rand.New(rand.NewPCG(seed, 19))
				chooseOption := func(options ...string) string { return options[random.IntN(len(options))] }
				nameCount, sites := 2+random.IntN(3), r.gateways[:2+random.IntN(2)]
				operations := strings.Fields(chooseOption("tag rename rename", "tag rename rename create", "tag tag rename rename rename create delete", "tag tag rename rename create replace"))
				for index := range nameCount - 1 {
					r.runIfPresent(fmt.Sprintf("share f%d data%[1]d", index))
					r.isExpected[fmt.Sprint("data", index)] = true
				}
				for _, g := range sites {
					r.runIfPresent(g.name + " " + chooseOption("partition", "partition", "latency 100ms"))
				}
				for index := range 4 + random.IntN(14) {
					g, order := sites[random.IntN(len(sites))], random.Perm(nameCount)
					user, name, other := g.getClient("user"), fmt.Sprint("f", order[0]), fmt.Sprint("f", order[1])
					parts, err := listParts(user, name)
					_, otherErr := user.volume.Stat(user.identity, other)
					switch operation := chooseOption(operations...); {
					case operation == "create" && otherErr != nil:
						r.isExpected[fmt.Sprint("new", index)] = r.runIfPresent(fmt.Sprintf("%s write %s new%d", g.name, other, index))
					case operation == "tag" && err == nil:
						r.isExpected[fmt.Sprint("tag", index)] = r.runIfPresent(fmt.Sprintf("%s write %s:tag%d red", g.name, name, index))
					case operation == "rename" && otherErr != nil:
						r.runIfPresent(fmt.Sprintf("%s rename %s %s", g.name, name, other))
					case operation == "delete" && err == nil && r.runIfPresent(g.name+" delete "+name),
						operation == "replace" && err == nil && r.runIfPresent(fmt.Sprintf("%s rename %s %s", g.name, other, name)):
						for _, part := range parts {
							delete(r.isExpected, part)
						}
					}
					r.runIfPresent("wait " + chooseOption("1ms", "10ms", "150ms"))
					if random.IntN(12) == 0 {
						r.runIfPresent(g.name + " " + chooseOption("heal", "partition", "crash"))
					}
				}
				for _, index := range random.Perm(len(sites)) {
					r.runIfPresent(sites[index].name + " heal")
					r.runIfPresent("wait " + chooseOption("0s", "20ms", "5s"))
				}
				r.runScript("sync; wait 10s; sync")

				observer := r.gateways[0].getClient("observer")
				var files []string
				require.NoError(t, observer.walk("", func(name string, _ vfs.Info) error {
					parts, err := listParts(observer, name)
					for _, part := range parts {
						delete(r.isExpected, part)
					}
					files = append(files, fmt.Sprint(name, "=", parts))
					return err
				}))
				for part, isExpected := range r.isExpected {
					require.False(t, isExpected, "%s is in none of %v after: %s", part, files, strings.Join(r.commands, "; "))
				}
			})
		})
	}
}

// A sees the tag and the first rename of f0 together, and the rename back before it has stored its own renames.
func TestTagOfAFileThatIsRenamedBackFollowsARacingRename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("share f0 v0; share f1 v1; A latency 100ms; B partition; B write f1:first red; A write f1:second red; A rename f1 f2; wait 12ms")
		c.runScript("A partition; A rename f0 f1; A rename f2 f0; wait 160ms; B write f0:tag red; wait 10ms; B rename f0 f2; wait 150ms; B rename f2 f0")
		c.runScript("B heal; wait 5s; A heal; sync; wait 10s; sync; B read f1 => v0; B read f1:tag => red")
	})
}
