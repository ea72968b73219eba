package localstate

import (
	"bytes"
	"encoding/binary"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

// An editor can outlive its load record, and its save would then look like a Save As by a user who never had the file.
// So an expired record leaves a small one, which says only that the user has had some version.

// ExpiredLoadLifetime is how long a record of ExpiredLoadTable outlives the load record.
const ExpiredLoadLifetime = retention.DefaultHandoffPeriod

// KeepExpiredLoad precedes the removal of loaded, the record at localKey, unless its file is gone.
func (t *Transaction) KeepExpiredLoad(localKey []byte, loaded *record.LoadRecord) error {
	parts := bytes.SplitN(localKey[KeyPrefixBytes:], []byte{0}, 3)
	if len(parts) < 3 {
		return nil
	}
	key := namespace.Key{DirectoryID: binary.BigEndian.Uint64(localKey[1:]), Name: string(parts[0])}
	shown, err := t.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) {
		return err
	}
	expiredKey := MakeKey(ExpiredLoadTable, key.DirectoryID, key.Name, string(parts[1]))
	existing, err := Get[record.LoadRecord](t.View, expiredKey)
	if err == nil && loaded.Time > existing.GetTime() {
		t.PutRecord(expiredKey, &record.LoadRecord{Time: loaded.Time, SaveId: loaded.SaveId, DataId: loaded.DataId})
	}
	return err
}

// HasExpiredLoad reports whether the last record of user at key has expired, and was of other data than that of version.
func HasExpiredLoad(view *replica.View, key namespace.Key, user string, version *record.Version) (bool, error) {
	expired, err := Get[record.LoadRecord](view, MakeKey(ExpiredLoadTable, key.DirectoryID, key.Name, user))
	return expired != nil && expired.SaveId != version.SaveId && GetRecordDataID(expired) != namespace.GetDataID(version), err
}
