package files

import (
	"testing"

	"sitefs/internal/server/smb/wire"
)

// FuzzExecute sends one arbitrary request, on an open file or directory where the command takes one.
func FuzzExecute(f *testing.F) {
	var none wire.FileID
	f.Add(uint8(wire.CommandCreate), false, encodeCreate(`a\..\b:c`, forEditing.withLease(1).withContext(contextDurableV2, make([]byte, 32))))
	f.Add(uint8(wire.CommandCreate), false, encodeCreate("", forDirectory.withContext(contextApple, []byte{0: 1, 8: 7, 23: 0})))
	f.Add(uint8(wire.CommandWrite), false, encodeWrite(none, "content"))
	f.Add(uint8(wire.CommandSetInfo), false, encodeRename(none, "renamed"))
	f.Add(uint8(wire.CommandLock), false, encodeLock(none, lockExclusive))
	f.Add(uint8(wire.CommandQueryDirectory), true, encodeQueryDirectory(none, 37, 512))
	for class := range fileUpdates {
		f.Add(uint8(wire.CommandSetInfo), false, encodeSetInfo(none, infoFile, class, 0, make([]byte, 40)))
	}
	for class := range fileQueries {
		f.Add(uint8(wire.CommandQueryInfo), false, []byte{0: 41, 2: infoFile, 3: class, 5: 1, 40: 0})
	}
	for _, code := range []uint32{controlCopyChunk, controlDuplicateExtents, controlSetZeroData, controlQueryAllocatedRanges} {
		f.Add(uint8(wire.CommandIoctl), false, encodeIoctl(none, code, make([]byte, 56)))
	}
	for command, description := range commands {
		if description.execute != nil {
			f.Add(uint8(command), true, newBody(wire.Command(command), none))
		}
	}
	f.Fuzz(func(t *testing.T, code uint8, isDirectory bool, body []byte) {
		runOneSite(t, func(t *testing.T, alice, _ *testClient) {
			alice.isWaitRefused = true
			target, command := alice.open("directory", forDirectory), wire.Command(code)%wire.CommandCount
			if !isDirectory {
				target = alice.open("file", forEditing)
				target.write("content")
			}
			body = append([]byte(nil), body...)
			if offset := commands[command].fileIDOffset; offset > 0 && len(body) >= offset+16 {
				target.id.Append(body[:offset])
			}
			if reply, status := alice.execute(command, body); status == wire.StatusSuccess && len(reply) == 0 {
				t.Fatalf("%s succeeded without a response body", command)
			}
			if alice.session.End(EndConnectionLost); len(alice.server.ListOpens()) > len(alice.server.durables.entries) {
				t.Fatalf("opens %+v outlived their session", alice.server.ListOpens())
			}
		})
	})
}
