package verifier

import (
	"context"
	"errors"
	"sync"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// draftConcurrency is low enough for objectstore.VisitKeys to make one listing.
const draftConcurrency = 32

// listDrafts precedes listPacks, so that this finds every pack that the listed drafts name.
func (v *Verifier) listDrafts(ctx context.Context) error {
	var mu sync.Mutex
	return objectstore.VisitKeys(ctx, platform.System{}, v.volume.Store, record.DraftPrefix, draftConcurrency, func(_ context.Context, versions []objectstore.ObjectInfo) error {
		mu.Lock()
		defer mu.Unlock()
		if !versions[0].IsDeleteMarker {
			v.drafts = append(v.drafts, versions[0])
		}
		return nil
	})
}

// checkDrafts checks the content of the cut-off saves and of the flushed saves of open files.
func (v *Verifier) checkDrafts(ctx context.Context) error {
	return platform.ForEach(ctx, platform.System{}, len(v.drafts), draftConcurrency, func(ctx context.Context, index int) error {
		listed := v.drafts[index]
		subject := listed.Key
		draft, damage := history.ReadEntry(ctx, v.volume.Store, listed.Key, listed.VersionID)
		if head := draft.Header.GetHead(); damage == nil && namespace.IsLive(head) && head.Content.GetSize() > 0 {
			subject, head.Content.Location = draft.Header.Path, &record.Location{Key: listed.Key, VersionId: listed.VersionID}
			damage = v.checkContent(ctx, subject, head.Content, stored.Source{})
		}
		if !stored.IsDamage(damage) {
			return damage
		}
		current, err := v.volume.Store.Get(ctx, listed.Key, objectstore.GetOptions{Length: 1})
		if errors.Is(err, objectstore.ErrNotFound) || err == nil && current.VersionID != listed.VersionID { // It was replaced and collected meanwhile.
			return nil
		}
		v.report(KindDraft, subject, "the stored cut-off or flushed save %s is damaged: %v", listed.Key, damage)
		return nil
	})
}
