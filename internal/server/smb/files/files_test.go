package files

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// runOneSite runs test on a simulated clock, with two users of one server.
func runOneSite(t *testing.T, test func(t *testing.T, alice, bob *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		server := startServers(t, 1)[0]
		test(t, newTestClient(t, server, "alice"), newTestClient(t, server, "bob"))
	})
}

func TestCreateDispositions(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		for disposition, expected := range []struct {
			absent, present wire.Status
			content         string
		}{
			dispositionSupersede:   {},
			dispositionOpen:        {absent: wire.StatusObjectNameNotFound, content: "old"},
			dispositionCreate:      {present: wire.StatusObjectNameCollision, content: "old"},
			dispositionOpenIf:      {content: "old"},
			dispositionOverwrite:   {absent: wire.StatusObjectNameNotFound},
			dispositionOverwriteIf: {},
		} {
			name, options := fmt.Sprint(disposition), createOptions{access: security.FileModify, disposition: uint32(disposition)}
			alice.requireOpenStatus(name, options, expected.absent)
			alice.save(name, "old")
			alice.requireOpenStatus(name, options, expected.present)
			alice.requireContent(name, expected.content)
			alice.requireOpenStatus(`absent\`+name, options, wire.StatusObjectPathNotFound)
		}
	})
}

func TestRefusedOverwriteKeepsContent(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("plan.dwg", "v1")
		editing := forEditing
		editing.denied = shareWrite
		file := alice.open("plan.dwg", editing)
		bob.requireOpenStatus("PLAN.dwg", forOverwriting, wire.StatusSharingViolation)
		file.close()
		bob.requireOpenStatus("plan.dwg", forOverwriting.withContext(contextExtendedAttributes, []byte{1}), wire.StatusEAListInconsistent)
		bob.requireContent("plan.dwg", "v1")
	})
}

func TestDeleteWaitsForLastClose(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("a:notes", "text")
		stream, file := bob.open("a:notes", forReading), alice.open("a", forEditing)
		file.markDeleted()
		file.close()
		alice.requireOpenStatus("a", forReading, wire.StatusDeletePending)
		stream.requireRead("text")
		stream.close()
		alice.requireOpenStatus("a", forReading, wire.StatusObjectNameNotFound)
	})
}

func TestSaveByRenameKeepsCreationTime(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		alice.save("plan.dwg", "v1")
		waitForSynchronization()
		alice.save("plan.tmp", "v2")
		original, temporary := alice.open("plan.dwg", forEditing), alice.open("plan.tmp", forEditing)
		alice.requireStatus(temporary.tryRename("plan.dwg"), wire.StatusAccessDenied)
		alice.requireStatus(original.tryRename("plan.bak"), wire.StatusSuccess)
		alice.requireStatus(temporary.tryRename("plan.dwg"), wire.StatusSuccess)
		original.close()
		temporary.close()
		alice.requireContent("plan.bak", "v1")
		saved := alice.open("plan.dwg", forReading)
		if saved.requireRead("v2"); saved.creationTime != original.creationTime {
			t.Fatalf("creation time is %d, expected the replaced file's %d", saved.creationTime, original.creationTime)
		}
	})
}

func TestShareConfinesPaths(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("secret", "text")
		bob.connect(Share{Name: "public", Path: "public"})
		bob.requireOpenStatus(`..\secret`, forReading, wire.StatusObjectPathSyntaxBad)
		bob.save("a", "text")
		bob.requireStatus(bob.open("a", forEditing).tryRename(`..\a`), wire.StatusObjectPathSyntaxBad)
		bob.requireStatus(bob.open("", forDirectory).tryRename("moved"), wire.StatusAccessDenied)
		alice.requireContent(`public\a`, "text")
	})
}

func TestReadOnlyShareRefusesChanges(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("a", "text")
		bob.connect(Share{Name: "archive", ReadOnly: true})
		overwriting := createOptions{access: security.FileReadData, disposition: dispositionOverwriteIf}
		for _, name := range []string{"a", "a:stream", "b"} {
			bob.requireOpenStatus(name, overwriting, wire.StatusAccessDenied)
		}
		bob.requireOpenStatus("a", createOptions{access: security.MaximumAllowed, disposition: dispositionOpen, options: optionDeleteOnClose}, wire.StatusAccessDenied)
		file := bob.open("a", createOptions{access: security.MaximumAllowed, disposition: dispositionOpen})
		_, status := bob.execute(wire.CommandWrite, encodeWrite(file.id, "x"))
		bob.requireStatus(status, wire.StatusAccessDenied)
		bob.requireStatus(file.tryRename("b"), wire.StatusAccessDenied)
		file.requireRead("text")
	})
}

func TestAccessControl(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		directory := alice.open("private", forDirectory)
		directory.restrictTo(alice)
		directory.close()
		alice.save(`private\a`, "text")
		bob.requireOpenStatus(`private\a`, forReading, wire.StatusAccessDenied)
		bob.requireOpenStatus(`private\a:stream`, forOverwriting, wire.StatusAccessDenied)
		bob.requireOpenStatus(`private\b`, forOverwriting, wire.StatusAccessDenied)
		bob.requireStatus(bob.open("own", forEditing).tryRename(`private\a`), wire.StatusAccessDenied)

		backup := forReading
		backup.options = optionBackupIntent
		bob.requireOpenStatus(`private\a`, backup, wire.StatusAccessDenied)
		operator := newTestClient(t, alice.server, "operator", security.BackupOperators)
		operator.requireOpenStatus(`private\a`, forReading, wire.StatusAccessDenied)
		operator.open(`private\a`, backup).requireRead("text")

		// The directory of a share stores no descriptor, like an imported file.
		bob.connect(Share{Name: "nested", Path: "private/nested"})
		bob.requireOpenStatus("", forReading, wire.StatusAccessDenied)
	})
}

func TestListingSurvivesDeletes(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		expected := []string{".", ".."}
		for index := range 40 {
			expected = append(expected, fmt.Sprintf("file%02d", index))
			alice.save(expected[index+2], "text")
		}
		var listed []string
		directory := alice.open("", forDirectory)
		for page := directory.listNext(100); len(page) > 0; page = directory.listNext(100) {
			listed = append(listed, page...)
			file := alice.open(page[len(page)-1], forEditing)
			file.markDeleted()
			file.close()
		}
		if !slices.Equal(listed, expected) {
			t.Fatalf("listing is %q, expected %q", listed, expected)
		}
	})
}

func TestLockWaitsAndSeesWrites(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("database", "v1")
		reader, writer := bob.open("database", forReading), alice.open("database", forEditing)
		writer.run(wire.CommandLock, encodeLock(writer.id, lockExclusive))
		writer.write("v2")
		_, status := reader.tryRead()
		bob.requireStatus(status, wire.StatusFileLockConflict)
		result := make(chan wire.Status, 1)
		go func() {
			_, status := bob.execute(wire.CommandLock, encodeLock(reader.id, lockShared))
			result <- status
		}()
		if synctest.Wait(); len(result) > 0 {
			t.Fatalf("conflicting lock returned %s, expected it to wait", <-result)
		}
		writer.run(wire.CommandLock, encodeLock(writer.id, lockUnlock))
		bob.requireStatus(<-result, wire.StatusSuccess)
		reader.requireRead("v2")
	})
}

func TestServerSideCopy(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		alice.save("source", "content")
		key := alice.open("source", forReading).control(controlRequestResumeKey, nil)[:24]
		input := append(slices.Clone(key), []byte{0: 1, 24: byte(len("content")), 31: 0}...)
		_, status := bob.execute(wire.CommandIoctl, encodeIoctl(bob.open("other", forEditing).id, controlCopyChunk, input))
		bob.requireStatus(status, wire.StatusObjectNameNotFound)
		target := alice.open("target", forEditing)
		target.control(controlCopyChunk, input)
		target.close()
		bob.requireContent("target", "content")
	})
}

func TestOpenLimitAndAdministration(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		server := alice.server
		server.maxOpensPerSession = 2
		file := alice.open("a", forEditing.withLease(1))
		alice.open("b", forEditing.withContext("Nope", nil))
		alice.requireOpenStatus("c", forEditing, wire.StatusTooManyOpenedFiles)
		opens := server.ListOpens()
		if len(opens) != 2 || opens[0].Path != "a" || opens[0].User != "alice" || opens[0].Caching != "RWH" || !server.CloseOpen(opens[0].ID) {
			t.Fatalf("opens are %+v, expected a closable handle of alice on a, and one more", opens)
		}
		_, status := file.tryRead()
		alice.requireStatus(status, wire.StatusFileClosed)
		alice.requireOpenStatus("c", forEditing, wire.StatusSuccess)
		if counts := server.GetUnknownCounts(); counts["create context 0x4E6F7065"] != 1 {
			t.Fatalf("unknown counts are %v, expected one create context", counts)
		}
	})
}

// TestConcurrentClientsLeaveNoState races saves, renames, deletes and disconnects on a few names.
func TestConcurrentClientsLeaveNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServers(t, 1)[0]
		var group sync.WaitGroup
		for index := range 8 {
			c, random := newTestClient(t, server, fmt.Sprint("user", index)), rand.New(rand.NewPCG(1, uint64(index)))
			group.Go(func() {
				lostSaveCount := 0
				for range 100 {
					c.runRandomOperation(random, &lostSaveCount)
				}
				c.session.End(EndLogoff)
			})
		}
		group.Wait()
		if nodes := server.nodes.listNodes(); len(nodes) > 0 || len(server.leases.entries) > 0 || len(server.clients) > 0 {
			t.Fatalf("%d nodes, %d leases and %d clients remain, expected none", len(nodes), len(server.leases.entries), len(server.clients))
		}
	})
}

func (c *testClient) runRandomOperation(random *rand.Rand, lostSaveCount *int) {
	file, status := c.tryOpen(fmt.Sprint(random.IntN(3)), forEditing.withLease(byte(random.IntN(2))))
	if status != wire.StatusSuccess {
		if status != wire.StatusDeletePending {
			c.t.Errorf("open returned %s, expected success or DELETE_PENDING", status)
		}
		return
	}
	if status = file.tryWrite("content"); status == wire.StatusUnexpectedNetworkError && *lostSaveCount > 0 {
		*lostSaveCount--
		file.close()
		return
	}
	if content, _ := file.tryRead(); status != wire.StatusSuccess || content != "content" {
		c.t.Errorf("write returned %s and read %q, expected the written content", status, content)
	}
	switch random.IntN(5) {
	case 0:
		file.tryRename(fmt.Sprint(random.IntN(3)))
	case 1:
		file.markDeleted()
	case 2:
		*lostSaveCount++
		c.session.End(EndConnectionLost)
		c.connect(defaultShare)
		return
	}
	file.close()
}
