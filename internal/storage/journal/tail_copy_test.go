package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

// sharingDisk makes each mirror a platform.FlushSharer, and counts their calls of Sync.
type sharingDisk struct {
	*memdisk.Disk
	t               *testing.T
	mirrorSyncCount *atomic.Int64
}

func newSharingDisk(t *testing.T, disk *memdisk.Disk) sharingDisk {
	return sharingDisk{disk, t, new(atomic.Int64)}
}

func (d sharingDisk) Create(name string) (platform.File, error) {
	file, err := d.Disk.Create(name)
	if err != nil || !strings.HasPrefix(name, "journal-mirror/") {
		return file, err
	}
	return &sharingFile{File: file, disk: d, isWritten: map[int64]bool{}}, nil
}

type sharingFile struct {
	platform.File
	disk         sharingDisk
	isWritten    map[int64]bool
	hasNewBlocks bool
}

func (f *sharingFile) WriteAt(data []byte, offset int64) (int, error) {
	for position := offset; position < offset+int64(len(data)); position++ {
		f.hasNewBlocks = f.hasNewBlocks || !f.isWritten[position]
		f.isWritten[position] = true
	}
	return f.File.WriteAt(data, offset)
}

func (f *sharingFile) Sync() error {
	f.disk.mirrorSyncCount.Add(1)
	f.hasNewBlocks = false
	return f.File.Sync()
}

func (*sharingFile) CanShareFlush(platform.File) bool { return true }

func (f *sharingFile) WriteOut(platform.File) error {
	assert.False(f.disk.t, f.hasNewBlocks, "WriteOut follows a write that is no overwrite")
	return f.File.Sync()
}

func openWithSlots(t *testing.T, disk platform.Disk) *Journal {
	opened, err := Open(Config{Runtime: platform.System{}, Disk: disk, SegmentBytes: 64 << 10})
	require.NoError(t, err)
	return opened
}

func TestSmallRoundsRarelySyncTheMirror(t *testing.T) {
	disk := newSharingDisk(t, memdisk.New())
	opened := openWithSlots(t, disk)
	for index := range 100 {
		commitRecord(t, opened, fmt.Sprint("file", index))
	}
	require.LessOrEqual(t, disk.mirrorSyncCount.Load(), int64(10))
}

func TestPowerLossAndDamageLoseNoSyncedRecordUnreported(t *testing.T) {
	original := memdisk.New()
	written, expected := openWithSlots(t, newSharingDisk(t, original)), map[ID]string{}
	for index := range 300 {
		label := fmt.Sprint("file", index)
		id := commitRecord(t, written, label)
		expected[id] = label
		name, payloadOffset := written.getPath(written.active.name), written.records.get(id).payloadOffset
		for damage, applyDamage := range map[string]func(*memdisk.Disk) error{
			"removal": func(disk *memdisk.Disk) error { return disk.Remove(name) },
			"zeros": func(disk *memdisk.Disk) error {
				file, data := readFile(t, disk, name)
				_, err := file.WriteAt(make([]byte, int64(len(data))-payloadOffset+20), payloadOffset-20)
				return err
			},
		} {
			disk := original.CloneAfterPowerLoss(nil)
			require.NoError(t, applyDamage(disk))
			opened := requireRecordData(t, disk, expected)
			actual := make([]byte, len(makeRecord(label).Payload))
			isIntact := opened.ReadPayload(id, actual, 0) == nil && slices.Equal(actual, makeRecord(label).Payload)
			require.True(t, isIntact && damage == "zeros" || slices.Contains(opened.DamagedSegments(), name), "%s after %s", damage, label)
		}
	}
}

func TestPowerLossWithinRoundIsNoDamage(t *testing.T) {
	for seed := range uint64(10) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		opened := openWithSlots(t, []platform.Disk{disk, newSharingDisk(t, disk)}[seed%2])
		state := map[ID]string{}
		for index := range 30 {
			var clones []*memdisk.Disk
			lossSeed := random.Uint64()
			disk.SetHook(func(operation memdisk.Operation, _ string) error {
				if operation == memdisk.OperationSync {
					clones = append(clones, disk.CloneAfterPowerLoss(rand.NewPCG(lossSeed, uint64(len(clones)))))
				}
				return nil
			})
			commitRecord(t, opened, fmt.Sprint("file", index))
			disk.SetHook(nil)
			allowed := []map[ID]string{state, readState(t, opened)}
			for _, clone := range clones {
				_, recovered := assertRecovered(t, clone, allowed)
				assertRecovered(t, clone.CloneAfterPowerLoss(nil), []map[ID]string{recovered})
			}
			state = allowed[1]
		}
	}
}
