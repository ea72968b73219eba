package files

import (
	"testing"
	"time"

	"sitefs/internal/server/smb/wire"
)

func TestOverflowedNotificationDiscountsOnlyReadsOfItsFile(t *testing.T) {
	for changedName, copyStatus := range map[string]wire.Status{"facade study.psd": wire.StatusSuccess, "another drawing.psd": wire.StatusObjectNameNotFound} {
		runOneSite(t, func(_ *testing.T, alice, bob *testClient) {
			alice.save("facade study.psd", "v1")
			bob.requireContent("facade study.psd", "v1")
			bob.save("facade study.psd", "v2")
			request := newBody(wire.CommandChangeNotify, alice.open("", forDirectory).id)
			wire.PutUint32(request, 4, 32) // Explorer's buffer.
			wire.PutUint32(request, 24, filterFileName|filterLastWrite)
			status := make(chan wire.Status, 1)
			go func() {
				_, result := alice.execute(wire.CommandChangeNotify, request)
				status <- result
			}()
			time.Sleep(time.Second)
			bob.save(changedName, "v2")
			alice.requireStatus(<-status, wire.StatusNotifyEnumDir)
			alice.requireContent("facade study.psd", "v2")
			alice.save("facade study.psd", "edit")
			bob.requireOpenStatus("facade study (conflict site0).psd", forReading, copyStatus)
		})
	}
}
