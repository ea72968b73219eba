package files

import (
	"fmt"
	"testing"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

func TestStreamIsDeletedThroughAHandleThatPredatesItsLastWrite(t *testing.T) {
	for _, hasRead := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRead=", hasRead), func(t *testing.T) {
			runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, _ func()) {
				writing, deleting := forEditing, forReading
				writing.disposition, deleting.access = dispositionOpenIf, deleting.access|security.Delete
				writer := alice.open("plan.dwg:tag", writing)
				writer.write("first")
				writer.flush()
				deleter := alice.open("plan.dwg:tag", deleting)
				if hasRead {
					deleter.requireRead("first")
				}
				writer.write("second")
				writer.flush()
				deleter.markDeleted()
				writer.close()
				deleter.close()
				bob.requireOpenStatus("plan.dwg:tag", forReading, wire.StatusObjectNameNotFound)
			})
		})
	}
}
