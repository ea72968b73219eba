package files

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/record"
)

// The tests in this file are expected failures. Scripts in test/regression run them; see journal/strict-checks.md.

// selectOpenBugCase skips the test unless its script runs it.
func selectOpenBugCase(t *testing.T) (isControl bool) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	return selected == "control"
}

// The control case loses the handle after 3 s.
func TestFlushedEmptyingOutlastsImmediateDisconnect(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		file.flush()
		file.setSize(0)
		if isControl {
			time.Sleep(3 * time.Second)
		}
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		require.Equal(t, []string{""}, remote.readDirectory(""), "the flushed emptying was undone")
	})
}

// The control case omits the flush.
func TestOverlappingSavesLeaveNoCopyOfAFlushedPart(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		first, second := alice.open("plan.dwg", forOverwriting), bob.open("plan.dwg", forOverwriting)
		if first.write("AA"); !isControl {
			first.flush()
		}
		second.write("BBBB")
		second.close()
		alice.requireStatus(first.tryWriteAtOffset("AA", 2), wire.StatusSuccess)
		first.close()
		waitForSynchronization()
		require.ElementsMatch(t, []string{"AAAA", "BBBB"}, remote.readDirectory(""), "the files are not the two whole saves")
	})
}

// In the control case, each device reads the file before each write.
func TestWritersOfSeparateFlushedRecordsGetNoNotice(t *testing.T) {
	const pageBytes = 4096
	isControl := selectOpenBugCase(t)
	runWithReports(t, func(t *testing.T, alice, bob, _ *testClient, listReports func() []record.Report_Kind) {
		newTestClient(t, alice.server, "carol").save("records.dbf", strings.Repeat("0", 16*pageBytes))
		waitForSynchronization()
		files := []testFile{alice.open("records.dbf", forEditing), bob.open("records.dbf", forEditing)}
		for turn, pageIndex := range []uint64{3, 1, 0, 10} {
			file := files[turn%2]
			if isControl {
				file.readRange(0, 16*pageBytes)
			}
			file.requireStatus(file.tryWriteAtOffset(strings.Repeat(string(rune('A'+turn)), pageBytes), pageIndex*pageBytes), wire.StatusSuccess)
			file.flush()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Second) // The last flush becomes a version.
		for _, file := range files {
			file.close()
		}
		require.NotContains(t, listReports(), record.Report_KIND_POSSIBLY_OVERWRITTEN, "writers of separate records got a notice")
	})
}

// The control case omits the query of the size.
func TestHeaderAfterSizeQueryLeavesBothSavesWhole(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		headerLast := bob.open("plan.dwg", forEditing)
		bob.requireStatus(headerLast.tryWriteAtOffset("BBBB", 1), wire.StatusSuccess)
		headerLast.flush()
		alice.requireContent("plan.dwg", "vBBBB")
		overwriting := alice.open("plan.dwg", forOverwriting)
		if !isControl {
			headerLast.queryAllocationSize()
		}
		bob.requireStatus(headerLast.tryWriteAtOffset("B", 0), wire.StatusSuccess)
		overwriting.write("AAAA")
		overwriting.close()
		headerLast.close()
		waitForSynchronization()
		require.ElementsMatch(t, []string{"AAAA", "BBBBB"}, remote.readDirectory(""), "the files are not the two whole saves")
	})
}
