package vfs

import (
	"bytes"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// snapshot is a live version together with how it arrived at this gateway.
type snapshot struct {
	version *record.Version
	// localSaveTime is when a client of this gateway saved version, in Unix nanoseconds, or 0 if none did.
	localSaveTime int64
	// sequence is the feed position at which version arrived, or 0.
	sequence uint64
	// isRecent is set if version had been visible here for less than replica.ArrivalWindow, and
	// isRecentArrival if its data also came from another gateway.
	isRecent, isRecentArrival bool
	// isConflictCopy is set if a save has given version a conflict name instead of its own.
	isConflictCopy bool
	// tombstone is set if version was deleted, or renamed other than to a backup name.
	tombstone *record.Version
	// withheld is the newer version in whose place version is served, or nil.
	withheld *record.Version
}

// newSnapshot describes the last live version of shown. That version may be nil.
func (v *Volume) newSnapshot(state *record.NameState, shown replica.Node) *snapshot {
	s := &snapshot{version: namespace.GetLastLive(shown.Version), sequence: shown.Sequence}
	if shown.Version.GetIsTombstone() && !namespace.IsBackupTombstone(shown.Version) {
		s.tombstone = shown.Version
	}
	if s.version == nil {
		return s
	}
	// A local change hides when the data arrived, so it has recorded that.
	s.isRecentArrival = state.RecentSaveId == s.version.SaveId && v.now().UnixNano() < state.RecentUntil
	if s.version.SaveId == state.LocalSaveId {
		s.localSaveTime = state.LocalSaveTime
	} else if shown.ArrivedRecently {
		isRemoteBackup := namespace.IsBackupTombstone(shown.Version) && shown.Version.Site != v.config.Replica.Site()
		s.isRecentArrival = s.isRecentArrival || namespace.IsLive(shown.Version) || isRemoteBackup
	}
	s.isRecent = s.isRecentArrival || s.isLocalSave() && v.getAge(s.localSaveTime).Abs() < replica.ArrivalWindow
	return s
}

func (s *snapshot) isLocalSave() bool { return s.localSaveTime != 0 }

func isSameVersion(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.HaveSameContent(a, b)
}

// haveSameData reports whether a and b are known, without reading them, to have equal unnamed streams.
func (v *Volume) haveSameData(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.GetDataID(a) == namespace.GetDataID(b) || v.isSameContent(a.GetContent(), b.GetContent())
}

// isSameContent also recognizes a local save that has been stored since.
func (v *Volume) isSameContent(a, b *record.Content) bool {
	if a == nil || a.Size != b.GetSize() {
		return false
	}
	if a.LocalId != 0 && a.LocalId == b.GetLocalId() {
		return true
	}
	hash := v.config.Cache.GetHash(a)
	return len(hash) > 0 && bytes.Equal(hash, v.config.Cache.GetHash(b))
}
