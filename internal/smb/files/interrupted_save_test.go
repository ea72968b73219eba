package files

import (
	"testing"

	"github.com/stretchr/testify/require"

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
