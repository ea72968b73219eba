package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"time"

	"sitefs/testbed/cluster"
)

func TestIdentifyContentChecksEveryByte(t *testing.T) {
	expected := NewVersion(300)
	content := expected.GenerateContent()
	if actual, err := IdentifyContent(bytes.Clone(content)); actual != expected || err != nil {
		t.Fatalf("IdentifyContent returned %+v and %v, expected %+v", actual, err, expected)
	}
	damaged := [][]byte{nil, content[:299], append(bytes.Clone(content), 0), make([]byte, 300), slices.Concat(content[:150], NewVersion(300).GenerateContent()[150:])}
	for offset := range content {
		damaged = append(damaged, bytes.Clone(content))
		damaged[len(damaged)-1][offset] ^= 1
	}
	for index, content := range damaged {
		if _, err := IdentifyContent(bytes.Clone(content)); !errors.Is(err, ErrWrongContent) {
			t.Errorf("damaged content %d returned %v, expected ErrWrongContent", index, err)
		}
	}
}

func TestIdentifyStreamChecksEveryBlock(t *testing.T) {
	expected := NewVersion(2*blockBytes + 5)
	content := expected.GenerateContent()
	for _, input := range []io.Reader{bytes.NewReader(content), iotest.HalfReader(bytes.NewReader(content)), iotest.DataErrReader(bytes.NewReader(content))} {
		if actual, err := identifyStream(input); actual != expected || err != nil {
			t.Errorf("identifyStream of %T returned %+v and %v, expected %+v", input, actual, err, expected)
		}
	}
	swapped := slices.Concat(content[:blockBytes], content[:blockBytes], content[2*blockBytes:])
	damaged := [][]byte{swapped, content[:blockBytes], content[:2*blockBytes], slices.Concat(content, content)}
	for _, offset := range []int{blockBytes - 1, blockBytes, 2 * blockBytes, len(content) - 1} {
		damaged = append(damaged, bytes.Clone(content))
		damaged[len(damaged)-1][offset] ^= 1
	}
	for index, content := range damaged {
		if _, err := IdentifyContent(content); !errors.Is(err, ErrWrongContent) {
			t.Errorf("damaged content %d returned %v, expected ErrWrongContent", index, err)
		}
	}
	closed := fmt.Errorf("connection closed: %w", io.EOF)
	for _, byteCount := range []int{0, blockBytes, len(content)} {
		if _, err := identifyStream(io.MultiReader(bytes.NewReader(content[:byteCount]), iotest.ErrReader(closed))); !errors.Is(err, closed) {
			t.Errorf("a connection that closed after %d bytes returned %v, expected %v", byteCount, err, closed)
		}
	}
}

func TestSummarizeUsesNearestRank(t *testing.T) {
	var samples []time.Duration
	for value := 200; value > 0; value-- {
		samples = append(samples, time.Duration(value)*time.Millisecond)
	}
	if actual, expected := Summarize(samples), (Summary{Count: 200, P50: 100, P90: 180, P99: 198, Max: 200}); actual != expected {
		t.Errorf("summary is %+v, expected %+v", actual, expected)
	}
}

func TestDistributionsMatchTheirParameters(t *testing.T) {
	const drawCount = 1_000_000
	options, zipf := Options{MeanFileBytes: 700_000, HasSizeTail: true}, NewZipf(4)
	var totalBytes, maxBytes int64
	var counts [4]float64
	for range drawCount {
		size := options.DrawFileSize()
		totalBytes, maxBytes = totalBytes+size, max(maxBytes, size)
		counts[zipf.DrawIndex()]++
	}
	if mean := totalBytes / drawCount; mean < 650_000 || mean > 750_000 || maxBytes < 200e6 || maxBytes > 301e6 {
		t.Errorf("sizes have mean %d and maximum %d, expected about 700000 and 300000000", mean, maxBytes)
	}
	if ratio := counts[0] / counts[3]; math.Abs(ratio-4) > 0.2 {
		t.Errorf("the first index is %.2f times as frequent as the fourth, expected 4", ratio)
	}
}

func TestComputeFloor(t *testing.T) {
	description := cluster.Description{StoreLatencyMilliseconds: 30, Sites: []cluster.Site{
		{RoundTripMilliseconds: 100, LinkBitsPerSecond: 8e6}, {RoundTripMilliseconds: 250, LinkBitsPerSecond: 4e6},
	}}
	if actual, expected := ComputeFloor(description, 0, 1, 500_000), (30+50+125+1000)*time.Millisecond; actual != expected {
		t.Errorf("floor is %s, expected %s", actual, expected)
	}
}

func TestCompareListing(t *testing.T) {
	files := []*loadFile{{path: "p/plan.dwg", style: StyleBackup, versions: []Version{{1, 100}, {2, 200}}}}
	for name, test := range map[string]struct {
		sizes                 map[string]int
		isValid               bool
		expectedConflictCount int
	}{
		"equal":          {map[string]int{"plan.dwg": 200, "plan.bak": 100}, true, 0},
		"old version":    {map[string]int{"plan.dwg": 100, "plan.bak": 100}, false, 0},
		"missing backup": {map[string]int{"plan.dwg": 200}, false, 0},
		"temporary file": {map[string]int{"plan.dwg": 200, "plan.bak": 100, "1.tmp": 200}, false, 0},
		"conflict copy":  {map[string]int{"plan.dwg": 200, "plan.bak": 100, "plan (conflict a).dwg": 100}, true, 1},
	} {
		var entries []fs.FileInfo
		for fileName, size := range test.sizes {
			info, _ := fstest.MapFS{fileName: {Data: make([]byte, size)}}.Stat(fileName)
			entries = append(entries, info)
		}
		if conflictNames, err := compareListing(entries, files); (err == nil) != test.isValid || len(conflictNames) != test.expectedConflictCount {
			t.Errorf("%s: compareListing returned %q and %v", name, conflictNames, err)
		}
	}
}
