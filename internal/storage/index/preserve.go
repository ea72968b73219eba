package index

import (
	"encoding/binary"
	"slices"

	"sitefs/internal/storage/record"
)

// Named snapshots copy on write: the first batch that changes a name or a directory after a snapshot that contains it
// keeps the previous row in tablePreserved. So creating one writes a constant number of rows. See journal/named-snapshots.md.
//
// Invariant: if a snapshot contains a row, that row's value at the snapshot's sequence is the first preservedValue
// with a higher endSequence, or else the current one.

// preservedValue is the value that a row had until the batch endSequence. nil means that it was absent.
type preservedValue struct {
	endSequence uint64
	value       []byte
}

// preservedKeyOffset is where the key of the original row, without its slot byte, starts in that of its preserved values.
const preservedKeyOffset = 2

func formatPreservedKey(rowKey []byte) []byte {
	return slices.Concat(rowKey[:1], []byte{tablePreserved}, rowKey[1:])
}

// encodePreserved returns nil if there are no values. No row of tableChildren or tableDirectories is empty.
func encodePreserved(values []preservedValue) (row []byte) {
	for _, preserved := range values {
		row = appendBytes(binary.AppendUvarint(row, preserved.endSequence), preserved.value)
	}
	return row
}

// decodePreserved returns values that alias row, oldest first.
func decodePreserved(row []byte) (values []preservedValue, _ error) {
	parser := parser{data: row}
	for len(parser.data) > 0 && parser.err == nil {
		preserved := preservedValue{endSequence: parser.readUvarint()}
		if value := parser.readRaw(parser.readUvarint()); len(value) > 0 {
			preserved.value = value
		}
		values = append(values, preserved)
	}
	return values, parser.err
}

// neededValue is a preservedValue with one of the snapshots that show it.
type neededValue struct {
	preservedValue
	snapshotID uint64
}

// selectNeeded returns the values that one of members, which are not released, shows.
func selectNeeded(values []preservedValue, members []snapshotMember) (needed []neededValue) {
	for _, preserved := range values {
		count, _ := slices.BinarySearchFunc(members, preserved.endSequence, compareMemberSequence)
		if count > 0 {
			needed, members = append(needed, neededValue{preserved, members[0].SnapshotId}), members[count:]
		}
	}
	return needed
}

// preserveRow runs before each write of row, which belongs to directoryID.
func (t *transaction) preserveRow(row *cachedRow, directoryID uint64) {
	isWrittenByBatch := row.lastWrite != nil && row.lastWrite.sequence == t.sequence
	if isWrittenByBatch || !t.hasNamedSnapshots() {
		return
	}
	members := t.listSnapshotMembers(directoryID)
	if len(members) == 0 {
		return
	}
	key := formatPreservedKey(row.key)
	values, err := decodePreserved(t.loadRow(key).value)
	t.keepError(err)
	for _, member := range slices.Backward(members) {
		if len(values) > 0 && values[len(values)-1].endSequence > member.Sequence {
			return
		}
		if isKept, err := t.hasNamedSnapshot(member.SnapshotId); isKept || err != nil {
			t.keepError(err)
			t.setRow(key, encodePreserved(append(values, preservedValue{t.sequence, t.encodeCurrentValue(row)})))
			return
		}
	}
}

// encodeCurrentValue encodes the entry that an earlier batch of this transaction has written to row.
func (t *transaction) encodeCurrentValue(row *cachedRow) []byte {
	if write := row.lastWrite; write != nil && write.entry != nil {
		return t.encodeEntry(write.entry, write.name.Key.Name)
	}
	return row.value
}

// preserveDirectory runs before directory replaces old, which may be nil.
func (t *transaction) preserveDirectory(old, directory *record.Directory) {
	if !t.hasNamedSnapshots() {
		return
	}
	row := t.loadRow(t.formatIDKey(tableDirectories, directory.Id))
	if old == nil {
		t.preserveRow(row, directory.ParentId)
		delete(t.snapshotMembers, directory.Id)
		return
	}
	t.preserveRow(row, directory.Id)
	if old.ParentId != directory.ParentId {
		t.detachSnapshotScope(directory)
	}
}

// PruneRow removes what only released snapshots have needed from the row with key, which has no slot byte.
func (t *transaction) PruneRow(key []byte) {
	row := t.loadRow(append([]byte{byte(t.slot)}, key...))
	if row.value == nil || !isPrunableTable(row.key[1]) {
		return
	}
	pruned, err := t.newScopeReader().pruneRow(row.key, row.value)
	t.keepError(err)
	t.setRow(row.key, pruned)
	t.snapshotMembers = nil
}

func isPrunableTable(table byte) bool { return table == tablePreserved || table == tableSnapshotScopes }

// pruneRow returns the value for a row of tablePreserved or tableSnapshotScopes, or nil if it is not needed.
func (r *scopeReader) pruneRow(key, row []byte) ([]byte, error) {
	if key[1] == tableSnapshotScopes {
		return r.pruneScope(binary.BigEndian.Uint64(key[2:]))
	}
	needed, err := r.listNeededValues(key, row)
	values := make([]preservedValue, len(needed))
	for index := range needed {
		values[index] = needed[index].preservedValue
	}
	return encodePreserved(values), err
}

// listNeededValues reads a row of tablePreserved. In both of its kinds of key, the ID is that of the directory that decides.
func (r *scopeReader) listNeededValues(key, row []byte) ([]neededValue, error) {
	values, err := decodePreserved(row)
	if len(values) == 0 || err != nil {
		return nil, err
	}
	members, err := r.listKeptMembers(binary.BigEndian.Uint64(key[preservedKeyOffset+1:]))
	return selectNeeded(values, members), err
}
