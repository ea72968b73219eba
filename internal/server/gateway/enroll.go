package gateway

import (
	"context"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
)

// ReadTrust returns the trust of the configured volume, which must exist.
func ReadTrust(ctx context.Context, configuration *config.Config) (trust enrollment.Trust, err error) {
	err = useVolumeStore(ctx, configuration, func(ctx context.Context, store objectstore.Store) (err error) {
		trust, err = enrollment.ReadTrust(ctx, store)
		return err
	})
	return trust, err
}

// Enroll returns a new key for site or, if that is empty, for the sequencers. A volume without an authority gets that of administrator.
func Enroll(ctx context.Context, configuration *config.Config, administrator enrollment.Administrator, site string) (key *enrollment.Key, err error) {
	err = useVolumeStore(ctx, configuration, func(ctx context.Context, store objectstore.Store) error {
		if err := enrollment.PublishAuthority(ctx, store, administrator.Authority()); err != nil {
			return err
		}
		// A retirement is stored before its revocation, so one that this listing has is seen below.
		revocations, err := enrollment.ListRevocations(ctx, store)
		if err != nil {
			return err
		}
		if isRetired, err := fleet.IsRetired(ctx, platform.System{}, store, site); err != nil {
			return err
		} else if isRetired {
			return fmt.Errorf("%w: run `sitefs reinstate %q` first", ErrRetired, site)
		}
		if site != "" {
			if err := enrollment.RecordSite(ctx, store, site); err != nil {
				return err
			}
		}
		key, err = administrator.Enroll(revocations.NewHolder(site))
		return err
	})
	return key, err
}

// PublishAuthority gives a volume without an authority that of administrator.
func PublishAuthority(ctx context.Context, configuration *config.Config, administrator enrollment.Administrator) error {
	return useVolumeStore(ctx, configuration, func(ctx context.Context, store objectstore.Store) error {
		return enrollment.PublishAuthority(ctx, store, administrator.Authority())
	})
}

// CheckKey returns why the sequencers of the configured volume do not admit key.
func CheckKey(ctx context.Context, configuration *config.Config, key *enrollment.Key) error {
	return useVolumeStore(ctx, configuration, func(ctx context.Context, store objectstore.Store) error {
		authenticator, err := enrollment.NewAuthenticator(key, configuration.Feed.GetSecret())
		if err == nil {
			err = authenticator.Refresh(ctx, store)
		}
		if err != nil {
			return err
		}
		return authenticator.CheckOwnKey()
	})
}

func useVolumeStore(ctx context.Context, configuration *config.Config, use func(context.Context, objectstore.Store) error) error {
	_, err := withBucket(ctx, configuration, func(ctx context.Context, _ *s3store.Store, store objectstore.Store) (feed.Volume, error) {
		volume, err := readVolume(ctx, configuration, store)
		if err != nil {
			return volume, err
		}
		return volume, use(ctx, store)
	})
	return err
}
