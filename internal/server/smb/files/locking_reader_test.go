package files

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"sitefs/internal/server/smb/wire"
)

// Two writers without locks take turns, as SQLite does on a mount with nobrl. Each reads before it writes.
func TestLockingReaderSeesEachUpdateAfterARead(t *testing.T) {
	const seedCount, updateCount = 40, 8
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
				random, content := rand.New(rand.NewPCG(seed, 0)), []byte("oooooooo")
				alice.requireContent("plan.dwg", "v1")
				alice.save("plan.dwg", string(content))
				reader := newTestClient(t, alice.server, "carol").open("plan.dwg", forReading)
				writers := []testFile{alice.open("plan.dwg", forUpdating), bob.open("plan.dwg", forUpdating)}
				for updateIndex := range updateCount {
					writer, offset := &writers[random.IntN(len(writers))], random.IntN(len(content))
					writer.requireRead(string(content))
					content[offset] = byte('A' + updateIndex)
					writer.requireStatus(writer.tryWriteAtOffset(string(content[offset:offset+1]), uint64(offset)), wire.StatusSuccess)
					switch random.IntN(4) {
					case 0:
						writer.flush()
					case 1:
						writer.close()
						*writer = writer.open("plan.dwg", forUpdating)
					}
					if random.IntN(4) > 0 {
						reader.lockUnusedByte(1<<30, lockShared)
						reader.requireRead(string(content))
						reader.lockUnusedByte(1<<30, lockUnlock)
					}
				}
			})
		})
	}
}

func TestLockingReaderKeepsVersionAcrossOverwriteAfterARead(t *testing.T) {
	for _, flushes := range []bool{false, true} {
		runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
			reader, editor := bob.open("plan.dwg", forReading), alice.open("plan.dwg", forUpdating)
			checkReader := func() {
				reader.lockUnusedByte(1<<30, lockShared)
				reader.requireRead("v1")
				reader.lockUnusedByte(1<<30, lockUnlock)
			}
			checkReader()
			editor.requireRead("v1")
			overwrite := alice.open("plan.dwg", forOverwriting)
			overwrite.write("v2")
			if flushes {
				overwrite.flush()
			}
			checkReader()
			overwrite.close()
			checkReader()
		})
	}
}
