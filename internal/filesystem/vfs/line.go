package vfs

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
// at another gateway, or at this one before its disk was restored. So a line of edits ends with its visit.

// minAbsence is the least time in which a machine can connect to another gateway, load a file and return.
const minAbsence = 15 * time.Second

// visit is a period in which a machine has used only this process.
type visit struct {
	id           int64
	lastSaveTime time.Time
}

type machineKey struct{ user, address string }

type visitTable struct {
	mu        sync.Mutex
	byMachine map[machineKey]visit
}

// recordSave returns the ID of the client's current visit, which is not 0.
func (t *visitTable) recordSave(client Client, now time.Time) int64 {
	key := machineKey{client.User, client.Address}
	t.mu.Lock()
	defer t.mu.Unlock()
	current, exists := t.byMachine[key]
	if !exists {
		current.id = now.UnixNano()
	}
	t.byMachine[key] = visit{current.id, now}
	return current.id
}

func (t *visitTable) recordConnection(client Client, now time.Time) {
	key := machineKey{client.User, client.Address}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.byMachine[key].lastSaveTime).Abs() >= minAbsence {
		delete(t.byMachine, key)
	}
}

// movesOtherFile reports whether a save renames a document, rather than a temporary file, onto the name.
// That neither continues a line of edits there nor starts one.
func (t *transaction) movesOtherFile(check *saveCheck) bool {
	if check.draft != nil {
		return false
	}
	wasDocument := check.sourceRecord.hasLoadedFile() || check.incoming.MovedFrom != nil
	return wasDocument || !savestep.MayEndSave(t, check.sourceKey, check.key) && !t.volume.findFile(check.sourceKey).isOpenInCreator(check.client)
}

// isOpenInCreator reports whether the handle by which client has created the file, which may be nil, is still open. No user has
// had such a file as a document, whatever its name: GLib renames its temporary file before it closes it.
func (n *node) isOpenInCreator(client Client) bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.wasCreated && h.stream == "" && h.client.IsSameDevice(client) })
}

// mayStartNewFile reports whether the name was vacated by something other than a step of this save.
func (t *transaction) mayStartNewFile(check *saveCheck) bool {
	tombstone := check.shown.Version
	if !tombstone.GetIsTombstone() {
		return false
	}
	if destination := tombstone.MovedTo; destination != nil && savestep.IsRenameAway(t, check.key, namespace.GetNameKey(destination)) {
		return true
	}
	return !localstate.IsWrittenBy(tombstone, check.client)
}

// continueLine returns the Version.line_id of a save in the visit visitID, if any, or 0 if it starts a line.
func (t *transaction) continueLine(check *saveCheck, visitID int64) uint64 {
	previous := check.found.Record
	isLatestOwnSave := previous.GetLineId() != 0 && visitID != 0 && previous.VisitId == visitID
	// Two devices can share an address. Only a script that never loads the file continues under a new client GUID.
	isSameEditor := check.found.IsSameDevice || previous.GetIsNewFile()
	if !isLatestOwnSave || !isSameEditor || !check.isOwnEdit() || t.movesOtherFile(check) {
		return 0
	}
	hasDiverged := check.Verdict == conflict.VerdictDiverged
	// Bytes that the save leaves unwritten come from the replaced version, and not from the device's previous save.
	isFromView := check.draft.GetKeptBytes() == 0 || check.rebased != nil
	hasOnlyPrevious := check.found.state == conflict.RecordCurrent || check.found.state == conflict.RecordOther && hasDiverged && isFromView
	continuesPrevious := hasOnlyPrevious && !t.mayStartNewFile(check)
	if previous.UnloadedDataId != 0 { // That save holds other data than the device's own, which only a partial write keeps.
		continuesPrevious = previous.UnloadedDataId == namespace.GetDataID(check.draft.GetBase()) && check.isPartial()
	} else if check.evidence.Handle == conflict.HandleOutdated {
		continuesPrevious = !check.draft.IsNew && t.volume.namesVersion(previous, check.draft.Base)
	}
	hasForked := hasDiverged && conflict.IsLaterInLine(namespace.GetLineID(check.replaced.Version), previous.LineId)
	wasWrittenEarlier := check.draft == nil && check.sourceRecord.Record.Time < previous.Time
	if !continuesPrevious || hasForked || wasWrittenEarlier {
		return 0
	}
	return previous.LineId + 1
}

// endInheritedLine keeps the device whose line of edits the save has continued from continuing it too.
func (t *transaction) endInheritedLine(check *saveCheck) error {
	return t.endLines(check.key, check.client.User, func(lineID uint64) bool { return lineID == check.found.Record.LineId })
}

// endLineAfterSharedRead ends the device's line of edits if h reads writes of another device that are no version yet, and
// that its load record therefore cannot name. A line ends with the process too, so this needs no sync.
func (h *fileHandle) endLineAfterSharedRead() error {
	h.node.mu.Lock()
	hasOtherData := h.readsOtherDeviceWrites()
	h.node.mu.Unlock()
	if !hasOtherData {
		return nil
	}
	var own *record.LoadRecord
	err := h.volume.readNode(h.node, func(view *replica.View) (err error) {
		own, err = localstate.GetShared[record.LoadRecord](h.volume.localState, view, localstate.MakeLoadKey(h.node.getKey(view), h.client))
		return err
	})
	if own.GetLineId() != 0 {
		h.updateRecords(func(t *transaction) error {
			return t.endLines(h.node.getKey(t.View), h.client.User, func(lineID uint64) bool { return lineID == own.LineId })
		})
	}
	return err
}

// endRenamedLines ends the lines of user at source if it is renamed away. A colleague's file may cover its tombstone.
func (t *transaction) endRenamedLines(user string, source, destination namespace.Key) error {
	if namespace.IsTemporary(source.Name) || !savestep.IsRenameAway(t, source, destination) {
		return nil
	}
	return t.endLines(source, user, func(lineID uint64) bool { return lineID != 0 })
}

func (t *transaction) endLines(key namespace.Key, user string, isSelected func(lineID uint64) bool) error {
	return localstate.Scan(t.View, localstate.MakeUserPrefix(key, user), func(localKey []byte, loaded *record.LoadRecord) {
		if isSelected(loaded.LineId) {
			loaded.LineId = 0
			t.PutRecord(slices.Clone(localKey), loaded)
		}
	})
}
