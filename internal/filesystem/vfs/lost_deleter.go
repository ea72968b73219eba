package vfs

import (
	"maps"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// A client that crashes between the delete and the create of a save has sent only that delete, which must stand. So the
// last delete of a client is reported if its connection is lost before it has gone on with other work.

// maxLossDetectionTime is the longest time after which a file server notices that a client has crashed.
const maxLossDetectionTime = 5 * time.Minute

// ConnectionLossRecorder is implemented by a FileSystem that reports interrupted saves.
type ConnectionLossRecorder interface {
	// RecordConnectionLoss announces that client has lost its last session by a timeout or a reset. lastOpenTime is that of
	// its last request to open a file. It does not block.
	RecordConnectionLoss(client Client, lastOpenTime time.Time)
}

// lastDelete is a client's last delete of a file that its device has used.
type lastDelete struct {
	key     namespace.Key
	deleted *record.RecentDelete
	time    time.Time
}

func (d lastDelete) isExpired(now time.Time) bool {
	return now.Sub(d.time) > savestep.RecreateTimeout+maxLossDetectionTime
}

func (table *deletedFileTable) setLastDelete(client Client, last lastDelete) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.lastByClient == nil {
		table.lastByClient = map[Client]lastDelete{}
	}
	if _, exists := table.lastByClient[client]; !exists {
		maps.DeleteFunc(table.lastByClient, func(_ Client, other lastDelete) bool { return other.isExpired(last.time) })
	}
	table.lastByClient[client] = last
}

// RecordConnectionLoss implements ConnectionLossRecorder.
func (v *Volume) RecordConnectionLoss(client Client, lastOpenTime time.Time) {
	table := &v.deletedFiles
	table.mu.Lock()
	last, exists := table.lastByClient[client]
	delete(table.lastByClient, client)
	table.mu.Unlock()
	if !exists || last.isExpired(v.now()) || lastOpenTime.Sub(last.time) > savestep.RecreateTimeout || v.lifetime.Err() != nil {
		return
	}
	v.background.Go(func() error {
		// The client may reconnect and finish its save. A gateway that stops meanwhile reports its recent deletes at its start.
		if platform.Sleep(v.lifetime, v.config.Runtime, savestep.RecreateTimeout) == nil {
			v.updateRecords(func(t *transaction) error {
				return t.reportInterruptedDelete(last.key, last.deleted, "the client's connection was lost")
			})
		}
		return nil
	})
}
