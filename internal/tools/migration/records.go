package migration

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	// Version 2 adds sourceEvidence and changes.
	recordsFormatVersion = 2
	// headerKey holds the format version and the client GUID. The key of a record has a zero byte.
	headerKey = "header"
)

// errRecords marks a failure of the state directory, which ends the run.
var errRecords = errors.New("state of the migration")

// copyRecord says what the migration last made of one source name.
type copyRecord struct {
	copyState
	DestinationName string
	sourceEvidence
}

// sourceEvidence has a fixed size. It follows DestinationName and a zero byte, and is absent at format version 1.
type sourceEvidence struct {
	// Identity is that of a file when its data was read, or that of a directory when its listing was applied.
	Identity sourceIdentity
	// IsLink is set for a directory that the source showed in place of a link.
	IsLink bool
	// IsDeletionWithheld is set from a listing that lacked the name for a doubtful reason, until one that has it.
	IsDeletionWithheld bool
}

type sourceIdentity struct {
	FileID     uint64
	ChangeTime int64
}

// copyState has a fixed size, and is stored in little-endian order.
type copyState struct {
	// Source is the state that was copied, with the converted descriptor. Destination is what was then read back.
	Source, Destination fileState
	// WasRecentlyWritten is set if a further write could have left the source's size and write time as they were.
	WasRecentlyWritten bool
}

// recordStore holds the records by source directory and name. They are synced about once a second, and
// before each change.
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
	case len(header) != 1+len(guid) || header[0] > recordsFormatVersion:
		return guid, fmt.Errorf("%w: the migration's state has the header %x, expected format version %d", record.ErrNewerFormat, header, recordsFormatVersion)
	default:
		guid = [16]byte(header[1:])
	}
	return guid, errors.Join(s.setValue([]byte(headerKey), append([]byte{recordsFormatVersion}, guid[:]...)), s.Sync())
}

func makeRecordKey(sourceDirectory, name string) []byte {
	return []byte(sourceDirectory + "\x00" + name)
}

// listRecords returns the records of a source directory by name.
func (s *recordStore) listRecords(sourceDirectory string) (map[string]*copyRecord, error) {
	prefix, records := makeRecordKey(sourceDirectory, ""), map[string]*copyRecord{}
	var decodeErr error
	err := s.Scan(prefix, kv.PrefixEnd(prefix), func(key, value []byte) bool {
		records[string(key[len(prefix):])], decodeErr = decodeRecord(value)
		return decodeErr == nil
	})
	return records, wrapRecordsError(errors.Join(err, decodeErr))
}

func decodeRecord(value []byte) (*copyRecord, error) {
	var decoded copyRecord
	size, err := binary.Decode(value, binary.LittleEndian, &decoded.copyState)
	name, evidence, hasEvidence := bytes.Cut(value[size:], []byte{0})
	if decoded.DestinationName = string(name); err == nil && hasEvidence {
		_, err = binary.Decode(evidence, binary.LittleEndian, &decoded.sourceEvidence)
	}
	return &decoded, err
}

// addRecord adds copied to batch, or the deletion of the record if it is nil.
func addRecord(batch *kv.Batch, sourceDirectory, name string, copied *copyRecord) error {
	key := makeRecordKey(sourceDirectory, name)
	if copied == nil {
		batch.Delete(key)
		return nil
	}
	value, err := binary.Append(nil, binary.LittleEndian, &copied.copyState)
	if err == nil {
		value, err = binary.Append(append(value, copied.DestinationName+"\x00"...), binary.LittleEndian, &copied.sourceEvidence)
	}
	batch.Set(key, value)
	return wrapRecordsError(err)
}

// putRecord deletes the record if copied is nil.
func (s *recordStore) putRecord(sourceDirectory, name string, copied *copyRecord) error {
	var batch kv.Batch
	if err := addRecord(&batch, sourceDirectory, name, copied); err != nil {
		return err
	}
	return s.writeBatch(&batch)
}

func (s *recordStore) putJSON(key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return wrapRecordsError(err)
	}
	return s.setValue(key, encoded)
}

// getJSON leaves result as it is if key is absent.
func (s *recordStore) getJSON(key []byte, result any) error {
	encoded, err := s.Get(key)
	if encoded != nil {
		err = json.Unmarshal(encoded, result)
	}
	return wrapRecordsError(err)
}

func (s *recordStore) setValue(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, value)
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
