package localstate

import (
	"encoding/binary"

	"sitefs/internal/filesystem/namespace"
)

// A key of the local state is a table byte, a big-endian ID and zero-terminated strings.
const (
	AliasTable        = 'a' // Parent ID, folded name: DirectoryAlias.
	LoadTable         = 'b' // Directory ID, folded name, user, then client GUID and any other site: LoadRecord.
	CutOffTable       = 'c' // Draft ID: Draft.
	DeletedTable      = 'r' // File ID of the new file: Draft. Package drafts uses 'd'.
	DocumentTable     = 'e' // Document ID, user, then client GUID: DocumentNames.
	FlushedTable      = 'f' // Draft ID: Draft.
	RecentDeleteTable = 'g' // Directory ID, folded name: RecentDelete.
	PathTable         = 'h' // Hash of a directory's folded path, then any user and client GUID: PathDirectories.
	StreamTable       = 'i' // Document or directory ID, folded stream name, user, then client GUID: StreamLoadRecord.
	LockTable         = 'l' // Directory ID, user, folded name: HeldLock.
	LossTable         = 'm' // Zero: BaseLoss.
	NameTable         = 'n' // Directory ID, folded name: NameState.
	VacatedTable      = 'o' // Parent ID, folded name, user: VacatedName.
	SentTable         = 's' // Zero: big-endian Unix nanoseconds.
	TimeTable         = 't' // Directory ID: namespace.DirectoryTimes.
	RunTable          = 'u' // Zero: RunState.
	RecheckTable      = 'v' // Save ID: SaveReview.
	DelayedTable      = 'w' // Save ID: SaveReview with is_delayed. It does not count as a pending change.
	// Package pin reads 'p'.

	DirectoryChangeTable = 'D' // Directory ID: DirectoryChange.
	ExpiredLoadTable     = 'E' // Directory ID, folded name, user: LoadRecord with only the time and the version.
	SuspendedTable       = 'W' // Directory ID, folded name, user, then save ID: SaveReview that waits for an import of load records.
	TemporaryTable       = 'T' // Parent ID, folded name, user, then client GUID: TemporaryDirectory.
)

// KeyPrefixBytes is the length of the table byte and the ID.
const KeyPrefixBytes = 9

// MakeKey returns a key of table, or a prefix of its keys.
func MakeKey(table byte, id uint64, parts ...string) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 96), table), id)
	for _, part := range parts {
		key = append(append(key, part...), 0)
	}
	return key
}

// ParseNameKey returns the name that a key of NameTable describes.
func ParseNameKey(localKey []byte) namespace.Key {
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: string(localKey[9 : len(localKey)-1])}
}

// MakeUserPrefix returns the prefix of the keys of the load records of user at key.
func MakeUserPrefix(key namespace.Key, user string) []byte {
	return MakeKey(LoadTable, key.DirectoryID, key.Name, user)
}

// MakeLoadKey returns the key of the load record that client has made at key in this office.
func MakeLoadKey(key namespace.Key, client Client) []byte {
	return append(MakeUserPrefix(key, client.User), client.GUID[:]...)
}

// MakeDeviceSuffix returns the end of each MakeLoadKey of client.
func MakeDeviceSuffix(client Client) []byte {
	return append([]byte("\x00"+client.User+"\x00"), client.GUID[:]...)
}

// MakeVacatedKey returns a key of VacatedTable.
func MakeVacatedKey(key namespace.Key, client Client) []byte {
	return MakeKey(VacatedTable, key.DirectoryID, key.Name, client.User)
}
