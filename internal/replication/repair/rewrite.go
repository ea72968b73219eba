package repair

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// maxFollowedRenameCount ends the search for a file at a cycle of tombstones.
const maxFollowedRenameCount = 16

// RewriteManifest puts a fence with the result of rewrite for the file whose head has stored content. It returns nil only
// if the manifest of that head needs no rewrite afterwards, and no pending change can store the earlier one again.
func (r *Repairer) RewriteManifest(ctx context.Context, content *record.Content, rewrite cache.ManifestRewriter) error {
	if !r.config.Feed.IsCurrent() {
		return errors.New("the index is not current")
	}
	for putCount := 0; ; putCount++ {
		entry, err := r.findCurrentEntry(content)
		if err != nil {
			return err
		}
		manifest, err := r.config.Cache.FetchManifest(ctx, namespace.LocateVersion(entry).Content)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(manifest.Chunks, func(chunk *record.Chunk) bool { return len(chunk.PackId) == 0 }) {
			return errors.New("the manifest has inline chunks")
		}
		if manifest, err = rewrite(ctx, manifest); err != nil {
			return err
		} else if manifest == nil {
			return r.requireUnchanged(entry)
		} else if putCount > 0 {
			return errors.New("the put of the rewritten manifest lost a race")
		}
		r.config.Logger.Warn("storing a save again without an unreadable pack", "path", r.getPath(entry.DirectoryId, entry.Version.Name))
		if err := r.putFence(ctx, entry, manifest, nil); err != nil {
			return err
		}
	}
}

// findCurrentEntry returns the entry whose head has stored content, at its name or after renames.
func (r *Repairer) findCurrentEntry(content *record.Content) (*record.Entry, error) {
	entry, err := r.findEntry(content.Location)
	for count := 0; err == nil && entry.GetVersion().GetMovedTo() != nil && count < maxFollowedRenameCount; count++ {
		entry, err = r.config.Index.GetEntry(namespace.GetNameKey(entry.Version.MovedTo))
	}
	if err == nil && !hasContent(entry.GetVersion(), content) {
		err = errors.New("the content is no longer the head of its file")
	}
	return entry, err
}

// requireUnchanged returns an error if the name of entry has a pending change or a later generation.
func (r *Repairer) requireUnchanged(entry *record.Entry) error {
	return r.config.Replica.Read(func(view *replica.View) error {
		key := namespace.GetEntryKey(entry)
		current, err := view.GetEntry(key)
		if err == nil && (len(view.GetQueue(key)) > 0 || current.GetGeneration() != entry.Generation) {
			err = errors.New("the file has a later change")
		}
		return err
	})
}
