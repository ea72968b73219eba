package staleness

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// The queue of load records for the bucket is in memory, so that a load costs no second write. SentTable has
// the time before which all were stored, and a start queues the later ones again.

const (
	sentTimeInterval = time.Minute
	// resendPageSize is how many records resendPage reads per hold of the locks.
	resendPageSize = 256
)

func (tracker *Tracker) resendLoadRecords(ctx context.Context) error {
	sentKey := localstate.MakeKey(localstate.SentTable, 0)
	var sentTime int64
	err := tracker.host.Read(func(view *replica.View) error {
		value, err := view.GetLocal(sentKey)
		if len(value) == 8 {
			sentTime = int64(binary.BigEndian.Uint64(value))
		}
		return err
	})
	for next := []byte{localstate.LoadTable}; err == nil && next != nil && platform.Sleep(ctx, tracker.config.Runtime, time.Millisecond) == nil; {
		next, err = tracker.resendPage(next, sentTime)
	}
	if err != nil {
		tracker.config.Logger.Warn("cannot queue the load records that may not be in the bucket", "error", err)
		return nil
	}
	for platform.Sleep(ctx, tracker.config.Runtime, sentTimeInterval) == nil {
		if storedTime := tracker.config.Loads.GetStoredTime(); storedTime != 0 && storedTime != sentTime {
			_ = tracker.host.UpdateIn(replica.AllDirectories, func(t *Transaction) error { // An earlier time only repeats more records.
				t.PutLocal(sentKey, binary.BigEndian.AppendUint64(nil, uint64(storedTime)))
				t.OnCommit(func() { sentTime = storedTime })
				return nil
			})
		}
	}
	return nil
}

// resendPage queues this site's records from sentTime on, in one page of LoadTable. next is nil after the last.
func (tracker *Tracker) resendPage(start []byte, sentTime int64) (next []byte, err error) {
	visitedCount := 0
	err = tracker.host.Read(func(view *replica.View) error {
		return view.ScanLocalRange(start, kv.PrefixEnd([]byte{localstate.LoadTable}), func(localKey, value []byte) bool {
			if visitedCount++; visitedCount > resendPageSize {
				next = slices.Clone(localKey)
				return false
			}
			loaded, _ := localstate.Decode[record.LoadRecord](localKey, value) // A damaged record is of no use elsewhere.
			if loaded != nil && loaded.Time >= sentTime {
				if key, client, isLocal := parseLoadKey(localKey); isLocal && isSharedWithSites(key) {
					tracker.config.Loads.Add(client.User, locateRecord(view, key, client, loaded))
				}
			}
			return true
		})
	})
	return next, err
}

// parseLoadKey is the inverse of MakeLoadKey. isLocal is false for the key of another site's record.
func parseLoadKey(localKey []byte) (key namespace.Key, client localstate.Client, isLocal bool) {
	parts := bytes.SplitN(localKey[9:], []byte{0}, 3)
	if len(parts) != 3 || len(parts[2]) != len(client.GUID) {
		return key, client, false
	}
	key = namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: string(parts[0])}
	return key, localstate.Client{User: string(parts[1]), GUID: [16]byte(parts[2])}, true
}
