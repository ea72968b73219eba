package files

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

// updateKind says which readers may go on from the content before an update to the one after it.
type updateKind int

const (
	updateByAppend updateKind = iota
	updateUnderLock
	updateInPlace
	updateByOverwrite
	updateKindCount
)

// contentState is the file after one write, which may be unflushed.
type contentState struct {
	content string
	kind    updateKind
}

// readerHistory runs random updates by one client beside a read-only handle of another, and checks each read.
type readerHistory struct {
	t       *testing.T
	random  *rand.Rand
	writer  *testClient
	reader  testFile
	restart func()
	name    string
	states  []contentState
	// openedIndex is the state at the reader's open. candidates are those that explain all of its reads.
	openedIndex         int
	candidates          []int
	hasLocked           bool
	writeCount          int
	requestDescriptions []string
}

func TestReaderThatFollowsLocksAndReconnectsKeepsOneVersion(t *testing.T) {
	const seedCount, updateCount = 60, 8
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
				h := &readerHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), writer: alice, restart: restart, name: "plan.dwg", states: []contentState{{content: "v1"}}}
				defer func() { t.Log(strings.Join(h.requestDescriptions, "\n")) }()
				h.openReader(bob)
				for range updateCount {
					h.runUpdate()
					h.runIdleStep()
				}
			})
		})
	}
}

func (h *readerHistory) describeRequest(format string, arguments ...any) {
	h.requestDescriptions = append(h.requestDescriptions, fmt.Sprintf(format, arguments...))
}

func (h *readerHistory) getContent() string { return h.states[len(h.states)-1].content }

func (h *readerHistory) openReader(client *testClient) {
	h.describeRequest("reader opens")
	h.reader, h.openedIndex, h.hasLocked = client.open(h.name, forReading.asDurable()), len(h.states)-1, false
	h.candidates = []int{h.openedIndex}
}

// runUpdate makes two writes of one kind, with steps of the reader before each request.
func (h *readerHistory) runUpdate() {
	kind, options := updateKind(h.random.IntN(int(updateKindCount)+2)%int(updateKindCount)), forUpdating
	if kind == updateByOverwrite {
		options = forOverwriting
		h.states = append(h.states, contentState{"", kind})
	}
	h.describeRequest("writer opens for an update of kind %d", kind)
	file := h.writer.open(h.name, options)
	if kind == updateUnderLock {
		file.lockUnusedByte(1<<31, lockExclusive)
	}
	for range 2 {
		h.runReaderSteps()
		previous := h.getContent()
		offset, data := len(previous), strings.Repeat(string(rune('A'+h.writeCount)), 2)
		if h.writeCount++; kind == updateUnderLock || kind == updateInPlace {
			offset = h.random.IntN(len(previous) - 1)
		}
		h.describeRequest("writer writes %q at %d", data, offset)
		h.writer.requireStatus(file.tryWriteAtOffset(data, uint64(offset)), wire.StatusSuccess)
		h.states = append(h.states, contentState{previous[:offset] + data + previous[min(offset+len(data), len(previous)):], kind})
		if h.runReaderSteps(); h.random.IntN(2) == 0 {
			h.describeRequest("writer flushes")
			file.flush()
		}
	}
	h.runReaderSteps()
	h.describeRequest("writer closes")
	file.close()
}

func (f testFile) lockUnusedByte(offset uint64, flags uint32) {
	f.t.Helper()
	body := encodeLock(f.id, flags)
	wire.PutUint64(body, 24, offset)
	f.run(wire.CommandLock, body)
}

func (h *readerHistory) runReaderSteps() {
	for range h.random.IntN(3) {
		if h.random.IntN(4) == 0 {
			h.lockReader()
		} else {
			h.checkRead(h.random.IntN(len(h.states[h.candidates[0]].content)+1), 1+h.random.IntN(8))
		}
	}
}

func (h *readerHistory) lockReader() {
	h.describeRequest("reader locks")
	h.reader.lockUnusedByte(1<<30, lockShared)
	h.reader.lockUnusedByte(1<<30, lockUnlock)
	h.hasLocked = true
}

// runIdleStep runs while no handle writes.
func (h *readerHistory) runIdleStep() {
	client := h.reader.testClient
	switch h.random.IntN(7) {
	case 0:
		h.describeRequest("reader reconnects")
		client.session.End(EndConnectionLost)
		client.connect(defaultShare)
		h.reclaimReader()
	case 1, 2:
		h.describeRequest("gateway restarts")
		h.restart()
		h.reclaimReader()
	case 3:
		h.reader.close()
		h.openReader(client)
	case 4:
		h.lockReader()
		if h.mayMove(h.openedIndex, len(h.states)-1) && h.isOneKindSinceOpen() {
			h.reader.requireRead(h.getContent())
		}
	}
	h.checkRead(0, 4096)
}

func (h *readerHistory) reclaimReader() {
	options := forReading.withLease(1).withContext(contextReconnect, h.reader.id.Append(nil))
	h.reader = h.reader.open(h.name, options)
}

// isOneKindSinceOpen reports whether the reader must be current after a lock. It may miss an append that a locked update
// has followed.
func (h *readerHistory) isOneKindSinceOpen() bool {
	return !slices.ContainsFunc(h.states[h.openedIndex+1:], func(state contentState) bool { return state.kind != h.states[len(h.states)-1].kind })
}

// mayMove reports whether the reader may go on from one state to a later one.
func (h *readerHistory) mayMove(fromIndex, toIndex int) bool {
	return !slices.ContainsFunc(h.states[fromIndex+1:toIndex+1], func(state contentState) bool {
		return state.kind != updateByAppend && (state.kind != updateUnderLock || !h.hasLocked)
	})
}

func (h *readerHistory) checkRead(offset, length int) {
	body := newBody(wire.CommandRead, h.reader.id)
	wire.PutUint32(body, 4, uint32(length))
	wire.PutUint64(body, 8, uint64(offset))
	reply, status := h.reader.execute(wire.CommandRead, body)
	actual := string(reply[min(16, len(reply)):])
	h.describeRequest("reader reads %d bytes at %d: %q, %s", length, offset, actual, status)
	require.Contains(h.t, []wire.Status{wire.StatusSuccess, wire.StatusEndOfFile}, status)
	var candidates []int
	for index, state := range h.states {
		isReachable := slices.ContainsFunc(h.candidates, func(earlier int) bool { return earlier <= index && h.mayMove(earlier, index) })
		if size := len(state.content); isReachable && state.content[min(offset, size):min(offset+length, size)] == actual {
			candidates = append(candidates, index)
		}
	}
	require.NotEmpty(h.t, candidates, "the read fits no state that follows one of %v in %v", h.candidates, h.states)
	h.candidates = candidates
}
