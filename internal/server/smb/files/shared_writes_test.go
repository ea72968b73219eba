package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

func TestLockConflictSparesWritesOfLockHolder(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		holder, other := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", forEditing)
		holder.run(wire.CommandLock, encodeLock(holder.id, lockExclusive))
		holder.write("w")
		alice.requireStatus(other.tryWriteAtOffset("2", 1), wire.StatusSuccess)
		alice.requireStatus(other.tryWriteAtOffset("x", 0), wire.StatusFileLockConflict)
		other.close()
		holder.close()
		bob.requireContent("plan.dwg", "w2")
	})
}

func TestLockConflictFailsOnlyARewrite(t *testing.T) {
	for expected, options := range map[string]createOptions{"v1": forOverwriting, "v2": forEditing} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			holder, file := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", options)
			holder.run(wire.CommandLock, encodeLock(holder.id, lockExclusive))
			alice.requireStatus(file.tryWriteAtOffset("x", 0), wire.StatusFileLockConflict)
			holder.close()
			alice.requireStatus(file.tryWriteAtOffset("2", 1), wire.StatusSuccess)
			_, status := alice.execute(wire.CommandClose, newBody(wire.CommandClose, file.id))
			require.Equal(t, expected == "v2", status == wire.StatusSuccess)
			bob.requireContent("plan.dwg", expected)
		})
	}
}

func TestDeferredCloseDoesNotPublishNextSave(t *testing.T) {
	for _, isOverwrite := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
			deferred := alice.open("plan.dwg", forEditing.withLease(1))
			if isOverwrite {
				alice.open("plan.dwg", forOverwriting.withLease(1))
				deferred.write("h")
			} else {
				alice.open("plan.dwg", forEditing.withLease(1)).write("h")
			}
			alice.receiveBreak(time.Millisecond)
			deferred.close() // A client closes its cached handles before it acknowledges.
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v1")
		})
	}
}

func TestLostTemporaryNameRedirectsOnlyChanges(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		alice.save("data.tmp", "own")
		time.Sleep(500 * time.Millisecond)
		remote.save("data.tmp", "other")
		waitForSynchronization()
		bob.requireContent("data.tmp", "other")
		file := alice.open("data.tmp", forEditing)
		alice.requireStatus(file.tryWriteAtOffset(" end", 3), wire.StatusSuccess)
		file.close()
		alice.renamePath("data.tmp", "data.txt")
		alice.requireContent("data.txt", "own end")
	})
}

func TestProgramKeepsItsOwnTemporaryFileUntilItRenamesIt(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		alice.save("data.tmp", "own")
		time.Sleep(500 * time.Millisecond)
		remote.save("data.tmp", "other")
		time.Sleep(20 * time.Second)
		bob.requireContent("data.tmp", "other")
		alice.requireContent("data.tmp", "own")
		directory := alice.open("", forDirectory)
		directory.listNext(4096)
		directory.close()
		time.Sleep(time.Minute)
		alice.requireContent("data (conflict site0).tmp", "other")
		alice.requireContent("data.tmp", "own")
		alice.save("data.tmp", "own again")
		alice.renamePath("data.tmp", "contract.doc")
		alice.requireContent("contract.doc", "own again")
		alice.requireContent("data.tmp", "other")
		alice.requireListing("contract.doc", "data.tmp", "plan.dwg")
	})
}

func TestOwnTemporaryFileKeepsItsNameAfterTheOtherIsRenamed(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		alice.save("data.tmp", "own")
		time.Sleep(500 * time.Millisecond)
		remote.save("data.tmp", "other")
		waitForSynchronization()
		remote.renamePath("data.tmp", "minutes.doc")
		waitForSynchronization()
		alice.requireListing("data.tmp", "minutes.doc", "plan.dwg")
		alice.requireContent("data.tmp", "own")
		bob.requireListing("data (conflict site0).tmp", "minutes.doc", "plan.dwg")
		time.Sleep(savestep.AbandonTimeout)
		alice.requireListing("data (conflict site0).tmp", "minutes.doc", "plan.dwg")
	})
}

func TestRenameBetweenExchangedNamesFails(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		names := []string{"data.tmp", "data (conflict site0).tmp"}
		alice.save(names[0], "own")
		time.Sleep(500 * time.Millisecond)
		remote.save(names[0], "other")
		waitForSynchronization()
		for index, source := range names {
			file := alice.open(source, createOptions{access: security.Delete, disposition: dispositionOpen})
			alice.requireStatus(file.tryRename(names[1-index]), wire.StatusObjectNameCollision)
			file.close()
		}
		alice.requireContent(names[0], "own")
		alice.requireContent(names[1], "other")
	})
}

func TestReadUnderAnExchangedNameIsNoLoad(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.save("data.tmp", "own")
		time.Sleep(500 * time.Millisecond)
		remote.save("data.tmp", "other")
		waitForSynchronization()
		alice.requireContent("data (conflict site0).tmp", "other")
		time.Sleep(savestep.AbandonTimeout)
		alice.save("data.tmp", "edited")
		waitForSynchronization()
		alice.requireContent("data (conflict site1).tmp", "other")
	})
}

func TestNewDocumentWithTemporaryNameShowsTheLaterSave(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.save("E2024001", "own")
		time.Sleep(500 * time.Millisecond)
		remote.save("E2024001", "other")
		time.Sleep(time.Minute)
		alice.requireContent("E2024001", "other")
		alice.requireContent("E2024001 (conflict site0)", "own")
	})
}

func TestDocumentWithTemporaryNameIsNotRedirected(t *testing.T) {
	for _, isExisting := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
			if isExisting {
				alice.save("E2024001", "original")
				waitForSynchronization()
				remote.requireContent("E2024001", "original")
			}
			alice.save("E2024001", "own")
			time.Sleep(500 * time.Millisecond)
			remote.save("E2024001", "other")
			if waitForSynchronization(); !isExisting {
				alice.requireContent("E2024001 (conflict site0)", "own")
				alice.requireContent("E2024001", "other")
			}
			alice.deletePath("E2024001")
			alice.requireOpenStatus("E2024001", forReading, wire.StatusObjectNameNotFound)
			alice.requireContent("E2024001 (conflict site0)", "own")
		})
	}
}

func TestLinuxRecreateAndResizeSaveNothing(t *testing.T) {
	for _, isRecreate := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
			if alice.requireContent("plan.dwg", "v1"); isRecreate {
				alice.deletePath("plan.dwg")
			}
			file := alice.open("plan.dwg", forOverwriting)
			for _, size := range []uint64{0, 100} {
				file.flush()
				file.setSize(size)
			}
			waitForSynchronization()
			alice.session.End(EndConnectionLost)
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v1")
		})
	}
}

func TestLatestFlushHasName(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		outdated := alice.open("plan.dwg", forEditing)
		remote.deletePath("plan.dwg")
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		current := bob.open("plan.dwg", forEditing)
		outdated.write("v3")
		outdated.flush()
		alice.requireContent("plan.dwg", "v3")
		current.write("v4")
		current.flush()
		bob.requireContent("plan.dwg", "v4")
	})
}

func TestOpenForWritingBreaksCachedReadHandle(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forReading.withLease(1))
		bob.open("plan.dwg", forEditing)
		requireCaching(t, alice.receiveBreak(time.Second), cachingRead)
	})
}

func TestContinuousWritesEndHandleCaching(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1))
		for range 1010 {
			file.write("v2")
			time.Sleep(10 * time.Millisecond)
		}
		require.Len(t, alice.breaks, 1)
	})
}

func TestRenameOfFileWithLostWritesFailsOnce(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.save("plan.new", "")
		alice.open("plan.new", forEditing).write("v2")
		alice.session.End(EndConnectionLost)
		alice.connect(defaultShare)
		file := alice.open("plan.new", createOptions{access: security.Delete, disposition: dispositionOpen})
		alice.requireStatus(file.tryRename("plan.dwg"), wire.StatusUnexpectedNetworkError)
		alice.requireStatus(file.tryRename("other.dwg"), wire.StatusSuccess)
	})
}

func TestIdleWriteHandleDoesNotHideRemoteSave(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		idle := alice.open("plan.dwg", forEditing.withLease(1))
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("v2")
		idle.requireRead("v1")
	})
}

func TestBreakIsRepeatedAfterEarlierSessionEnds(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		reconnected := *alice
		reconnected.breaks = make(chan []byte, 8)
		reconnected.connect(defaultShare)
		reconnected.open("plan.dwg", forReading.withLease(1))
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		alice.session.End(EndConnectionLost)
		requireCaching(t, reconnected.receiveBreak(time.Second), cachingNone)
	})
}

func TestRemovedDirectoryDoesNotWatchItsSuccessor(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		directory := alice.open("tenders", forDirectory)
		waitForSynchronization()
		remote.deletePath("tenders")
		remote.open("tenders", forDirectory).close()
		waitForSynchronization()
		changes := directory.watch()
		remote.save(`tenders\offer.pdf`, "text")
		require.Empty(t, <-changes)
	})
}

func TestEmptiedFileIsNotifiedAtClose(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		changes := bob.open("", forDirectory).watch()
		synctest.Wait()
		file.close()
		time.Sleep(time.Second)
		require.Len(t, changes, 1)
	})
}

func TestLockingReaderKeepsVersionAcrossOverwrite(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		reader := bob.open("plan.dwg", forReading)
		lock := encodeLock(reader.id, lockShared)
		wire.PutUint64(lock, 24, 1<<30)
		reader.run(wire.CommandLock, lock)
		reader.requireRead("v1")
		alice.save("plan.dwg", "v2")
		reader.requireRead("v1")
		reader.run(wire.CommandLock, lock)
		reader.requireRead("v1")
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestOverwriteKeepsStreamBeingWritten(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		stream := bob.open("plan.dwg:comment", forEditing)
		stream.write("new")
		alice.open("plan.dwg", forOverwriting).write("partial")
		stream.close()
		alice.session.End(EndConnectionLost)
		bob.requireContent("plan.dwg", "v1")
		bob.requireContent("plan.dwg:comment", "new")
	})
}

func TestGrantDuringOverwriteWaitsForItsData(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forEditing).restrictTo(alice)
		file := alice.open("plan.dwg", createOptions{access: security.FileAllAccess, disposition: dispositionOverwriteIf})
		file.write("redacted")
		file.restrictTo(bob)
		bob.requireOpenStatus("plan.dwg", forReading, wire.StatusAccessDenied)
		file.close()
		bob.requireContent("plan.dwg", "redacted")
	})
}

func TestExtendedAttributesGoWithOverwrittenData(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			tagged := bob.open("plan.dwg", forEditing)
			tagged.run(wire.CommandSetInfo, encodeSetInfo(tagged.id, infoFile, classFullEA, 0, []byte("\x00\x00\x00\x00\x00\x01\x01\x00A\x00b")))
			file := alice.open("plan.dwg", forOverwriting)
			if file.write("v2"); isAborted {
				alice.session.End(EndConnectionLost)
			} else {
				file.close()
			}
			info, err := bob.server.fileSystem.Stat(bob.client, "plan.dwg")
			require.NoError(t, err)
			require.Equal(t, isAborted, len(info.ExtendedAttributes) > 0)
		})
	}
}

func TestClosedFileWithJournalSuffixIsPublished(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		bob.open("plan.dwg", forEditing)
		alice.save("plan.dwg-journal", "Monday")
		waitForSynchronization()
		remote.requireContent("plan.dwg-journal", "Monday")
	})
}

func TestRecoveryFinishesPendingDelete(t *testing.T) {
	for isCancelled, expected := range map[bool][]string{false: nil, true: {"plan.dwg"}} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			other := bob.open("plan.dwg", forEditing)
			if alice.deletePath("plan.dwg"); isCancelled {
				other.run(wire.CommandSetInfo, encodeSetInfo(other.id, infoFile, classDisposition, 0, []byte{0}))
			}
			waitForSynchronization()
			require.NoError(t, alice.server.fileSystem.(*vfs.Volume).UndoInterruptedDeletes())
			alice.requireListing(expected...)
		})
	}
}

func TestTruncatedJournalIsEmptyForOtherClients(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("rooms.db", forEditing)
		journal := alice.open("rooms.db-journal", forEditing)
		journal.write("old pages")
		journal.flush()
		journal.setSize(0)
		bob.requireContent("rooms.db-journal", "")
	})
}

func TestFlushWithoutWritesIgnoresOtherClientsRefusal(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		holder, other := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", forEditing)
		holder.run(wire.CommandLock, encodeLock(holder.id, lockExclusive))
		alice.requireStatus(other.tryWriteAtOffset("2", 1), wire.StatusSuccess)
		alice.requireStatus(other.tryWriteAtOffset("x", 0), wire.StatusFileLockConflict)
		holder.flush()
		holder.close()
		bob.requireContent("plan.dwg", "v1")
	})
}

func TestSupersedeNeedsDeleteRight(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		entry := security.ACE{Flags: security.ACEObjectInherit, Mask: security.FileGenericRead | security.FileGenericWrite, SID: bob.token.User}
		descriptor := security.Descriptor{Control: security.ControlDACLPresent, DACL: &security.ACL{Entries: []security.ACE{entry}}}
		directory := alice.open("inbox", forDirectory)
		directory.run(wire.CommandSetInfo, encodeSetInfo(directory.id, infoSecurity, 0, security.InformationDACL, descriptor.Encode()))
		options := createOptions{access: security.FileGenericWrite, disposition: dispositionSupersede}
		bob.requireOpenStatus(`inbox\a`, options, wire.StatusSuccess)
		bob.requireOpenStatus(`inbox\a`, options, wire.StatusAccessDenied)
	})
}

func TestAbortUndoesUpdateBesideSecondWriter(t *testing.T) {
	type write struct {
		data   string
		offset uint64
	}
	for name, testCase := range map[string]struct {
		aborted, other       write
		isRead, isOtherFirst bool
		expected             string
	}{
		"disjoint":      {aborted: write{"xx", 0}, other: write{"y", 3}, expected: "abcy"},
		"extension":     {aborted: write{"xxx", 2}, other: write{"y", 0}, expected: "ybcd"},
		"other appends": {aborted: write{"x", 0}, other: write{"y", 4}, expected: "abcdy"},
		"overlap":       {aborted: write{"xx", 0}, other: write{"y", 0}, expected: "ybcd"},
		"overwritten":   {aborted: write{"xx", 3}, other: write{"y", 3}, isOtherFirst: true, expected: "abcy"},
		"database":      {aborted: write{"xx", 0}, other: write{"y", 3}, isRead: true, expected: "xxcy"},
		"log":           {aborted: write{"x", 4}, other: write{"y", 5}, expected: "abcdxy"},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				bob.save("data.bin", "abcd")
				aborted, other := alice.open("data.bin", forEditing), bob.open("data.bin", forEditing)
				if testCase.isOtherFirst {
					bob.requireStatus(other.tryWriteAtOffset(testCase.other.data, testCase.other.offset), wire.StatusSuccess)
				}
				alice.requireStatus(aborted.tryWriteAtOffset(testCase.aborted.data, testCase.aborted.offset), wire.StatusSuccess)
				if testCase.isRead {
					other.requireRead("xxcd")
				}
				if !testCase.isOtherFirst {
					bob.requireStatus(other.tryWriteAtOffset(testCase.other.data, testCase.other.offset), wire.StatusSuccess)
				}
				alice.session.End(EndConnectionLost)
				other.close()
				waitForSynchronization()
				remote.requireContent("data.bin", testCase.expected)
			})
		})
	}
}

func TestTwoAbortsLeaveWritesOfThirdWriter(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		carol := newTestClient(t, alice.server, "carol")
		remaining := carol.open("plan.dwg", forEditing)
		remaining.write("c")
		bob.open("plan.dwg", forEditing).write("bb")
		alice.open("plan.dwg", forEditing).write("aaa")
		bob.session.End(EndConnectionLost)
		alice.session.End(EndConnectionLost)
		remaining.close()
		carol.requireContent("plan.dwg", "c1")
	})
}

func TestAbortLeavesSecondWritersSave(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		aborted, other := alice.open("plan.dwg", forEditing), bob.open("plan.dwg", forEditing)
		for range 2000 {
			other.write("y")
			aborted.write("xx")
		}
		alice.session.End(EndConnectionLost)
		other.close()
		bob.requireFiles("plan.dwg", "y1")
	})
}

func TestLockingReaderSeesOnlyUpdatesOfLockingWriter(t *testing.T) {
	for writerLocks, expected := range map[bool]string{false: "v1", true: "v2"} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			reader, writer := bob.open("plan.dwg", forReading), alice.open("plan.dwg", forEditing)
			lock := encodeLock(reader.id, lockShared)
			wire.PutUint64(lock, 24, 1<<30)
			reader.run(wire.CommandLock, lock)
			reader.requireRead("v1")
			if writerLocks {
				writer.run(wire.CommandLock, encodeLock(writer.id, lockExclusive))
			}
			writer.write("v2")
			writer.close()
			reader.requireRead(expected)
			reader.run(wire.CommandLock, lock)
			reader.requireRead(expected)
		})
	}
}

func TestOnlyRealJournalIsSavedByItsTruncation(t *testing.T) {
	for content, expected := range map[string]string{"notes": "notes", "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7": ""} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			alice.save("site-journal", content)
			alice.open("site", forEditing)
			journal := alice.open("site-journal", forEditing)
			journal.requireRead(content)
			journal.setSize(0)
			alice.session.End(EndConnectionLost)
			bob.requireContent("site-journal", expected)
		})
	}
}

func TestOverwriteNeedsRightsForWhatItReplaces(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		entry := security.ACE{Mask: security.FileGenericRead | security.FileWriteData, SID: bob.token.User}
		descriptor := security.Descriptor{Control: security.ControlDACLPresent, DACL: &security.ACL{Entries: []security.ACE{entry}}}
		file := alice.open("a", forEditing)
		file.flush()
		file.run(wire.CommandSetInfo, encodeSetInfo(file.id, infoSecurity, 0, security.InformationDACL, descriptor.Encode()))
		options := createOptions{access: security.FileWriteData, disposition: dispositionOverwriteIf}
		bob.requireOpenStatus("a", options, wire.StatusSuccess)
		file.run(wire.CommandSetInfo, encodeSetInfo(file.id, infoFile, classFullEA, 0, []byte("\x00\x00\x00\x00\x00\x01\x01\x00A\x00b")))
		bob.requireOpenStatus("a", options, wire.StatusAccessDenied)
	})
}

func TestOverlappingOverwritesKeepBoth(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		first := bob.open("plan.dwg", forOverwriting)
		first.write("bob")
		second := alice.open("plan.dwg", forOverwriting)
		bob.requireStatus(first.tryWriteAtOffset("'s", 3), wire.StatusSuccess)
		first.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "bob's")
		second.write("alice")
		second.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "alice")
		remote.requireContent("plan (conflict site0).dwg", "bob's")
	})
}

func TestTruncationLeavesAnotherClientsSaveWhole(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		first, second := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", forEditing)
		first.write("bob")
		second.setSize(0)
		bob.requireStatus(first.tryWriteAtOffset("'s", 3), wire.StatusSuccess)
		first.close()
		bob.requireContent("plan.dwg", "bob's")
		second.write("alice")
		second.close()
		bob.requireFiles("plan.dwg", "alice", "bob's")
	})
}

func TestTruncationOfLogSparesItsWriter(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		logger := bob.open("plan.dwg", forEditing)
		bob.requireStatus(logger.tryWriteAtOffset("row", 2), wire.StatusSuccess)
		alice.open("plan.dwg", forOverwriting).close()
		logger.write("next")
		logger.close()
		alice.requireFiles("plan.dwg", "next")
	})
}

func TestDirectoryStreamChangesOnlyAtFlushOrClose(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.open("item", forDirectory).close()
		alice.save("item:notes", "v1")
		reader, writer := bob.open("item:notes", forReading), alice.open("item:notes", forOverwriting)
		writer.write("v2")
		writer.requireRead("v2")
		bob.requireContent("item:notes", "v1")
		writer.flush()
		writer.write("v3")
		alice.session.End(EndConnectionLost)
		reader.requireRead("v1")
		bob.requireContent("item:notes", "v2")
	})
}

func TestEmptiedLogContinuesAtEitherEnd(t *testing.T) {
	for offset, expected := range map[uint64]string{0: "two", 3: "\x00netwo"} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			bob.save("render.log", "o")
			alice.requireContent("render.log", "o")
			logger, rotator := bob.open("render.log", forEditing), alice.open("render.log", forEditing)
			bob.requireStatus(logger.tryWriteAtOffset("ne", 1), wire.StatusSuccess)
			rotator.setSize(0)
			rotator.close()
			bob.requireStatus(logger.tryWriteAtOffset("two", offset), wire.StatusSuccess)
			logger.close()
			alice.requireFiles("render.log", expected, "v1")
		})
	}
}

func TestOpenAfterOverlappingSaveGetsThatSave(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forEditing).write("A")
		bob.save("plan.dwg", "bob")
		bob.open("plan.dwg", forEditing).requireRead("bob")
		alice.open("plan.dwg", forEditing).requireRead("A1")
	})
}

func TestLockInMidSaveKeepsOwnCopy(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := bob.open("plan.dwg", forOverwriting)
		file.write("BB")
		file.flush()
		alice.save("plan.dwg", "AAAA")
		file.run(wire.CommandLock, encodeLock(file.id, lockExclusive))
		bob.requireStatus(file.tryWriteAtOffset("BB", 2), wire.StatusSuccess)
		file.requireRead("BBBB")
	})
}

func TestFlushWithoutWritesLeavesOtherDevicesSaveUnflushed(t *testing.T) {
	for _, options := range []createOptions{forEditing, forOverwriting} {
		runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
			idle := bob.open("plan.dwg", forEditing)
			alice.open("plan.dwg", options).write("h")
			idle.flush()
			alice.session.End(EndConnectionLost)
			idle.close()
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v1")
		})
	}
}

func TestNewOpenLeavesOutdatedWorkingCopyOfItsCache(t *testing.T) {
	for _, keepsViewer := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
			viewer, writer := alice.open("plan.dwg", forReading.withLease(1)), alice.open("plan.dwg", forEditing.withLease(1))
			writer.write("v2")
			if writer.flush(); keepsViewer {
				writer.close()
			} else {
				viewer.close()
			}
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v2")
			remote.save("plan.dwg", "v3")
			waitForSynchronization()
			alice.open("plan.dwg", forReading.withLease(1)).requireRead("v3")
			alice.open("plan.dwg", forEditing.withLease(1)).requireRead("v3")
		})
	}
}

func TestSecondHandleFollowsStreamRename(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("plan.dwg", "data")
		alice.save("plan.dwg:first", "old")
		renamer, writer := alice.open("plan.dwg:first", forEditing), bob.open("plan.dwg:first", forEditing)
		alice.requireStatus(renamer.tryRename(":second"), wire.StatusSuccess)
		alice.save("plan.dwg:first", "new")
		writer.write("O")
		writer.close()
		alice.requireContent("plan.dwg:first", "new")
		alice.requireContent("plan.dwg:second", "Old")
	})
}

func TestSaveToFileThatColleagueMovedAsideGetsCopy(t *testing.T) {
	for _, isWritten := range []bool{false, true} {
		runOneSite(t, func(t *testing.T, alice, bob *testClient) {
			bob.save("plan.dwg", "v1")
			alice.requireContent("plan.dwg", "v1")
			holder := bob.open("plan.dwg", forEditing)
			alice.save("new.tmp", "alice")
			alice.renamePath("plan.dwg", "old.tmp")
			alice.renamePath("new.tmp", "plan.dwg")
			if alice.deletePath("old.tmp"); isWritten {
				holder.write("bob")
			}
			holder.close()
			waitForSynchronization()
			alice.requireContent("plan.dwg", "alice")
			if !isWritten {
				alice.requireListing("plan.dwg")
				return
			}
			alice.requireListing("plan (conflict site0).dwg", "plan.dwg")
			alice.requireContent("plan (conflict site0).dwg", "bob")
		})
	}
}

func TestStaleSaveCopiesEditThatWasFlushedUnderLock(t *testing.T) {
	for _, variant := range []string{"in place", "holder goes on", "renames"} {
		t.Run(variant, func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				bob.save("plan.dwg", "original")
				alice.requireContent("plan.dwg", "original")
				holder := bob.open("plan.dwg", forEditing)
				lock := encodeLock(holder.id, lockExclusive)
				wire.PutUint64(lock, 24, 1<<30)
				holder.run(wire.CommandLock, lock)
				holder.write("BB")
				if holder.flush(); variant == "renames" {
					alice.save("new.tmp", "AAAAAAAA")
					alice.renamePath("plan.dwg", "old.tmp")
					alice.renamePath("new.tmp", "plan.dwg")
					alice.deletePath("old.tmp")
				} else {
					stale := alice.open("plan.dwg", forEditing)
					stale.write("AAAAAAAA")
					stale.close()
				}
				if variant == "holder goes on" {
					holder.write("C")
					holder.flush()
				}
				holder.close()
				waitForSynchronization()
				alice.requireContent("plan (conflict site0).dwg", "BBiginal")
			})
		})
	}
}
