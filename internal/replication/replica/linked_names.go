package replica

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// maxLinkedChangeCount bounds the changes that mayShareAPut visits.
const maxLinkedChangeCount = 1024

// listChangesOf returns the queue of key and its superseded changes.
func (p *pendingChanges) listChangesOf(key namespace.Key) []*record.Change {
	return slices.Concat(p.queues.get(key), p.superseded.get(key))
}

// mayShareAPut reports whether a put of target may carry, name or build on a change of one of keys, which are in its directory. That
// needs a sequence of names in which each shares a client with the next, or a change without a client, or a prerequisite on such a name.
func (p *pendingChanges) mayShareAPut(target namespace.Key, keys []namespace.Key) bool {
	var queues [][]*record.Change
	changeCount := 0
	for _, tree := range [...]keyTree[[]*record.Change]{p.queues, p.superseded} {
		tree.visitDirectory(target.DirectoryID, "", func(_ namespace.Key, queue []*record.Change) bool {
			queues, changeCount = append(queues, queue), changeCount+len(queue)
			return changeCount <= maxLinkedChangeCount
		})
	}
	isLinkedKey, isLinkedClient, isLinkedChange := map[namespace.Key]bool{}, map[uint64]bool{0: true}, map[uint64]bool{}
	for _, key := range keys {
		isLinkedKey[key] = true
	}
	isLinked := func(change *record.Change) bool {
		file := change.GetFile()
		return isLinkedKey[GetKey(file)] || isLinkedClient[file.ClientId] || slices.ContainsFunc(change.PrerequisiteIds, func(id uint64) bool { return isLinkedChange[id] })
	}
	for previousCount := -1; previousCount != len(queues) && changeCount <= maxLinkedChangeCount; {
		previousCount = len(queues)
		queues = slices.DeleteFunc(queues, func(queue []*record.Change) bool {
			if !slices.ContainsFunc(queue, isLinked) {
				return false
			}
			for _, change := range queue {
				isLinkedKey[GetKey(change.GetFile())], isLinkedClient[change.GetFile().ClientId], isLinkedChange[change.Id] = true, true, true
			}
			return true
		})
	}
	return changeCount > maxLinkedChangeCount || isLinkedKey[target]
}
