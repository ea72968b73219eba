package vfs

import (
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A scanner can read a file before the load record of its travelling device has arrived from another office. That read
// then looks like the device's first, until this file adds the late record to it.

// addLateRecord returns a copy of first with the version of late, a record of the same device, as the previous one. It
// returns nil unless first, which may be nil, is of a first read of a later version.
func (v *Volume) addLateRecord(first, late *record.LoadRecord) *record.LoadRecord {
	if !first.GetIsFirstRead() || first.Previous != nil || late.SaveTime >= first.SaveTime ||
		getRecordDataID(late) == getRecordDataID(first) || v.isSameContent(late.Content, first.Content) {
		return nil
	}
	amended := proto.CloneOf(first)
	setPrevious(amended, late)
	return amended
}

// amendFirstRead applies addLateRecord to the local record of client at key.
func (t *transaction) amendFirstRead(key namespace.Key, client Client, late *record.LoadRecord) error {
	own, err := t.volume.localState.GetLoadRecord(t.View, key, client)
	if amended := t.volume.addLateRecord(own, late); amended != nil {
		t.PutRecord(localstate.MakeLoadKey(key, client), amended)
	}
	return err
}

// reliesOnFirstRead reports whether only a first read says that the device has no older version.
func (r deviceRecord) reliesOnFirstRead() bool {
	return r.state == conflict.RecordCurrent && r.isLocalAndOwn() && r.Record.GetIsFirstRead()
}

// dependsOnLateRecord reports whether a late record could change the verdict on the save.
func (check *saveCheck) dependsOnLateRecord() bool {
	return check.found.reliesOnFirstRead() && !localstate.IsWrittenBy(check.replaced.Version, check.client) &&
		check.decideWithRecord(conflict.RecordBoth) != conflict.VerdictCurrent
}

// resolveLateReview returns a copy of review with the versions to compare, now that a late record has arrived. A partial
// save may have been the start of a whole one, so the shown version stands for it. isReplacedLost is set if the content of the
// replaced version is neither retained nor in history.
func (v *Volume) resolveLateReview(ctx context.Context, review *record.SaveReview) (resolved *record.SaveReview, isReplacedLost bool, err error) {
	resolved = proto.CloneOf(review)
	var key namespace.Key
	err = v.read(func(view *replica.View) error {
		key = namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
		shown, err := view.Lookup(key)
		if review.IsPartial && namespace.IsLive(shown.Version) {
			resolved.Saved = shown.Version
		}
		return err
	})
	if err != nil || !isDelayedFirstEdit(review) {
		return resolved, false, err
	}
	stored, err := v.findStoredVersion(ctx, key, review.Replaced)
	if stored != nil {
		resolved.Replaced = stored
	}
	return resolved, stored == nil, err
}

// amendPartialSave adds the previous version of amended, the record that review was judged by, to the record of the device's
// last save. Its editor may yet write the rest of that version.
func (t *transaction) amendPartialSave(review *record.SaveReview, amended *record.LoadRecord) error {
	key, client := namespace.NewKey(t.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name), localstate.DecodeClient(review.Client)
	own, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, client))
	if isRecordOfWholeSave(own) {
		own.Previous, own.PreviousStreamBytes, own.UnloadedDataId, own.HasLayers = amended.Previous, amended.PreviousStreamBytes, getRecordDataID(own), true
		t.PutRecord(localstate.MakeLoadKey(key, client), own)
	}
	return err
}
