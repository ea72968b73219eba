package files

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sitefs/internal/server/smb/wire"
)

// TestOwnChangesStayVisible pauses at random between a client's requests, so that its earlier changes
// come back from the store at every point of the sequence.
func TestOwnChangesStayVisible(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, _ *testClient) {
				random := rand.New(rand.NewPCG(seed, 0))
				pause := func() { time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(13)))) }
				remove := func(name string, options createOptions) {
					file := alice.open(name, options)
					file.markDeleted()
					file.close()
				}
				for range 3 {
					directory := alice.open("d", forDirectory)
					pause()
					directory.restrictTo(alice)
					directory.close()
					pause()
					file := alice.open(`d\source`, forEditing)
					pause()
					alice.requireStatus(file.tryRename(`d\target`), wire.StatusSuccess)
					file.close()
					pause()
					alice.requireOpenStatus(`d\target`, forReading, wire.StatusSuccess)
					remove(`d\target`, forEditing)
					pause()
					alice.requireOpenStatus(`d\target`, forReading, wire.StatusObjectNameNotFound)
					remove("d", forDirectory)
					pause()
					alice.requireOpenStatus("d", forReading, wire.StatusObjectNameNotFound)
				}
			})
		})
	}
}
