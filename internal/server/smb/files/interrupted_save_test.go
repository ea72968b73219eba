package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// requireFiles checks the content of path, and those of the other files in the root.
func (c *testClient) requireFiles(path, expected string, expectedOthers ...string) {
	c.t.Helper()
	waitForSynchronization()
	c.requireContent(path, expected)
	require.ElementsMatch(c.t, append(expectedOthers, expected), c.readDirectory(""))
}

func TestTruncationLeavesFlushedSaveWhole(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		first, second := bob.open("plan.dwg", forOverwriting), alice.open("plan.dwg", forEditing)
		first.write("BB")
		first.flush()
		second.setSize(0)
		second.write("AA")
		bob.requireStatus(first.tryWriteAtOffset("BB", 2), wire.StatusSuccess)
		first.close()
		second.close()
		bob.requireFiles("plan.dwg", "AA", "BBBB")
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
			expectedCopies := []string{"BB"}
			if second.close(); isUpdate {
				first.requireRead("AA")
			} else {
				first.setSize(0)
				expectedCopies = append(expectedCopies, "AA")
			}
			first.write("CC")
			first.close()
			alice.requireFiles("plan.dwg", "CC", expectedCopies...)
		})
	}
}

func TestOverwriteLeavesFirstSaveInPlaceWhole(t *testing.T) {
	for other, expectedOthers := range map[string][]string{"AAAA": {"AAAA"}, "": nil} {
		runOneSite(t, func(t *testing.T, alice, bob *testClient) {
			first := bob.open("new.dwg", forEditing)
			first.write("BB")
			alice.save("new.dwg", other)
			bob.requireStatus(first.tryWriteAtOffset("BB", 2), wire.StatusSuccess)
			first.close()
			alice.requireFiles("new.dwg", "BBBB", expectedOthers...)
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
			reader.requireRead("BB")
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

func TestRewriteBesideStartedOverwriteOfNewFileIsKept(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		first := bob.open("new.dwg", forEditing)
		first.write("1111")
		first.flush()
		second := alice.open("new.dwg", forOverwriting)
		first.write("BBBB")
		second.write("AA")
		second.close()
		first.close()
		bob.requireFiles("new.dwg", "BBBB", "AA", "1111")
	})
}

func TestWriteBesideTruncationKeepsBothSaves(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		for offset, truncated := range map[uint64]string{0: "AA", 4: "\x00\x00\x00\x00AA"} {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				first, second := bob.open("new.dwg", forEditing), alice.open("new.dwg", forEditing)
				first.write("111")
				first.flush()
				second.requireRead("111")
				if second.setSize(0); isFlushed {
					second.flush()
				}
				first.write("BBBB")
				alice.requireStatus(second.tryWriteAtOffset("AA", offset), wire.StatusSuccess)
				second.close()
				first.close()
				alice.requireFiles("new.dwg", "BBBB", truncated)
			})
		}
	}
}

func TestReaderOfNewFileFollowsOnlyAppends(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(writer testFile)
		expected string
	}{
		"longer save":            {func(writer testFile) { writer.write("2222") }, "11"},
		"append with last page":  {func(writer testFile) { writer.write("1122") }, "1122"},
		"append and then header": {func(writer testFile) { writer.write("1122"); writer.write("2") }, "11"},
		"append and then resize": {func(writer testFile) { writer.write("1122"); writer.setSize(1) }, "11"},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				writer := bob.open("new.dwg", forEditing)
				writer.write("11")
				reader := alice.open("new.dwg", forReading)
				writer.flush()
				waitForSynchronization()
				testCase.change(writer)
				writer.close()
				reader.requireRead(testCase.expected)
			})
		})
	}
}

func TestReaderOfFlushedNewLogFollowsOnlyAppends(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		writer := bob.open("new.log", forEditing)
		writer.write("11")
		writer.flush()
		reader := alice.open("new.log", forReading)
		reader.requireRead("11")
		bob.requireStatus(writer.tryWriteAtOffset("22", 2), wire.StatusSuccess)
		writer.flush()
		reader.requireRead("1122")
		writer.write("3333")
		reader.requireRead("1122")
	})
}

func TestRecoveryFinishesPendingStreamDeleteAfterRemoteRename(t *testing.T) {
	for _, variant := range []string{"delete first", "rename first", "name reused"} {
		t.Run(variant, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				alice.save("plan.dwg:notes", "text")
				waitForSynchronization()
				bob.open("plan.dwg:notes", forReading)
				stream := alice.open("plan.dwg:notes", createOptions{access: security.Delete, disposition: dispositionOpen})
				if stream.markDeleted(); variant != "rename first" {
					stream.close()
				}
				remote.renamePath("plan.dwg", "draft.dwg")
				remote.renamePath("draft.dwg", "Final.dwg")
				if waitForSynchronization(); variant == "rename first" {
					stream.close()
				} else if variant == "name reused" {
					remote.save("plan.dwg", "other")
					waitForSynchronization()
				}
				require.NoError(t, alice.server.fileSystem.(*vfs.Volume).UndoInterruptedDeletes())
				waitForSynchronization()
				remote.requireOpenStatus("Final.dwg:notes", forReading, wire.StatusObjectNameNotFound)
				remote.requireContent("Final.dwg", "v1")
			})
		})
	}
}

func TestFlushedWriterReadsColleaguesClosedSave(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		flushed, replacing := bob.open("plan.dwg", forOverwriting), alice.open("plan.dwg", forEditing)
		flushed.write("BB")
		flushed.flush()
		replacing.setSize(0)
		replacing.write("AA")
		replacing.close()
		flushed.requireRead("AA")
	})
}
