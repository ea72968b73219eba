package scenarios

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// These tests check that the repair of a directory race changes nothing else.

func TestTreeMovedIntoReplacedDirectoryStaysWhole(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		saver, mover := r.gateways[0].getClient("saver"), r.gateways[1].getClient("user")
		moved := packageMembers{"plan.dwg": "level 1", "data/plan.dwg": "level 2"}
		r.writeTree(saver, packagePath, originalMembers)
		r.writeTree(mover, "survey", moved)
		r.runScript("B write note.txt note; sync; B write survey/plan.dwg:Zone.Identifier zone; B write note.txt:Zone.Identifier zone; sync")
		r.readTree(saver, "")
		partitionedSite := r.chooseOption("A", "B")
		r.runScript(partitionedSite + " partition; B rename survey " + packagePath + "/" + r.chooseOption("survey", "data/survey"))
		r.runScript("B rename note.txt " + packagePath + "/note.txt")
		r.savePackage(saver, r.chooseOption("swap", "keep-backup"), originalMembers)
		r.runScript("wait " + r.chooseOption("1s", "1m") + "; " + partitionedSite + " heal")

		tree := r.readSettledTree()
		require.NotEmpty(r.t, listPathsWithContent(tree, "note"), "tree: %v", tree)
		for name, content := range moved {
			paths := listPathsWithContent(tree, content)
			require.True(r.t, len(paths) == 1 && strings.HasSuffix(paths[0], "/survey/"+name), "%s is not at one path in survey: %v", name, tree)
		}
	})
}

func TestRenameRestoresNoDeleteThatItsSiteHadSeen(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		deleter, source := r.gateways[0].getClient("user"), packagePath
		r.writeTree(deleter, packagePath, originalMembers)
		r.runScript("A mkdir next; sync")
		isRace := r.chooseOption("race", "archive") == "race"
		if !isRace {
			source = "issue"
			r.runScript("A rename " + packagePath + " issue; A rename next " + packagePath + "; sync")
		}
		deletedName, expected := r.chooseOption("index.xml", "data/layer.bin"), packageMembers{}
		for name, content := range originalMembers {
			if name != deletedName {
				expected["kept/"+name] = content
			}
		}
		r.runScript("A delete " + source + "/" + deletedName + "; sync; wait " + r.chooseOption("1s", "1m"))
		partitionedSite := r.chooseOption("A", "B")
		r.runScript(partitionedSite + " partition; B rename " + source + " kept")
		if isRace {
			r.removeTree(deleter, source)
		}
		r.runScript("wait 1s; " + partitionedSite + " heal")
		require.Equal(r.t, expected, r.readSettledTree())
	})
}

func TestDeviceReachesEachRacingTemporaryDirectoryOnce(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		r.runScript("A mkdir TemporaryItems; sync; A partition; B partition; C partition")
		temporary, sites := r.chooseOption(".tmp", "save.temp", "TemporaryItems/saving"), []string{"A", "B", "C"}
		for _, index := range r.random.Perm(len(sites)) {
			site := sites[index]
			r.runScript(site + " mkdir " + temporary + "; " + site + " write " + temporary + "/plan " + site + "; " + site + " heal; wait 1s")
		}
		r.runScript("sync")
		parent, _ := path.Split(temporary)
		for index, site := range sites {
			user, tree := r.gateways[index].getClient("user"), packageMembers{}
			children, err := user.list(strings.TrimSuffix(parent, "/"))
			require.NoError(r.t, err)
			for _, child := range children {
				if child.Name == "TemporaryItems" {
					continue
				}
				name := parent + child.ListedName + "/plan"
				data, err := user.read(name)
				require.NoError(r.t, err)
				tree[name] = string(data)
				requirePathLeadsToHandle(r.t, user, name)
				requirePathLeadsToHandle(r.t, user, path.Dir(name))
			}
			require.Equal(r.t, sites, slices.Sorted(maps.Values(tree)), "site %s: %v", site, tree)
			require.Equal(r.t, site, tree[temporary+"/plan"])
		}
	})
}

// requirePathLeadsToHandle opens name. The SMB server checks access by the path of a handle.
func requirePathLeadsToHandle(t *testing.T, user client, name string) {
	handle, err := user.open(name, vfs.OpenOptions{}, nil)
	require.NoError(t, err)
	expected, err := handle.Info()
	require.NoError(t, err)
	actual, err := user.volume.Stat(user.identity, handle.Path())
	require.NoError(t, err)
	require.Equal(t, expected.FileID, actual.FileID, "%s has the path %s", name, handle.Path())
	require.NoError(t, handle.Close(t.Context()))
}

func TestTreeMovedOntoPathOfSuccessorStaysWhole(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		saver, mover := r.gateways[0].getClient("saver"), r.gateways[1].getClient("user")
		r.runScript("A mkdir " + packagePath + "; A write " + packagePath + "/index.xml old; B mkdir survey; B write survey/layer.bin survey; sync")
		r.readTree(saver, "")
		partitionedSite := r.chooseOption("A", "B")
		r.runScript(partitionedSite + " partition")
		require.NoError(r.t, mover.rename("survey", packagePath+"/data"))
		r.savePackage(saver, "swap", originalMembers)
		r.runScript("wait " + r.chooseOption("10s", "1m") + "; " + r.chooseOption("wait 1s", "A crash") + "; " + partitionedSite + " heal")

		tree := r.readSettledTree()
		paths := listPathsWithContent(tree, "survey")
		require.True(r.t, len(paths) == 1 && strings.HasSuffix(paths[0], "/data/layer.bin"), "the moved file has lost its name: %v", tree)
		require.Equal(r.t, "layer 0", tree[packagePath+"/data/layer.bin"])
		r.runScript("reports => VOID_MOVE")
	})
}

func TestRacingMoveRestoresEmptyDirectoriesAndIsReported(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		deleter := r.gateways[1].getClient("user")
		r.runScript("A mkdir p; A mkdir p/a; A mkdir p/a/b; A mkdir p/c; A mkdir p/earlier; share p/c/f v1; B delete p/earlier; sync")
		partitionedSite := r.chooseOption("A", "B")
		r.runScript(partitionedSite + " partition; A rename p kept")
		r.removeTree(deleter, "p")
		r.runScript("wait " + r.chooseOption("1s", "1m") + "; " + partitionedSite + " heal; sync; wait 10s")
		r.runScript("tree => kept/a/b/, kept/c/f=v1; reports => VOID_MOVE")
	})
}

// The deletes are being stored while the gateway restores them.
func TestRacingMoveRestoresEveryFileOfABacklog(t *testing.T) {
	const fileCount = 120
	for seed := range 8 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, seed%2 == 0)
				c.runLine(scriptLine{"inline script", "repeat 6 B mkdir p$i"})
				for index := range fileCount {
					c.runScript(fmt.Sprintf("B write p%d/f%d v1", 1+index%6, index))
				}
				c.runScript(fmt.Sprintf("sync; B latency %dms; B partition", 10+15*seed))
				c.runLine(scriptLine{"inline script", "repeat 6 A rename p$i kept$i; B delete-tree p$i"})
				c.runScript(fmt.Sprintf("wait 15s; B heal; sync; wait 10s; sync; C count => %d", fileCount))
			})
		})
	}
}

// A Mac application swaps a package through a temporary directory, while a partitioned site goes on editing it.
func TestLastEditsThatRaceANestedSwapEndInThePackage(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		const temporary = packagePath + ".sb-1-a"
		saver := r.gateways[0].getClient("user")
		r.writeTree(saver, packagePath, originalMembers)
		r.waitUntilConverged()
		r.readTree(r.gateways[1].getClient("user"), packagePath)
		r.runScript("B latency " + r.chooseOption("1ms", "60ms", "150ms") + "; A latency " + r.chooseOption("1ms", "60ms") + "; B partition")
		lastEdits := map[string]string{}
		for index := range 2 + r.random.IntN(6) {
			member := r.chooseOption("index.xml", "data/layer.bin")
			lastEdits[member] = fmt.Sprint("edit", index)
			r.runScript(fmt.Sprintf("B write %s/%s edit%d; wait 1s", packagePath, member, index))
		}
		r.runScript("A mkdir " + temporary)
		r.writeTree(saver, temporary+"/new", originalMembers)
		r.runScript(fmt.Sprintf("A rename %[1]s %[2]s/old; A rename %[2]s/new %[1]s; A delete-tree %[2]s; wait %[3]s; B heal", packagePath, temporary, r.chooseOption("10s", "1m")))

		tree := r.readSettledTree()
		for _, edit := range lastEdits {
			require.True(r.t, slices.ContainsFunc(listPathsWithContent(tree, edit), isInPackage), "%s is not in the package: %v", edit, tree)
		}
		r.runScript(`A list "" => ` + packagePath)
	})
}
