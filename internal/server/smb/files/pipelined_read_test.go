package files

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// suspendedExchange suspends its request in PrepareToBlock, from which a connection no longer orders requests.
type suspendedExchange struct {
	*testClient
	markSuspended func()
	resumed       chan struct{}
}

func (x suspendedExchange) PrepareToBlock() {
	x.markSuspended()
	<-x.resumed
}

// readPipelined sends requestCount consecutive READs, and completes them in a random order. It returns the bytes up to
// the first short reply.
func (f testFile) readPipelined(random *rand.Rand, offset, length, requestCount int) (content string) {
	parts, finishers := make([]string, requestCount), make([]func(), requestCount)
	for index := range requestCount {
		body := newBody(wire.CommandRead, f.id)
		wire.PutUint32(body, 4, uint32(length))
		wire.PutUint64(body, 8, uint64(offset+index*length))
		suspended, statuses := make(chan struct{}), make(chan wire.Status)
		exchange := suspendedExchange{f.testClient, sync.OnceFunc(func() { close(suspended) }), make(chan struct{})}
		request := Request{
			Context: context.Background(), Exchange: exchange, Tree: f.tree, Token: f.token, Command: wire.CommandRead,
			Message: append(make([]byte, wire.HeaderSize), body...),
		}
		go func() { statuses <- f.server.Execute(&request) }()
		<-suspended
		finishers[index] = func() {
			close(exchange.resumed)
			if status := <-statuses; status != wire.StatusEndOfFile {
				f.requireStatus(status, wire.StatusSuccess)
				parts[index] = string(request.Reply[16:])
			}
		}
	}
	for _, index := range random.Perm(requestCount) {
		finishers[index]()
	}
	for _, part := range parts {
		if content += part; len(part) < length {
			break
		}
	}
	return content
}

// TestPipelinedSequentialReadHasOneVersion puts a whole save between two batches of READs.
func TestPipelinedSequentialReadHasOneVersion(t *testing.T) {
	for seed := range 200 {
		random, isUnleased := rand.New(rand.NewPCG(uint64(seed), 0)), seed%2 == 0
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			runOneSite(t, func(t *testing.T, alice, bob *testClient) {
				length, requestCount := 2+random.IntN(8), 2+random.IntN(4)
				// The last reply is short. After a reply of END_OF_FILE at the exact size, the handle reads the save.
				previous := strings.Repeat("1", (10+random.IntN(10))*length+1)
				next := strings.Repeat("2", len(previous)+random.IntN(40))
				bob.save("plan.dwg", previous)
				var reader, writer testFile
				if isUnleased {
					reader = alice.open("plan.dwg", asUnleasedLinux(security.GenericRead, dispositionOpen))
				} else {
					reader = alice.open("plan.dwg", forReading)
					reader.lockUnusedByte(1<<30, lockShared)
				}
				if random.IntN(2) == 0 {
					reader.readPipelined(random, 0, length, 25) // An earlier pass.
				}
				content := reader.readPipelined(random, 0, length, requestCount)
				if isUnleased {
					writer = alice.open("plan.dwg", asUnleasedLinux(security.GenericWrite, dispositionOpen))
				} else {
					writer = bob.open("plan.dwg", forEditing)
					writer.lockUnusedByte(1<<31, lockExclusive)
				}
				if random.IntN(2) == 0 {
					writer.setSize(0)
				}
				require.Equal(t, wire.StatusSuccess, writer.tryWriteAtOffset(next, 0))
				writer.close()
				for part := content; part != ""; content += part {
					part = reader.readPipelined(random, len(content), length, requestCount)
				}
				require.Equal(t, previous, content)
				if isUnleased {
					reader.requireRead(next)
				}
			})
		})
	}
}
