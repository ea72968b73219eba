package gateway

import (
	"log/slog"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore/s3store"
)

// newRelayClient returns a client whose sessions share the bandwidth limits of bucket.
func newRelayClient(c *config.Config, bucket *s3store.Store, volumeID uint64, logger *slog.Logger) (*relay.Client, feed.ClientConfig, error) {
	client, err := relay.NewClient(relay.ClientConfig{
		Sequencers: c.Feed.Sequencers, Relays: c.Feed.Relays, Secret: c.Feed.Secret, Site: c.Site, VolumeID: volumeID, Limits: bucket.Limits(), Logger: logger,
		Bucket: bucket, Prefix: c.Store.Prefix,
	})
	if err != nil {
		return nil, feed.ClientConfig{}, err
	}
	return client, feed.ClientConfig{Tuning: c.Feed.Tuning, VolumeID: volumeID, Sequencers: client.Sequencers(), Relays: client}, nil
}
