package e2e

import (
	"strings"
	"testing"
)

func TestBacklogSurvivesKillsAndDrains(t *testing.T) {
	output := runTestbed(t, "scale-backlog", "--dir", t.TempDir(), "--size", "32", "--small-files", "50", "--no-delay")
	if !strings.Contains(string(output), "55.00 files") {
		t.Fatalf("output does not report 55 verified files:\n%s", output)
	}
}

func TestCacheScaleCommandChecksItsReads(t *testing.T) {
	output := runTestbed(t, "scale-cache", "--dir", t.TempDir(), "--size", "1", "--file-size", "8", "--delta-size", "4", "--skip-scan")
	if !strings.Contains(string(output), "1 GiB cache, cached read") {
		t.Fatalf("output does not report the read after the restart:\n%s", output)
	}
}

func TestLargeSaveCommandChecksItsReads(t *testing.T) {
	output := runTestbed(t, "scale-save", "--dir", t.TempDir(), "--sizes", "10", "--write-rates", "50")
	if !strings.Contains(string(output), "10 MiB at 50 MiB per second, save-to-open") {
		t.Fatalf("output does not report save-to-open:\n%s", output)
	}
}
