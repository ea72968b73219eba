package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/testbed/cluster"
)

// saveLikeWord replaces name through two temporary files. afterRenames runs before the original is deleted.
func (w workstation) saveLikeWord(name, content string, afterRenames func()) {
	w.t.Helper()
	w.save("~WRD0000.tmp", content)
	w.rename(name, "~WRL0001.tmp")
	w.rename("~WRD0000.tmp", name)
	afterRenames()
	w.remove("~WRL0001.tmp")
}

// runInOutage runs steps while site01 is cut off, and then stores their changes.
func (f *fixture) runInOutage(steps func()) {
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Partition, "site01")
	steps()
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
}

func TestEverySaveOfAnOutageReachesHistory(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	expected := []string{"0", "1", "2", "3", "4"}
	f.runInOutage(func() {
		alice.save("report.docx", expected[0])
		for _, content := range expected[1:] {
			alice.saveLikeWord("report.docx", content, func() {})
		}
		alice.remove("report.docx")
		time.Sleep(13 * time.Second) // Until then the delete may be a step of a save, and gets a put of its own.
	})
	require.ElementsMatch(t, expected, alice.readVersions(".sitefs-versions/report.docx"))
}

func TestRestoreSeesTheRenamesAndDeletesOfAnOutage(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	var at string
	f.runInOutage(func() {
		mallory.save("p/deck", "own work")
		alice.save("p/offer", "deleted")
		alice.remove("p/offer")
		time.Sleep(3 * time.Second) // A file that is renamed at once is a step of a save.
		at = formatNow()
		mallory.rename("p/deck", "p/x.locked")
		mallory.save("p/x.locked", "encrypted", "p/offer", "ransom note")
	})
	f.requireExit(0, 0, "restore", "/", "--at", at, "--user", "mallory")
	alice.waitForNames("p", "deck")
	alice.waitForContent("p/deck", "own work")
}

func TestRevocationFollowsReusedBackupAndTemporaryNames(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory, raw := f.connect(0, "alice"), f.connect(0, "mallory"), f.connectRaw(0, "alice")
	mallory.save("fees.xlsx", "secret", "report.docx", "secret")
	alice.waitForContent("fees.xlsx", "secret", "report.docx", "secret")
	f.runInOutage(func() {
		alice.save("p/reused", "secret")
		time.Sleep(3 * time.Second) // A file that is renamed at once is a step of a save.
		alice.rename("p/reused", "p/moved")
		alice.save("p/reused", "public")
	})
	alice.rename("fees.xlsx", "fees.bak")
	alice.saveLikeWord("report.docx", "second", func() { f.requireExit(0, 0, "drain") })
	for _, name := range []string{`p\moved`, "fees.bak", "report.docx"} {
		setTrustee(t, raw, name, security.DeriveUserSID("alice"))
	}
	f.requireExit(0, 0, "drain")
	for _, name := range []string{"p/reused", "fees.xlsx", "~WRL0001.tmp"} {
		require.Contains(t, alice.readVersions(".sitefs-versions/"+name), "secret", name)
		assert.Empty(t, mallory.readVersions(".sitefs-versions/"+name), name)
	}
}

func TestRenamedFileKeepsItsHistoryWhenACopyTakesItsOldName(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("plan", "1", "plan", "2")
	f.requireExit(0, 0, "drain")
	alice.rename("plan", "issued")
	f.requireExit(0, 0, "drain")
	alice.save("plan", "2")
	f.requireExit(0, 0, "drain")
	require.ElementsMatch(t, []string{"1", "2"}, alice.readVersions(".sitefs-versions/issued"))
}

func TestCollectionKeepsTheLastACLOfAReplacedFile(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	mallory.save("pay", "secret")
	alice.save("template", "public")
	alice.waitForContent("pay", "secret")
	for _, step := range []func(){
		func() { alice.save("pay", "edited") },
		func() { setTrustee(t, f.connectRaw(0, "alice"), "pay", security.DeriveUserSID("alice")) },
		func() { alice.rename("template", "pay") },
		func() { alice.save("pay", "public 2") },
		func() { alice.save("pay", "public 3") },
	} {
		f.requireExit(0, 0, "drain")
		step()
	}
	f.requireExit(0, 0, "drain")
	for range 3 {
		f.collectAll()
	}
	require.Contains(t, alice.readVersions(".sitefs-versions/pay"), "secret")
	require.NotContains(t, mallory.readVersions(".sitefs-versions/pay"), "secret")
}

func TestMarkedVersionIsKeptWhileItsFileExistsUnderAThirdName(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	for _, content := range []string{"first", "marked"} {
		mallory.save("a", content)
		alice.waitForContent("a", content)
	}
	for _, step := range []func(){
		func() { alice.save("a", "based on either") },
		func() { alice.rename("a", "b") },
		func() { alice.rename("b", "c") },
		func() { alice.save("b", "another file") },
		func() { alice.remove("b") },
	} {
		step()
		f.requireExit(0, 0, "drain")
	}
	for range 2 {
		f.collectAll("--handoff-retention", "1s")
	}
	require.Contains(t, alice.readVersions(".sitefs-versions/c"), "marked")
}

func TestCollectionKeepsAnOpenEarlierVersion(t *testing.T) {
	f := newFixture(t, 2)
	alice, expected := f.connect(0, "alice"), generateContent(2<<20)
	f.Apply(cluster.Stop, "site02") // It must not cache the first version.
	alice.save("model", expected)
	f.requireExit(0, 0, "drain")
	asOf := time.Now()
	alice.save("model", "second")
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Start, "site02")
	f.connect(1, "alice").waitForContent("model", "second")
	reader := f.connectRaw(1, "alice")
	opened := openAt(reader, "model", asOf)
	for range 2 {
		f.collectAll()
	}
	require.Equal(t, expected[:100], readAndClose(reader, opened))
}
