package exporter

import (
	"context"
	"fmt"

	"sitefs/internal/tools/stored"
)

// checkListings reports the directories whose exported contents a listing of a bucket omits. MinIO lists nothing
// beneath a key that has versions, as that of a file does after a directory has replaced it.
func (e *Exporter) checkListings(ctx context.Context) error {
	bucket, isBucket := e.config.Destination.(Bucket)
	if !isBucket || e.hasDamage { // A directory may then be empty because its files have failed.
		return nil
	}
	return stored.RunWorkers(ctx, concurrency, func(ctx context.Context, submit func(stored.Node)) error {
		return e.walk(ctx, func(node *stored.Node, _ bool) error {
			if node.Directory != nil {
				submit(*node)
			}
			return nil
		})
	}, func(ctx context.Context, node stored.Node) error {
		if children, err := e.config.Volume.Index.ListChildren(node.Directory.Id, "", 1); len(children) == 0 {
			return err
		}
		return e.reportProblem(ctx, node.Path, bucket.checkContentsListed(ctx, node.Path))
	})
}

// checkContentsListed returns errOccupied if a listing of the directory at path has only its own object.
func (b Bucket) checkContentsListed(ctx context.Context, path string) error {
	prefix := b.Prefix + path + "/"
	var isListed bool
	err := retryRequest(ctx, func(ctx context.Context) (err error) {
		isListed, err = stored.HasListedKey(ctx, b.Store.List, prefix)
		return err
	})
	if err != nil || isListed {
		return err
	}
	return fmt.Errorf("%w: listings omit the directory's contents until the versions of key %q are deleted", errOccupied, b.Prefix+path)
}
