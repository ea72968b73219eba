package stored

import (
	"context"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// ReadStatuses returns the status objects of the sites. It passes the damaged ones to onDamage.
func (v *Volume) ReadStatuses(ctx context.Context, onDamage func(key string, err error)) (statuses []*record.SiteStatus, err error) {
	for options := (objectstore.ListOptions{Prefix: "sites/"}); ; {
		var page objectstore.Page
		err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
			page, err = v.Store.List(ctx, options)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Objects {
			object, err := v.Store.Get(ctx, listed.Key, objectstore.GetOptions{})
			status := &record.SiteStatus{}
			if err == nil {
				err = record.Decode(object.Body, status)
			}
			if err == nil {
				statuses = append(statuses, status)
			} else if IsDamage(err) {
				onDamage(listed.Key, err)
			} else {
				return nil, err
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return statuses, nil
		}
	}
}

// CatchUpWithSites is CatchUp that also returns feed.ErrBrokenChain if a site has applied more than the feed
// holds. Nothing in the feed itself shows that its last batches are lost.
func (v *Volume) CatchUpWithSites(ctx context.Context) error {
	statuses, err := v.ReadStatuses(ctx, func(string, error) {})
	if err == nil {
		err = v.CatchUp(ctx)
	}
	for _, status := range statuses {
		if err == nil {
			err = v.CheckPosition(status)
		}
	}
	return err
}

// CheckPosition returns feed.ErrBrokenChain if status, which was read before CatchUp, is ahead of the index.
func (v *Volume) CheckPosition(status *record.SiteStatus) error {
	if position := v.Index.Position(); status.Sequence > position && !status.IsRetired {
		return fmt.Errorf("%w: site %q has applied batch %d, but the feed ends at %d", feed.ErrBrokenChain, status.Site, status.Sequence, position)
	}
	return nil
}
