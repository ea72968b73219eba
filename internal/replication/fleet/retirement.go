package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	retirementPrefix        = "retirements/"
	retirementFormatVersion = 1
)

// retirement is the JSON object of a site under retirementPrefix. Unlike the site's status in the feed, it can be read
// before the gateway writes anything, and only an administrator changes it.
type retirement struct {
	FormatVersion int  `json:"format_version"`
	IsRetired     bool `json:"is_retired"`
}

// SetRetired records whether the gateway of site is barred from the volume. It retries until ctx ends.
func SetRetired(ctx context.Context, runtime platform.Runtime, store objectstore.Store, site string, isRetired bool) error {
	body, err := json.Marshal(retirement{FormatVersion: retirementFormatVersion, IsRetired: isRetired})
	if err != nil {
		return err
	}
	return objectstore.Retry(ctx, runtime, func(ctx context.Context) error {
		_, err := store.Put(ctx, retirementPrefix+site, body, objectstore.Condition{})
		return err
	})
}

// IsRetired returns the last value of SetRetired for site, or false. It retries until ctx ends.
func IsRetired(ctx context.Context, runtime platform.Runtime, store objectstore.Store, site string) (bool, error) {
	key := retirementPrefix + site
	var object objectstore.Object
	err := objectstore.Retry(ctx, runtime, func(ctx context.Context) (err error) {
		object, err = store.Get(ctx, key, objectstore.GetOptions{})
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	var stored retirement
	if err == nil {
		err = json.Unmarshal(object.Body, &stored)
	}
	if stored.FormatVersion > retirementFormatVersion {
		err = record.ErrNewerFormat
	}
	if err != nil {
		return false, fmt.Errorf("read %q: %w", key, err)
	}
	return stored.IsRetired, nil
}
