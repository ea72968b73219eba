package vfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// When both members of a pair have served, the one that stays gets the other's records of what clients have
// loaded and locked. Of two records with one key, the later counts.

// CountReviews returns the number of acknowledged saves that may still get a conflict copy.
func (v *Volume) CountReviews() (count int64) {
	_ = v.read(func(view *replica.View) error { // A review that cannot be read cannot be made.
		count = 0
		return view.ScanLocal([]byte{localstate.RecheckTable}, func(_, _ []byte) bool {
			count++
			return true
		})
	})
	return count
}

// ExportClientRecords passes pages for MergeClientRecords to send.
func (v *Volume) ExportClientRecords(send func(page []byte) error) error {
	for _, table := range []byte{localstate.LoadTable, localstate.PathTable, localstate.LockTable, localstate.LossTable, discardedDraftTable} {
		for next := []byte{table}; next != nil; {
			var page []byte
			start := next
			err := v.read(func(view *replica.View) error {
				var rows []*record.LocalWrite
				next = nil
				defer func() { page = replica.EncodeLocalRows(rows) }()
				return view.ScanLocalRange(start, kv.PrefixEnd([]byte{table}), func(key, value []byte) bool {
					if len(rows) == expiryPageSize {
						next = slices.Clone(key)
						return false
					}
					rows = append(rows, &record.LocalWrite{Key: slices.Clone(key), Value: slices.Clone(value)})
					return true
				})
			})
			if err == nil && len(page) > 0 {
				err = send(page)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// MergeClientRecords durably adds a page of the peer's records.
func (v *Volume) MergeClientRecords(ctx context.Context, page []byte) error {
	rows, err := replica.DecodeLocalRows(page)
	if err != nil {
		return err
	}
	if len(rows) > 0 && bytes.HasPrefix(rows[0].Key, []byte{discardedDraftTable}) {
		defer v.DeletePublishedDrafts(ctx)
	}
	return v.updateDurably(ctx, func(t *transaction) (err error) {
		for _, row := range rows {
			if len(row.Key) < localstate.KeyPrefixBytes {
				return fmt.Errorf("%w: key %x has no ID", record.ErrCorrupt, row.Key)
			}
			switch row.Key[0] {
			case localstate.LoadTable:
				err = putIfLater[record.LoadRecord](t, t.resolveLocalKey(row.Key), row.Value)
			case localstate.LockTable:
				err = t.mergeLock(t.resolveLocalKey(row.Key), row.Value)
			case localstate.PathTable:
				err = putIfLater[record.PathDirectories](t, row.Key, row.Value)
			case discardedDraftTable:
				t.mergeDiscardedDraft(t.resolveLocalKey(row.Key), row.Value)
			case localstate.LossTable:
				err = putIfLater[record.BaseLoss](t, row.Key, row.Value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// resolveLocalKey follows the merges of the directory that localKey names.
func (t *transaction) resolveLocalKey(localKey []byte) []byte {
	return append(localstate.MakeKey(localKey[0], t.ResolveDirectoryID(binary.BigEndian.Uint64(localKey[1:]))), localKey[localstate.KeyPrefixBytes:]...)
}

// mergeLock skips a lock that its user has released here, which leaves no record.
func (t *transaction) mergeLock(localKey, value []byte) error {
	user, name, _ := strings.Cut(strings.TrimSuffix(string(localKey[localstate.KeyPrefixBytes:]), "\x00"), "\x00")
	shown, err := t.Lookup(namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: name})
	lock, _ := localstate.Decode[record.HeldLock](localKey, value)
	if isReleased := shown.Version.GetIsTombstone() && shown.Version.User == user && shown.Version.SaveTime >= lock.GetTime(); err != nil || isReleased {
		return err
	}
	return putIfLater[record.HeldLock](t, localKey, value)
}

// putIfLater ignores a value that is damaged or has expired.
func putIfLater[T any, P interface {
	localstate.MessagePointer[T]
	GetTime() int64
}](t *transaction, localKey, value []byte) error {
	merged, _ := localstate.Decode[T, P](localKey, value)
	existing, err := localstate.Get[T, P](t.View, localKey)
	if err == nil && merged.GetTime() > existing.GetTime() && !t.volume.localState.IsExpired(merged.GetTime()) {
		t.PutLocal(localKey, value)
	}
	return err
}

// RecordBaseLoss durably records that clients have used another disk, at lastUseTime (Unix
// nanoseconds, 0 if unknown) and possibly later.
func (v *Volume) RecordBaseLoss(ctx context.Context, lastUseTime int64) error {
	err := v.update(func(t *transaction) error {
		t.AllowOverflow()
		now := v.now().UnixNano() // The other machine's clock may have been ahead.
		t.PutRecord(localstate.MakeKey(localstate.LossTable, 0), &record.BaseLoss{Time: now, LastUseTime: min(lastUseTime, now)})
		return nil
	})
	if err != nil {
		return err
	}
	return v.sync(ctx)
}
