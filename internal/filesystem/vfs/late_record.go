package vfs

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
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
	own, err := t.volume.getOwnRecord(t.View, key, client)
	if amended := t.volume.addLateRecord(own, late); amended != nil {
		t.putRecord(makeLoadKey(key, client), amended)
	}
	return err
}

// reliesOnFirstRead reports whether only a first read says that the device has no older version.
func (r deviceRecord) reliesOnFirstRead() bool {
	return r.state == conflict.RecordCurrent && r.isLocalAndOwn() && r.Record.GetIsFirstRead()
}

// dependsOnLateRecord reports whether a late record could change the verdict on the save.
func (check *saveCheck) dependsOnLateRecord() bool {
	return check.found.reliesOnFirstRead() && !check.isPartial() && !isWrittenBy(check.replaced.version, check.client) &&
		check.decideWithRecord(conflict.RecordBoth) != conflict.VerdictCurrent
}
