package replica

import (
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// changeOverheadBytes is the memory of a pending change apart from its variable-length metadata: its
// messages, its journal records, and its entries in the replica and the uploader.
const changeOverheadBytes = 2700

// backlogMemory estimates the memory of the pending changes.
type backlogMemory struct {
	totalBytes  atomic.Int64
	bytesByUser map[string]int64
}

// add counts change if sign is 1, and stops counting it if sign is -1.
func (m *backlogMemory) add(change *record.Change, sign int64) {
	version, operation := change.GetFile().GetVersion(), change.GetDirectoryOperation()
	sizeBytes := 0
	for _, metadata := range [...]*record.Metadata{version.GetMetadata(), version.GetReplaced().GetMetadata(), operation.GetMetadata()} {
		sizeBytes += estimateMetadataBytes(metadata)
	}
	for _, stream := range operation.GetStreams() {
		sizeBytes += len(stream.Name) + len(stream.Data)
	}
	for _, stream := range namespace.GetLastLive(version).GetStreams() {
		sizeBytes += len(stream.Name)
	}
	sizeBytes = changeOverheadBytes + sizeBytes*3/2 // With the allocator's rounding and fragmentation.
	if m.bytesByUser == nil {
		m.bytesByUser = map[string]int64{}
	}
	m.bytesByUser[version.GetUser()+operation.GetUser()] += sign * int64(sizeBytes)
	m.totalBytes.Add(sign * int64(sizeBytes))
}

func estimateMetadataBytes(metadata *record.Metadata) int {
	const accessChangeBytes, rightsChangeBytes = 136, 72
	sizeBytes := len(metadata.GetSecurityDescriptor()) + len(metadata.GetExtendedAttributes())
	for _, change := range metadata.GetAccessChanges() {
		sizeBytes += accessChangeBytes + rightsChangeBytes*len(change.GetRights())
	}
	for _, ancestor := range metadata.GetAncestors() {
		sizeBytes += len(ancestor.GetExtendedAttributes())
	}
	return sizeBytes
}

// GetBacklogMemoryBytes returns the estimated memory of all pending changes. It takes no lock.
func (r *Replica) GetBacklogMemoryBytes() int64 { return r.pending.memory.totalBytes.Load() }

// GetUserBacklogMemoryBytes returns the part of GetBacklogMemoryBytes that user's changes take.
func (r *Replica) GetUserBacklogMemoryBytes(user string) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.pending.memory.bytesByUser[user]
}
