package files

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

func (c *testClient) requireListing(expected ...string) {
	c.t.Helper()
	require.ElementsMatch(c.t, expected, c.listNames(""))
}

func TestSaveSurvivesDeleteOfNextFileAtOldName(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		file := alice.open("plan.dwg", forEditing)
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		bob.save("plan.dwg", "other file")
		bob.deletePath("plan.dwg")
		file.write("v2")
		file.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v2")
	})
}

func TestHandleDoesNotReachFileThatTookItsName(t *testing.T) {
	for name, useHandle := range map[string]func(alice *testClient, reader, editor testFile){
		"rename": func(alice *testClient, _, editor testFile) {
			alice.requireStatus(editor.tryRename("taken.dwg"), wire.StatusObjectNameNotFound)
		},
		"delete": func(_ *testClient, _, editor testFile) { editor.markDeleted() },
		"descriptor": func(alice *testClient, _, editor testFile) {
			descriptor := security.Descriptor{Control: security.ControlDACLPresent, DACL: &security.ACL{}}
			_, status := alice.execute(wire.CommandSetInfo, encodeSetInfo(editor.id, infoSecurity, 0, security.InformationDACL, descriptor.Encode()))
			alice.requireStatus(status, wire.StatusObjectNameNotFound)
		},
		"lock": func(_ *testClient, reader, _ testFile) {
			reader.run(wire.CommandLock, encodeLock(reader.id, lockShared))
			reader.requireRead("v1")
		},
		"unflushed write": func(alice *testClient, _, editor testFile) {
			editor.write("v2")
			alice.requireOpenStatus("plan.dwg", forReading, wire.StatusAccessDenied)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
				reader, editor := alice.open("plan.dwg", forReading), alice.open("plan.dwg", forEditing)
				private := remote.open("private.dwg", forEditing)
				private.write("secret")
				private.restrictTo(remote)
				private.close()
				remote.renamePath("private.dwg", "plan.dwg")
				time.Sleep(2 * time.Minute)
				useHandle(alice, reader, editor)
				alice.session.End(EndConnectionLost)
				waitForSynchronization()
				remote.requireContent("plan.dwg", "secret")
			})
		})
	}
}

func TestPendingDeleteSparesFileThatTookItsName(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		viewer := alice.open("plan.dwg", forReading)
		alice.deletePath("plan.dwg")
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		bob.save("save1.tmp", "new")
		bob.renamePath("save1.tmp", "plan.dwg")
		viewer.close()
		bob.requireContent("plan.dwg", "new")
	})
}

func TestShareModeEndsWithRemoteRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		options := forReading
		options.denied = shareWrite
		viewer := alice.open("plan.dwg", options)
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		bob.save("plan.dwg", "new")
		viewer.requireRead("v1")
	})
}

func TestOldNameIsListedOnlyOnceItOpens(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		file := alice.open("plan.dwg", forEditing)
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		file.write("v2")
		bob.requireListing("tower.dwg")
		bob.requireOpenStatus("plan.dwg", forReading, wire.StatusObjectNameNotFound)
		file.flush()
		bob.requireListing("plan.dwg", "tower.dwg")
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestLeaseKeyOpensRemotelyRenamedFile(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.open("plan.dwg", forReading.withLease(1))
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		alice.open("tower.dwg", forReading.withLease(1)).requireRead("v1")
	})
}

func TestSaveRenamesItsOwnTemporaryFile(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.save("~WRD0000.tmp", "contract")
		time.Sleep(500 * time.Millisecond)
		remote.save("~WRD0000.tmp", "minutes")
		waitForSynchronization()
		alice.renamePath("~WRD0000.tmp", "contract.docx")
		remote.renamePath("~WRD0000.tmp", "minutes.docx")
		waitForSynchronization()
		remote.requireContent("contract.docx", "contract")
		alice.requireContent("minutes.docx", "minutes")
		alice.requireListing("contract.docx", "minutes.docx", "plan.dwg")
	})
}

func TestRemoteTagKeepsOneWorkingCopy(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		first := alice.open("plan.dwg", forEditing)
		remote.save("plan.dwg:tag", "red")
		waitForSynchronization()
		second := bob.open("plan.dwg", forEditing)
		first.write("v2")
		second.requireRead("v2")
		first.close()
		second.close()
		bob.requireContent("plan.dwg:tag", "red")
	})
}

func TestFlushOfOutdatedHandleKeepsNewerData(t *testing.T) {
	for _, name := range []string{"plan.dwg", "plan.dwg:tag"} {
		runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
			alice.requireContent("plan.dwg", "v1")
			file := alice.open(name, forEditing)
			remote.save("plan.dwg", "version 2")
			waitForSynchronization()
			file.write("v1")
			file.flush()
			bob.requireContent("plan.dwg", "version 2")
		})
	}
}

func TestPendingDeleteSurvivesChangeWithoutNewData(t *testing.T) {
	for name, makeChange := range map[string]func(alice, remote *testClient){
		"tag": func(_, remote *testClient) { remote.save("plan.dwg:tag", "red") },
		"directory merge": func(alice, remote *testClient) {
			clients := []*testClient{alice, newTestClient(remote.t, remote.server, "alice")}
			for index := range 32 { // Only the site that loses a race merges, so each goes first in turn.
				clients[(index+1)/2%2].open(fmt.Sprint("new", index/2), forDirectory).close()
				time.Sleep(time.Duration(index%2) * 5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				viewer := bob.open("plan.dwg", forReading)
				alice.deletePath("plan.dwg")
				makeChange(alice, remote)
				waitForSynchronization()
				viewer.close()
				alice.requireOpenStatus("plan.dwg", forReading, wire.StatusObjectNameNotFound)
			})
		})
	}
}

func TestListedSizeIsThatOfReadableVersion(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		requireSize := func(c *testClient, expected int64) {
			t.Helper()
			const classDirectory, sizeOffset = 1, 40
			root := c.open("", forDirectory)
			entry := root.run(wire.CommandQueryDirectory, encodeQueryDirectory(root.id, classDirectory, 4096))[8:]
			for wire.Uint32(entry, 0) != 0 {
				entry = entry[wire.Uint32(entry, 0):]
			}
			require.EqualValues(t, expected, wire.Uint64(entry, sizeOffset))
		}
		file := alice.open("plan.dwg", forOverwriting)
		file.write(strings.Repeat("x", 5))
		requireSize(alice, 5)
		requireSize(bob, 2)
		file.flush()
		file.write(strings.Repeat("x", 9))
		requireSize(bob, 5)
		file.close()
		requireSize(bob, 9)
	})
}

func TestSaveAtOldNameBreaksLeaseOfOtherFile(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		file := alice.open("plan.dwg", forEditing)
		remote.renamePath("plan.dwg", "tower.dwg")
		waitForSynchronization()
		bob.save("plan.dwg", "other file")
		requireCaching(t, bob.open("plan.dwg", forReading.withLease(1)).caching, cachingAll)
		file.write("v2")
		file.close()
		requireCaching(t, bob.receiveBreak(time.Second), cachingNone)
		alice.requireContent("plan.dwg", "v2")
		alice.requireContent("plan (conflict site0).dwg", "other file")
	})
}
