package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// Each prefix ends with a version that is held by the open handle h.
const (
	splitSavePrefix = "A.bob read plan.dwg; A.bob open g plan.dwg write; A.bob write-at g 0 bb; A.bob flush g; wait 10s; A.bob write-at g 2 bbbbbbbb; " +
		"A open h plan.dwg write; A write-at h 0 aa; A flush h; wait 10s; A write-at h 2 aaaaaaaa; A.bob close g"
	lockedSavePrefix = "A.bob read plan.dwg; A open h plan.dwg write; A.bob open g plan.dwg write; A.bob lock g 100 1; A.bob write-at g 0 bbbbbbbbbb; " +
		"A.bob close g; A lock h 100 1; A write-at h 0 aaaa; A flush h"
	otherClosePrefix = "A open h plan.dwg truncate; A open g plan.dwg write; A write-at h 0 aa; A write-at g 2 aa; A close g"
)

// runWithKills runs script once with a kill after each step from firstKillIndex on, and once with a kill after all of those.
func runWithKills(t *testing.T, script string, firstKillIndex int, checks string) {
	steps := strings.Split(script, "; ")
	for killIndex := firstKillIndex; killIndex <= len(steps); killIndex++ {
		t.Run(fmt.Sprint(killIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share plan.dwg 0123456789")
				for index, step := range steps {
					if c.runRecordedStep(step); index == killIndex || killIndex == len(steps) && index >= firstKillIndex {
						c.runScript("A kill; A kill; A reclaim")
					}
				}
				c.runScript("A kill; A reclaim =>; sync; " + checks + "; A cut-off-saves =>; wait 10s; A journal-below 1 => true")
			})
		})
	}
}

func TestReclaimedSessionKeepsHeldVersion(t *testing.T) {
	const hasBothSaves = "A has-content aaaaaaaaaa => true; A has-content bbbbbbbbbb => true"
	for name, test := range map[string]struct{ script, checks string }{
		"split save":  {splitSavePrefix + "; A close h", hasBothSaves},
		"locked save": {lockedSavePrefix + "; A write-at h 4 aaaaaa; A close h", hasBothSaves},
		"other close": {otherClosePrefix + "; A write-at h 4 aa; A close h", "contents => aaaaaa; A reports =>"},
	} {
		t.Run(name, func(t *testing.T) { runWithKills(t, test.script, 0, test.checks) })
	}
}

func TestKillAfterLockedFlushChangesNoVerdict(t *testing.T) {
	for write, expected := range map[string]string{"4 aaaa": "aaaaaaaabb, bbbbbbbbbb", "3 cc": "aaaccbbbbb"} {
		t.Run(write, func(t *testing.T) {
			runWithKills(t, lockedSavePrefix+"; A write-at h "+write+"; A close h", strings.Count(lockedSavePrefix, ";"), "contents => "+expected)
		})
	}
}

func TestLostSessionLeavesHeldVersion(t *testing.T) {
	for name, test := range map[string]struct{ prefix, checks string }{
		"split save":             {splitSavePrefix, "A has-content bbbbbbbbbb => true"},
		"locked save":            {lockedSavePrefix, "contents => aaaabbbbbb, bbbbbbbbbb"},
		"other close":            {otherClosePrefix, "contents => aaaa; B reports => POSSIBLY_OVERWRITTEN"},
		"other close with flush": {otherClosePrefix + "; A flush h", "contents => aaaa; B reports =>"},
	} {
		for _, fault := range []string{"A abort h", "A kill", "A crash"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					startCluster(t, true).runScript(strings.Join([]string{
						"share plan.dwg 0123456789", test.prefix, fault, "sync", test.checks, "A recover-cut-off-saves; wait 10s; A journal-below 1 => true",
					}, "; "))
				})
			})
		}
	}
	t.Run("other close/after a reclaim", func(t *testing.T) {
		runWithKills(t, otherClosePrefix+"; A abort h", 0, "B reports => POSSIBLY_OVERWRITTEN")
	})
}
