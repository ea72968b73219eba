package journal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func commitRecord(t testing.TB, opened *Journal, name string) ID {
	t.Helper()
	ids, err := opened.Append(makeRecord(name))
	requireNoError(t, errors.Join(err, opened.Sync(t.Context())))
	return ids[0]
}

func readFile(t testing.TB, disk platform.Disk, name string) (platform.File, []byte) {
	file, err := disk.Open(name)
	requireNoError(t, err)
	size, _ := file.Size()
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	requireNoError(t, err)
	return file, data
}

func writeHistory(t testing.TB) (*memdisk.Disk, map[ID]string) {
	disk, state := memdisk.New(), map[ID]string{}
	opened := mustOpen(t, disk)
	for index := range 20 {
		name := fmt.Sprintf("<file %02d>", index)
		id := commitRecord(t, opened, name)
		if state[id] = name; index%3 == 1 {
			opened.Retire(id)
			delete(state, id)
		}
	}
	requireNoError(t, opened.Sync(t.Context()))
	requireNoError(t, opened.preparations.Wait())
	return disk, state
}

func TestAnyDamagedByteLosesNoRecordData(t *testing.T) {
	original, expected := writeHistory(t)
	for _, name := range original.FileNames() {
		_, data := readFile(t, original, name)
		for offset := range data {
			disk := original.Clone()
			file, _ := readFile(t, disk, name)
			_, err := file.WriteAt([]byte{^data[offset]}, int64(offset))
			requireNoError(t, err)
			opened, actual := mustOpen(t, disk), map[ID]string{}
			requireNoError(t, opened.Replay(KindChange, func(id ID, data []byte) error {
				actual[id] = string(data)
				return nil
			}))
			if !maps.Equal(actual, expected) || len(opened.Damaged()) > 0 {
				t.Fatalf("byte %d of %s: recovered %v with damage %v, expected %v", offset, name, actual, opened.Damaged(), expected)
			}
		}
	}
}

// destroyData overwrites every copy of data, which fails the checksum of each frame that has one.
func destroyData(t *testing.T, disk *memdisk.Disk, data string) {
	for _, name := range disk.FileNames() {
		file, content := readFile(t, disk, name)
		_, err := file.WriteAt(bytes.ReplaceAll(content, []byte(data), make([]byte, len(data))), 0)
		requireNoError(t, err)
	}
}

func TestDestroyedRecordIsReportedByLabelUntilRetired(t *testing.T) {
	const label = "plan.dwg"
	for _, laterCount := range []int{1, 30} {
		disk, expected := writeHistory(t)
		opened := mustOpen(t, disk)
		ids, err := opened.Append(Record{Kind: KindLocalWrite, Label: label, Data: []byte("secret")})
		requireNoError(t, errors.Join(err, opened.Sync(t.Context())))
		for index := range laterCount {
			name := fmt.Sprint("later", index)
			expected[commitRecord(t, opened, name)] = name
		}
		destroyData(t, disk, "secret")
		for range 2 {
			opened = mustOpen(t, disk)
			if damages := opened.Damaged(); len(damages) != 1 || damages[0].ID != ids[0] || damages[0].Label != label {
				t.Fatalf("damage is %+v, expected record %d with its label", damages, ids[0])
			}
			if actual := readState(t, opened); !maps.Equal(actual, expected) {
				t.Fatalf("recovered %v, expected %v", actual, expected)
			}
		}
		opened.Retire(ids[0])
		requireNoError(t, opened.Close())
		assertRecovered(t, disk, []map[ID]string{expected})
	}
}

func TestConcurrentSyncsShareOneFdatasync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New()
		opened, err := Open(Config{Runtime: platform.System{}, Disk: disk})
		requireNoError(t, err)
		commitRecord(t, opened, "first")
		var syncCount, mirrorSyncCount atomic.Int64
		disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationSync || operation == memdisk.OperationSyncDirectory {
				if strings.HasPrefix(name, "journal-mirror") {
					mirrorSyncCount.Add(1)
				} else {
					syncCount.Add(1)
				}
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		var writers sync.WaitGroup
		for range 50 {
			writers.Go(func() { commitRecord(t, opened, "name") })
		}
		writers.Wait()
		requireNoError(t, opened.Sync(t.Context()))
		if syncCount.Load() > 2 || mirrorSyncCount.Load() > 2 {
			t.Fatalf("50 commits took %d syncs and %d of the mirror, expected at most 2 each", syncCount.Load(), mirrorSyncCount.Load())
		}
	})
}

func TestLongLivedRecordsKeepFewSegments(t *testing.T) {
	disk, expected := memdisk.New(), map[ID]string{}
	opened := mustOpen(t, disk)
	for index := range 2000 {
		if id := commitRecord(t, opened, "name"); index%100 == 0 {
			expected[id] = "name"
		} else {
			opened.Retire(id)
		}
	}
	requireNoError(t, opened.ReleaseSpace(t.Context()))
	if count := opened.Statistics().SegmentCount; count > 14 {
		t.Fatalf("%d records keep %d segments", len(expected), count)
	}
	assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{expected})
}

func TestReserveAcceptsRecordsOnAFullDisk(t *testing.T) {
	disk := memdisk.New()
	opened := mustOpen(t, disk)
	expected := map[ID]string{commitRecord(t, opened, "first"): "first"}
	disk.SetCapacity(disk.UsedBytes())
	for {
		ids, err := opened.Append(makeRecord("later"))
		if errors.Is(err, ErrFull) {
			break
		}
		expected[ids[0]] = "later"
		requireNoError(t, opened.Sync(t.Context()))
	}
	if len(expected) < 5 {
		t.Fatalf("the reserve took %d records, expected at least 5", len(expected))
	}
	restarted := disk.CloneAfterPowerLoss(nil)
	assertRecovered(t, restarted, []map[ID]string{expected})
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk, _ := writeHistory(t)
	name := disk.FileNames()[0]
	requireNoError(t, disk.Rename(name, strings.Replace(name, ".v1", ".v2", 1)))
	if _, err := openJournal(disk); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("error is %v, expected one about the format version", err)
	}
}

func TestRealDirectory(t *testing.T) {
	disk, err := platform.OpenDirectory(t.TempDir() + "/state")
	requireNoError(t, err)
	opened, expected := mustOpen(t, disk), map[ID]string{}
	for index := range 40 {
		expected[commitRecord(t, opened, fmt.Sprint(index))] = fmt.Sprint(index)
	}
	requireNoError(t, opened.Close())
	opened, _ = assertRecovered(t, disk, []map[ID]string{expected})
	requireNoError(t, opened.Close())
}

// FuzzDecodeMetadata bypasses the checksum, which would otherwise hide the decoder from the fuzzer.
func FuzzDecodeMetadata(f *testing.F) {
	seed := frame{kind: frameSummary, liveRanges: []idRange{{1, 4}}, retiredIDs: []ID{7}, entries: []entry{{id: 9, label: "a", data: []byte("b")}}}
	f.Add(seed.encode(nil, 1, nil)[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, metadata []byte) {
		var decoded frame
		if decoded.decodeMetadata(metadata) && decodeFrame(decoded.encode(nil, 1, nil), 0, 1) == nil {
			t.Fatal("a decoded frame does not survive encoding")
		}
	})
}

// FuzzOverwriteSegment checks that a record is recovered or reported.
func FuzzOverwriteSegment(f *testing.F) {
	original, expected := writeHistory(f)
	names := listSegments(original)
	f.Add(uint8(0), uint16(0), bytes.Repeat([]byte{0xff}, 600))
	f.Add(uint8(1), uint16(300), make([]byte, 4000))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte) {
		disk := original.Clone()
		file, _ := readFile(t, disk, names[int(fileIndex)%len(names)])
		_, err := file.WriteAt(data, int64(offset))
		requireNoError(t, err)
		opened, missing := mustOpen(t, disk), maps.Clone(expected)
		for _, damage := range opened.Damaged() {
			delete(missing, damage.ID)
		}
		requireNoError(t, opened.Replay(KindChange, func(id ID, data []byte) error {
			if expected[id] != string(data) {
				t.Errorf("record %d is %q, expected %q", id, data, expected[id])
			}
			delete(missing, id)
			return nil
		}))
		if len(missing) > 0 {
			t.Fatalf("records %v vanished without a report", missing)
		}
	})
}
