package staleness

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
func (tracker *Tracker) addLateRecord(first, late *record.LoadRecord) *record.LoadRecord {
	if !first.GetIsFirstRead() || first.Previous != nil || late.SaveTime >= first.SaveTime ||
		localstate.GetRecordDataID(late) == localstate.GetRecordDataID(first) || tracker.config.Contents.IsSameContent(late.Content, first.Content) {
		return nil
	}
	amended := proto.CloneOf(first)
	setPrevious(amended, late)
	return amended
}

// amendFirstRead applies addLateRecord to the local record of client at key.
func (t *Transaction) amendFirstRead(key namespace.Key, client localstate.Client, late *record.LoadRecord) error {
	own, err := t.Tracker.config.State.GetLoadRecord(t.View, key, client)
	if amended := t.Tracker.addLateRecord(own, late); amended != nil {
		t.PutRecord(localstate.MakeLoadKey(key, client), amended)
	}
	return err
}

// reliesOnFirstRead reports whether only a first read says that the device has no older version.
func (r DeviceRecord) reliesOnFirstRead() bool {
	return r.State == conflict.RecordCurrent && r.isLocalAndOwn() && r.Record.GetIsFirstRead()
}

// dependsOnLateRecord reports whether a late record could change the verdict on the save.
func (check *Check) dependsOnLateRecord() bool {
	return check.Found.reliesOnFirstRead() && !localstate.IsWrittenBy(check.Replaced.Version, check.Client) &&
		check.decideWithRecord(conflict.RecordBoth) != conflict.VerdictCurrent
}

// resolveLateRecheck returns a copy of recheck with the versions to compare, now that a late record has arrived. A partial
// save may have been the start of a whole one, so the shown version stands for it. isReplacedLost is set if the content of the
// replaced version is neither retained nor in history.
func (tracker *Tracker) resolveLateRecheck(ctx context.Context, recheck *record.SaveReview) (resolved *record.SaveReview, isReplacedLost bool, err error) {
	resolved = proto.CloneOf(recheck)
	var key namespace.Key
	err = tracker.host.Read(func(view *replica.View) error {
		key = namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
		shown, err := view.Lookup(key)
		if recheck.IsPartial && namespace.IsLive(shown.Version) {
			resolved.Saved = shown.Version
		}
		return err
	})
	if err != nil || !isDelayedFirstEdit(recheck) {
		return resolved, false, err
	}
	stored, err := tracker.findStoredVersion(ctx, key, recheck.Replaced)
	if stored != nil {
		resolved.Replaced = stored
	}
	return resolved, stored == nil, err
}

// amendPartialSave adds the previous version of amended, the record that recheck was judged by, to the record of the device's
// last save. Its editor may yet write the rest of that version.
func (t *Transaction) amendPartialSave(recheck *record.SaveReview, amended *record.LoadRecord) error {
	key, client := namespace.NewKey(t.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name), localstate.DecodeClient(recheck.Client)
	own, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, client))
	if isRecordOfWholeSave(own) {
		own.Previous, own.PreviousStreamBytes, own.UnloadedDataId, own.HasLayers = amended.Previous, amended.PreviousStreamBytes, localstate.GetRecordDataID(own), true
		t.PutRecord(localstate.MakeLoadKey(key, client), own)
	}
	return err
}
