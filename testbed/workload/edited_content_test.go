package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"sitefs/testbed/cluster"
)

func generateBytes(t *testing.T, content *EditedContent) []byte {
	t.Helper()
	var output bytes.Buffer
	if _, err := content.WriteTo(&output); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestEditedContentIsCheckedInEveryByte(t *testing.T) {
	parent := NewEditedContent(300)
	edited := parent.ApplyEdit(0.3, 3)
	content := generateBytes(t, edited)
	damaged := [][]byte{content[:len(content)-1], append(bytes.Clone(content), 0), slices.Concat(content[:150], generateBytes(t, parent)[150:])}
	for offset := range content {
		damaged = append(damaged, bytes.Clone(content))
		damaged[len(damaged)-1][offset] ^= 0x80
	}
	for index, content := range damaged {
		if _, err := IdentifyContent(content); !errors.Is(err, ErrWrongContent) {
			t.Errorf("damaged content %d returned %v, expected ErrWrongContent", index, err)
		}
	}
}

func TestEditedContentIsCheckedAcrossBlocks(t *testing.T) {
	edited := NewEditedContent(2*blockBytes + 3) // The checksum is in two blocks.
	content := generateBytes(t, edited)
	for _, input := range []io.Reader{bytes.NewReader(content), iotest.HalfReader(bytes.NewReader(content)), iotest.DataErrReader(bytes.NewReader(content))} {
		if actual, err := identifyStream(input); actual != edited.Version || err != nil {
			t.Errorf("identifyStream of %T returned %+v and %v, expected %+v", input, actual, err, edited.Version)
		}
	}
	closed := fmt.Errorf("connection closed: %w", io.EOF)
	if _, err := identifyStream(io.MultiReader(bytes.NewReader(content[:blockBytes]), iotest.ErrReader(closed))); !errors.Is(err, closed) {
		t.Errorf("a closed connection returned %v, expected %v", err, closed)
	}
}

// countNewBytes returns the number of bytes of content that are in no window of 8 bytes that previous has too.
func countNewBytes(content, previous []byte) (byteCount int64) {
	const windowBytes = 8
	windows := map[[windowBytes]byte]bool{}
	for offset := range len(previous) - windowBytes + 1 {
		windows[[windowBytes]byte(previous[offset:])] = true
	}
	sharedEnd := 0
	for offset := range content {
		if offset+windowBytes <= len(content) && windows[[windowBytes]byte(content[offset:])] {
			sharedEnd = offset + windowBytes
		}
		if offset >= sharedEnd {
			byteCount++
		}
	}
	return byteCount
}

func TestChangedBytesMatchTheContent(t *testing.T) {
	content := NewEditedContent(50_000)
	for range 30 {
		edited := content.DrawEdit()
		actual := generateBytes(t, edited)
		if version, err := IdentifyContent(actual); version != edited.Version || err != nil {
			t.Fatalf("IdentifyContent returned %+v and %v, expected %+v", version, err, edited.Version)
		}
		// The size field can be unchanged, and a kept range can be shorter than a window.
		if newBytes := countNewBytes(actual, generateBytes(t, content)); math.Abs(float64(newBytes-edited.ChangedBytes)) > 64 {
			t.Errorf("%d bytes are new, but ChangedBytes is %d", newBytes, edited.ChangedBytes)
		}
		content = edited
	}
}

func TestRepeatedEditsKeepTheirDistributionAndBounds(t *testing.T) {
	const initialBytes, editCount = 1_000_000, 4000
	content, smallest := NewEditedContent(initialBytes), NewEditedContent(MinFileBytes)
	var fractions []float64
	grownCount := 0
	for range editCount {
		edited := content.DrawEdit()
		fractions = append(fractions, float64(edited.ChangedBytes)/float64(content.Version.SizeBytes))
		if edited.Version.SizeBytes > initialBytes {
			grownCount++
		}
		content, smallest = edited, smallest.DrawEdit()
		if size := content.Version.SizeBytes; size < initialBytes || size > 1.7*initialBytes || len(content.Extents) > 2000 || smallest.Version.SizeBytes < MinFileBytes {
			t.Fatalf("the files have %d bytes in %d extents, and %d bytes", size, len(content.Extents), smallest.Version.SizeBytes)
		}
	}
	slices.Sort(fractions)
	if minimum, median, maximum := fractions[0], fractions[editCount/2], fractions[editCount-1]; minimum < 0.0049 || math.Abs(median-0.04) > 0.005 || maximum < 0.39 || maximum > 0.4 {
		t.Errorf("edits change %v to %v of the file with a median of %v, expected 0.005 to 0.4 and 0.04", minimum, maximum, median)
	}
	if grownCount < editCount/2 {
		t.Errorf("%d of %d edits have insertions, expected most", grownCount, editCount)
	}
}

func TestLastingSizesFollowTheDistributionOfSaves(t *testing.T) {
	options := Options{MeanFileBytes: 700_000, HasSizeTail: true, ProjectCount: 56, FilesPerProject: 20}
	projectZipf, fileZipf := NewZipf(options.ProjectCount), NewZipf(options.FilesPerProject)
	largeShare := 0.0
	for index, sizeBytes := range options.drawLastingSizes(projectZipf, fileZipf) {
		if sizeBytes > 700_000 {
			largeShare += projectZipf.getProbability(index/20) * fileZipf.getProbability(index%20)
		}
	}
	if math.Abs(largeShare-0.159) > 0.032 { // Half of the most popular file's share.
		t.Errorf("%.3f of the saves are above the mean size, expected 0.159", largeShare)
	}
}

func TestFloorOfEditCountsChangedBytesAndWholeRead(t *testing.T) {
	description := cluster.Description{StoreLatencyMilliseconds: 30, Sites: []cluster.Site{
		{RoundTripMilliseconds: 100, LinkBitsPerSecond: 8e6}, {RoundTripMilliseconds: 240, LinkBitsPerSecond: 2e6},
	}}
	for changedBytes, expected := range map[int64]time.Duration{50_000: 200 + 700, 200_000: 200 + 100 + 700, 500_000: 200 + 2000 - 100} {
		transfer := Transfer{DestinationIndex: 1, ChangedBytes: changedBytes, WriteTime: 100 * time.Millisecond, ReadTime: 700 * time.Millisecond}
		if actual := transfer.ComputeFloor(description); actual != expected*time.Millisecond {
			t.Errorf("the floor for %d changed bytes is %s, expected %s", changedBytes, actual, expected*time.Millisecond)
		}
	}
}
