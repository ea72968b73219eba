package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	firstExpiryDelay = 10 * time.Minute
	expiryInterval   = 24 * time.Hour
	expiryPageSize   = 256
)

func (v *Volume) getAge(unixNanoseconds int64) time.Duration {
	return v.localState.GetAge(unixNanoseconds)
}

// moveDirectoryRecords re-keys the records of a directory that was merged into another.
func (t *transaction) moveDirectoryRecords(oldID, newID uint64) error {
	for _, table := range []byte{localstate.LoadTable, localstate.ExpiredLoadTable, localstate.LockTable, localstate.NameTable, localstate.TemporaryTable} {
		prefix := localstate.MakeKey(table, oldID)
		err := t.ScanLocal(prefix, func(key, value []byte) bool {
			t.PutLocal(append(localstate.MakeKey(table, newID), key[len(prefix):]...), value)
			t.PutLocal(key, nil)
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// finishMerges moves the records that a crash between a merge and its event left behind.
func (v *Volume) finishMerges() error {
	return v.update(func(t *transaction) (err error) {
		t.AllowOverflow()
		for _, id := range t.ListMergedDirectoryIDs() {
			err = errors.Join(err, t.moveDirectoryRecords(id, t.ResolveDirectoryID(id)))
		}
		return err
	})
}

func (v *Volume) expireRecords(ctx context.Context) error {
	for delay := firstExpiryDelay; platform.Sleep(ctx, v.config.Runtime, delay) == nil; delay = expiryInterval {
		if v.waitForVerifiedClock(ctx) != nil {
			break
		}
		for _, err := range []error{
			expireTable[record.LoadRecord](ctx, v, localstate.LoadTable, 0),
			expireTable[record.LoadRecord](ctx, v, localstate.ExpiredLoadTable, localstate.ExpiredLoadLifetime),
			expireTable[record.HeldLock](ctx, v, localstate.LockTable, 0),
			expireTable[record.NameState](ctx, v, localstate.NameTable, 0),
			expireTable[record.PathDirectories](ctx, v, localstate.PathTable, localstate.RefreshInterval), // Its time trails those of the load records.
			expireTable[record.DocumentNames](ctx, v, localstate.DocumentTable, localstate.RefreshInterval),
			expireTable[record.StreamLoadRecord](ctx, v, localstate.StreamTable, 0),
			expireTable[record.VacatedName](ctx, v, localstate.VacatedTable, 0),
			expireTable[record.DirectoryChange](ctx, v, localstate.DirectoryChangeTable, 0),
			expireTable[record.TemporaryDirectory](ctx, v, localstate.TemporaryTable, 0),
			expireTable[record.SaveReview](ctx, v, localstate.SuspendedTable, 0),
			v.expireAliases(),
		} {
			if err != nil && ctx.Err() == nil {
				v.config.Logger.Warn("cannot expire local records", "error", err)
			}
		}
	}
	return nil
}

// waitForVerifiedClock returns once the store confirms that the local clock is not ahead, which would expire
// current records for good. Its only error is that of ctx.
func (v *Volume) waitForVerifiedClock(ctx context.Context) error {
	for v.config.GetStoreTime != nil {
		requestContext, cancel := v.config.Runtime.WithTimeout(ctx, time.Minute)
		storeTime, err := v.config.GetStoreTime(requestContext)
		cancel()
		if offset := v.now().Sub(storeTime); err == nil && offset < localstate.RefreshInterval {
			break
		} else if err == nil {
			v.config.Logger.Warn("no local record expires while the clock is ahead of the store's", "offset", offset)
		}
		if err := platform.Sleep(ctx, v.config.Runtime, firstExpiryDelay); err != nil {
			return err
		}
	}
	return nil
}

// expireTable deletes expired records in pages, so that clients get the lock in between.
func expireTable[T any, P interface {
	localstate.MessagePointer[T]
	GetTime() int64
}](ctx context.Context, v *Volume, table byte, extraLifetime time.Duration) error {
	end := kv.PrefixEnd([]byte{table})
	for next := []byte{table}; next != nil && ctx.Err() == nil; {
		start, visitedCount := next, 0
		next = nil
		err := v.update(func(t *transaction) (keepErr error) {
			err := t.ScanLocalRange(start, end, func(key, value []byte) bool {
				if visitedCount++; visitedCount > expiryPageSize {
					next = slices.Clone(key)
					return false
				}
				if message, err := localstate.Decode[T, P](key, value); err == nil && v.localState.IsExpired(message.GetTime()+int64(extraLifetime)) {
					if loaded, isLoadRecord := any(message).(*record.LoadRecord); isLoadRecord && table == localstate.LoadTable {
						keepErr = t.KeepExpiredLoad(key, loaded)
					}
					t.PutLocal(key, nil)
				}
				return keepErr == nil
			})
			return errors.Join(err, keepErr)
		})
		if err != nil {
			return err
		}
		_ = platform.Sleep(ctx, v.config.Runtime, time.Millisecond)
	}
	return nil
}

func (v *Volume) loadLocks() error { return v.read(v.localState.Locks.Load) }
