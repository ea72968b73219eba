package vfs

import (
	"context"
	"fmt"
	"time"

	"sitefs/internal/platform"
)

const (
	// backlogBytesPerRecord converts the journal's record limit to one on the memory of unstored changes.
	backlogBytesPerRecord = 1 << 10
	// A user may take these percentages of the memory that other users leave. The difference lets a save
	// that has begun finish with its renames and deletes.
	newSaveBacklogPercent = 90
	maxBacklogPercent     = 95
	// backlogTimeout is how long a change waits for the backlog to shrink. SMB clients wait 60 s.
	backlogTimeout       = 20 * time.Second
	backlogCheckInterval = 20 * time.Millisecond
)

// WaitForBacklog implements FileSystem.
func (v *Volume) WaitForBacklog(ctx context.Context, client Client, beginsSave bool) error {
	if beginsSave && v.config.ReserveSave != nil && v.config.IsStoreReachable() {
		if delay := v.config.ReserveSave(client.GUID); delay > 0 {
			if err := platform.Sleep(ctx, v.config.Runtime, delay); err != nil {
				return err
			}
		}
	}
	for waited := time.Duration(0); !v.isWithinBacklogShare(client.User, beginsSave); waited += backlogCheckInterval {
		if waited >= backlogTimeout || !v.config.IsStoreReachable() {
			return fmt.Errorf("%w: user %q has too many unstored changes", ErrDiskFull, client.User)
		}
		if err := platform.Sleep(ctx, v.config.Runtime, backlogCheckInterval); err != nil {
			return err
		}
	}
	return nil
}

// GetBacklogRecordCount returns what the memory of the unstored changes counts against the journal's record limit.
func (v *Volume) GetBacklogRecordCount() int64 {
	return v.config.Replica.GetBacklogMemoryBytes() / backlogBytesPerRecord
}

func (v *Volume) isWithinBacklogShare(user string, beginsSave bool) bool {
	percent := int64(maxBacklogPercent)
	if beginsSave {
		percent = newSaveBacklogPercent
	}
	usedBytes := v.config.Replica.GetBacklogMemoryBytes()
	limitBytes := v.config.Cache.GetMaxJournalRecords() * backlogBytesPerRecord
	if usedBytes < limitBytes*percent/100 && v.config.Cache.HasMemoryFor(usedBytes) {
		return true
	}
	ownBytes := v.config.Replica.GetUserBacklogMemoryBytes(user)
	return ownBytes < (limitBytes-(usedBytes-ownBytes))*percent/100 && v.config.Cache.HasMemoryFor(ownBytes)
}
