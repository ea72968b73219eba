package migration

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	recordsFormatVersion = 1
	// headerKey holds the format version and the client GUID. The key of a record has a zero byte.
	headerKey = "header"
)

// errRecords marks a failure of the state directory, which ends the run.
var errRecords = errors.New("state of the migration")

// copyRecord says what the migration last made of one source name.
type copyRecord struct {
	copyState
	destinationName string
}

// copyState has a fixed size, and is stored in little-endian order.
type copyState struct {
	// Source is the state that was copied, with the converted descriptor. Destination is what was then read back.
	Source, Destination fileState
	// WasRecentlyWritten is set if a further write could have left the source's size and write time as they were.
	WasRecentlyWritten bool
}

// recordStore holds the records by source directory and name. They are synced about once a second: a
// file whose record was lost is recognized by its content.
type recordStore struct {
	kv.Store
	syncs *rate.Limiter
}

func newRecordStore(store kv.Store) *recordStore { return &recordStore{store, rate.NewLimiter(1, 1)} }

// loadClientGUID returns the GUID of the migration, and makes one for a new store.
func (s *recordStore) loadClientGUID() (guid [16]byte, err error) {
	header, err := s.Get([]byte(headerKey))
	switch {
	case err != nil:
		return guid, err
	case header == nil:
		rand.Read(guid[:])
		return guid, errors.Join(s.setValue([]byte(headerKey), append([]byte{recordsFormatVersion}, guid[:]...)), s.Sync())
	case len(header) != 1+len(guid) || header[0] != recordsFormatVersion:
		return guid, fmt.Errorf("%w: the migration's state has the header %x, expected format version %d", record.ErrNewerFormat, header, recordsFormatVersion)
	}
	return [16]byte(header[1:]), nil
}

func makeRecordKey(sourceDirectory, name string) []byte {
	return []byte(sourceDirectory + "\x00" + name)
}

// listRecords returns the records of a source directory by name.
func (s *recordStore) listRecords(sourceDirectory string) (map[string]*copyRecord, error) {
	prefix, records := makeRecordKey(sourceDirectory, ""), map[string]*copyRecord{}
	var decodeErr error
	err := s.Scan(prefix, kv.PrefixEnd(prefix), func(key, value []byte) bool {
		var state copyState
		var size int
		size, decodeErr = binary.Decode(value, binary.LittleEndian, &state)
		records[string(key[len(prefix):])] = &copyRecord{state, string(value[size:])}
		return decodeErr == nil
	})
	return records, wrapRecordsError(errors.Join(err, decodeErr))
}

func (s *recordStore) putRecord(sourceDirectory, name string, copied *copyRecord) error {
	value, err := binary.Append(nil, binary.LittleEndian, &copied.copyState)
	if err != nil {
		return wrapRecordsError(err)
	}
	return s.setValue(makeRecordKey(sourceDirectory, name), append(value, copied.destinationName...))
}

func (s *recordStore) setValue(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, value)
	return s.writeBatch(&batch)
}

func (s *recordStore) deleteRecord(sourceDirectory, name string) error {
	var batch kv.Batch
	batch.Delete(makeRecordKey(sourceDirectory, name))
	return s.writeBatch(&batch)
}

func (s *recordStore) writeBatch(batch *kv.Batch) error {
	err := s.Write(batch)
	if err == nil && s.syncs.Allow() {
		err = s.Sync()
	}
	return wrapRecordsError(err)
}

func wrapRecordsError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errRecords, err)
}
