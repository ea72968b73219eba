package scale

import (
	"context"
	"fmt"
	"log/slog"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

// PopulateOptions configures PopulateVolume.
type PopulateOptions struct {
	Store     cluster.StoreAccess
	FileCount int
	// ChangeCount, if set, appends that many saves to a volume that was populated with FileCount files.
	ChangeCount int
	// IsUniform spreads those saves evenly over the namespace.
	IsUniform bool
	Logger    *slog.Logger
}

// PopulateVolume makes a generated namespace the snapshot of a new volume, for clusters on separate
// machines. It refuses a volume whose feed has batches, because the snapshot would replace them.
func PopulateVolume(ctx context.Context, options PopulateOptions) (report *Report, err error) {
	bucket, err := openBucket(ctx, options.Store)
	if err != nil {
		return nil, err
	}
	defer bucket.Close()
	store := objectstore.WithPrefix(bucket, volumePrefix)
	findContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	log := feed.NewLog(platform.System{}, store, options.Logger, feed.Tuning{})
	end, err := log.FindEnd(findContext)
	if err != nil {
		return nil, err
	}
	report = &Report{logger: options.Logger}
	if options.ChangeCount > 0 {
		if end.Position < firstBuildPosition {
			return nil, fmt.Errorf("the feed of bucket %q ends at position %d, expected a populated volume", options.Store.Bucket, end.Position)
		}
		tree := regenerateSamples(ctx, options.FileCount)
		if err = ctx.Err(); err == nil {
			_, err = appendChanges(ctx, log, tree, options.ChangeCount, options.IsUniform)
		}
		if err == nil {
			end, err = log.FindEnd(ctx)
			report.add("feed position", float64(end.Position), "")
		}
		return report, err
	}
	if end.Position > 1 { // Batch 1 selects the format version.
		return nil, fmt.Errorf("the feed of bucket %q ends at position %d, expected a volume that no gateway has used", options.Store.Bucket, end.Position)
	}
	_, err = storeNamespace(ctx, store, options.FileCount, report)
	return report, err
}
