package admin

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/testbed/cluster"
)

const (
	// pairDirectory of a release's fixture holds the disks of two pairs. The first has unstored saves and drafts.
	pairDirectory = "pair"
	// scatteredWriteCount writes make a journal record that later flushes use as their parent.
	scatteredWriteCount = 100
	pageBytes           = 4096
)

// generatePages returns the content after writeScatteredPages, if isUpdated, and otherwise the content before it.
func generatePages(isUpdated bool) string {
	oldPage, newPage := strings.Repeat("o", pageBytes), strings.Repeat("n", pageBytes)
	if !isUpdated {
		newPage = oldPage
	}
	return strings.Repeat(newPage+oldPage+oldPage, scatteredWriteCount+1)
}

// writeScatteredPages updates the file as a database does: many pages, a flush, one page and a flush.
func (r rawFile) writeScatteredPages() {
	for index := range scatteredWriteCount + 1 {
		if r.writeAt(3*pageBytes*index, strings.Repeat("n", pageBytes)); index >= scatteredWriteCount-1 {
			r.requireSuccess(smbtest.NewFlush(r.id))
		}
	}
}

// writePair fills directory with the content of pairDirectory.
func (f *fixture) writePair(directory string) {
	f.requireMemberExit(0, memberB, "pair", "takeover")
	f.waitUntilServing(memberB)
	f.waitUntilProtected()
	alice := f.connect(0, "alice")
	files := []string{"edited", "old", "rooms.db", generatePages(false), "stored-draft", "old", "stored-cut-off", "complete", "cut-off", "complete", "pinned/file", "cached"}
	f.connect(1, "alice").save(files...)
	alice.waitForContent(files...)
	f.cutOffSave("stored-cut-off", 1)
	f.openRawFile("stored-draft", true).writeAt(0, "hidden and stored")
	f.waitUntil("both drafts are stored", func() bool { return f.countDraftVersions() == 2 })
	f.requireExit(0, 0, "pin", "pinned")

	f.Apply(cluster.Partition, "site01")
	alice.save("edited", "on both disks", "large", generateText("pending"))
	f.cutOffSave("cut-off", 2)
	f.requireExit(3, 0, "block", "mallory", "--timeout", "1ms")
	f.openRawFile("rooms.db", false).writeScatteredPages()
	f.openRawFile("draft", true).writeAt(0, "hidden and unstored")
	f.Apply(cluster.Kill, memberA)
	alice.save("alone", "on one disk")
	f.copyDisks(directory)
}

func TestPairOfAReleaseOpensWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, archive fs.FS) {
		skipWithoutDirectory(t, archive, pairDirectory)
		f := newPairFixture(t)
		f.restoreDisks(archive, pairDirectory)
		files := []string{"edited", "on both disks", "large", generateText("pending"), "alone", "on one disk", "rooms.db", generatePages(true),
			"stored-draft", "hidden and stored", "draft", "hidden and unstored", "stored-cut-off", "complete", "cut-off", "complete", "pinned/file", "cached"}

		// With the store stopped, the answers can come only from the members' disks.
		f.overrideCopyMarkers(memberA, memberB)
		f.Apply(cluster.Start, memberA, memberB)
		for _, member := range []string{memberB, memberA} {
			f.waitUntilProtected()
			f.requireMemberExit(0, member, "pair", "takeover")
			f.waitUntilServing(member)
			f.connect(0, "alice").waitForContent(files...)
			require.Contains(t, f.requireExit(0, 0, "pin"), "pinned")
			require.Error(t, f.connect(0, "mallory").client.Connect(t.Context(), timeout))
		}

		f.Apply(cluster.Start, "store1", "sequencer1", "sequencer2", "site02")
		f.requireExit(0, 0, "drain")
		conflicts := query[[]api.Conflict](f, 0, "conflicts")
		for _, name := range []string{"stored-cut-off", "cut-off"} {
			f.requireExit(0, 0, "conflicts", "recover", findConflict(t, conflicts, name).ID)
			files = append(files, name+" (recovered)", "half")
		}
		f.connect(1, "alice").waitForContent(files...)
		f.requireExit(0, 1, "verify", "--read-content")
	})
}
