package vfs

import (
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// HoldCutOffSave returns the cut-off save with id, whose content ReadNode can read until release is called.
func (v *Volume) HoldCutOffSave(id uint64) (draft *record.Draft, release func(), err error) {
	err = v.read(func(view *replica.View) (err error) {
		if draft, err = getCutOffSave(view, id); err == nil {
			release = v.HoldContent(draft.Version.Content)
		}
		return err
	})
	return draft, release, err
}
