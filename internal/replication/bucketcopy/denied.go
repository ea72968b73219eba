package bucketcopy

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/storage/objectstore"
)

// ErrObjectDenied means that the store refuses one plain object, such as one of another account or with another key.
var ErrObjectDenied = errors.New("the store refuses to read this object")

// ReadPlainObject calls read. It returns ErrObjectDenied if that is denied before and after a successful read
// from store, the part of the bucket under the sitefs prefix. Any other denial concerns the credentials.
func ReadPlainObject(ctx context.Context, store objectstore.Store, read func() error) error {
	err := read()
	if !errors.Is(err, objectstore.ErrAccessDenied) {
		return err
	}
	if _, volumeErr := store.Get(ctx, volumeKey, objectstore.GetOptions{}); volumeErr != nil {
		return err
	}
	if err = read(); errors.Is(err, objectstore.ErrAccessDenied) {
		return fmt.Errorf("%w: %w", ErrObjectDenied, err)
	}
	return err
}
