package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// pendingChange is a change and the journal record that holds it.
type pendingChange struct {
	*record.Change
	journalID journal.ID
}

// keyed is an element of a keyTree.
type keyed[T any] struct {
	key   namespace.Key
	value T
}

// keyTree is a map from namespace.Key that can list one directory in order.
type keyTree[T any] struct{ *orderedMap[namespace.Key, T] }

func newKeyTree[T any]() keyTree[T] {
	return keyTree[T]{newOrderedMap[namespace.Key, T](func(a, b namespace.Key) bool {
		return a.DirectoryID < b.DirectoryID || a.DirectoryID == b.DirectoryID && a.Name < b.Name
	}, 0)}
}

// visitDirectory calls visit for the keys of directoryID after afterName until it returns false.
func (t keyTree[T]) visitDirectory(directoryID uint64, afterName string, visit func(namespace.Key, T) bool) {
	t.visitFrom(namespace.Key{DirectoryID: directoryID, Name: afterName}, func(key namespace.Key, value T) bool {
		return key.DirectoryID == directoryID && (key.Name == afterName || visit(key, value))
	})
}

// visitAll calls visit for the elements in order until it returns false.
func (t keyTree[T]) visitAll(visit func(keyed[T]) bool) {
	t.visitFrom(namespace.Key{}, func(key namespace.Key, value T) bool { return visit(keyed[T]{key, value}) })
}

func (t keyTree[T]) hasDirectory(directoryID uint64) bool {
	isFound := false
	t.visitDirectory(directoryID, "", func(namespace.Key, T) bool {
		isFound = true
		return false
	})
	return isFound
}

// pendingChanges indexes the unstored changes. Every slice is in ID order, and its elements never change.
type pendingChanges struct {
	byID *orderedMap[uint64, pendingChange]
	// queues holds the changes of each file name.
	queues keyTree[[]*record.Change]
	// superseded holds the changes of each name that have lost a race. They are not in queues.
	superseded keyTree[[]*record.Change]
	// renames holds, by file ID, the last change of each queue whose file has come from another name.
	renames *orderedMap[uint64, []*record.Change]
	// copies holds, by the ID of the copied document, the last change of each queue that is a new conflict copy.
	copies *orderedMap[uint64, []*record.Change]
	// byClient holds the members of queues that have a client ID, except those in contestedByClient.
	byClient, contestedByClient clientIndex
	// operations holds the operations on each directory ID.
	operations map[uint64][]*record.Change
	// lastOperationIDs holds, for each name, the last directory operation that took or left it. The
	// operation may have been retired.
	lastOperationIDs keyTree[uint64]
	localBytes       int64
	memory           backlogMemory
}

func newPendingChanges() *pendingChanges {
	return &pendingChanges{
		byID:              newOrderedMap[uint64, pendingChange](cmp.Less, 0),
		queues:            newKeyTree[[]*record.Change](),
		superseded:        newKeyTree[[]*record.Change](),
		renames:           newOrderedMap[uint64, []*record.Change](cmp.Less, 0),
		copies:            newOrderedMap[uint64, []*record.Change](cmp.Less, 0),
		byClient:          newOrderedMap[clientPosition, *record.Change](clientPosition.isLess, 0),
		contestedByClient: newOrderedMap[clientPosition, *record.Change](clientPosition.isLess, 0),
		operations:        map[uint64][]*record.Change{},
		lastOperationIDs:  newKeyTree[uint64](),
	}
}

// GetKey returns the name that a file change applies to.
func GetKey(file *record.FileChange) namespace.Key {
	return namespace.NewKey(file.DirectoryId, file.Version.Name)
}

func (p *pendingChanges) get(id uint64) (pendingChange, bool) { return p.byID.lookup(id) }

// visitAll calls visit for the changes, oldest first, until it returns false.
func (p *pendingChanges) visitAll(visit func(pendingChange) bool) {
	p.byID.visitFrom(0, func(_ uint64, change pendingChange) bool { return visit(change) })
}

// listOperations returns the directory operations, oldest first.
func (p *pendingChanges) listOperations() (changes []*record.Change) {
	for _, operations := range p.operations {
		changes = append(changes, operations...)
	}
	slices.SortFunc(changes, func(a, b *record.Change) int { return cmp.Compare(a.Id, b.Id) })
	return changes
}

// findOccupiedDirectory returns the first directory from firstID on that has a pending live file.
func (p *pendingChanges) findOccupiedDirectory(firstID uint64) (id uint64, exists bool) {
	p.queues.visitFrom(namespace.Key{DirectoryID: firstID}, func(key namespace.Key, queue []*record.Change) bool {
		id = key.DirectoryID
		exists = namespace.IsLive(queue[len(queue)-1].GetFile().Version)
		return !exists
	})
	return id, exists
}

// updateList replaces the queue, or the list of superseded changes, that file belongs to.
func (p *pendingChanges) updateList(file *record.FileChange, update func([]*record.Change) []*record.Change) {
	key, lists := GetKey(file), p.queues
	if file.IsSuperseded {
		lists = p.superseded
	}
	before := lists.get(key)
	after := update(before)
	if len(after) > 0 {
		lists.set(key, after)
	} else {
		lists.delete(key)
	}
	if !file.IsSuperseded {
		updateLastChanges(p.renames, getRenamedFileID, before, after)
		updateLastChanges(p.copies, getCopiedDocumentID, before, after)
	}
}

func (p *pendingChanges) add(change pendingChange) {
	p.byID.set(change.Id, change)
	p.memory.add(change.Change, 1)
	if file := change.GetFile(); file != nil {
		p.updateList(file, func(changes []*record.Change) []*record.Change { return insertChange(changes, change.Change) })
		p.localBytes += getLocalSize(file)
		if file.ClientId != 0 {
			p.getClientIndex(file).set(getClientPosition(change.Change), change.Change)
		}
	}
	if operation := change.GetDirectoryOperation(); operation != nil {
		p.operations[operation.DirectoryId] = insertChange(p.operations[operation.DirectoryId], change.Change)
	}
}

func (p *pendingChanges) remove(change pendingChange) {
	p.byID.delete(change.Id)
	p.removeFromIndexes(change)
}

// removeFromIndexes removes change from all but byID.
func (p *pendingChanges) removeFromIndexes(change pendingChange) {
	p.memory.add(change.Change, -1)
	if file := change.GetFile(); file != nil {
		p.updateList(file, func(changes []*record.Change) []*record.Change { return deleteChange(changes, change.Id) })
		p.localBytes -= getLocalSize(file)
		p.getClientIndex(file).delete(getClientPosition(change.Change))
	}
	if operation := change.GetDirectoryOperation(); operation != nil {
		id := operation.DirectoryId
		if p.operations[id] = deleteChange(p.operations[id], change.Id); len(p.operations[id]) == 0 {
			delete(p.operations, id)
		}
		if len(p.operations) == 0 {
			p.lastOperationIDs = newKeyTree[uint64]()
		}
	}
}

// recordNameUse records that the directory operation changeID took or left key.
func (p *pendingChanges) recordNameUse(key namespace.Key, changeID uint64) {
	p.lastOperationIDs.set(key, max(changeID, p.lastOperationIDs.get(key)))
}

// hasOperationOnName reports whether a pending directory operation takes or leaves key.
func (p *pendingChanges) hasOperationOnName(key namespace.Key) bool {
	_, isPending := p.get(p.lastOperationIDs.get(key))
	return isPending
}

// getMakeID returns the ID of the pending make of a directory, or 0.
func (p *pendingChanges) getMakeID(directoryID uint64) uint64 {
	for _, change := range p.operations[directoryID] {
		if change.GetDirectoryOperation().Kind == record.DirectoryOperation_KIND_MAKE {
			return change.Id
		}
	}
	return 0
}

func getLastID(changes []*record.Change) uint64 {
	if len(changes) == 0 {
		return 0
	}
	return changes[len(changes)-1].Id
}

func getLocalSize(file *record.FileChange) int64 {
	if content := file.Version.Content; content.GetLocalId() != 0 && !file.IsMetadataOnly {
		return content.Size
	}
	return 0
}

func findChange(changes []*record.Change, id uint64) int {
	index, _ := slices.BinarySearchFunc(changes, id, func(change *record.Change, id uint64) int { return cmp.Compare(change.Id, id) })
	return index
}

func insertChange(changes []*record.Change, change *record.Change) []*record.Change {
	if index := findChange(changes, change.Id); index < len(changes) {
		return slices.Insert(slices.Clip(changes), index, change)
	}
	return append(changes, change)
}

func deleteChange(changes []*record.Change, id uint64) []*record.Change {
	index := findChange(changes, id)
	if index == 0 {
		return changes[1:]
	}
	return slices.Concat(changes[:index], changes[index+1:])
}
