package vfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// A key of the local state is a table byte, a big-endian ID and zero-terminated strings.
const (
	aliasTable        = 'a' // Parent ID, folded name: DirectoryAlias.
	loadTable         = 'b' // Directory ID, folded name, user, then client GUID and any other site: LoadRecord.
	cutOffTable       = 'c' // Draft ID: Draft.
	deletedTable      = 'r' // File ID of the new file: Draft. Package drafts uses 'd'.
	documentTable     = 'e' // Document ID, user, then client GUID: DocumentNames.
	flushedTable      = 'f' // Draft ID: Draft.
	recentDeleteTable = 'g' // Directory ID, folded name: RecentDelete.
	pathTable         = 'h' // Hash of a directory's folded path, then any user and client GUID: PathDirectories.
	streamTable       = 'i' // Document or directory ID, folded stream name, user, then client GUID: StreamLoadRecord.
	lockTable         = 'l' // Directory ID, user, folded name: HeldLock.
	lossTable         = 'm' // Zero: BaseLoss.
	nameTable         = 'n' // Directory ID, folded name: NameState.
	vacatedTable      = 'o' // Parent ID, folded name, user: VacatedName.
	sentTable         = 's' // Zero: big-endian Unix nanoseconds.
	timeTable         = 't' // Directory ID: namespace.DirectoryTimes.
	runTable          = 'u' // Zero: RunState.
	reviewTable       = 'v' // Save ID: SaveReview.
	delayedTable      = 'w' // Save ID: SaveReview with is_delayed. It does not count as a pending change.
	// Package pin reads 'p'.

	directoryChangeTable = 'D' // Directory ID: DirectoryChange.
	expiredLoadTable     = 'E' // Directory ID, folded name, user: LoadRecord with only the time and the version.
	suspendedTable       = 'W' // Directory ID, folded name, user, then save ID: SaveReview that waits for an import of load records.
	temporaryTable       = 'T' // Parent ID, folded name, user, then client GUID: TemporaryDirectory.
)

const (
	// recordLifetime is how long a record outlives its last use.
	recordLifetime = loads.Lifetime
	// refreshInterval is how old a record is before a mere use rewrites its time.
	refreshInterval = 24 * time.Hour

	firstExpiryDelay = 10 * time.Minute
	expiryInterval   = 24 * time.Hour
	expiryPageSize   = 256
)

func makeLocalKey(table byte, id uint64, parts ...string) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 96), table), id)
	for _, part := range parts {
		key = append(append(key, part...), 0)
	}
	return key
}

// parseNameKey returns the name that a key of nameTable describes.
func parseNameKey(localKey []byte) namespace.Key {
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: string(localKey[9 : len(localKey)-1])}
}

type messagePointer[T any] interface {
	*T
	proto.Message
}

func decodeRecord[T any, P messagePointer[T]](key, value []byte) (P, error) {
	message := P(new(T))
	if err := record.Decode(value, message); err != nil {
		return nil, fmt.Errorf("decode local record %q: %w", key, err)
	}
	return message, nil
}

// getRecord returns nil if key is absent.
func getRecord[T any, P messagePointer[T]](view *replica.View, key []byte) (P, error) {
	value, err := view.GetLocal(key)
	if err != nil || len(value) == 0 {
		return nil, err
	}
	return decodeRecord[T, P](key, value)
}

// getSharedRecord is getRecord for a record that many opens read. The caller must not modify the result.
func getSharedRecord[T any, P messagePointer[T]](v *Volume, view *replica.View, key []byte) (P, error) {
	value, err := view.GetLocal(key)
	if err != nil || len(value) == 0 {
		return nil, err
	}
	if decoded, isCached := v.decodedRecords.Get(&value[0]); isCached {
		return decoded.(P), nil
	}
	const decodedBytesPerByte = 4
	message, err := decodeRecord[T, P](key, value)
	if err == nil {
		v.decodedRecords.Set(&value[0], message, decodedBytesPerByte*len(value))
	}
	return message, err
}

// scanRecords calls visit for each record with prefix. The key is valid only during the call.
func scanRecords[T any, P messagePointer[T]](view *replica.View, prefix []byte, visit func(key []byte, message P)) error {
	return scanRecordsIf(view, prefix, func(_, _ []byte) bool { return true }, visit)
}

// scanRecordsIf is scanRecords for the records whose encoding mayMatch accepts. It decodes no others.
func scanRecordsIf[T any, P messagePointer[T]](view *replica.View, prefix []byte, mayMatch func(key, encoded []byte) bool, visit func(key []byte, message P)) error {
	var decodeErr error
	err := view.ScanLocal(prefix, func(key, value []byte) bool {
		if !mayMatch(key, value) {
			return true
		}
		var message P
		if message, decodeErr = decodeRecord[T, P](key, value); decodeErr == nil {
			visit(key, message)
		}
		return decodeErr == nil
	})
	if err != nil {
		return err
	}
	return decodeErr
}

// PutLocal also requires the scope of key.
func (t *transaction) PutLocal(key, value []byte) {
	switch key[0] {
	case loadTable, suspendedTable, lockTable, nameTable, recentDeleteTable, timeTable:
		_ = t.RequireScope(binary.BigEndian.Uint64(key[1:]))
	case pathTable: // A path has one directory at a time.
	case documentTable, streamTable: // A document is in one directory at a time.
	case flushedTable, deletedTable: // A draft belongs to one node.
	case reviewTable, delayedTable: // A review belongs to one save.
	default:
		_ = t.RequireScope(replica.AllDirectories)
	}
	if key[0] == lockTable {
		key, value := slices.Clone(key), slices.Clone(value)
		t.onCommit(func() { t.volume.locks.applyWrite(key, value) })
	}
	t.Transaction.PutLocal(key, value)
}

func (t *transaction) putRecord(key []byte, message proto.Message) {
	t.PutLocal(key, record.Encode(message))
}

// getNameState never returns a nil state without an error. The caller may modify the result.
func getNameState(view *replica.View, key namespace.Key) (*record.NameState, error) {
	state, err := getRecord[record.NameState](view, makeLocalKey(nameTable, key.DirectoryID, key.Name))
	if state == nil {
		state = &record.NameState{}
	}
	return state, err
}

func (t *transaction) putNameState(key namespace.Key, state *record.NameState) {
	t.keepServedAtSplit(key, state)
	state.Time = t.volume.now().UnixNano()
	t.putRecord(makeLocalKey(nameTable, key.DirectoryID, key.Name), state)
}

func (v *Volume) getAge(unixNanoseconds int64) time.Duration {
	return v.now().Sub(time.Unix(0, unixNanoseconds))
}

// isExpired allows for refreshInterval, by which the time of a record may trail its last use.
func (v *Volume) isExpired(recordTime int64) bool {
	return v.getAge(recordTime) > recordLifetime+refreshInterval
}

func encodeClient(client Client) *record.ClientIdentity {
	return &record.ClientIdentity{Guid: client.GUID[:], User: client.User, Address: client.Address}
}

func decodeClient(identity *record.ClientIdentity) Client {
	client := Client{User: identity.GetUser(), Address: identity.GetAddress()}
	copy(client.GUID[:], identity.GetGuid())
	return client
}

// isSameDevice ignores the address, which a durable handle keeps across a reconnect from another.
func (c Client) isSameDevice(other Client) bool { return c.GUID == other.GUID && c.User == other.User }

// matchesClient reports whether identity is client, or client before a reconnect.
func matchesClient(identity *record.ClientIdentity, client Client) bool {
	return identity.GetUser() == client.User && (bytes.Equal(identity.GetGuid(), client.GUID[:]) || identity.GetAddress() == client.Address)
}

// moveDirectoryRecords re-keys the records of a directory that was merged into another.
func (t *transaction) moveDirectoryRecords(oldID, newID uint64) error {
	for _, table := range []byte{loadTable, expiredLoadTable, lockTable, nameTable, temporaryTable} {
		prefix := makeLocalKey(table, oldID)
		err := t.ScanLocal(prefix, func(key, value []byte) bool {
			t.PutLocal(append(makeLocalKey(table, newID), key[len(prefix):]...), value)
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
			expireTable[record.LoadRecord](ctx, v, loadTable, 0),
			expireTable[record.LoadRecord](ctx, v, expiredLoadTable, expiredLoadLifetime),
			expireTable[record.HeldLock](ctx, v, lockTable, 0),
			expireTable[record.NameState](ctx, v, nameTable, 0),
			expireTable[record.PathDirectories](ctx, v, pathTable, refreshInterval), // Its time trails those of the load records.
			expireTable[record.DocumentNames](ctx, v, documentTable, refreshInterval),
			expireTable[record.StreamLoadRecord](ctx, v, streamTable, 0),
			expireTable[record.VacatedName](ctx, v, vacatedTable, 0),
			expireTable[record.DirectoryChange](ctx, v, directoryChangeTable, 0),
			expireTable[record.TemporaryDirectory](ctx, v, temporaryTable, 0),
			expireTable[record.SaveReview](ctx, v, suspendedTable, 0),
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
		if offset := v.now().Sub(storeTime); err == nil && offset < refreshInterval {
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
	messagePointer[T]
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
				if message, err := decodeRecord[T, P](key, value); err == nil && v.isExpired(message.GetTime()+int64(extraLifetime)) {
					if loaded, isLoadRecord := any(message).(*record.LoadRecord); isLoadRecord && table == loadTable {
						keepErr = t.keepExpiredLoad(key, loaded)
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
