package staleness

import (
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save supersedes the conflict copy of an earlier one only if it certainly continues that. A load record
// shows this only while it is known to be the machine's latest: the machine may have loaded another version
// at another gateway, or at this one before its disk was restored. So an edit chain ends with its connection epoch.

// minAbsence is the least time in which a machine can connect to another gateway, load a file and return.
const minAbsence = 15 * time.Second

// connectionEpoch is a period in which a machine has used only this process.
type connectionEpoch struct {
	id           int64
	lastSaveTime time.Time
}

type machineKey struct{ user, address string }

type epochTable struct {
	mu        sync.Mutex
	byMachine map[machineKey]connectionEpoch
}

// recordSave returns the ID of the client's current connection epoch, which is not 0.
func (t *epochTable) recordSave(client localstate.Client, now time.Time) int64 {
	key := machineKey{client.User, client.Address}
	t.mu.Lock()
	defer t.mu.Unlock()
	current, exists := t.byMachine[key]
	if !exists {
		current.id = now.UnixNano()
	}
	t.byMachine[key] = connectionEpoch{current.id, now}
	return current.id
}

func (t *epochTable) recordConnection(client localstate.Client, now time.Time) {
	key := machineKey{client.User, client.Address}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.byMachine[key].lastSaveTime).Abs() >= minAbsence {
		delete(t.byMachine, key)
	}
}

// movesOtherFile reports whether a save renames a document, rather than a temporary file, onto the name.
// That neither continues an edit chain there nor starts one.
func (t *Transaction) movesOtherFile(check *Check) bool {
	if check.Draft != nil {
		return false
	}
	wasDocument := check.sourceRecord.hasLoadedFile() || check.Incoming.MovedFrom != nil
	// No user has had a file as a document that is still open in its creator, whatever its name: GLib renames its temporary file before it closes it.
	return wasDocument || !savestep.MayEndSave(t, check.SourceKey, check.Key) && !t.Tracker.config.OpenFiles.IsOpenInCreator(check.SourceKey, check.Client)
}

// mayStartNewFile reports whether the name was vacated by something other than a step of this save.
func (t *Transaction) mayStartNewFile(check *Check) bool {
	tombstone := check.Shown.Version
	if !tombstone.GetIsTombstone() {
		return false
	}
	if destination := tombstone.MovedTo; destination != nil && savestep.IsRenameAway(t, check.Key, namespace.GetNameKey(destination)) {
		return true
	}
	return !localstate.IsWrittenBy(tombstone, check.Client)
}

// continueChain returns the Version.line_id of a save in the connection epoch epochID, if any, or 0 if it starts a chain.
func (t *Transaction) continueChain(check *Check, epochID int64) uint64 {
	previous := check.Found.Record
	isLatestOwnSave := previous.GetLineId() != 0 && epochID != 0 && previous.VisitId == epochID
	// Two devices can share an address. Only a script that never loads the file continues under a new client GUID.
	isSameEditor := check.Found.IsSameDevice || previous.GetIsNewFile()
	if !isLatestOwnSave || !isSameEditor || !check.isOwnEdit() || t.movesOtherFile(check) {
		return 0
	}
	hasDiverged := check.Verdict == conflict.VerdictDiverged
	// Bytes that the save leaves unwritten come from the replaced version, and not from the device's previous save.
	isFromView := check.Draft.GetKeptBytes() == 0 || check.Rebased != nil
	hasOnlyPrevious := check.Found.State == conflict.RecordCurrent || check.Found.State == conflict.RecordOther && hasDiverged && isFromView
	continuesPrevious := hasOnlyPrevious && !t.mayStartNewFile(check)
	if previous.UnloadedDataId != 0 { // That save holds other data than the device's own, which only a partial write keeps.
		continuesPrevious = previous.UnloadedDataId == namespace.GetDataID(check.Draft.GetBase()) && check.isPartial()
	} else if check.evidence.Handle == conflict.HandleOutdated {
		continuesPrevious = !check.Draft.IsNew && t.Tracker.namesVersion(previous, check.Draft.Base)
	}
	hasForked := hasDiverged && conflict.IsLaterInLine(namespace.GetLineID(check.Replaced.Version), previous.LineId)
	wasWrittenEarlier := check.Draft == nil && check.sourceRecord.Record.Time < previous.Time
	if !continuesPrevious || hasForked || wasWrittenEarlier {
		return 0
	}
	return previous.LineId + 1
}

// endInheritedChain keeps the device whose edit chain the save has continued from continuing it too.
func (t *Transaction) endInheritedChain(check *Check) error {
	return t.endChains(check.Key, check.Client.User, func(chainID uint64) bool { return chainID == check.Found.Record.LineId })
}

// RecordSharedRead ends the device's edit chain after a read of writes of another device that are no version yet, and
// that its load record therefore cannot name. A chain ends with the process too, so this needs no sync.
func (reader Reader) RecordSharedRead() error {
	var own *record.LoadRecord
	err := reader.File.Read(func(view *replica.View) (err error) {
		own, err = localstate.GetShared[record.LoadRecord](reader.Tracker.config.State, view, localstate.MakeLoadKey(reader.File.GetKey(view), reader.Client))
		return err
	})
	if own.GetLineId() != 0 {
		reader.File.UpdateRecords(func(t *Transaction) error {
			return t.endChains(reader.File.GetKey(t.View), reader.Client.User, func(chainID uint64) bool { return chainID == own.LineId })
		})
	}
	return err
}

// endRenamedChains ends the edit chains of user at source if it is renamed away. A colleague's file may cover its tombstone.
func (t *Transaction) endRenamedChains(user string, source, destination namespace.Key) error {
	if namespace.IsTemporary(source.Name) || !savestep.IsRenameAway(t, source, destination) {
		return nil
	}
	return t.endChains(source, user, func(chainID uint64) bool { return chainID != 0 })
}

func (t *Transaction) endChains(key namespace.Key, user string, isSelected func(chainID uint64) bool) error {
	return localstate.Scan(t.View, localstate.MakeUserPrefix(key, user), func(localKey []byte, loaded *record.LoadRecord) {
		if isSelected(loaded.LineId) {
			loaded.LineId = 0
			t.PutRecord(slices.Clone(localKey), loaded)
		}
	})
}
