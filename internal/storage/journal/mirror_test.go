package journal

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

// listSegments omits a spare that was never used, which has frame number 0 and no mirror.
func listSegments(disk *memdisk.Disk) []string {
	return slices.DeleteFunc(disk.FileNames(), func(name string) bool {
		return !strings.HasPrefix(name, "journal/0") || strings.HasPrefix(name, "journal/0000000000000000-")
	})
}

// requireRecordData opens the journal twice, with a power loss between, and returns the first.
func requireRecordData(t *testing.T, disk *memdisk.Disk, expected map[ID]string) *Journal {
	t.Helper()
	first := mustOpen(t, disk)
	for _, opened := range []*Journal{first, mustOpen(t, disk.CloneAfterPowerLoss(nil))} {
		actual := map[ID]string{}
		require.NoError(t, opened.Replay(KindChange, func(id ID, data []byte) error {
			actual[id] = string(data)
			return nil
		}))
		require.Equal(t, expected, actual)
		require.Empty(t, opened.Damaged())
		require.False(t, opened.IsNew())
	}
	return first
}

func TestTruncationLosesOnlyPayloadsAndIsReported(t *testing.T) {
	original, expected := writeHistory(t)
	for _, name := range listSegments(original) {
		_, data := readFile(t, original, name)
		for size := int64(0); size < int64(len(data)); size += 7 {
			disk := original.Clone()
			file, _ := readFile(t, disk, name)
			require.NoError(t, file.Truncate(size))
			opened := requireRecordData(t, disk, expected)
			for id, label := range expected {
				if opened.ReadPayload(id, makeRecord(label).Payload, 0) != nil {
					require.Equal(t, []string{name}, opened.DamagedSegments(), "truncated to %d bytes", size)
				}
			}
		}
	}
}

func TestMissingSegmentsLoseOnlyPayloadsAndAreReported(t *testing.T) {
	original, expected := writeHistory(t)
	names := listSegments(original)
	for _, removed := range append(slices.Collect(slices.Chunk(names, 1)), names) {
		disk := original.Clone()
		for _, name := range removed {
			require.NoError(t, disk.Remove(name))
		}
		require.Equal(t, removed, requireRecordData(t, disk, expected).DamagedSegments())
	}
}

func TestMissingMirrorsLoseNothing(t *testing.T) {
	disk, expected := writeHistory(t)
	names, err := disk.List("journal-mirror")
	require.NoError(t, err)
	require.Len(t, names, len(listSegments(disk)))
	for _, name := range names {
		require.NoError(t, disk.Remove("journal-mirror/"+name))
	}
	assertRecovered(t, disk, []map[ID]string{expected})
}

func TestTruncationWithoutMirrorIsReported(t *testing.T) {
	original := memdisk.New()
	written := mustOpen(t, original)
	_, err := written.Append(makeRecord("acknowledged"))
	require.NoError(t, err)
	require.NoError(t, written.Sync(t.Context()))
	name := listSegments(original)[0]
	require.NoError(t, original.Remove("journal-mirror/"+path.Base(name)))
	_, data := readFile(t, original, name)
	payloadOffset := int64(bytes.LastIndex(data, makeRecord("acknowledged").Payload))
	for size, expected := range map[int64][]string{payloadOffset: {name}, written.active.writeOffset + 8: nil} {
		disk := original.Clone()
		file, _ := readFile(t, disk, name)
		require.NoError(t, file.Truncate(size))
		require.Equal(t, expected, mustOpen(t, disk).DamagedSegments(), "truncated to %d bytes", size)
	}
}

func TestOverwrittenEndAfterPowerLossIsReported(t *testing.T) {
	original := memdisk.New()
	written := mustOpen(t, original)
	name, offset := listSegments(original)[0], written.active.writeOffset
	ids, err := written.Append(makeRecord("acknowledged"))
	require.NoError(t, err)
	require.NoError(t, written.Sync(t.Context()))
	disk := original.CloneAfterPowerLoss(nil)
	file, data := readFile(t, disk, name)
	_, err = file.WriteAt(make([]byte, int64(len(data))-offset), offset)
	require.NoError(t, err)
	require.Equal(t, []string{name}, requireRecordData(t, disk, map[ID]string{ids[0]: "acknowledged"}).DamagedSegments())
}
