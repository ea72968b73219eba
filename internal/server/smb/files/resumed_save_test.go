package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/record"
)

func generateText(random *rand.Rand, firstLetter byte, length int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = firstLetter + byte(random.IntN(26))
	}
	return string(text)
}

// tryAppend opens name, writes content at offset, and closes it.
func (c *testClient) tryAppend(name, content string, offset int) wire.Status {
	file := c.open(name, forEditing)
	status := file.tryWriteAtOffset(content, uint64(offset))
	file.execute(wire.CommandClose, newBody(wire.CommandClose, file.id))
	return status
}

func TestCutOffSaveTellsResumedCopyFromAppend(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
				random := rand.New(rand.NewPCG(seed, 0))
				previous, copied := generateText(random, 'a', 2+random.IntN(20)), generateText(random, 'A', 60)
				alice.save("plan.dwg", previous)
				alice.open("plan.dwg", forOverwriting.withLease(1)).write(copied[:40+random.IntN(20)])
				for range 1 + random.IntN(4) {
					alice.session.End(EndConnectionLost)
					if random.IntN(2) == 0 {
						alice.connect(defaultShare)
					} else {
						restart()
					}
					alice.requireStatus(alice.tryAppend("plan.dwg", copied[len(previous):], len(previous)), wire.StatusUnexpectedNetworkError)
					if random.IntN(3) == 0 {
						alice.requireContent("plan.dwg", previous)
					}
				}
				bob.requireContent("plan.dwg", previous)
				alice.requireStatus(alice.tryAppend("plan.dwg", "row", len(previous)), wire.StatusSuccess)
				bob.requireContent("plan.dwg", previous+"row")
			})
		})
	}
}

func TestResumedCopyIsRefusedFromAnotherAddress(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		copied := strings.Repeat("N", 40)
		alice.open("plan.dwg", forOverwriting).write(copied[:30])
		alice.session.End(EndConnectionLost)
		alice.client.GUID[15]++
		alice.client.Address = "192.0.2.9"
		alice.connect(defaultShare)
		alice.requireStatus(alice.tryAppend("plan.dwg", copied[2:], 2), wire.StatusUnexpectedNetworkError)
		bob.requireContent("plan.dwg", "v1")
	})
}

func TestCutOffSaveDisprovesNoResumptionThatItMayLack(t *testing.T) {
	for name, cutOff := range map[string]func(alice *testClient){
		"hole at the previous size": func(alice *testClient) {
			alice.requireStatus(alice.open("plan.dwg", forOverwriting).tryWriteAtOffset("NN", 20), wire.StatusSuccess)
		},
		"later overwrite without a write": func(alice *testClient) {
			alice.open("plan.dwg", forOverwriting).write("EARLIER")
			alice.session.End(EndConnectionLost)
			alice.connect(defaultShare)
			time.Sleep(time.Minute)
			alice.open("plan.dwg", forOverwriting)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, _, _ *testClient) {
				cutOff(alice)
				alice.session.End(EndConnectionLost)
				alice.connect(defaultShare)
				for range 3 {
					alice.requireStatus(alice.tryAppend("plan.dwg", "NNNN", 2), wire.StatusUnexpectedNetworkError)
				}
			})
		})
	}
}

func TestAppendThatCompletesCutOffOverwriteIsAccepted(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		row := strings.Repeat("N", 40)
		alice.open("plan.dwg", forOverwriting).write("v1" + row)
		alice.session.End(EndConnectionLost)
		alice.connect(defaultShare)
		alice.requireStatus(alice.tryAppend("plan.dwg", row, 2), wire.StatusUnexpectedNetworkError)
		alice.requireContent("plan.dwg", "v1")
		alice.requireStatus(alice.tryAppend("plan.dwg", row, 2), wire.StatusSuccess)
		bob.requireContent("plan.dwg", "v1"+row)
	})
}

func TestSaveInPlaceFailsUntilWriteRefusedByLockIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		offset         uint64
		rest, expected string
		isRepeated     bool
	}{
		"save":     {offset: 1, rest: "BBBBBBB", expected: "AAAAAAAA"},
		"repeated": {offset: 1, rest: "BBBBBBB", expected: "BBBBBBBB", isRepeated: true},
		"update":   {offset: 1, rest: "BB", expected: "ABBAAAAA"},
		"with gap": {offset: 2, rest: "BBBBBB", expected: "AABBBBBB"},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
				alice.save("plan.dwg", "AAAAAAAA")
				locked, file := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", forEditing)
				bob.requireStatus(locked.tryLock(), wire.StatusSuccess)
				alice.requireStatus(file.tryWrite("B"), wire.StatusFileLockConflict)
				alice.requireStatus(file.tryWriteAtOffset(test.rest, test.offset), wire.StatusSuccess)
				if locked.close(); test.isRepeated {
					file.write("B")
				}
				_, status := file.execute(wire.CommandClose, newBody(wire.CommandClose, file.id))
				require.Equal(t, name != "save", status == wire.StatusSuccess)
				bob.requireContent("plan.dwg", test.expected)
			})
		})
	}
}

func TestIncompleteOverwriteOfReconnectedLinuxIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		offset                 uint64
		isReported, isUnbroken bool
	}{
		"whole": {offset: 1}, "hole": {offset: 2, isReported: true}, "short": {isReported: true}, "short without a reconnect": {isUnbroken: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithReports(t, func(t *testing.T, alice, _, _ *testClient, listReports func() []record.Report_Kind) {
				alice.connectAsLinux()
				file := alice.open("plan.dwg", forOverwriting.asDurable())
				if file.write("N"); !test.isUnbroken {
					alice.session.End(EndConnectionLost)
					alice.connect(defaultShare)
					file = alice.open("plan.dwg", forReconnecting(file))
				}
				alice.requireStatus(file.tryWriteAtOffset("N", test.offset), wire.StatusSuccess)
				file.close()
				if test.isReported {
					require.Equal(t, []record.Report_Kind{record.Report_KIND_POSSIBLY_OVERWRITTEN}, listReports())
				} else {
					require.Empty(t, listReports())
				}
			})
		})
	}
}

func TestNewSaveEndsComparisonWithCutOffSave(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		rows := strings.Repeat("N", 40)
		alice.open("plan.dwg", forOverwriting).write("v2" + rows)
		alice.session.End(EndConnectionLost)
		time.Sleep(time.Second)
		alice.connect(defaultShare)
		alice.save("plan.dwg", "v3")
		alice.requireStatus(alice.tryAppend("plan.dwg", rows, 2), wire.StatusSuccess)
		bob.requireContent("plan.dwg", "v3"+rows)
	})
}
