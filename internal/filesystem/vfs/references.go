package vfs

import (
	"context"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/references"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

var _ references.Files = (*Volume)(nil)

// traceRead precedes a client's read of length bytes at offset. It reports whether a reference list has predicted the file.
func (h *fileHandle) traceRead(mayRead ReadCheck, offset, length int64) (isListed bool) {
	h.node.mu.Lock()
	var version *record.Version
	if source := h.getSnapshot(); source != nil && !h.isClosed && h.isDataStream() {
		version = source.Version
	}
	h.node.mu.Unlock()
	if !namespace.IsLive(version) || offset >= namespace.DataSize(version) {
		return false
	}
	config, size := &h.volume.config, namespace.DataSize(version)
	read := references.Read{
		Reader: references.Reader{GUID: h.client.GUID, User: h.client.User}, Key: h.openedKey, DocumentID: merge.GetDocumentID(version.Metadata),
		LengthBytes: min(length, size-offset), SizeBytes: size, IsMiss: h.pattern.missLatency.Load() > 0, MayRead: mayRead,
	}
	// Predicting the miss lets the request for the list run beside that for the document.
	if isFirstRead := h.pattern.readBytes.Load() == 0; isFirstRead && version.Content.LocalId == 0 {
		read.IsMiss = config.Cache.CountPrefetchBytes(version.Content, offset, offset+read.LengthBytes) > 0
	}
	if source := version.GetMovedFrom(); source != nil && !namespace.IsTemporary(source.Name) {
		read.FormerKey = namespace.GetNameKey(source)
	}
	return config.References.ObserveRead(read)
}

// LocateReference implements references.Files. The name comes before the document ID, because applications refer to files by name.
func (v *Volume) LocateReference(reference *record.Reference, mayRead ReadCheck) references.File {
	var file references.File
	var path string
	var descriptor []byte
	err := v.readIn(reference.DirectoryId, func(view *replica.View) error {
		key := namespace.Key{DirectoryID: view.ResolveDirectoryID(reference.DirectoryId), Name: reference.Name}
		shown, err := view.Lookup(key)
		if err == nil && !namespace.IsLive(shown.Version) {
			key, shown, err = view.FindRenamedDocument(reference.DocumentId, shown.Version.GetMovedTo())
		}
		if err != nil || !namespace.IsLive(shown.Version) {
			return err
		}
		file = references.File{Key: key, Content: shown.Version.Content}
		path, descriptor = view.GetChildPath(key.DirectoryID, key.Name), shown.Version.Metadata.GetSecurityDescriptor()
		return nil
	})
	if err != nil || file.Content == nil || file.Content.LocalId != 0 || !mayRead(path, descriptor) {
		return references.File{}
	}
	file.MissingBytes = v.config.Cache.CountPrefetchBytes(file.Content, 0, file.Content.Size)
	return file
}

// ReserveFetch implements references.Files.
func (v *Volume) ReserveFetch(ctx context.Context, file references.File, latency time.Duration) (fetch func() error, err error) {
	return v.missPrefetcher.ReserveFetch(ctx, file.Key, file.Content, latency)
}
