package staleness

import (
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Reader is a Tracker for the reads of one open of a file.
type Reader struct {
	Tracker *Tracker
	Client  localstate.Client
	// OpenedKey is the name that the file had at OpenTime.
	OpenedKey namespace.Key
	OpenTime  time.Time
	File      File
}

// File is the changing state of one open of a file.
type File interface {
	// Read and UpdateRecords are Host.ReadIn and Host.UpdateRecordsIn with the file's directory locked.
	Read(visit func(*replica.View) error) error
	UpdateRecords(change func(*Transaction) error)

	// GetKey and GetPath return the file's current name, and GetOpenedKey returns Reader.OpenedKey after any merge of its directory.
	GetKey(view *replica.View) namespace.Key
	GetOpenedKey(view *replica.View) namespace.Key
	GetPath(view *replica.View) string
	// GetSnapshotBeforeRename returns what the open read before the file's first rename, or nil.
	GetSnapshotBeforeRename() *localstate.Snapshot
	IsNamedStream() bool
	// CountSharedBytes returns how many bytes of the open's data are those of source.
	CountSharedBytes(source *record.Content) int64

	// GetReaderID returns Reads.ReaderID, and HasOpenReader reports whether any open of the file has readerID.
	GetReaderID() uint64
	HasOpenReader(readerID uint64) bool
	// LatchNotification reports whether wasNotified was set in this or an earlier call for the version being read.
	LatchNotification(wasNotified bool) bool
	// EndPartialRead returns how much the open has read of the version with saveID. wasLargest is set if that is less than a load, but
	// more than the device's other opens have read.
	EndPartialRead() (saveID uint64, readBytes int64, wasLargest bool)
	// HoldsOtherVersion reports whether the device has used other data than that of source through an open of the file that has
	// not ended. HoldsOtherVersionAt is about the file at key.
	HoldsOtherVersion(source *localstate.Snapshot) bool
	HoldsOtherVersionAt(key namespace.Key, source *localstate.Snapshot) bool
}

// RecordClose completes the device's record when the open ends. Until then that asks for half of the next version, so a read of
// the whole file costs one write. reads are those of version, which is nil if there were none.
func (reader Reader) RecordClose(version *record.Version, reads Reads) {
	if version != nil && len(reads.Ranges) > 0 {
		reader.recordUnloadedRanges(version, reads.ReaderID, reads.Ranges)
	}
	saveID, readBytes, wasLargest := reader.File.EndPartialRead()
	if !wasLargest {
		return
	}
	reader.File.UpdateRecords(func(t *Transaction) error {
		key := reader.File.GetKey(t.View)
		loaded, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, reader.Client))
		if loaded == nil || loaded.SaveId != saveID {
			return err
		}
		loaded.PartialBytes = readBytes
		return t.putLoadRecord(key, reader.Client, loaded)
	})
}
