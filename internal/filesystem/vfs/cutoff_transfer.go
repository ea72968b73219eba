package vfs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// A cut-off save moves between the members of a pair as its record, followed by parts of its content. Each part
// starts with the big-endian ID of the save and the part's offset.

const (
	cutOffPartBytes       = 1 << 20
	cutOffPartHeaderBytes = 16
)

func encodeCutOffPartHeader(id uint64, offset int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), uint64(offset))
}

// ExportCutOffSave sends the arguments of a CutOffImporter's BeginSave and AddContent.
func (v *Volume) ExportCutOffSave(ctx context.Context, id uint64, sendHeader func([]byte) (isKnown bool, err error), sendContent func([]byte) error) error {
	var draft *record.Draft
	err := v.read(func(view *replica.View) (err error) {
		draft, err = localstate.Get[record.Draft](view, localstate.MakeKey(localstate.CutOffTable, id))
		return err
	})
	if draft == nil {
		return err
	}
	if isKnown, err := sendHeader(record.Encode(draft)); isKnown || err != nil {
		return err
	}
	content := draft.Version.Content
	for offset := int64(0); offset < content.GetSize(); offset += cutOffPartBytes {
		part := append(encodeCutOffPartHeader(id, offset), make([]byte, min(cutOffPartBytes, content.Size-offset))...)
		_, err := v.config.Cache.ReadAt(ctx, content, part[cutOffPartHeaderBytes:], offset)
		if errors.Is(err, cache.ErrDamaged) || cache.IsStoredDamage(err) {
			v.config.Logger.Error("a cut-off save is damaged, and cannot be recovered", "name", draft.Version.Name, "error", err)
			return nil
		} else if err != nil {
			return err
		}
		if err := sendContent(part); err != nil {
			return err
		}
	}
	return nil
}

// CutOffImporter receives one cut-off save at a time. One task calls its methods.
type CutOffImporter struct {
	volume  *Volume
	draft   *record.Draft
	content *cache.WorkingCopy
}

// NewCutOffImporter returns an importer that the caller closes.
func (v *Volume) NewCutOffImporter() *CutOffImporter { return &CutOffImporter{volume: v} }

// BeginSave abandons any incomplete save. IsKnown says that the volume has this one already.
func (i *CutOffImporter) BeginSave(header []byte) (isKnown bool, err error) {
	i.Close()
	i.draft = &record.Draft{}
	if err := record.Decode(header, i.draft); err != nil {
		return false, err
	}
	err = i.volume.read(func(view *replica.View) error {
		value, err := view.GetLocal(localstate.MakeKey(localstate.CutOffTable, i.draft.Id))
		isKnown = value != nil
		return err
	})
	if !isKnown && err == nil && i.draft.Version.GetContent().GetSize() > 0 {
		i.content = i.volume.config.Cache.NewWorkingCopy(nil)
	}
	return isKnown, err
}

// AddContent makes the save durable at its last part. The peer has stored its report.
func (i *CutOffImporter) AddContent(ctx context.Context, part []byte) error {
	v, draft, header := i.volume, i.draft, part[:min(len(part), cutOffPartHeaderBytes)]
	if i.content == nil || string(header) != string(encodeCutOffPartHeader(draft.Id, i.content.Size())) {
		return fmt.Errorf("the part with header %x continues no cut-off save", header)
	}
	if err := i.content.WriteAt(ctx, part[cutOffPartHeaderBytes:], i.content.Size()); err != nil {
		i.Close()
		return err
	} else if i.content.Size() < draft.Version.Content.Size {
		return nil
	}
	defer i.Close()
	content, err := i.content.Seal(ctx)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(content)
	draft.Version.Content = content
	return v.updateDurably(ctx, func(t *transaction) error {
		t.PutRecord(localstate.MakeKey(localstate.CutOffTable, draft.Id), draft)
		t.onCommit(func() { v.archiveCutOffSave(draft) })
		return nil
	})
}

// Close abandons any incomplete save.
func (i *CutOffImporter) Close() {
	if i.content != nil {
		i.content.Close()
		i.content = nil
	}
}
