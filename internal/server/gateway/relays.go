package gateway

import (
	"context"
	"log/slog"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/replication/transport"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
)

// newRelayClient returns a client whose sessions share the bandwidth limits of bucket.
func newRelayClient(c *config.Config, settings config.Feed, authenticator transport.Authenticator, bucket *s3store.Store, volumeID uint64, logger *slog.Logger) (*relay.Client, feed.ClientConfig, error) {
	client, err := relay.NewClient(relay.ClientConfig{
		Sequencers: settings.Sequencers, Relays: settings.Relays, Authenticator: authenticator, Site: c.Site, VolumeID: volumeID, Limits: bucket.Limits(), Logger: logger,
		Bucket: bucket, Prefix: c.Store.Prefix,
	})
	if err != nil {
		return nil, feed.ClientConfig{}, err
	}
	return client, feed.ClientConfig{Tuning: settings.Tuning, SessionSite: c.Site, VolumeID: volumeID, Sequencers: client.Sequencers(), Relays: client}, nil
}

// newCommandRelayClient is newRelayClient for a command. Without an admitted key, that uses the bucket alone.
func newCommandRelayClient(ctx context.Context, c *config.Config, bucket *s3store.Store, volumeID uint64, logger *slog.Logger) (*relay.Client, feed.ClientConfig, error) {
	if c.Feed.HasServers() {
		ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
		defer cancel()
		authenticator, err := c.OpenAuthenticator(ctx, objectstore.WithPrefix(bucket, c.Store.Prefix))
		if err == nil {
			err = authenticator.CheckOwnKey()
		}
		if err == nil {
			return newRelayClient(c, c.Feed, authenticator, bucket, volumeID, logger)
		}
		logger.Debug("the sequencers and relays are not used", "reason", err)
	}
	return newRelayClient(c, config.Feed{Tuning: c.Feed.Tuning}, nil, bucket, volumeID, logger)
}
