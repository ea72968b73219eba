package admin

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

// racer is one user's side of a race, in a directory whose path, with a trailing backslash, is prefix.
type racer struct {
	workstation
	raw    *smbtest.Client
	prefix string
}

type raceStep func(racer)

func newSave(name, content string) raceStep {
	return func(r racer) { r.save(r.prefix+name, content) }
}

func newRename(source, destination string) raceStep {
	return func(r racer) {
		r.run(func(share *smb2.Share) error { return share.Rename(r.prefix+source, r.prefix+destination) })
	}
}

func newGrant(name string, trustee security.SID) raceStep {
	return func(r racer) { setTrustee(r.t, r.raw, r.prefix+name, trustee) }
}

func joinSteps(steps ...raceStep) raceStep {
	return func(r racer) {
		for _, step := range steps {
			step(r)
		}
	}
}

func deleteFile(r racer) {
	r.run(func(share *smb2.Share) error { return share.Remove(r.prefix + "f") })
}

// copyDescriptor gives the temporary file the ACL of f, as Word does.
func copyDescriptor(r racer) {
	r.run(func(share *smb2.Share) error {
		descriptor, err := share.SecurityInfo(r.prefix+"f", security.InformationDACL)
		if err != nil {
			return err
		}
		return share.SetSecurityInfo(r.prefix+"~WRD0000.tmp", security.InformationDACL, descriptor)
	})
}

// newViewer stamps the header of f and restores it, as Excel does with a workbook that is only viewed.
func newViewer(flushesStamp bool) raceStep {
	return func(r racer) {
		r.run(func(share *smb2.Share) error {
			file, err := share.OpenFile(r.prefix+"f", os.O_RDWR, 0)
			require.NoError(r.t, err)
			if _, err = file.WriteAt([]byte("me"), 0); err == nil && flushesStamp {
				err = file.Sync()
			}
			_, restoreErr := file.WriteAt([]byte("or"), 0)
			return errors.Join(err, restoreErr, file.Close())
		})
	}
}

// race starts from the file f, with the content "original", and the file private, which only alice may read.
type race struct {
	name               string
	byAlice, byMallory raceStep
	// expected holds the content of every file but private, and of some streams.
	expected map[string]string
	// deniedName, if set, is a file that mallory may not read afterwards.
	deniedName string
}

// collidingTags is the race whose losing stream must have a conflict copy, and stay in the history of f.
const collidingTags = "tag and tag"

// deletedTag is the race whose stream must have a conflict copy, while f stays deleted.
const deletedTag = "tag and delete"

func listRaces() []race {
	edit, tag, rename := newSave("f", "edit"), newSave("f:tag", "red"), newRename("f", "g")
	revoke, share := newGrant("f", security.DeriveUserSID("alice")), newGrant("f", security.Everyone)
	wordSave := joinSteps(newSave("~WRD0000.tmp", "edit"), copyDescriptor, newRename("f", "~WRL0001.tmp"), newRename("~WRD0000.tmp", "f"),
		func(r racer) { r.run(func(share *smb2.Share) error { return share.Remove(r.prefix + "~WRL0001.tmp") }) })
	return []race{
		{"tag and save", edit, tag, map[string]string{"f": "edit", "f:tag": "red"}, ""},
		{"tag and Word save", wordSave, tag, map[string]string{"f": "edit", "f:tag": "red"}, ""},
		{deletedTag, deleteFile, tag, nil, ""},
		{"system streams and delete", deleteFile, joinSteps(newSave("f:com.apple.lastuseddate#PS", "now"), newSave("f:Zone.Identifier", "zone")), nil, ""},
		{"tag and rename", rename, tag, map[string]string{"g": "original", "g:tag": "red"}, ""},
		{"tag and another stream", newSave("f:comment", "note"), tag, map[string]string{"f": "original", "f:comment": "note", "f:tag": "red"}, ""},
		{collidingTags, newSave("f:tag", "green"), tag, map[string]string{"f": "original"}, ""},
		{"viewer and save", wordSave, newViewer(false), map[string]string{"f": "edit"}, ""},
		{"flushing viewer and save", wordSave, newViewer(true), map[string]string{"f": "edit"}, ""},
		{"viewer and delete", deleteFile, newViewer(true), nil, ""},
		{"rename and save", edit, rename, map[string]string{"f": "edit", "g": "original"}, ""},
		{"rename and rename", newRename("f", "h"), rename, map[string]string{"g": "original", "h": "original"}, ""},
		{"grant and move of a private file", newRename("private", "f"), share, map[string]string{"f": "secret"}, "f"},
		{"grant and new private file", joinSteps(deleteFile, newSave("f", "secret"), revoke), share, map[string]string{"f": "secret"}, "f"},
		{"revocation and save", revoke, edit, map[string]string{"f": "edit"}, "f"},
		{"revocation and Word save", revoke, wordSave, map[string]string{"f": "edit"}, "f"},
		{"revocation and rename", revoke, rename, map[string]string{"g": "original"}, "g"},
		{"revocation and tag", revoke, tag, map[string]string{"f": "original", "f:tag": "red"}, "f"},
		{"revocation and grant", revoke, share, map[string]string{"f": "original"}, "f"},
	}
}

// requireResult checks the files of directory at one site. The earlier change was made at firstSiteIndex, and mallory's
// at mallorySiteIndex.
func (test race) requireResult(f *fixture, siteIndex, firstSiteIndex, mallorySiteIndex int, directory string) {
	alice, aliceRaw := f.connect(siteIndex, "alice"), f.connectRaw(siteIndex, "alice")
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(test.expected)), func(name string) bool { return strings.Contains(name, ":") })
	for name, content := range test.expected {
		require.Equal(f.t, content, loadRaw(aliceRaw, directory+`\`+name), name)
	}
	if test.name == collidingTags {
		copyName := fmt.Sprintf("f (conflict site%02d)", firstSiteIndex+1)
		names = append(names, copyName)
		require.Equal(f.t, "original", loadRaw(aliceRaw, directory+`\`+copyName))
		require.ElementsMatch(f.t, []string{"green", "red"}, []string{loadRaw(aliceRaw, directory+`\f:tag`), loadRaw(aliceRaw, directory+`\`+copyName+":tag")})
	}
	if test.name == deletedTag {
		copyName := fmt.Sprintf("f (conflict site%02d)", mallorySiteIndex+1)
		names = append(names, copyName)
		require.Equal(f.t, "original", loadRaw(aliceRaw, directory+`\`+copyName))
		require.Equal(f.t, "red", loadRaw(aliceRaw, directory+`\`+copyName+":tag"))
	}
	alice.run(func(share *smb2.Share) error {
		infos, err := share.ReadDir(directory)
		namesByID := map[uint64]string{}
		for _, info := range infos {
			id := info.(*smb2.FileStat).FileId
			require.NotContains(f.t, namesByID, id, "the file ID of %s", info.Name())
			if info.Name() != "private" {
				namesByID[id] = info.Name()
			}
		}
		require.ElementsMatch(f.t, names, slices.Collect(maps.Values(namesByID)))
		return err
	})
	if test.name == collidingTags {
		var tags []string
		for _, version := range query[[]api.Version](f, siteIndex, "versions", directory+"/f") {
			asOf, err := time.Parse(time.RFC3339, version.RestoreTime)
			require.NoError(f.t, err)
			tags = append(tags, readAt(aliceRaw, directory+`\f:tag`, asOf))
		}
		require.Subset(f.t, tags, []string{"green", "red"})
	}
	if test.deniedName != "" {
		require.Equal(f.t, wire.StatusAccessDenied.String(), loadRaw(f.connectRaw(siteIndex, "mallory"), directory+`\`+test.deniedName))
	}
}

// Each race runs in both orders, and with either user at the site that is cut off.
func TestRacesOfStreamsIdentityAndAccess(t *testing.T) {
	f := newFixture(t, 2)
	visitRaces := func(visit func(test race, directory string, aliceSiteIndex int, isAliceFirst bool)) {
		for _, test := range listRaces() {
			for variant := range 4 {
				visit(test, fmt.Sprint(test.name, " ", variant), variant%2, variant < 2)
			}
		}
	}
	var alices, mallories [2]racer
	for siteIndex := range 2 {
		alices[siteIndex] = racer{workstation: f.connect(siteIndex, "alice"), raw: f.connectRaw(siteIndex, "alice")}
		mallories[siteIndex] = racer{workstation: f.connect(siteIndex, "mallory"), raw: f.connectRaw(siteIndex, "mallory")}
	}
	converge := func(marker string) {
		for siteIndex := range 2 {
			f.requireExit(0, siteIndex, "drain")
			alices[siteIndex].save(fmt.Sprint(marker, siteIndex), "stored")
			alices[1-siteIndex].waitForContent(fmt.Sprint(marker, siteIndex), "stored")
		}
	}
	visitRaces(func(_ race, directory string, _ int, _ bool) {
		alices[0].save(directory+"/f", "original", directory+"/private", "secret")
		setTrustee(t, alices[0].raw, directory+`\private`, security.DeriveUserSID("alice"))
	})
	converge("created")
	visitRaces(func(_ race, directory string, _ int, _ bool) {
		for siteIndex := range 2 {
			alices[siteIndex].waitForContent(directory+"/f", "original", directory+"/private", "secret")
			mallories[siteIndex].waitForContent(directory+"/f", "original")
		}
	})

	f.Apply(cluster.Partition, "site02")
	visitRaces(func(test race, directory string, aliceSiteIndex int, isAliceFirst bool) {
		alice, mallory := alices[aliceSiteIndex], mallories[1-aliceSiteIndex]
		alice.prefix, mallory.prefix = directory+`\`, directory+`\`
		if isAliceFirst {
			test.byAlice(alice)
		}
		if test.byMallory(mallory); !isAliceFirst {
			test.byAlice(alice)
		}
	})
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Heal, "site02")
	converge("healed")
	converge("merged")
	visitRaces(func(test race, directory string, aliceSiteIndex int, isAliceFirst bool) {
		firstSiteIndex := aliceSiteIndex
		if !isAliceFirst {
			firstSiteIndex = 1 - aliceSiteIndex
		}
		t.Run(directory, func(t *testing.T) {
			for siteIndex := range 2 {
				test.requireResult(&fixture{Cluster: f.Cluster, t: t}, siteIndex, firstSiteIndex, 1-aliceSiteIndex, directory)
			}
		})
	})
}
