package files

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/record"
)

// From Linux 6.18 on, open(O_TRUNC) sends no FLUSH after its CREATE, and empties the file through an earlier handle first.
func TestFirstFlushOfOverwriteBesideOwnWriterIsSaved(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.connectAsLinux()
		earlier := alice.open("plan.dwg", forEditing.withLease(1))
		earlier.flush()
		earlier.setSize(0)
		file := alice.open("plan.dwg", forOverwriting.withLease(1))
		file.write("v2")
		file.flush()
		applyFault()
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestWithdrawnFlushReturnsUnlessWriteFollows(t *testing.T) {
	for _, isLinux := range []bool{false, true} {
		for _, isWritten := range []bool{false, true} {
			for roundCount := 1; roundCount <= 3; roundCount++ {
				t.Run(fmt.Sprint(isLinux, isWritten, roundCount), func(t *testing.T) {
					runWithReports(t, func(t *testing.T, alice, bob, remote *testClient, listReports func() []record.Report_Kind) {
						expected := ""
						if isLinux {
							alice.connectAsLinux()
						}
						file := alice.open("plan.dwg", forOverwriting.withLease(1))
						for range roundCount {
							file.flush()
							file.setSize(0)
						}
						if isWritten {
							alice.requireStatus(file.tryWrite("half"), wire.StatusSuccess)
						}
						if time.Sleep(3 * time.Second); isLinux || isWritten {
							expected = "v1"
						}
						bob.requireContent("plan.dwg", expected)
						alice.session.End(EndConnectionLost)
						if reports := listReports(); expected == "" {
							require.Equal(t, []record.Report_Kind{record.Report_KIND_POSSIBLY_OVERWRITTEN}, reports)
						}
						remote.requireContent("plan.dwg", expected)
					})
				})
			}
		}
	}
}
