package repair

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const copyBufferBytes = 1 << 20

// repairContent returns nil if the reported content is intact afterwards or has expired, and an error
// of cache.IsStoredDamage if this site cannot repair it.
func (r *Repairer) repairContent(ctx context.Context, report *record.Report) error {
	content := report.DamagedContent
	entry, manifest, err := r.repairEntryObject(ctx, namespace.NewKey(report.DirectoryId, report.Name), content)
	isCurrent := hasContent(entry.GetVersion(), content)
	if isExpired := !isCurrent && errors.Is(err, objectstore.ErrNotFound); isExpired {
		return nil
	} else if err != nil {
		return err
	}
	err = r.config.Cache.RepairPacks(ctx, manifest)
	if isAdoptedHead := isCurrent && manifest.Adopted != nil; isAdoptedHead && cache.IsStoredDamage(err) && r.config.Cache.IsCached(content) {
		return r.saveCachedBytes(ctx, entry, content)
	}
	return err
}

// repairEntryObject returns the entry of key and the stored manifest of content. If content is the
// head's, it first replaces a damaged entry object.
func (r *Repairer) repairEntryObject(ctx context.Context, key namespace.Key, content *record.Content) (*record.Entry, *record.Manifest, error) {
	// Where the indexed object is missing, the feed client puts a fence without content in place of the first put.
	const maxPutCount = 2
	for putCount := 0; ; putCount++ {
		entry, err := r.config.Index.GetEntry(key)
		if err != nil {
			return nil, nil, err
		}
		manifest, err := r.config.Cache.FetchManifest(ctx, content)
		if !cache.IsStoredDamage(err) || !hasContent(entry.GetVersion(), content) || putCount == maxPutCount {
			return entry, manifest, err
		}
		if err := r.replaceEntryObject(ctx, entry, content); err != nil {
			return entry, nil, err
		}
	}
}

// replaceEntryObject puts a fence if the manifest and the inline chunks of content are cached.
func (r *Repairer) replaceEntryObject(ctx context.Context, entry *record.Entry, content *record.Content) error {
	manifest, payload := r.config.Cache.RebuildManifest(content)
	if manifest == nil {
		return nil
	}
	r.config.Logger.Warn("replacing a damaged entry object", "path", r.getPath(entry.DirectoryId, entry.Version.Name))
	return r.putFence(ctx, entry, manifest, payload)
}

// putFence puts the head of entry again, as the next generation, with manifest and payload for its content.
func (r *Repairer) putFence(ctx context.Context, entry *record.Entry, manifest *record.Manifest, payload []byte) error {
	head := proto.CloneOf(entry.Version)
	head.Content.Location = nil
	header := &record.EntryHeader{
		DirectoryId: entry.DirectoryId, Generation: entry.Generation + 1, Nonce: r.config.Runtime.Uint64(), Head: head,
		ParentSaveId: head.SaveId, Manifests: []*record.Manifest{manifest}, Path: r.getPath(entry.DirectoryId, head.Name),
	}
	return r.config.Feed.CommitEntry(ctx, feed.EntryPut{
		Intent: &record.Intent{DirectoryId: entry.DirectoryId, Name: head.Name, ExpectedEtag: entry.Etag, BaseGeneration: entry.Generation},
		Key:    namespace.GetEntryKey(entry).ObjectKey(), Object: record.EncodeEntryObject(header, payload), IsBackground: true,
	})
}

// saveCachedBytes replaces an adopted file by a save of the same bytes, since sitefs never writes to a plain key.
// The save keeps the data ID, so it gives way to every racing edit, rename and delete.
func (r *Repairer) saveCachedBytes(ctx context.Context, entry *record.Entry, adopted *record.Content) error {
	content, err := r.copyToJournal(ctx, adopted)
	if err != nil {
		return err
	}
	defer r.config.Cache.Release(content)
	err = r.config.Replica.Reconcile(func(reconciliation *replica.Reconciliation) error {
		node, err := reconciliation.Lookup(namespace.GetEntryKey(entry))
		if shown := node.Version; err == nil && hasContent(shown, adopted) {
			_, err = reconciliation.SaveFile(entry.DirectoryId, &record.Version{
				Name: shown.Name, User: shown.User, Author: namespace.GetAuthor(shown), DataId: namespace.GetDataID(shown), LineId: shown.LineId,
				Metadata: shown.Metadata, Content: content, Streams: shown.Streams,
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.config.Replica.Sync(ctx)
}

func (r *Repairer) copyToJournal(ctx context.Context, source *record.Content) (*record.Content, error) {
	workingCopy, buffer := r.config.Cache.NewWorkingCopy(nil), make([]byte, copyBufferBytes)
	defer workingCopy.Close()
	for offset := int64(0); offset < source.Size; offset += copyBufferBytes {
		data := buffer[:min(copyBufferBytes, source.Size-offset)]
		if _, err := r.config.Cache.ReadAt(ctx, source, data, offset); err != nil {
			return nil, err
		}
		if err := workingCopy.WriteAt(ctx, data, offset); err != nil {
			return nil, err
		}
	}
	return workingCopy.Seal(ctx)
}
