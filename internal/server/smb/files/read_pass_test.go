package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// tryReadAt returns no bytes and StatusSuccess at the end of the file.
func (f testFile) tryReadAt(offset, length int) (string, wire.Status) {
	body := newBody(wire.CommandRead, f.id)
	wire.PutUint32(body, 4, uint32(length))
	wire.PutUint64(body, 8, uint64(offset))
	reply, status := f.execute(wire.CommandRead, body)
	if status == wire.StatusEndOfFile {
		return "", wire.StatusSuccess
	}
	return string(reply[min(16, len(reply)):]), status
}

func (f testFile) readAt(offset, length int) string {
	f.t.Helper()
	content, status := f.tryReadAt(offset, length)
	f.requireStatus(status, wire.StatusSuccess)
	return content
}

// TestSequentialReadHasOneVersion interleaves a reader that cannot stay pinned with the requests of a whole save.
func TestSequentialReadHasOneVersion(t *testing.T) {
	readerKinds := []string{"unleased Linux", "lasting lock", "lock for each part"}
	for seed := range 200 {
		kind, random := readerKinds[seed%len(readerKinds)], rand.New(rand.NewPCG(uint64(seed), 0))
		t.Run(fmt.Sprintf("seed %d, %s", seed, kind), func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				previous := strings.Repeat("1", 40+random.IntN(40))
				next, isOverwrite := strings.Repeat("2", len(previous)+random.IntN(20)), random.IntN(2) == 0
				bob.save("plan.dwg", previous)
				var reader, writer testFile
				var steps []func()
				switch kind {
				case "unleased Linux":
					reader = alice.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen))
					steps = append(steps, func() { writer = alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOpen)) })
				default:
					reader = alice.open("plan.dwg", forReading)
					reader.lockUnusedByte(1<<30, lockShared)
				}
				if steps == nil {
					steps = append(steps, func() { writer = bob.open("plan.dwg", forEditing); writer.tryRead() })
				}
				if kind == "lasting lock" {
					steps = append(steps, func() { writer.lockUnusedByte(1<<31, lockExclusive) })
				}
				if isOverwrite {
					steps = append(steps, func() { writer.setSize(0) })
				}
				for offset, length := 0, 5+random.IntN(60); offset < len(next); offset += length {
					steps = append(steps, func() {
						require.Equal(t, wire.StatusSuccess, writer.tryWriteAtOffset(next[offset:min(offset+length, len(next))], uint64(offset)))
					})
				}
				steps = append(steps, func() { writer.close() })

				partLength := 5 + random.IntN(20)
				content := reader.readAt(0, partLength)
				for part := content; part != ""; content += part {
					stepCount := random.IntN(len(steps) + 1)
					if len(content)+partLength >= len(previous) {
						stepCount = len(steps) // A reader that has all bytes would follow the rest as an append.
					}
					for _, step := range steps[:stepCount] {
						step()
					}
					if steps = steps[stepCount:]; kind == "lock for each part" {
						reader.lockUnusedByte(1<<30, lockShared)
					}
					part = reader.readAt(len(content), partLength)
				}
				require.Equal(t, previous, content)
				if kind == "unleased Linux" || kind == "lasting lock" && !isOverwrite {
					reader.requireRead(next)
				}
				bob.requireContent("plan.dwg", next)
			})
		})
	}
}

func TestUnleasedReaderFinishesBesideWriterOfNewerVersion(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		bob.save("plan.dwg", "1111")
		reader := alice.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen))
		content := reader.readAt(0, 2)
		bob.save("plan.dwg", "2222")
		alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOpen)).close()
		require.Equal(t, "1111", content+reader.readAt(2, 2))
	})
}

func TestRecordReaderSeesUpdateOfItsNextRecord(t *testing.T) {
	for name, size := range map[string]int{"small update": 100, "whole update before a lock": 4} {
		t.Run(name, func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				bob.save("table.dbf", strings.Repeat("1", size))
				reader, writer := alice.open("table.dbf", forReading), bob.open("table.dbf", forEditing)
				reader.lockUnusedByte(1<<30, lockShared)
				reader.readAt(0, 2)
				writer.lockUnusedByte(1<<31, lockExclusive)
				writer.write("2222")
				if writer.flush(); size == 4 {
					reader.lockUnusedByte(1<<30, lockShared)
				}
				require.Equal(t, "22", reader.readAt(2, 2))
			})
		})
	}
}

func TestSupersededReadFailsOnceItsLeasedCacheHasNewerVersion(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		bob.save("plan.dwg", "1111")
		reader := alice.open("plan.dwg", forReading.withLease(1))
		reader.readAt(0, 2)
		go func() { alice.acknowledgeBreak(1, alice.receiveBreak(time.Second)) }()
		bob.save("plan.dwg", "2222")
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("2222")
		_, status := reader.tryReadAt(2, 2)
		require.Equal(t, wire.StatusFileInvalid, status)
	})
}
