package replica

import (
	"cmp"
	"hash/fnv"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// clientPosition sorts the changes of one client in one directory together, newest first.
type clientPosition struct{ directoryID, clientID, changeID uint64 }

// clientIndex holds pending changes that have a client ID.
type clientIndex = *orderedMap[clientPosition, *record.Change]

func (p *pendingChanges) getClientIndex(file *record.FileChange) clientIndex {
	if file.IsContested {
		return p.contestedByClient
	}
	return p.byClient
}

func getClientPosition(change *record.Change) clientPosition {
	return clientPosition{change.GetFile().DirectoryId, change.GetFile().ClientId, change.Id}
}

func (p clientPosition) isLess(other clientPosition) bool {
	return cmp.Or(cmp.Compare(p.directoryID, other.directoryID), cmp.Compare(p.clientID, other.clientID), cmp.Compare(other.changeID, p.changeID)) < 0
}

// IsMadeByAuthor reports whether the client that made the change file may be the author of its version.
func IsMadeByAuthor(file *record.FileChange) bool {
	version, author := file.Version, namespace.GetAuthor(file.Version)
	isOtherDevice := file.ClientId != 0 && author.DeviceId != 0 && file.ClientId != getClientID(author)
	return version.User == author.User && version.Site == author.Site && !isOtherDevice
}

// getClientID returns the FileChange.client_id of actor.
func getClientID(actor *record.Author) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(actor.GetUser()))
	return cmp.Or(hash.Sum64()^actor.GetDeviceId(), 1)
}

// VisitPredecessors calls visit for the earlier pending changes that the client of change made in its
// directory, newest first, until it returns false. It omits contested ones.
func (v *View) VisitPredecessors(change *record.Change, visit func(*record.Change) bool) {
	v.VisitClientChanges(change, change.Id-1, visit)
}

// VisitClientChanges is VisitPredecessors for the changes up to lastID.
func (v *View) VisitClientChanges(change *record.Change, lastID uint64, visit func(*record.Change) bool) {
	visitClientIndex(v.replica.pending.byClient, change, lastID, visit)
}

// VisitContestedChanges is VisitClientChanges for the changes that it omits.
func (v *View) VisitContestedChanges(change *record.Change, lastID uint64, visit func(*record.Change) bool) {
	visitClientIndex(v.replica.pending.contestedByClient, change, lastID, visit)
}

func visitClientIndex(changes clientIndex, change *record.Change, lastID uint64, visit func(*record.Change) bool) {
	if file := change.GetFile(); file.IsContested && file.Version.ConflictOf != "" { // A conflict copy replaces nothing, so it may appear early.
		return
	}
	first := getClientPosition(change)
	first.changeID = lastID
	changes.visitFrom(first, func(position clientPosition, other *record.Change) bool {
		return position.directoryID == first.directoryID && position.clientID == first.clientID && visit(other)
	})
}
