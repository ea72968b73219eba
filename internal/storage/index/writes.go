package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// cachedRow is a row that a transaction has read. A nil value is an absent row.
type cachedRow struct {
	key, storedValue []byte
	// value is current, except that an entry or a message is an empty slice until it is encoded.
	value     []byte
	lastWrite *rowWrite
}

// rowWrite is the last value that one batch gave to a row.
type rowWrite struct {
	rowValue
	row      *cachedRow
	sequence uint64
	previous *rowWrite
	// hash is that of value. storedHash is that of the stored row, if previous is nil.
	hash, storedHash digest
}

// rowValue is encoded, or has an entry or a message to encode. The zero value deletes.
type rowValue struct {
	encoded []byte
	entry   *record.Entry
	name    *nameState // That of entry.
	message proto.Message
}

func (t *transaction) writeRow(row *cachedRow, value rowValue) {
	if row.value = value.encoded; value.entry != nil || value.message != nil {
		row.value = []byte{}
	}
	if row.lastWrite == nil || row.lastWrite.sequence != t.sequence {
		row.lastWrite = &rowWrite{row: row, sequence: t.sequence, previous: row.lastWrite}
		t.writes = append(t.writes, row.lastWrite)
	}
	row.lastWrite.rowValue = value
}

// encodeWrites may run concurrently, because every descriptor is interned already.
func (t *transaction) encodeWrites(writes []*rowWrite) (err error) {
	for _, write := range writes {
		row := write.row
		if write.entry != nil {
			encoder := encoder{func(descriptor []byte) uint64 { return t.findOrAddNameDescriptor(write.name, descriptor) }}
			write.encoded = encoder.encodeEntry(write.entry, write.name.Key.Name)
		} else if write.message != nil {
			if write.encoded, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend([]byte{}, write.message); err != nil {
				return err
			}
		}
		if write.encoded != nil {
			write.hash = hashRow(row.key[1:], write.encoded)
		}
		if write.previous == nil && row.storedValue != nil {
			write.storedHash = hashRow(row.key[1:], row.storedValue)
		}
	}
	return nil
}

// finish adds the encoded rows and the change log after base to batch, and returns the new digest.
func (t *transaction) finish(batch *kv.Batch, base *record.Checkpoint) []byte {
	const typicalWriteBytes = 256
	batch.Grow(typicalWriteBytes * len(t.writes))
	sum, writes, logRow := parseDigest(base.Digest), t.writes, make([]byte, digestBytes)
	lastWrites := make([]sortableWrite, 0, len(writes))
	for sequence := base.Position + 1; sequence <= t.sequence; sequence++ {
		for logRow = logRow[:digestBytes]; len(writes) > 0 && writes[0].sequence == sequence; writes = writes[1:] {
			write, row := writes[0], writes[0].row
			replacedHash := write.storedHash
			if write.previous != nil {
				replacedHash = write.previous.hash
			}
			if write.hash != replacedHash {
				sum.subtract(replacedHash)
				sum.add(write.hash)
				logRow = appendBytes(logRow, row.key[1:])
			}
			if write == row.lastWrite && (write.encoded != nil || row.storedValue != nil) {
				lastWrites = append(lastWrites, sortableWrite{getKeyPrefix(row.key), write})
			}
		}
		copy(logRow, sum.encode())
		batch.Set(formatChangeLogKey(sequence), logRow)
	}
	addSortedWrites(batch, lastWrites)
	return sum.encode()
}

// sortableWrite has the leading bytes of its key, which decide most comparisons without a cache miss.
type sortableWrite struct {
	keyPrefix uint64
	*rowWrite
}

func getKeyPrefix(key []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], key[1:])
	return binary.BigEndian.Uint64(prefix[:])
}

// addSortedWrites sorts, because the store's write buffer then continues each search from the last one.
func addSortedWrites(batch *kv.Batch, writes []sortableWrite) {
	slices.SortFunc(writes, func(a, b sortableWrite) int {
		if a.keyPrefix != b.keyPrefix {
			return cmp.Compare(a.keyPrefix, b.keyPrefix)
		}
		return bytes.Compare(a.row.key, b.row.key)
	})
	for _, write := range writes {
		if write.encoded != nil {
			batch.Set(write.row.key, write.encoded)
		} else {
			batch.Delete(write.row.key)
		}
	}
}

// listChangedNames returns the name of each written row of the children and tombstones tables.
func (t *transaction) listChangedNames() (keys []namespace.Key) {
	for _, write := range t.writes {
		if key := write.row.key; write.previous == nil && (key[1] == tableChildren || key[1] == tableTombstones) {
			keys = append(keys, parseNameKey(key))
		}
	}
	return keys
}
