package settings

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// ErrUnconfirmed means that a change may or may not have been committed.
var ErrUnconfirmed = errors.New("the store has not confirmed the change, which may still take effect")

// Restoration makes the entries of an earlier version current, as a new version.
type Restoration struct {
	// BaseVersion must be the current version's number, unless IsForced.
	Number, BaseVersion uint64
	// IsForced overrides ErrUntrusted.
	IsForced bool
	Comment  string
}

// Commit validates, stores and applies change. It returns the resulting version, and whether that is new.
func (r *Replica) Commit(ctx context.Context, change Change) (_ *Version, isNew bool, err error) {
	return r.commitVersion(ctx, change.Comment, false, func(base *Version, _ uint64) ([]Entry, error) {
		entries, updates, err := r.office.applyChange(base, change)
		if err != nil {
			return nil, err
		}
		return entries, r.config.Validate(Combine(r.config.File, entries), updates)
	})
}

// Restore is Commit for a Restoration.
func (r *Replica) Restore(ctx context.Context, restoration Restoration) (_ *Version, isNew bool, err error) {
	comment := strings.TrimSuffix(fmt.Sprintf("Restore version %d: %s", restoration.Number, restoration.Comment), ": ")
	return r.commitVersion(ctx, comment, restoration.IsForced, func(base *Version, number uint64) ([]Entry, error) {
		restored, err := r.FindVersion(ctx, restoration.Number)
		if err != nil {
			return nil, err
		}
		if base.Number != restoration.BaseVersion && !restoration.IsForced {
			return nil, fmt.Errorf("%w: the current version is %d, expected %d, so nothing was changed: review it, and repeat the change if it is still needed",
				ErrConflict, base.Number, restoration.BaseVersion)
		}
		entries, current := slices.Clone(restored.Entries), indexEntries(base.Entries)
		for index, entry := range entries {
			if entries[index].Version = number; current[entry.getKey()].hasSameValue(entry) {
				entries[index] = current[entry.getKey()]
			}
		}
		return entries, nil
	})
}

// commitVersion calls listEntries with the current version and its successor's number, again after each lost race.
func (r *Replica) commitVersion(ctx context.Context, comment string, isForced bool, listEntries func(base *Version, number uint64) ([]Entry, error)) (*Version, bool, error) {
	if err := validateText("comment", comment, maxCommentBytes); err != nil {
		return nil, false, err
	}
	var next *Version
	attempt := func() (*Version, bool, error) {
		stored, isCurrent, err := r.synchronize(ctx)
		base, isOverride := r.GetVersion(), isForced && errors.Is(err, ErrUntrusted)
		number := base.Number + 1
		switch {
		case next != nil && base.Includes(next.Reference):
			return next, true, nil // The last put failed its condition because a duplicate of it had succeeded.
		case isOverride:
			base = r.GetNewestVersion()
			number = max(base.Number, stored.Number, r.config.GetReportedNumber()) + 1
		case err != nil:
			return nil, false, err
		case !isCurrent || base.Reference != stored.Reference:
			return nil, false, objectstore.ErrPreconditionFailed
		}
		entries, err := listEntries(base, number)
		if err != nil {
			return nil, false, err
		}
		next = newVersion(base, number, entries, r.config.File.Site, comment)
		if len(next.History[0].Changes) == 0 && !isOverride {
			return base, false, nil
		}
		return next, true, r.storeVersion(ctx, stored, next)
	}
	for backoff := (platform.Backoff{Minimum: minRetryDelay, Maximum: maxRetryDelay}); ; {
		if version, isNew, err := attempt(); !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return version, isNew, err
		}
		if err := backoff.Sleep(ctx, platform.System{}); err != nil {
			return nil, false, fmt.Errorf("%w: other changes kept preceding this one, so nothing was changed", ErrConflict)
		}
	}
}

func (r *Replica) storeVersion(ctx context.Context, stored storedHead, next *Version) error {
	if err := r.objects.writeVersion(ctx, next); err != nil {
		return err
	}
	if err := r.objects.replaceHead(ctx, stored, next.Reference); objectstore.IsClassified(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	if err := r.install(next); err != nil {
		return fmt.Errorf("the change is stored, but this gateway failed to %w", err)
	}
	return nil
}

// GetNewestVersion returns the bucket's version if that is later than the one that applies, even if it is not trusted.
func (r *Replica) GetNewestVersion() *Version {
	if offered := r.offered.Load(); offered != nil && offered.isAfter(r.GetVersion().Reference) {
		return offered
	}
	return r.GetVersion()
}

// FindVersion returns GetNewestVersion or one of its predecessors. Only the latter need the store.
func (r *Replica) FindVersion(ctx context.Context, number uint64) (version *Version, err error) {
	if number == 0 {
		return &Version{}, nil
	} else if version = r.GetVersion(); version.Number == number {
		return version, nil
	}
	for version = r.GetNewestVersion(); version.Number != number; {
		var earliest Reference
		for _, summary := range version.History {
			if summary.Number >= number {
				earliest = summary.Reference
			}
		}
		if earliest.Number == 0 || earliest == version.Reference {
			return nil, fmt.Errorf("%w: there is no version %d", ErrNotFound, number)
		}
		if version, err = r.objects.readVersion(ctx, earliest); isLost(err) {
			return nil, fmt.Errorf("%w: version %d is missing, damaged or from before a change of settings.secret", ErrNotFound, earliest.Number)
		} else if err != nil {
			return nil, err
		}
	}
	return version, nil
}
