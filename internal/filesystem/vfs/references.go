package vfs

import (
	"context"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/references"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

var _ references.Files = (*Volume)(nil)

// traceRead precedes a client's read of length bytes at offset. It reports whether a reference list has predicted the file.
func (h *fileHandle) traceRead(ctx context.Context, offset, length int64) (isListed bool) {
	config, mayRead := &h.volume.config, h.getReadCheck()
	if mayRead == nil || ctx.Value(internalReadKey{}) != nil {
		return false
	}
	h.node.mu.Lock()
	var version *record.Version
	if source := h.getSnapshot(); source != nil && !h.isClosed && h.isDataStream() {
		version = source.version
	}
	isFirstRead := !h.reads.hasStarted
	h.node.mu.Unlock()
	if !namespace.IsLive(version) || offset >= namespace.DataSize(version) {
		return false
	}
	size := namespace.DataSize(version)
	return config.References.ObserveRead(references.Read{
		Reader: references.Reader{GUID: h.client.GUID, User: h.client.User}, Key: h.openedKey, DocumentID: merge.GetDocumentID(version.Metadata),
		LengthBytes: min(length, size-offset), SizeBytes: size, IsMiss: isFirstRead && !config.Cache.IsCached(version.Content), MayRead: mayRead,
	})
}

// LocateReference implements references.Files. The name comes before the document ID, because applications refer to files by name.
func (v *Volume) LocateReference(reference *record.Reference, mayRead ReadCheck) references.File {
	var file references.File
	var path string
	var descriptor []byte
	err := v.read(func(view *replica.View) error {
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
	if err != nil || file.Content == nil || !mayRead(path, descriptor) {
		return references.File{}
	}
	file.MissingBytes = v.config.Cache.CountMissingBytes(file.Content)
	return file
}

// FetchReference implements references.Files.
func (v *Volume) FetchReference(ctx context.Context, file references.File) error {
	return v.config.Cache.Prefetch(ctx, file.Content, 0, file.Content.Size)
}
