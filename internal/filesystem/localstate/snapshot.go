package localstate

import (
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

func (store *Store) LookUpSnapshot(view *replica.View, key namespace.Key) (*Snapshot, error) {
	shown, err := view.Lookup(key)
	if err != nil {
		return nil, err
	}
	state, err := GetNameState(view, key)
	return store.NewSnapshot(state, shown), err
}

// Snapshot is a live version together with how it arrived at this gateway.
type Snapshot struct {
	Version *record.Version
	// LocalSaveTime is when a client of this gateway saved version, in Unix nanoseconds, or 0 if none did.
	LocalSaveTime int64
	// Sequence is the feed position at which version arrived, or 0.
	Sequence uint64
	// IsRecent is set if version had been visible here for less than replica.ArrivalWindow, and
	// IsRecentArrival if its data also came from another gateway.
	IsRecent, IsRecentArrival bool
	// IsConflictCopy is set if a save has given version a conflict name instead of its own.
	IsConflictCopy bool
	// Tombstone is set if version was deleted, or renamed other than to a backup name.
	Tombstone *record.Version
	// Withheld is the newer version in whose place version is served, or nil.
	Withheld *record.Version
}

// NewSnapshot describes the last live version of shown. That version may be nil.
func (store *Store) NewSnapshot(state *record.NameState, shown replica.Node) *Snapshot {
	s := &Snapshot{Version: namespace.GetLastLive(shown.Version), Sequence: shown.Sequence}
	if shown.Version.GetIsTombstone() && !namespace.IsBackupTombstone(shown.Version) {
		s.Tombstone = shown.Version
	}
	if s.Version == nil {
		return s
	}
	// A local change hides when the data arrived, so it has recorded that.
	s.IsRecentArrival = state.RecentSaveId == s.Version.SaveId && store.runtime.Now().UnixNano() < state.RecentUntil
	if s.Version.SaveId == state.LocalSaveId {
		s.LocalSaveTime = state.LocalSaveTime
	} else if shown.ArrivedRecently {
		isRemoteBackup := namespace.IsBackupTombstone(shown.Version) && shown.Version.Site != store.site
		s.IsRecentArrival = s.IsRecentArrival || namespace.IsLive(shown.Version) || isRemoteBackup
	}
	s.IsRecent = s.IsRecentArrival || s.IsLocalSave() && store.GetAge(s.LocalSaveTime).Abs() < replica.ArrivalWindow
	return s
}

func (s *Snapshot) IsLocalSave() bool { return s.LocalSaveTime != 0 }

// tunnelInterval is how long a removed file passes its creation time on to the next file at its
// name. NTFS does so, because applications save by replacing the file.
const tunnelInterval = 15 * time.Second

// FindPredecessor returns the file whose creation time a rename onto its name inherits, or nil.
func (store *Store) FindPredecessor(shown *record.Version) *record.Version {
	if shown.GetIsTombstone() && store.GetAge(shown.SaveTime).Abs() > tunnelInterval {
		return nil
	}
	return namespace.GetLastLive(shown)
}
