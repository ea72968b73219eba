package vfs

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// CutOffSave is the state of a file when its writer lost its handle before flushing or closing it, or an
// edit of a damaged file. It is probably incomplete.
// It may be the only copy of an edit, so it is kept until it is recovered or discarded. It leaves the
// journal once it is stored as a draft.
type CutOffSave struct {
	// ID is also the ID of the report about it.
	ID   uint64
	Path string
	User string
	Time time.Time
	Size int64
}

// KeepDamagedEdit durably keeps what is readable of a pending save, whose stored base is damaged, as a cut-off save.
func (v *Volume) KeepDamagedEdit(ctx context.Context, directoryID uint64, edit *record.Version) error {
	content, lostBytes, err := v.config.Cache.Salvage(ctx, edit.Content)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(content)
	metadata := proto.CloneOf(edit.Metadata)
	metadata.DocumentId = 0
	metadata.Ancestors = nil
	draft := &record.Draft{Id: platform.NewID(v.config.Runtime), DirectoryId: directoryID, Version: &record.Version{
		Name: edit.Name, User: edit.User, Author: edit.Author, SaveTime: v.now().UnixNano(), Metadata: metadata, Content: content, Streams: edit.Streams,
	}}
	return v.updateDurably(ctx, func(t *transaction) error {
		t.addCutOffSave(draft, edit.User, describeSalvage(content, lostBytes))
		return nil
	})
}

func describeSalvage(content *record.Content, lostBytes int64) string {
	return fmt.Sprintf("an edit of a damaged file; it has every readable byte, and zeros for %d of its %d bytes", lostBytes, content.Size)
}

// SalvageCutOffSave replaces a cut-off save, whose stored base is damaged, and its report by what is readable of it.
func (v *Volume) SalvageCutOffSave(ctx context.Context, id uint64) error {
	var local *record.Content
	if err := v.read(func(view *replica.View) error {
		draft, err := getCutOffSave(view, id)
		local = draft.GetVersion().GetContent()
		return err
	}); err != nil {
		return err
	}
	content, lostBytes, err := v.config.Cache.Salvage(ctx, local)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(content)
	if lostBytes == 0 {
		return nil
	}
	return v.updateDurably(ctx, func(t *transaction) error {
		draft, err := getCutOffSave(t.View, id)
		if err != nil {
			return err
		}
		draft.Version.Content = content
		t.addCutOffSave(draft, draft.Version.User, describeSalvage(content, lostBytes))
		t.onCommit(func() { v.config.Cache.Release(local) })
		return nil
	})
}

func (t *transaction) addCutOffSave(draft *record.Draft, user, detail string) {
	t.PutRecord(localstate.MakeKey(localstate.CutOffTable, draft.Id), draft)
	t.reportCutOffSave(draft, user, detail)
	t.onCommit(func() {
		t.volume.archiveCutOffSave(draft)
		t.volume.counters.cutOffSaves.Add(1)
	})
}

func (v *Volume) retainCutOffSaves() error {
	drafts, err := v.listDrafts(localstate.CutOffTable)
	for _, draft := range drafts {
		v.archiveCutOffSave(draft)
	}
	return err
}

// archiveCutOffSave retains the content of a record of CutOffTable, and has it moved to the store.
func (v *Volume) archiveCutOffSave(draft *record.Draft) {
	v.config.Cache.Retain(draft.Version.Content)
	v.recovery.cutOffOverwrites.addDraft(draft)
	key := localstate.MakeKey(localstate.CutOffTable, draft.Id)
	v.config.Drafts.Archive(draft, func(stored *record.Content) error {
		return v.update(func(t *transaction) error {
			current, err := localstate.Get[record.Draft](t.View, key)
			if current == nil {
				return err
			}
			local := current.Version.Content
			current.Version.Content = stored
			t.PutRecord(key, current)
			t.onCommit(func() {
				v.config.Cache.Retain(stored)
				v.config.Cache.Release(local)
			})
			return nil
		})
	})
}

// ListCutOffSaves returns this gateway's cut-off saves, oldest first.
func (v *Volume) ListCutOffSaves() (saves []CutOffSave, err error) {
	drafts, err := v.listDrafts(localstate.CutOffTable)
	if err != nil {
		return nil, err
	}
	err = v.read(func(view *replica.View) error {
		for _, draft := range drafts {
			version := draft.Version
			saves = append(saves, CutOffSave{
				ID: draft.Id, Path: view.GetChildPath(draft.DirectoryId, version.Name), User: version.User,
				Time: time.Unix(0, version.SaveTime), Size: namespace.DataSize(version),
			})
		}
		return nil
	})
	return saves, err
}

// RecoverCutOffSave turns a cut-off save into a new file beside the original, such as
// "plan (recovered).dwg", and returns its path.
func (v *Volume) RecoverCutOffSave(ctx context.Context, id uint64) (path string, err error) {
	var saved *record.Draft
	if err := v.read(func(view *replica.View) (err error) {
		saved, err = getCutOffSave(view, id)
		return err
	}); err != nil {
		return "", err
	}
	if err := v.CheckRecoverable(ctx, saved.Version.Content); err != nil {
		return "", err
	}
	descriptor, err := v.config.History.RestrictFileAccess(ctx, saved.DirectoryId, saved.Version)
	if err != nil {
		return "", err
	}
	err = v.updateDurably(ctx, func(t *transaction) error {
		draft, err := t.takeCutOffSave(id)
		if err != nil {
			return err
		}
		directoryID, version := t.ResolveDirectoryID(draft.DirectoryId), draft.Version
		sourceKey, source := namespace.NewKey(directoryID, version.Name), proto.CloneOf(version.Metadata)
		if version.Name, err = t.findRecoveryName(directoryID, version.Name); err != nil {
			return err
		}
		version.SaveId, version.SaveTime, version.Metadata.FileId = 0, 0, platform.NewID(v.config.Runtime)
		version.Metadata.SecurityDescriptor = descriptor
		path = t.GetChildPath(directoryID, version.Name)
		t.emit(Event{Kind: EventAdded, Path: path})
		_, err = t.SaveRestoredFile(directoryID, version, sourceKey, source)
		return err
	})
	return path, err
}

// CheckRecoverable fails unless other sites could read a new file with content. It repairs stored packs from the cache.
func (v *Volume) CheckRecoverable(ctx context.Context, content *record.Content) error {
	if content.GetSize() == 0 || content.Location == nil {
		return nil
	}
	manifest, err := v.config.Cache.FetchManifest(ctx, content)
	if err == nil {
		err = v.config.Cache.RepairPacks(ctx, manifest)
	}
	if err != nil {
		return fmt.Errorf("read the stored content: %w", err)
	}
	return nil
}

func (t *transaction) findRecoveryName(directoryID uint64, originalName string) (string, error) {
	suffix := " (recovered)"
	for number := 2; ; number++ {
		name := namespace.InsertSuffix(originalName, suffix)
		key := namespace.NewKey(directoryID, name)
		if shown, err := t.Lookup(key); err != nil || !shown.IsLive() && !t.volume.findFile(key).reservesName() {
			return name, err
		}
		suffix = " (recovered " + strconv.Itoa(number) + ")"
	}
}

// DiscardCutOffSave frees the journal space of a cut-off save.
func (v *Volume) DiscardCutOffSave(ctx context.Context, id uint64) error {
	return v.updateDurably(ctx, func(t *transaction) error {
		_, err := t.takeCutOffSave(id)
		return err
	})
}

func getCutOffSave(view *replica.View, id uint64) (*record.Draft, error) {
	draft, err := localstate.Get[record.Draft](view, localstate.MakeKey(localstate.CutOffTable, id))
	if err == nil && draft == nil {
		err = fmt.Errorf("cut-off save %016x: %w", id, ErrNotFound)
	}
	return draft, err
}

func (t *transaction) takeCutOffSave(id uint64) (*record.Draft, error) {
	draft, err := getCutOffSave(t.View, id)
	if err != nil {
		return nil, err
	}
	t.removeDraftRecord(localstate.CutOffTable, draft)
	key := getCutOffOverwriteKey(draft) // The caller may change draft.
	t.onCommit(func() { t.volume.recovery.cutOffOverwrites.removeDraft(key, id) })
	return draft, nil
}
