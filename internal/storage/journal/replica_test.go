package journal

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

// replicatedDisk sends a channel for the replica's answer to each sync, once requests is set.
type replicatedDisk struct {
	platform.Disk
	requests chan chan error
}

type replicatedTestFile struct {
	platform.File
	disk *replicatedDisk
}

func (d *replicatedDisk) Create(name string) (platform.File, error) {
	file, err := d.Disk.Create(name)
	return replicatedTestFile{file, d}, err
}

func (f replicatedTestFile) SyncLocally() (waitForReplica func() error, err error) {
	if f.disk.requests != nil {
		answer := make(chan error, 1)
		f.disk.requests <- answer
		waitForReplica = func() error { return <-answer }
	}
	return waitForReplica, f.Sync()
}

func TestRoundsOverlapTheReplicaAndFinishInOrder(t *testing.T) {
	for _, firstAnswer := range []error{nil, io.ErrClosedPipe} {
		synctest.Test(t, func(t *testing.T) {
			disk := &replicatedDisk{Disk: memdisk.New()}
			j, err := Open(Config{Runtime: platform.System{}, Disk: disk})
			require.NoError(t, err)
			disk.requests = make(chan chan error, 2)
			results := make(chan error, 2)
			for range 2 {
				_, err := j.Append(Record{Kind: KindChange})
				require.NoError(t, err)
				go func() { results <- j.Sync(t.Context()) }()
				synctest.Wait()
			}
			first, second := <-disk.requests, <-disk.requests
			second <- nil
			synctest.Wait()
			require.Empty(t, results)
			first <- firstAnswer
			require.ErrorIs(t, <-results, firstAnswer)
			require.ErrorIs(t, <-results, firstAnswer)
			nextID, err := ReadNextID(disk.Disk)
			require.NoError(t, err)
			require.Equal(t, ID(3), nextID)
		})
	}
}
