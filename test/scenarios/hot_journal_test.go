package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// hotJournal is a rollback journal that begins with SQLite's magic number.
const hotJournal = "hex:d9d505f920a163d7ffff"

// transactionSteps is a transaction of A on db. Any step after the journal's flush can be the first after a fork.
var transactionSteps = []string{
	"share db 0123456789; A open db db write; A open journal db-journal create; A write-at journal 0 " + hotJournal + "; A flush journal",
	"A write-at db 0 ab; A flush db",
	"A close journal",
	"A delete db-journal; A close db",
}

// forEachFork runs check after a transaction, during which A has run forkScript.
func forEachFork(t *testing.T, forkScript string, check func(c *cluster)) {
	for forkIndex := 1; forkIndex < len(transactionSteps); forkIndex++ {
		t.Run(fmt.Sprint("fork before step ", forkIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				for index, step := range transactionSteps {
					if index == forkIndex {
						c.runScript(forkScript)
					}
					c.runScript(step)
				}
				check(c)
			})
		})
	}
}

func TestOldDiskDoesNotPublishTheJournalOfACommittedTransaction(t *testing.T) {
	for _, restore := range []string{"restore", "restore-without-index"} {
		for _, sequel := range []struct{ script, tree string }{{"sync", "db=ab23456789"}, {"sync; B read db; wait 1m; B write db later", "db=later"}} {
			t.Run(restore+", "+sequel.script, func(t *testing.T) {
				forEachFork(t, "A back-up; wait 1s", func(c *cluster) {
					c.runScript(sequel.script + "; sync; A " + restore + "; A wait-ready; A tree => " + sequel.tree)
					for range 200 {
						c.runScript("wait 20ms; B tree => " + sequel.tree)
					}
					c.runScript("tree => " + sequel.tree)
				})
			})
		}
	}
}

// The backup stands for the standby of a split pair, and the original disk for its isolated primary. The standby returns last.
func TestPublishedJournalIsDeletedOnceItsTransactionHasCommitted(t *testing.T) {
	forEachFork(t, "A back-up; A partition; wait 1s", func(c *cluster) {
		runOnBothDisks(c)
		c.runScript("tree => db=ab23456789")
	})
}

func TestCommitConflictsWithAnEditOfItsInterruptedState(t *testing.T) {
	forEachFork(t, "A back-up; A partition; wait 1s", func(c *cluster) {
		runOnBackup(c, "A restore; A heal; sync; B read db; wait 1m; B delete db-journal; B write db later")
		c.runScript("tree => db=later, db (conflict A)=ab23456789")
	})
}

func TestHotJournalOutlastsChangesThatKeepItsDatabase(t *testing.T) {
	sequels := []string{"A kill", "A write db:tag tagged; sync; B write db:other tagged"}
	for _, sequel := range []string{
		"X write db:tag tagged", "X rename db moved; sync; X rename moved db", "X rename db moved; X rename moved db; X write db:tag tagged",
		"X read db; X write db ab23456789", "X read db; X delete db; sync; X write db ab23456789", "X read db; X write db.tmp ab23456789; X rename db.tmp db",
		"X read db; X open h db write; X write-at h 0 01; X close h; sync; X open h db write; X write-at h 0 ab; X close h",
	} {
		sequels = append(sequels, strings.ReplaceAll(sequel, "X", "A"), strings.ReplaceAll(sequel, "X", "B"))
	}
	for _, sequel := range sequels {
		t.Run(sequel, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript(transactionSteps[0] + "; " + transactionSteps[1])
				c.runScript("A kill; sync; " + sequel + "; sync; wait 1m; sync; B read db => ab23456789; B exists db-journal => true")
			})
		})
	}
}

func TestDocumentWithTheNameOfAJournalOutlastsAnEditOfItsDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share db 0123456789; A partition; A open db db write; A write db-journal my-own-notes; A kill")
		c.runScript("B read db; wait 1m; B write db later; A heal; sync; wait 1m; tree => db=later, db-journal=my-own-notes")
	})
}

// Only the isolated primary has pages of the transaction in the database, so the standby's record of the journal lacks them.
func TestHotJournalOutlastsItsTransactionAtTheOtherMember(t *testing.T) {
	for _, ending := range []string{"A flush db", "A flush db; A abort db", "A close db; A close journal"} {
		t.Run(ending, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript(transactionSteps[0] + "; A back-up; A partition; wait 1s; A write-at db 0 ab; " + ending)
				runOnBothDisks(c)
				c.runScript("sync; wait 1m; sync; B read db => ab23456789; B exists db-journal => true")
			})
		})
	}
}

// runOnBothDisks starts A from its backup, from its present disk, and again from the disk that the backup has become.
func runOnBothDisks(c *cluster) {
	g := c.gateways[0]
	standby := g.backup
	c.runScript("A back-up")
	primary := g.backup
	g.backup = standby
	c.runScript("A restore; A heal; sync; B exists db-journal => true; A back-up")
	standby, g.backup = g.backup, primary
	c.runScript("A restore; A wait-ready; sync")
	g.backup = standby
	c.runScript("A restore; A wait-ready")
}

func TestUnstoredHotJournalGivesWayToAnotherSitesCommit(t *testing.T) {
	for _, ending := range []string{"A close journal; A close db", "A close db; A close journal", "A close db; wait 1m; A close journal"} {
		t.Run(ending, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript(transactionSteps[0] + "; B read db; A partition; A write-at db 0 ab; A write-at journal 10 more; " + ending)
				c.runScript("wait 1m; B write db later; A heal; tree => db=later, db (conflict A)=ab23456789")
			})
		})
	}
}

func TestStoredHotJournalGivesWayToACommitThatLackedIt(t *testing.T) {
	for _, test := range []struct{ sequel, tree string }{
		{"A kill", "db=later"},
		{transactionSteps[1] + "; A kill", "db=later, db (conflict A)=ab23456789"},
	} {
		t.Run(test.sequel, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript(transactionSteps[0] + "; B read db; B partition; " + test.sequel + "; wait 1m; C exists db-journal => true")
				c.runScript("B write db later; B heal; wait 1m; tree => " + test.tree)
			})
		})
	}
}

// With synchronous=OFF, SQLite flushes nothing, and a killed process closes its database before the journal.
// It is an expected failure, as in open_bugs_test.go. The control case flushes the journal.
func TestUnflushedHotJournalGivesWayToAnotherSitesCommit(t *testing.T) {
	start := strings.TrimSuffix(transactionSteps[0], "; A flush journal")
	if selectOpenBugCase(t) {
		start = transactionSteps[0]
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript(start + "; B read db; A partition; A write-at db 0 ab; A close db; A close journal")
		c.runScript("wait 1m; B write db later; A heal; tree => db=later, db (conflict A)=ab23456789")
	})
}

func TestUnflushedHotJournalStaysWithItsDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript(strings.TrimSuffix(transactionSteps[0], "; A flush journal") + "; A write-at db 0 ab; A close db; A close journal")
		c.runScript("wait 1m; sync; B read db => ab23456789; B exists db-journal => true")
	})
}
