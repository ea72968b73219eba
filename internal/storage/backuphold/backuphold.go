// Package backuphold keeps the object versions that a running backup reads from being deleted.
//
// A backup writes a hold, and then picks its instant. Whoever deletes first decides what is garbage, and then reads the
// holds. If there is none, every later instant follows that decision, so no backup needs the garbage. No clocks are compared
// for that. A backup is complete only if it has released its own hold, so the expiry of a hold can only make it fail.
package backuphold

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	// Prefix has one key for each backup's name. A hold is a random line and its owner, and a release an empty one, because the
	// credentials of a gateway cannot delete.
	Prefix = "backup-holds/"
	// Lifetime bounds the effect of a backup that was killed and is never repeated.
	Lifetime = 30 * 24 * time.Hour
)

// ErrLost means that objects may have been deleted during the backup.
var ErrLost = errors.New("the backup's hold has expired, or another backup with the same name has replaced it")

// ErrHeld means that another owner's backup may still write to the same destination.
var ErrHeld = errors.New("another backup with this name has not ended")

// Hold identifies one run of a backup.
type Hold struct {
	Key  string `json:"key"`
	ETag string `json:"etag"`
	// Token is the random line of the object at Key.
	Token string `json:"token"`
}

// Acquire writes the hold of the backup called name, in place of an earlier one of owner, who must ensure that its run has ended.
// It returns ErrHeld for another owner's hold. startTime is on the store's clock. store is under the sitefs prefix.
func Acquire(ctx context.Context, runtime platform.Runtime, store objectstore.Store, name, owner string) (hold Hold, startTime time.Time, err error) {
	hold.Key = fmt.Sprintf("%s%.16x", Prefix, sha256.Sum256([]byte(name)))
	hold.Token = fmt.Sprintf("%016x", runtime.Uint64())
	body := []byte(hold.Token + "\n" + owner)
	var object objectstore.Object
	var refusal error
	err = objectstore.Retry(ctx, runtime, func(ctx context.Context) error {
		current, err := store.Get(ctx, hold.Key, objectstore.GetOptions{})
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		_, currentOwner, _ := bytes.Cut(current.Body, []byte("\n"))
		if len(current.Body) > 0 && string(currentOwner) != owner && runtime.Now().Sub(current.LastModified) <= Lifetime {
			refusal = fmt.Errorf("%w: %s began it at %s; if it was killed, repeat it there or delete this key", ErrHeld, currentOwner, current.LastModified.UTC().Format(time.RFC3339))
			return nil
		}
		version, err := store.Put(ctx, hold.Key, body, objectstore.ExpectETag(current.ETag))
		if hold.ETag = version.ETag; err == nil {
			object, err = store.Get(ctx, hold.Key, objectstore.GetOptions{VersionID: version.VersionID})
		}
		return err
	})
	if err = errors.Join(err, refusal); err != nil {
		return hold, startTime, fmt.Errorf("write %q: %w", hold.Key, err)
	}
	return hold, object.LastModified, nil
}

// Verify returns ErrLost unless the hold has lasted until now.
func (h Hold) Verify(ctx context.Context, runtime platform.Runtime, store objectstore.Store) error {
	current, err := objectstore.WithRetries(store, runtime).Get(ctx, h.Key, objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && current.ETag != h.ETag {
		return ErrLost
	}
	return err
}

// Release ends the hold. It returns ErrLost unless the hold has lasted until now.
func (h Hold) Release(ctx context.Context, runtime platform.Runtime, store objectstore.Store) error {
	err := objectstore.Retry(ctx, runtime, func(ctx context.Context) error {
		_, err := store.Put(ctx, h.Key, nil, objectstore.Condition{IfMatch: h.ETag})
		return err
	})
	if errors.Is(err, objectstore.ErrPreconditionFailed) || errors.Is(err, objectstore.ErrNotFound) {
		return ErrLost
	}
	return err
}

// Limit says what the running backups need. The zero value holds nothing.
type Limit struct {
	// StartTime is when the oldest running backup began, on the store's clock.
	StartTime time.Time
}

// ReadLimit releases the expired holds and returns the limit of the others. Call it after reading the state that makes an object garbage.
func ReadLimit(ctx context.Context, runtime platform.Runtime, store objectstore.Store) (limit Limit, err error) {
	store = objectstore.WithRetries(store, runtime)
	err = objectstore.VisitVersions(ctx, runtime, store, Prefix, func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			current := versions[0]
			if current.IsDeleteMarker || current.Size == 0 {
				continue
			}
			if runtime.Now().Sub(current.LastModified) > Lifetime && (Hold{Key: current.Key, ETag: current.ETag}).Release(ctx, runtime, store) == nil {
				continue
			}
			// Some responses give times in whole seconds.
			if startTime := current.LastModified.Truncate(time.Second); !limit.IsHeld() || startTime.Before(limit.StartTime) {
				limit.StartTime = startTime
			}
		}
		return nil
	})
	if err != nil {
		return limit, fmt.Errorf("list %q: %w", Prefix, err)
	}
	return limit, nil
}

// IsHeld reports whether a backup is running.
func (l Limit) IsHeld() bool { return !l.StartTime.IsZero() }

// IsDuringBackup reports whether a running backup may need what a write at storeTime has superseded.
func (l Limit) IsDuringBackup(storeTime time.Time) bool {
	return l.IsHeld() && !storeTime.Before(l.StartTime)
}

// CountHeld returns how many of one key's versions, which are newest first, must stay. It is 0 if the key has not changed during a backup.
func (l Limit) CountHeld(versions []objectstore.ObjectInfo) (count int) {
	for index, version := range versions {
		if l.IsDuringBackup(version.LastModified) {
			count = min(index+2, len(versions))
		}
	}
	return count
}
