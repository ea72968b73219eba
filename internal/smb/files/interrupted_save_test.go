package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/security"
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
)

func TestTruncationFailsRestOfFlushedSave(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		first, second := bob.open("plan.dwg", forOverwriting), alice.open("plan.dwg", forEditing)
		first.write("BB")
		first.flush()
		second.setSize(0)
		second.write("AA")
		bob.requireStatus(first.tryWriteAtOffset("BB", 2), wire.StatusUnexpectedNetworkError)
		first.requireFailedClose()
		second.close()
		bob.requireContent("plan.dwg", "AA")
	})
}

func TestTruncationSparesFlushedSaveThatStartsAgain(t *testing.T) {
	for _, isUpdate := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			first, second := bob.open("plan.dwg", forOverwriting), alice.open("plan.dwg", forEditing)
			first.write("BB")
			first.flush()
			second.setSize(0)
			second.write("AA")
			if second.close(); isUpdate {
				first.requireRead("AA")
			} else {
				first.setSize(0)
			}
			first.write("CC")
			first.close()
			alice.requireContent("plan.dwg", "CC")
		})
	}
}

func TestOverwriteCutsOffFirstSaveInPlace(t *testing.T) {
	for other, expected := range map[string]string{"AAAA": "AAAA", "": "\x00\x00BB"} {
		runOneSite(t, func(t *testing.T, alice, bob *testClient) {
			first := bob.open("new.dwg", forEditing)
			first.write("BB")
			alice.save("new.dwg", other)
			// An emptied file is a rotated log, to which Linux appends at its former size.
			require.Equal(t, other == "", first.tryWriteAtOffset("BB", 2) == wire.StatusSuccess)
			bob.execute(wire.CommandClose, newBody(wire.CommandClose, first.id))
			alice.requireContent("new.dwg", expected)
			saves, err := alice.server.fileSystem.(*vfs.Volume).ListCutOffSaves()
			require.NoError(t, err)
			require.Len(t, saves, 1)
		})
	}
}

func TestOverlappingOverwritesOfDirectoryStream(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runOneSite(t, func(t *testing.T, alice, bob *testClient) {
			alice.open("item", forDirectory).close()
			alice.save("item:notes", "v1")
			first := bob.open("item:notes", forOverwriting)
			if first.write("BB"); isFlushed {
				first.flush()
			}
			second := alice.open("item:notes", forOverwriting)
			if isFlushed {
				bob.requireStatus(first.tryWriteAtOffset("BB", 2), wire.StatusUnexpectedNetworkError)
			}
			first.requireFailedClose()
			bob.requireContent("item:notes", map[bool]string{false: "v1", true: "BB"}[isFlushed])
			second.write("AAAA")
			second.close()
			bob.requireContent("item:notes", "AAAA")
		})
	}
}

func TestReaderOfNewFileKeepsOneVersion(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		runOneSite(t, func(t *testing.T, alice, bob *testClient) {
			creator := bob.open("new.dwg", forOverwriting)
			creator.write("B")
			reader := bob.open("new.dwg", forReading)
			creator.flush()
			waitForSynchronization()
			bob.requireStatus(creator.tryWriteAtOffset("B", 1), wire.StatusSuccess)
			if reader.requireRead("BB"); isClosed {
				creator.close()
			}
			emptier := alice.open("new.dwg", forEditing)
			emptier.setSize(0)
			emptier.write("AA")
			emptier.close()
			if isClosed {
				reader.requireRead("BB")
			} else {
				_, status := reader.tryRead()
				bob.requireStatus(status, wire.StatusFileInvalid)
			}
		})
	}
}

func TestRecoveryFinishesPendingDeletesOfDirectoriesAndStreams(t *testing.T) {
	for _, path := range []string{"item", "item:notes", "plan.dwg:notes"} {
		for isCancelled, expected := range map[bool]wire.Status{false: wire.StatusObjectNameNotFound, true: wire.StatusSuccess} {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				alice.open("item", forDirectory).close()
				alice.save("item:notes", "text")
				alice.save("plan.dwg:notes", "text")
				other := bob.open(path, createOptions{access: security.Delete, disposition: dispositionOpen})
				if alice.deletePath(path); isCancelled {
					other.run(wire.CommandSetInfo, encodeSetInfo(other.id, infoFile, classDisposition, 0, []byte{0}))
				}
				require.NoError(t, alice.server.fileSystem.(*vfs.Volume).UndoInterruptedDeletes())
				waitForSynchronization()
				remote.requireOpenStatus(path, forReading, expected)
			})
		}
	}
}
