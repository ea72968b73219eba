package vfs

import (
	"slices"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/storage/record"
)

// This file finds the drafts that hold no edit, and so give way to a change made elsewhere.

// isRedundantWrite reports whether draft would displace a change made elsewhere although it holds no
// edit: it is a disposable file that was deleted, or its writes have left the bytes as they were.
func (t *transaction) isRedundantWrite(draft *record.Draft, shown *record.Version) (bool, error) {
	if draft.IsNew || !draft.IsDataModified || namespace.IsLive(shown) && t.volume.haveSameData(draft.Base, shown) {
		return false, nil
	}
	saved := draft.Version
	if !namespace.IsDisposable(saved.Name, saved) {
		return t.hasEqualContent(saved, draft.Base)
	} else if namespace.IsLive(shown) {
		return false, nil
	}
	saved = namespace.CopyVersion(saved)
	saved.Site = t.volume.config.Replica.Site()
	return true, t.keepUnmerged(staleness.Replacement{Client: localstate.DecodeClient(draft.Client), DirectoryID: draft.DirectoryId, Version: saved, Kind: staleness.ReplacesState})
}

// isOutdatedUndo reports whether draft restores what its handle opened by a partial write, although another
// edit has the name by now. A viewer that restores its header does that, and so does a user's undo.
func (t *transaction) isOutdatedUndo(draft *record.Draft, shown *record.Version) (bool, error) {
	if draft.FirstBase == nil || !draft.IsDataModified || !conflict.IsPartialWrite(draft) || !namespace.IsLive(shown) ||
		t.volume.haveSameData(draft.Base, shown) || namespace.IsDisposable(shown.Name, shown) {
		return false, nil
	}
	if isUndo, err := t.hasEqualContent(draft.Version, draft.FirstBase); !isUndo {
		return false, err
	}
	isShown, err := t.hasEqualContent(draft.Version, shown)
	return !isShown, err
}

func (t *transaction) hasEqualContent(saved, other *record.Version) (bool, error) {
	if !slices.Equal(describeStreams(other.Streams), describeStreams(saved.Streams)) {
		return false, nil
	}
	origin, err := t.staleness.Comparisons.GetOrigin(&comparison.Request{
		Key:   comparison.Key{SavedID: saved.SaveId, NewerID: other.SaveId, IncludesStreams: true},
		Saved: comparison.Prefix{Content: saved.Content, Size: saved.Content.GetSize()}, Newer: comparison.Prefix{Content: other.Content, Size: other.Content.GetSize()},
	})
	return origin == conflict.OriginNewer, err
}
