package localstate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// MaxPathDepth bounds the components of a path.
const MaxPathDepth = 512

const (
	// maxPathDirectoryCount bounds the directories that are remembered for one path.
	maxPathDirectoryCount = 4
	// maxRelativePathCount bounds the ancestors from which a path is remembered too.
	maxRelativePathCount = 3
)

// ListPathHashes returns the keys in PathTable of the path of directoryID, followed by the folded names, last first.
// The first is that of the whole path, which is part of the format of a LoadBatch. The others start at the
// nearest ancestors, so they outlast a rename of those.
func ListPathHashes(view *replica.View, directoryID uint64, names ...string) []uint64 {
	digest, hashes := xxhash.New(), make([]uint64, 1, 1+maxRelativePathCount)
	for _, name := range names {
		_, _ = digest.WriteString(name + "/")
	}
	for depth := len(names); directoryID != namespace.RootID && depth < MaxPathDepth; depth++ {
		if depth > 0 && depth <= maxRelativePathCount {
			hashes = append(hashes, digest.Sum64()^directoryID)
		}
		directory, _ := view.GetDirectory(directoryID)
		if directory == nil {
			return hashes[:1] // It has been removed.
		}
		_, _ = digest.WriteString(namespace.FoldName(directory.Name))
		_, _ = digest.WriteString("/")
		directoryID = directory.ParentId
	}
	hashes[0] = digest.Sum64()
	return hashes
}

// AddDevicePath records that the directory has or had the path, for all devices and, so that their saves cannot displace it, for
// that of client. It writes at most once a day.
func (t *Transaction) AddDevicePath(pathHashes []uint64, client Client, directoryID uint64) error {
	for _, localKey := range listPathKeys(pathHashes, client) {
		directories, err := GetShared[record.PathDirectories](t.Store, t.View, localKey)
		if err != nil {
			return err
		}
		ids := directories.GetDirectoryIds()
		if slices.Contains(ids, directoryID) && t.Store.GetAge(directories.Time) < RefreshInterval {
			continue
		}
		ids = append(slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == directoryID }), directoryID)
		t.PutRecord(localKey, &record.PathDirectories{Time: t.Store.runtime.Now().UnixNano(), DirectoryIds: ids[max(0, len(ids)-maxPathDirectoryCount):]})
	}
	return nil
}

// ListVacatedDirectories returns the directories that the user has taken from a path, directly or with an
// ancestor. The path is that of directoryID, followed by the folded names, last first.
func ListVacatedDirectories(view *replica.View, client Client, directoryID uint64, names ...string) (former []*record.VacatedName, err error) {
	var keys []namespace.Key
	for _, name := range names {
		keys = append(keys, namespace.Key{Name: name})
	}
	if len(keys) > 0 {
		keys[len(keys)-1].DirectoryID = directoryID
	}
	for directoryID != namespace.RootID && len(keys) < MaxPathDepth {
		directory, err := view.GetDirectory(directoryID)
		if directory == nil {
			return nil, err
		}
		keys, directoryID = append(keys, namespace.GetDirectoryKey(directory)), directory.ParentId
	}
	for _, key := range slices.Backward(keys) {
		vacated, err := Get[record.VacatedName](view, MakeVacatedKey(key, client))
		if err != nil {
			return nil, err
		}
		children := []*record.VacatedName{vacated}
		for _, parent := range former {
			childKey := namespace.Key{DirectoryID: parent.DirectoryId, Name: key.Name}
			vacated, recordErr := Get[record.VacatedName](view, MakeVacatedKey(childKey, client))
			child, err := view.Lookup(childKey)
			if err = errors.Join(err, recordErr); err != nil {
				return nil, err
			}
			if childKey != key {
				children = append(children, vacated, &record.VacatedName{
					DirectoryId: child.Directory.GetId(), Time: parent.Time, Position: parent.Position, ClientGuid: parent.ClientGuid, EarlySaveIds: parent.EarlySaveIds,
				})
			}
		}
		former = nil
		for _, child := range children {
			isListed := func(other *record.VacatedName) bool { return other.DirectoryId == child.DirectoryId }
			if child.GetDirectoryId() != 0 && !slices.ContainsFunc(former, isListed) {
				former = append(former, child)
			}
		}
	}
	return former, nil
}

func makeDevicePathKey(pathHash uint64, client Client) []byte {
	return append(MakeKey(PathTable, pathHash, client.User), client.GUID[:]...)
}

// listPathKeys returns the keys in PathTable of pathHashes for all devices and for that of client.
func listPathKeys(pathHashes []uint64, client Client) (localKeys [][]byte) {
	for _, hash := range pathHashes {
		if hash != 0 { // That of every removed directory.
			localKeys = append(localKeys, MakeKey(PathTable, hash), makeDevicePathKey(hash, client))
		}
	}
	return localKeys
}

// ListDeviceDirectories returns the directories in which the device has used a file while they had the path with pathHashes.
func (store *Store) ListDeviceDirectories(view *replica.View, pathHashes []uint64, client Client) (ids []uint64, err error) {
	for _, hash := range pathHashes {
		directories, err := GetShared[record.PathDirectories](store, view, makeDevicePathKey(hash, client))
		if err != nil {
			return nil, err
		}
		ids = append(ids, directories.GetDirectoryIds()...)
	}
	return ids, nil
}

// MaxReplacementDelay is how soon a renamed directory must get a successor to count as replaced and not as kept.
const MaxReplacementDelay = time.Hour

// WasTakenFromPath reports whether the last live version of shown was in the directory when that left its path,
// and the user has deleted it or may be about to. LocalSaveTime is that of its snapshot.
func (store *Store) WasTakenFromPath(shown replica.Node, localSaveTime int64, vacated *record.VacatedName) bool {
	// The clock of another site may be ahead, which also raises the times of later changes. A local save has no feed position yet.
	saveTime := namespace.GetLastLive(shown.Version).SaveTime
	hadArrived := WasShownAt(shown, vacated.Position, vacated.EarlySaveIds) || cmp.Or(localSaveTime, saveTime) <= vacated.Time
	if shown.IsLive() {
		return hadArrived && store.GetAge(vacated.Time) <= MaxReplacementDelay
	}
	isTimeRaised := time.Duration(shown.Version.SaveTime-saveTime) < time.Microsecond
	return isTimeRaised || time.Duration(shown.Version.SaveTime-vacated.Time) <= MaxReplacementDelay
}

// WasShownAt reports whether shown had arrived when the view had the feed position and the early outcomes of earlySaveIDs.
func WasShownAt(shown replica.Node, position uint64, earlySaveIDs []uint64) bool {
	return shown.Sequence != 0 && shown.Sequence <= position || slices.Contains(earlySaveIDs, shown.Version.SaveId)
}
