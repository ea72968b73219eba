package vfs

import (
	"context"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// A gateway that has lost its disk does not know what its clients still have open. For as long as
// the lost records would have lasted, a client without a base counts as having loaded an unknown
// older version. The usual rules follow: a load advances that base, a partial or background read
// does not, and a save from it keeps a conflict copy.

// lostContentSize marks the content of such a base.
const lostContentSize = -1

func isLostContent(content *record.Content) bool { return content.GetSize() == lostContentSize }

// RecordBaseLoss durably notes that clients have used another disk, at lastUseTime (Unix
// nanoseconds, 0 if unknown) and possibly later.
func (v *Volume) RecordBaseLoss(ctx context.Context, lastUseTime int64) error {
	err := v.update(func(t *transaction) error {
		t.AllowUnjournaled()
		now := v.now().UnixNano() // The other machine's clock may have been ahead.
		t.putRecord(makeLocalKey(lossTable, 0), &record.BaseLoss{Time: now, LastUseTime: min(lastUseTime, now)})
		return nil
	})
	if err != nil {
		return err
	}
	return v.sync(ctx)
}

// getBaseLoss returns nil unless records were lost that would not have expired yet.
func (v *Volume) getBaseLoss(view *replica.View) (*record.BaseLoss, error) {
	loss, err := getRecord[record.BaseLoss](view, makeLocalKey(lossTable, 0))
	if loss == nil || v.isExpired(loss.Time) {
		return nil, err
	}
	return loss, nil
}

// isLockRecordLost reports whether client may have written the lock file at key, which has no record,
// before a loss.
func (v *Volume) isLockRecordLost(view *replica.View, key namespace.Key, client Client) (bool, error) {
	if loss, err := v.getBaseLoss(view); loss == nil {
		return false, err
	}
	shown, err := view.Lookup(key)
	return shown.Version.GetSite() == v.config.Replica.Site() && shown.Version.User == client.User, err
}

// getLostBase returns a base older than s if a client may have had one on a lost disk, or else nil.
func (v *Volume) getLostBase(view *replica.View, s *snapshot) (*record.LoadRecord, error) {
	// Epoch 0 has only ever had local saves. The second lifetime is for a save that arrived late.
	if s.epoch == 0 || v.getAge(s.version.GetSaveTime()) > 2*recordLifetime {
		return nil, nil
	}
	loss, err := v.getBaseLoss(view)
	if loss == nil {
		return nil, err
	}
	// Deleted content matters only if the delete can be a step of the save that is being checked.
	if deleted := s.tombstone; deleted != nil && (deleted.Site != v.config.Replica.Site() || time.Duration(loss.LastUseTime-deleted.SaveTime) > maxRetryDelay) {
		return nil, nil
	}
	return &record.LoadRecord{Content: &record.Content{Size: lostContentSize}}, nil
}
