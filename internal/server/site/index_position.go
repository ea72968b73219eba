package site

import (
	"errors"
	"io/fs"

	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// The index's store takes a damaged or missing write-ahead log for its end, and opens at an earlier position. So a
// file outside of it has a framed record.Checkpoint with a position that was durable. An older value is true as
// well, but would hide such damage after a power loss.

const (
	positionFileName     = "index-position"
	maxPositionFileBytes = 64
)

// recordIndexPosition ignores errors, which leave an older position or none.
func recordIndexPosition(disk platform.Disk, position uint64) {
	file, err := disk.Open(positionFileName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = disk.Create(positionFileName)
		_ = disk.SyncDirectory(".")
	}
	if err == nil {
		_, _ = file.WriteAt(record.Encode(&record.Checkpoint{Position: position}), 0)
		_ = errors.Join(file.Sync(), file.Close())
	}
}

// openServedIndex opens an index that records the position of each group of batches before clients can see the group.
func openServedIndex(c Config, store objectstore.Store) (*index.Index, error) {
	replicate := c.Membership.ReplicateFeed
	c.Membership.ReplicateFeed = func(position uint64, batches []*record.Batch, lastHash []byte) func() error {
		waitForStandby := func() error { return nil }
		if replicate != nil {
			waitForStandby = replicate(position, batches, lastHash)
		}
		return func() error {
			if len(batches) > 0 { // A snapshot is not durable yet.
				recordIndexPosition(c.Cache.Disk, position)
			}
			return waitForStandby()
		}
	}
	return openIndex(c, store)
}

// ReadIndexPosition returns 0 unless the file is intact.
func ReadIndexPosition(disk platform.Disk) uint64 {
	file, err := disk.Open(positionFileName)
	if err != nil {
		return 0
	}
	defer file.Close()
	data, checkpoint := make([]byte, maxPositionFileBytes), &record.Checkpoint{}
	if count, _ := file.ReadAt(data, 0); record.DecodePrefix(data[:count], checkpoint) != nil {
		return 0
	}
	return checkpoint.Position
}

// IsIndexLost reports whether the index of config, which is not open, is empty or older than it has been.
func IsIndexLost(config Config) (bool, error) {
	opened, err := openIndex(config, nil)
	if err != nil {
		return false, err
	}
	return opened.Position() < max(1, ReadIndexPosition(config.Cache.Disk)), opened.Close()
}
