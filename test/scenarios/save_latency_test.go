package scenarios

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// savePattern is a series of rounds, in each of which one client saves fileCount files of one directory at once.
type savePattern struct {
	name      string
	fileCount int
	// interval is the pause between rounds.
	interval time.Duration
	// alternatesSites makes the site that has read one round save the next.
	alternatesSites bool
	// secondActor, if set, saves in every other round.
	secondActor string
}

const (
	saveRoundTrip  = 80 * time.Millisecond
	saveRoundCount = 4
)

func TestSavesReachAnotherSiteWithoutHolds(t *testing.T) {
	patterns := []savePattern{{name: "alternating", fileCount: 1, alternatesSites: true}}
	for _, interval := range []time.Duration{0, saveRoundTrip / 4, saveRoundTrip * 3 / 4, saveRoundTrip * 3 / 2, 3 * time.Second} {
		patterns = append(patterns,
			savePattern{name: fmt.Sprint("repeated-", interval), fileCount: 1, interval: interval},
			savePattern{name: fmt.Sprint("two-devices-", interval), fileCount: 1, interval: interval, secondActor: "user.2"},
			savePattern{name: fmt.Sprint("two-users-", interval), fileCount: 1, interval: interval, secondActor: "colleague"},
			savePattern{name: fmt.Sprint("concurrent-", interval), fileCount: 3, interval: interval})
	}
	for _, style := range []string{"rename-over", "autocad", "word", "delete-rename", "macos", "truncate"} {
		for _, pattern := range patterns {
			t.Run(style+"/"+pattern.name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { checkSavePattern(t, style, pattern) })
			})
		}
	}
}

func checkSavePattern(t *testing.T, style string, pattern savePattern) {
	c := startCluster(t, true)
	writer, reader := c.gateways[0], c.gateways[1]
	names := []string{"d/a.dwg", "d/b.dwg", "d/c.dwg"}[:pattern.fileCount]
	c.requireNoError(writer.getClient("user").makeDirectory("d", nil))
	for _, name := range names {
		c.requireNoError(writer.getClient("user").write(name, generateSave(name, 0)))
		c.waitUntilConverged()
		reader.assertBytes(name, generateSave(name, 0))
	}
	for _, g := range c.gateways {
		g.link.change(func(faults *linkFaults) { faults.latency = saveRoundTrip / 2 })
	}
	time.Sleep(time.Second)
	c.takeEntryRequestCounts()
	var probes sync.WaitGroup
	delays := make([]time.Duration, saveRoundCount*len(names))
	for round := range saveRoundCount {
		var saves sync.WaitGroup
		saver := writer.getClient([]string{cmp.Or(pattern.secondActor, "user"), "user"}[round%2])
		for index, name := range names {
			saves.Go(func() {
				time.Sleep(time.Duration(index) * syncDuration / 4)
				_, err := saver.read(name)
				if err := errors.Join(err, saver.runSaveSteps(listUniqueSaveSteps(style, name, round), name, generateSave(name, round+1))); err != nil {
					t.Error(err)
					return
				}
				probes.Go(func() { delays[round*len(names)+index] = reader.measureSaveDelay(name, round+1) })
			})
		}
		saves.Wait()
		if time.Sleep(pattern.interval); pattern.alternatesSites {
			probes.Wait()
			writer, reader = reader, writer
		}
	}
	probes.Wait()
	time.Sleep(15 * time.Second) // For the puts that follow a hold.

	// A save takes one round trip, and a second if the reader asks for the content before its push arrives.
	maxDelay, maxPutCount := 3*saveRoundTrip, int64(len(delays))
	isOverlapping := pattern.interval < time.Second && !pattern.alternatesSites
	if isOverlapping || pattern.fileCount > 1 {
		maxDelay = 7 * saveRoundTrip
	}
	if style == "autocad" || isOverlapping && pattern.secondActor != "" { // A backup, or an unstored handoff version.
		maxPutCount *= 2
	}
	if slices.Max(delays) > maxDelay {
		t.Errorf("the saves were read after %v, expected at most %s", delays, maxDelay)
	}
	if putCount, getCount := c.takeEntryRequestCounts(); putCount > maxPutCount || getCount > maxPutCount {
		t.Errorf("%d saves took %d puts and %d gets of entries, expected at most %d of each", len(delays), putCount, getCount, maxPutCount)
	}
}

// takeEntryRequestCounts returns the requests of all processes for entry objects since its last call.
func (c *cluster) takeEntryRequestCounts() (putCount, getCount int64) {
	putCount, getCount = c.sequencerLink.entryPutCount.Swap(0), c.sequencerLink.entryGetCount.Swap(0)
	for _, g := range c.gateways {
		putCount += g.link.entryPutCount.Swap(0)
		getCount += g.link.entryGetCount.Swap(0)
	}
	return putCount, getCount
}

// listUniqueSaveSteps returns the steps of style with temporary names that no other save uses.
func listUniqueSaveSteps(style, name string, round int) (steps []string) {
	replacer := strings.NewReplacer(".tmp", fmt.Sprintf("%s%d.tmp", path.Base(name)[:1], round), ".sb-1-2", fmt.Sprintf(".sb-0000000%d-a1b2c3", round), "/new", "/new.tmp", "/old", "/old.tmp")
	for _, step := range saveStyles[style] {
		steps = append(steps, replacer.Replace(step))
	}
	return steps
}

// generateSave returns the content of name after saveCount saves, which is its first byte.
func generateSave(name string, saveCount int) []byte {
	return slices.Concat([]byte{byte(saveCount)}, []byte(name), generateRandomBytes(byte(saveCount), 16<<10))
}

// measureSaveDelay returns the time until g reads name with at least saveCount saves.
func (g *gateway) measureSaveDelay(name string, saveCount int) time.Duration {
	start := time.Now()
	for ; time.Since(start) < 30*time.Second; time.Sleep(saveRoundTrip / 16) {
		data, err := g.getClient("user").read(name)
		if len(data) == 0 || !bytes.Equal(data, generateSave(name, int(data[0]))) {
			g.cluster.t.Errorf("%s read %d bytes of %q (%v), expected a saved version", g.name, len(data), name, err)
			break
		}
		if int(data[0]) >= saveCount {
			break
		}
	}
	return time.Since(start)
}
