package index

import (
	"crypto/sha256"
	"encoding/binary"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The first byte of a shared row's key names its table. Shared rows are the same at every site, and
// are what the digest and the snapshots cover.
const (
	tableImports       = 'a' // Plain key: imported object.
	tableChildren      = 'c' // Name key: live file or live subdirectory.
	tableDirectories   = 'd' // Directory ID: directory.
	tableCollection    = 'g' // No further key: the last garbage collection.
	tableDescriptorIDs = 'h' // SHA-256 of a security descriptor: its ID. The empty hash holds the last ID.
	tableIntents       = 'i' // Name key: open intent.
	tableConflicts     = 'k' // Name key of a live conflict copy: empty.
	tableLineages      = 'l' // Document ID: the files that descend from it, and its revocations.
	tableFileLocations = 'm' // ID of a renamed file or document: its name key.
	tableOperations    = 'o' // ID of a directory move, removal or void make: empty.
	tableRevocations   = 'q' // ID of a replaced file, or of a document at a name: its last access rights.
	tableReports       = 'r' // Report ID: report.
	tableDescriptors   = 's' // Descriptor ID: security descriptor.
	tableTombstones    = 't' // Name key: tombstone.
	tableSites         = 'u' // Site name: status.
	tableSiteWriters   = 'v' // Site name: its most recent writer IDs, oldest first.
	tableWriters       = 'w' // Writer ID: last applied number.
	tableRemovals      = 'x' // Parent ID and ID of a removed directory: empty.

	tableFormerLocations = 'y' // Name key, a zero byte, directory ID and end time: former location.
)

// In the key-value store, a shared row's key follows a slot byte. A snapshot is loaded into the
// inactive slot, so that one write switches to it. The other keys are local to a gateway.
const (
	firstSlot = 'A'
	// directoryTimesPrefix and a directory ID: its times. The prefix alone: directoryTimesFormat.
	directoryTimesPrefix = 'e'
	directoryTimesFormat = 1
	// upgradeTimesPrefix is directoryTimesPrefix for the changes that an earlier release applied.
	upgradeTimesPrefix = 'f'
	// changeLogPrefix and a position: the digest there, and the keys of the rows that its batch changed.
	changeLogPrefix = 'l'
	// movePrefix, a position and a directory ID: a move of that directory. See logMove.
	movePrefix = 'n'
	// stateKey holds a record.IndexState.
	stateKey = "m"
)

// slot is the key prefix of one copy of the shared rows.
type slot byte

func (s slot) getOther() slot { return s ^ (firstSlot ^ (firstSlot + 1)) }

func (s slot) formatTableKey(table byte) []byte { return []byte{byte(s), table} }

func (s slot) formatIDKey(table byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), byte(s), table), id)
}

func (s slot) formatRemovalKey(directory *record.Directory) []byte {
	return binary.BigEndian.AppendUint64(s.formatIDKey(tableRemovals, directory.ParentId), directory.Id)
}

func (s slot) formatDescriptorHashKey(descriptor []byte) []byte {
	hash := sha256.Sum256(descriptor)
	return append(s.formatTableKey(tableDescriptorIDs), hash[:]...)
}

func (s slot) formatNameKey(table byte, key namespace.Key) []byte {
	prefix := append(make([]byte, 0, nameOffset+len(key.Name)), byte(s), table)
	return append(binary.BigEndian.AppendUint64(prefix, key.DirectoryID), key.Name...)
}

// nameOffset is where the folded name starts in the result of formatNameKey.
const nameOffset = 10

func parseNameKey(key []byte) namespace.Key {
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(key[2:]), Name: string(key[nameOffset:])}
}

func formatChangeLogKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{changeLogPrefix}, position)
}

// digest is the sum of the hashes of all shared rows, so it does not depend on the order of writes.
// It detects faults, not forgery.
type digest [4]uint64

const digestBytes = 32

// hashRow returns the digest of one row. key has no slot byte.
func hashRow(key, value []byte) digest {
	var buffer [512]byte
	hash := sha256.Sum256(append(appendBytes(buffer[:0], key), value...))
	return parseDigest(hash[:])
}

func parseDigest(encoded []byte) (result digest) {
	for lane := range min(len(result), len(encoded)/8) {
		result[lane] = binary.LittleEndian.Uint64(encoded[8*lane:])
	}
	return result
}

func (d *digest) add(other digest) {
	for lane := range d {
		d[lane] += other[lane]
	}
}

func (d *digest) subtract(other digest) {
	for lane := range d {
		d[lane] -= other[lane]
	}
}

func (d *digest) encode() []byte {
	encoded := make([]byte, 0, digestBytes)
	for _, lane := range d {
		encoded = binary.LittleEndian.AppendUint64(encoded, lane)
	}
	return encoded
}
