package site

import (
	"context"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/fleet"
)

const (
	maxFormatCheckInterval = time.Minute
	// minServedFormatVersion is that of the previous release, whose gateways may run beside this one. An
	// older volume is raised to it at once, which stops the gateways that still use it.
	minServedFormatVersion = namespace.FormatVersion5
)

// waitForServedFormat keeps this gateway from storing anything beside those of an older release.
func (s *Site) waitForServedFormat(ctx context.Context) error {
	for s.Index.FormatVersion() < minServedFormatVersion {
		if err := platform.Sleep(ctx, s.config.Runtime, readyCheckInterval/10); err != nil {
			return err
		}
	}
	return nil
}

// ListOutdatedGateways describes the gateways that kept the volume below namespace.FormatVersion at the last check.
func (s *Site) ListOutdatedGateways() []string {
	if outdated := s.outdatedGateways.Load(); outdated != nil && s.Index.FormatVersion() < namespace.FormatVersion {
		return *outdated
	}
	return nil
}

// raiseFormatVersion returns once the feed and the volume object have namespace.FormatVersion.
func (s *Site) raiseFormatVersion(ctx context.Context) error {
	for backoff := (platform.Backoff{Minimum: time.Second, Maximum: maxFormatCheckInterval}); ; {
		isRaised, err := s.tryRaiseFormatVersion(ctx)
		if err != nil {
			s.config.Logger.Debug("format version was not raised", "error", err)
		}
		if isRaised || backoff.Sleep(ctx, s.config.Runtime) != nil {
			return nil
		}
	}
}

// tryRaiseFormatVersion may race with an older release that starts after the check. That gateway stops at
// the record with record.ErrNewerFormat, and keeps its unstored saves for its upgrade.
func (s *Site) tryRaiseFormatVersion(ctx context.Context) (isRaised bool, err error) {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, maxFormatCheckInterval)
	defer cancel()
	if s.Index.FormatVersion() < namespace.FormatVersion {
		if err := s.raiseFormatVersionTo(ctx, minServedFormatVersion); err != nil {
			return false, err
		}
		outdated, err := s.listAwaitedGateways(ctx)
		if err != nil {
			return false, err
		}
		if s.outdatedGateways.Store(&outdated); len(outdated) > 0 {
			return false, nil
		}
	}
	err = s.raiseFormatVersionTo(ctx, namespace.FormatVersion)
	return err == nil, err
}

// raiseFormatVersionTo gives the feed at least formatVersion, and the volume object the version of the feed.
func (s *Site) raiseFormatVersionTo(ctx context.Context, formatVersion uint32) error {
	if s.Index.FormatVersion() < formatVersion {
		if err := s.Feed.Publish(ctx, namespace.NewRaiseRecord(formatVersion)); err != nil {
			return err
		}
		s.config.Logger.Info("the volume's format was raised", "format_version", formatVersion)
	}
	return feed.RaiseVolumeFormat(ctx, s.Store, max(formatVersion, s.Index.FormatVersion()))
}

// listAwaitedGateways describes the gateways that must be upgraded before the format is raised.
func (s *Site) listAwaitedGateways(ctx context.Context) (_ []string, err error) {
	gateways := fleet.Fleet{ReplacedCutoff: s.config.Runtime.Now().Add(-fleet.ReplacedDiskTimeout)}
	if gateways.Disks, err = fleet.ListDisks(ctx, s.config.Runtime, s.Store, nil); err != nil {
		return nil, err
	}
	if gateways.Statuses, err = s.Index.ListSites(); err != nil {
		return nil, err
	}
	if outdated := gateways.ListOutdated(); len(outdated) > 0 || s.config.PrepareFormat == nil {
		return outdated, nil
	}
	return s.config.PrepareFormat(ctx, gateways.ListActiveSites())
}
