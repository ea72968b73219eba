package files

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

// scriptedDevice is a device that runs the steps of runSteps on plan.dwg.
type scriptedDevice struct {
	client    *testClient
	file      testFile
	hasFailed bool
}

// runStep returns the status of a request that may fail.
func (d *scriptedDevice) runStep(action string) (status wire.Status) {
	command, argument, _ := strings.Cut(action, "@")
	number, _ := strconv.ParseUint(argument, 10, 64)
	switch command {
	case "open":
		d.file = d.client.open("plan.dwg", forEditing)
	case "overwrite":
		d.file = d.client.open("plan.dwg", forOverwriting)
	case "read":
		d.file.tryRead()
	case "sleep":
		waitForSynchronization()
	case "lock", "unlock":
		lock := encodeLock(d.file.id, map[string]uint32{"lock": lockExclusive, "unlock": lockUnlock}[command])
		wire.PutUint64(lock, 24, 1<<30)
		d.file.run(wire.CommandLock, lock)
	case "size":
		_, status = d.client.execute(wire.CommandSetInfo, encodeSetInfo(d.file.id, infoFile, classEndOfFile, 0, wire.AppendUint64(nil, number)))
	case "flush":
		_, status = d.client.execute(wire.CommandFlush, newBody(wire.CommandFlush, d.file.id))
	case "close":
		_, status = d.client.execute(wire.CommandClose, newBody(wire.CommandClose, d.file.id))
	case "disconnect":
		d.client.session.End(EndConnectionLost)
	default:
		status = d.file.tryWriteAtOffset(command, number)
	}
	return status
}

// stepResult has the content of plan.dwg, those of all other files, and the devices with a failed request.
type stepResult struct {
	content               string
	copies, failedDevices []string
}

// runSteps runs steps such as "a.open" or "a.DATA@OFFSET" on devices that have loaded plan.dwg with the content original.
func runSteps(t *testing.T, observer *testClient, original string, steps []string) (result stepResult) {
	observer.save("plan.dwg", original)
	devices := map[string]*scriptedDevice{}
	for _, name := range []string{"a", "b", "c"} {
		devices[name] = &scriptedDevice{client: newTestClient(t, observer.server, name+"-user")}
		devices[name].client.requireContent("plan.dwg", original)
	}
	for _, step := range steps {
		name, action, _ := strings.Cut(step, ".")
		if device := devices[name]; device.hasFailed && action == "close" {
			device.runStep(action)
		} else if !device.hasFailed && device.runStep(action) != wire.StatusSuccess {
			device.hasFailed, result.failedDevices = true, append(result.failedDevices, name)
		}
	}
	waitForSynchronization()
	for _, name := range observer.listNames("") {
		if content, _ := observer.open(name, forReading).tryRead(); name == "plan.dwg" {
			result.content = content
		} else {
			result.copies = append(result.copies, content)
		}
	}
	return result
}

func TestSimultaneousWritesInPlace(t *testing.T) {
	for name, testCase := range map[string]struct{ steps, content, copies string }{
		"save within a save":            {"a.AA@0 b.BBBBBB@0 b.close a.AAAA@2 a.close", "AAAAAA", "BBBBBB"},
		"short rest":                    {"a.AAAAA@0 b.BBBBBB@0 b.close a.A@5 a.close", "AAAAAA", "BBBBBB"},
		"flushed start":                 {"a.AA@0 b.BBBBBB@0 b.flush a.AAAA@2 a.flush a.close b.close", "AAAAAA", "BBBBBB"},
		"replaced entirely":             {"a.AAAAAA@0 b.BBBBBB@0 b.close a.close", "AAAAAA", "BBBBBB"},
		"replaced before close":         {"a.AAAAAA@0 b.BBBBBB@0 a.close b.close", "BBBBBB", "AAAAAA"},
		"alternating":                   {"a.AAA@0 b.BBB@0 b.BBB@3 a.AAA@3 a.close b.close", "BBBBBB", "AAAAAA"},
		"smaller size":                  {"a.size@4 b.BBBBBB@0 b.close a.AAAA@0 a.close", "AAAA", "BBBBBB"},
		"read of the first part":        {"a.AA@0 b.read b.BBBBBB@0 b.close a.AAAA@2 a.close", "AAAAAA", "BBBBBB"},
		"update under a save":           {"a.A@3 b.BBBBBB@0 b.close a.close", "000A00", "BBBBBB"},
		"aborted save":                  {"a.AA@0 b.BBBBBB@0 b.close a.disconnect", "BBBBBB", ""},
		"unchanged header":              {"a.0@3 b.BBBBBB@0 b.close a.close", "BBBBBB", ""},
		"equal saves":                   {"a.AAAAAA@0 b.AAAAAA@0 b.close a.close", "AAAAAA", ""},
		"turns":                         {"a.AAAAAA@0 b.read b.BBBBBB@0 a.read a.CCCCCC@0 b.close a.close", "CCCCCC", ""},
		"locks":                         {"a.lock a.AAAAAA@0 a.unlock b.lock b.BB@0 b.unlock a.close b.close", "BBAAAA", ""},
		"disjoint":                      {"a.AA@0 b.BB@4 a.AA@2 b.close a.close", "AAAABB", ""},
		"one record":                    {"a.A@2 b.read b.B@2 a.read a.C@2 b.read b.D@2 a.close b.close", "00D000", ""},
		"appends":                       {"a.AAAAAAAA@6 b.B@14 a.A@15 a.close b.close", "000000AAAAAAAABA", ""},
		"resize and append":             {"a.AAAAAA@0 b.size@8 b.BB@6 a.close b.close", "AAAAAABB", ""},
		"flushed start of a stale save": {"c.open c.CCCCCC@0 c.close a.A@0 a.flush a.AAAAA@1 b.close b.overwrite b.BBBBBB@0 b.close a.close", "AAAAAA", "BBBBBB CCCCCC A00000"},
		"locked start of a stale save":  {"a.close b.close c.open c.CCCCCC@0 c.close a.open a.lock a.A@0 a.flush a.unlock b.overwrite b.BBBBBB@0 b.close a.AAAAA@1 a.close", "AAAAAA", "BBBBBB CCCCCC ACCCCC"},
		"truncation by second handle":   {"a.close b.BBBBBBBBBBBBBB@0 b.close a.open a.lock a.AAAAAA@0 a.close a.open a.size@6 a.close", "AAAAAA", "BBBBBBBBBBBBBB"},
		"update of a loaded draft":      {"a.close b.BBBB@6 b.flush a.open a.read a.A@9 a.close b.close", "000000BBBA", ""},
		"one unread record":             {"a.A@2 b.B@2 a.C@2 b.D@2 a.close b.close", "00D000", "00C000"},
		"appends at one offset":         {"a.AA@6 b.BB@6 a.close b.close", "000000BB", "000000AA"},
		"header after flush":            {"a.AAAAAA@0 a.flush a.A@0 b.BBBBBB@0 a.close b.close", "BBBBBB", "AAAAAA"},
		"read of own bytes":             {"b.BBBBBB@0 b.close a.AAAAAA@0 a.read a.close", "AAAAAA", "BBBBBB"},
		"larger size at the end":        {"a.AAAAAA@0 b.BBBBB@0 b.size@5 b.close a.size@6 a.close", "AAAAAA", "BBBBB"},
		"header after other save":       {"a.-AAAAA@0 a.flush b.BBBBBB@0 b.close a.A@0 a.close", "AAAAAA", "-AAAAA BBBBBB"},
		"initialized records":           {"a.------@0 a.flush b.B@2 a.A@0 a.close b.close", "A-B---", ""},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSite(t, func(t *testing.T, observer, _ *testClient) {
				result := runSteps(t, observer, "000000", strings.Fields("a.open b.open "+testCase.steps))
				require.Empty(t, result.failedDevices)
				require.Equal(t, testCase.content, result.content)
				require.ElementsMatch(t, strings.Fields(testCase.copies), result.copies)
			})
		})
	}
}

func TestEmptyingRemovesWritesOfReleasedLock(t *testing.T) {
	for _, read := range []string{"", "b.read"} {
		runOneSite(t, func(t *testing.T, observer, _ *testClient) {
			result := runSteps(t, observer, "000000", strings.Fields("a.open b.open a.lock a.A@6 a.unlock "+read+" b.size@0 b.close a.close"))
			require.Equal(t, stepResult{}, result)
		})
	}
}

func TestWriteTimeSurvivesOtherDevicesAbort(t *testing.T) {
	for _, hasDraft := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
			const writeTime int64 = 1e17
			file := bob.open("plan.dwg", forEditing)
			if file.write("v2"); hasDraft {
				file.flush()
				file.write("v3")
			}
			alice.setBasic("plan.dwg", basicInformation{writeTime: writeTime})
			require.Equal(t, writeTime, alice.getBasic("plan.dwg").writeTime)
			bob.session.End(EndConnectionLost)
			waitForSynchronization()
			require.Equal(t, writeTime, remote.getBasic("plan.dwg").writeTime)
		})
	}
}

// generateSave returns the steps by which device saves content over 6 bytes.
func generateSave(random *rand.Rand, device, content string) (steps []string) {
	resize := fmt.Sprint("size@", len(content))
	styles := [][2]string{{"open", resize}, {"open " + resize, ""}, {"overwrite", ""}, {"open size@0", ""}}
	style, flushPeriod := styles[random.IntN(len(styles))], []int{1, 3, 1000, 1000}[random.IntN(4)]
	actions := strings.Fields(style[0])
	for offset := 0; offset < len(content); {
		length := 1 + random.IntN(len(content)-offset)
		actions = append(actions, fmt.Sprint(content[offset:offset+length], "@", offset))
		if offset += length; random.IntN(flushPeriod) == 0 {
			actions = append(actions, "flush")
		}
	}
	for _, action := range slices.Concat(actions, strings.Fields(style[1]+" close")) {
		steps = append(steps, device+"."+action)
	}
	return steps
}

func TestInterleavedSavesAreWhole(t *testing.T) { checkInterleavedSaves(t, 300, "a", "b") }

func TestThreeInterleavedSavesAreWhole(t *testing.T) {
	checkInterleavedSaves(t, 200, "a", "b", "c")
}

func checkInterleavedSaves(t *testing.T, seedCount uint64, devices ...string) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, contents := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			var saves [][]string
			for _, device := range devices {
				contents[device] = strings.Repeat(strings.ToUpper(device), 4+2*random.IntN(3))
				saves = append(saves, generateSave(random, device, contents[device]))
			}
			var steps []string
			for len(saves) > 0 {
				index := random.IntN(len(saves))
				stepCount := 1 + random.IntN(min(3, len(saves[index])))
				steps, saves[index] = append(steps, saves[index][:stepCount]...), saves[index][stepCount:]
				saves = slices.DeleteFunc(saves, func(save []string) bool { return len(save) == 0 })
			}
			runOneSite(t, func(t *testing.T, observer, _ *testClient) {
				result := runSteps(t, observer, "000000", steps)
				require.Empty(t, result.failedDevices, steps)
				for _, content := range contents {
					if content != result.content && !slices.Contains(result.copies, content) {
						t.Errorf("no file has %s after %v: %v", content, steps, result)
					}
				}
			})
		})
	}
}
