package scenarios

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

// These tests race operations on directories, and check the path at which each save ends. A subtest is named after its seed.

const (
	directoryRaceSeedCount = 40
	packagePath            = "plan.pkg"
)

// packageMembers maps the path of each file within a package to its content.
type packageMembers map[string]string

type directoryRace struct {
	*cluster
	random    *rand.Rand
	saveCount int
}

func runDirectoryRaces(t *testing.T, run func(*directoryRace)) {
	for seed := range uint64(directoryRaceSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				run(&directoryRace{cluster: startCluster(t, seed%2 == 0), random: rand.New(rand.NewPCG(seed, 48))})
			})
		})
	}
}

func (r *directoryRace) chooseOption(options ...string) string {
	option := options[r.random.IntN(len(options))]
	r.t.Log(option)
	return option
}

func (r *directoryRace) readTree(user client, root string) packageMembers {
	members := packageMembers{}
	require.NoError(r.t, user.walk(root, func(name string, info vfs.Info) error {
		if info.IsDirectory {
			return nil
		}
		data, err := user.read(name)
		members[strings.TrimPrefix(name, root+"/")] = string(data)
		return err
	}))
	return members
}

func (r *directoryRace) writeTree(user client, root string, members packageMembers) {
	require.NoError(r.t, user.makeDirectory(root, nil))
	require.NoError(r.t, user.makeDirectory(root+"/data", nil))
	for _, name := range slices.Sorted(maps.Keys(members)) {
		require.NoError(r.t, user.write(root+"/"+name, []byte(members[name])))
	}
}

func (r *directoryRace) removeTree(user client, root string) {
	require.NoError(r.t, user.removeTree(root))
}

func (c client) removeTree(root string) error {
	children, err := c.list(root)
	for _, child := range children {
		if name := path.Join(root, child.Name); child.IsDirectory {
			err = errors.Join(err, c.removeTree(name))
		} else {
			err = errors.Join(err, c.remove(name))
		}
	}
	return errors.Join(err, c.remove(root))
}

// savePackage replaces the whole package as applications do.
func (r *directoryRace) savePackage(user client, style string, members packageMembers) {
	r.saveCount++
	newPath, oldPath := fmt.Sprintf("%s.sb-%d-new", packagePath, r.saveCount), fmt.Sprintf("%s.sb-%d-old", packagePath, r.saveCount)
	switch style {
	case "recreate":
		r.removeTree(user, packagePath)
		r.writeTree(user, packagePath, members)
		return
	case "delete-rename":
		r.writeTree(user, newPath, members)
		r.removeTree(user, packagePath)
		require.NoError(r.t, user.rename(newPath, packagePath))
		return
	case "unrelated-backup":
		oldPath = "previous"
	case "keep-backup":
		oldPath = "plan~.pkg"
		if _, err := user.volume.Stat(user.identity, oldPath); err == nil {
			r.removeTree(user, oldPath)
		}
	}
	r.writeTree(user, newPath, members)
	require.NoError(r.t, user.rename(packagePath, oldPath))
	require.NoError(r.t, user.rename(newPath, packagePath))
	if style != "keep-backup" {
		r.removeTree(user, oldPath)
	}
}

// readSettledTree returns the files that every site shows, once the delayed reviews and repairs are done.
func (r *directoryRace) readSettledTree() packageMembers {
	r.runScript("sync; wait 10s; sync")
	tree := r.readTree(r.gateways[0].getClient("observer"), "")
	for _, g := range r.gateways[1:] {
		require.Equal(r.t, tree, r.readTree(g.getClient("observer"), ""), "site %s", g.name)
	}
	return tree
}

func (r *directoryRace) listNotices() (names []string) {
	reports, err := r.gateways[0].site.Index.ListReports()
	require.NoError(r.t, err)
	for _, report := range reports {
		if report.Kind == record.Report_KIND_POSSIBLY_OVERWRITTEN {
			names = append(names, report.Name)
		}
	}
	return names
}

func listPathsWithContent(tree packageMembers, content string) (paths []string) {
	for name, actual := range tree {
		if actual == content {
			paths = append(paths, name)
		}
	}
	return paths
}

func isInPackage(name string) bool { return strings.HasPrefix(name, packagePath+"/") }

func withMember(members packageMembers, name, content string) packageMembers {
	members = maps.Clone(members)
	members[name] = content
	return members
}

var originalMembers = packageMembers{"index.xml": "index 0", "data/layer.bin": "layer 0"}

func TestStalePackageSaveKeepsColleaguesEditInThePackage(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		editor, colleague := r.gateways[0].getClient("editor"), r.gateways[r.random.IntN(2)].getClient("colleague")
		switch r.chooseOption("loads", "creates", "renames") {
		case "loads":
			r.writeTree(r.gateways[2].getClient("author"), packagePath, originalMembers)
			r.waitUntilConverged()
			r.readTree(editor, packagePath)
		case "creates":
			r.writeTree(editor, "new.tmp", originalMembers)
			require.NoError(r.t, editor.rename("new.tmp", packagePath))
		case "renames":
			r.writeTree(r.gateways[2].getClient("author"), "draft.pkg", originalMembers)
			r.waitUntilConverged()
			r.readTree(editor, "draft.pkg")
			require.NoError(r.t, editor.rename("draft.pkg", packagePath))
		}
		r.waitUntilConverged()
		member, colleagueStyle := r.chooseOption("index.xml", "data/layer.bin", "added.bin", "data/added.bin"), r.chooseOption("swap", "recreate", "delete-rename", "in-place")
		r.readTree(colleague, packagePath)
		var edit string
		for index := range 1 + 5*r.random.IntN(2) {
			if edit = fmt.Sprint("colleague ", index); colleagueStyle == "in-place" {
				require.NoError(r.t, colleague.write(packagePath+"/"+member, []byte(edit)))
			} else {
				r.savePackage(colleague, colleagueStyle, withMember(originalMembers, member, edit))
			}
			r.waitUntilConverged()
			r.readTree(r.gateways[0].getClient("previewer"), packagePath)
		}
		r.runScript("wait 40s")
		style := r.chooseOption("swap", "recreate", "delete-rename", "keep-backup")
		isTravelling := r.chooseOption("stays", "stays", "travels") == "travels"
		if isTravelling {
			editor = r.gateways[2].getClient("editor@A")
		}
		for index := range 2 {
			r.savePackage(editor, style, withMember(originalMembers, "index.xml", fmt.Sprint("editor ", index)))
			r.runScript("sync; wait 40s")
			if r.chooseOption("same editor", "next editor") == "next editor" {
				editor = r.gateways[r.random.IntN(3)].getClient("next")
				r.readTree(editor, packagePath)
			}
		}

		tree := r.readSettledTree()
		require.Equal(r.t, "editor 1", tree[packagePath+"/index.xml"])
		hasCopy := slices.ContainsFunc(listPathsWithContent(tree, edit), isInPackage)
		// Load records reach another site later.
		if _, isChanged := originalMembers[member]; isChanged || !isTravelling {
			require.True(r.t, hasCopy, "the member has no copy in the package: %v", tree)
		} else {
			require.True(r.t, hasCopy || slices.Contains(r.listNotices(), path.Base(member)), "the added member has no copy or notice: %v", tree)
		}
	})
}

func TestPackageSavesInTurnsMakeNoCopyOrNotice(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		members := originalMembers
		r.writeTree(r.gateways[0].getClient("author"), packagePath, members)
		for turn := range 4 {
			r.runScript("sync; wait " + r.chooseOption("1s", "40s"))
			user := r.gateways[r.random.IntN(3)].getClient(fmt.Sprint("user", turn))
			require.Equal(r.t, members, r.readTree(user, packagePath))
			members = withMember(members, r.chooseOption("index.xml", "data/layer.bin", "added.bin"), fmt.Sprint("turn ", turn))
			if r.random.IntN(3) == 0 {
				delete(members, "added.bin")
			}
			r.savePackage(user, r.chooseOption("swap", "recreate", "delete-rename"), members)
		}
		require.Len(r.t, r.readSettledTree(), len(members))
		require.Empty(r.t, r.listNotices())
	})
}

func TestEditOfMemberThatRacesPackageSaveEndsInThePackage(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		saver, editor := r.gateways[0].getClient("saver"), r.gateways[1].getClient("user")
		r.writeTree(saver, packagePath, originalMembers)
		r.waitUntilConverged()
		r.readTree(editor, packagePath)
		member, style := packagePath+"/"+r.chooseOption("index.xml", "data/layer.bin"), r.chooseOption("swap", "swap", "keep-backup")
		save := func() { r.savePackage(saver, style, withMember(originalMembers, "index.xml", "saver")) }
		switch r.chooseOption("open", "editor-partitioned", "saver-partitioned", "simultaneous") {
		case "open":
			r.runScript("B open h " + member + " write")
			save()
			r.runScript("sync; B write-at h 0 the-edit" + r.chooseOption("", "; B flush h; wait 10s") + "; B close h")
			if style == "swap" {
				r.runScript("B read " + member + " => the-edit")
			}
		case "editor-partitioned":
			r.runScript("B partition; B write " + member + " the-edit")
			save()
			r.runScript("wait 1m; B heal")
		case "saver-partitioned":
			r.runScript("A partition; B write " + member + " the-edit")
			save()
			r.runScript("wait 1m; " + r.chooseOption("A heal", "A crash; A heal"))
		case "simultaneous":
			r.runScript("B write " + member + " the-edit")
			save()
		}

		tree := r.readSettledTree()
		require.True(r.t, slices.ContainsFunc(listPathsWithContent(tree, "the-edit"), isInPackage), "the edit is not in the package: %v", tree)
		require.True(r.t, slices.ContainsFunc(listPathsWithContent(tree, "saver"), isInPackage), "the save is not in the package: %v", tree)
		for name := range tree {
			require.NotContains(r.t, name, ".sb-")
		}
	})
}

func TestMovedDirectorySurvivesRacingDelete(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		mover, deleter := r.gateways[0].getClient("mover"), r.gateways[1].getClient("deleter")
		r.writeTree(mover, packagePath, originalMembers)
		r.runScript("A mkdir library; sync")
		r.readTree(deleter, packagePath)
		partitionedSite, source := r.chooseOption("A", "B"), r.chooseOption(packagePath, packagePath+"/data")
		r.runScript(partitionedSite + " partition; A rename " + source + " library/kept")
		expected := packageMembers{"library/kept/layer.bin": "layer 0"}
		if source == packagePath {
			expected = packageMembers{"library/kept/index.xml": "index 0", "library/kept/data/layer.bin": "layer 0"}
		}
		// If a swap's own rename is stored first, the other is void and reported.
		if style := r.chooseOption("delete", "recreate", "swap"); style == "delete" || style == "swap" && partitionedSite == "A" && source == packagePath {
			r.removeTree(deleter, packagePath)
		} else {
			r.savePackage(deleter, style, packageMembers{"index.xml": "new"})
			expected[packagePath+"/index.xml"] = "new"
		}
		r.runScript("wait " + r.chooseOption("1s", "1m") + "; " + r.chooseOption("wait 1s", "B crash") + "; " + partitionedSite + " heal")
		require.Equal(r.t, expected, r.readSettledTree())
	})
}

func TestRacingTemporaryDirectoriesStaySeparate(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		r.runScript("A mkdir TemporaryItems; A mkdir A; A mkdir B; A mkdir C; sync")
		temporary, isPackage := r.chooseOption("save.tmp", "TemporaryItems/saving"), r.random.IntN(2) == 0
		expected := packageMembers{}
		steps := map[string][]string{}
		for _, site := range []string{"A", "B", "C"} {
			r.runScript(site + " mkdir " + temporary)
			steps[site] = []string{"write " + temporary + "/plan of" + site, "rename " + temporary + "/plan " + site + "/plan", "delete " + temporary}
			name := site + "/plan"
			if isPackage {
				steps[site], name = []string{steps[site][0], "rename " + temporary + " " + site + "/export"}, site+"/export/plan"
			}
			expected[name] = "of" + site
		}
		for len(steps) > 0 {
			site := r.chooseOption(slices.Sorted(maps.Keys(steps))...)
			r.runScript("wait " + r.chooseOption("1ms", "100ms", "3s", "20s") + "; " + site + " " + steps[site][0])
			if steps[site] = steps[site][1:]; len(steps[site]) == 0 {
				delete(steps, site)
			}
		}
		require.Equal(r.t, expected, r.readSettledTree())
	})
}

func TestSwapOfPackageAppearsWhole(t *testing.T) {
	runDirectoryRaces(t, func(r *directoryRace) {
		saver, reader := r.gateways[0].getClient("saver"), r.gateways[1].getClient("reader")
		r.writeTree(saver, packagePath, originalMembers)
		r.runScript("sync; A latency " + r.chooseOption("1ms", "50ms") + "; A fail-puts " + r.chooseOption("0", "3", "8"))
		r.savePackage(saver, r.chooseOption("swap", "keep-backup", "unrelated-backup"), withMember(originalMembers, "data/added.bin", "added"))
		original, err := reader.volume.Stat(reader.identity, packagePath)
		require.NoError(r.t, err)
		for isSwapped := false; !isSwapped; r.runScript("wait 10ms") {
			shown, err := reader.volume.Stat(reader.identity, packagePath)
			require.NoError(r.t, err)
			isSwapped = shown.FileID != original.FileID
			r.runScript(fmt.Sprintf("B exists %[1]s/index.xml => true; B exists %[1]s/data/layer.bin => true; B exists %[1]s/data/added.bin => %[2]t", packagePath, isSwapped))
		}
	})
}
