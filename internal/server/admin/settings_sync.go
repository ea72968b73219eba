package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/settings"
	"sitefs/internal/storage/record"
)

const (
	settingsPollInterval = 2 * time.Second
	// settingsRequestTimeout bounds one exchange with the store, which may fetch a version.
	settingsRequestTimeout = 8 * time.Second

	untrustedSettingsAdvice = "compare settings.secret with that of the other offices, or see \"Recovery\" in docs/settings.md"
)

// settingsWatcher is the state of following the firm's settings.
type settingsWatcher struct {
	// problem is nil unless the last exchange with a reachable store failed.
	problem atomic.Pointer[string]

	mu sync.Mutex
	// audited is the last version in the audit log, or the one that applied at the start.
	audited *settings.Version
}

// IsTooOldForSettings reports whether the volume is known to have a format version that cannot have firm settings.
func (s *Service) IsTooOldForSettings() bool { return !s.site.IsRebuilding() && !s.mayHaveSettings() }

func (s *Service) mayHaveSettings() bool {
	return s.site.Index.FormatVersion() >= namespace.FormatVersion4
}

// SynchronizeSettings makes one attempt to exchange the firm's settings with the store.
func (s *Service) SynchronizeSettings(ctx context.Context) {
	// A gateway without a version first needs the other sites' statuses, which tell it of a replay.
	if s.config.Settings == nil || !s.mayHaveSettings() || !s.config.Settings.HasVersion() && !s.site.Feed.IsCurrent() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, settingsRequestTimeout)
	defer cancel()
	err := s.config.Settings.Synchronize(ctx)
	s.auditSettings()
	if errors.Is(err, settings.ErrUntrusted) {
		err = fmt.Errorf("%w; %s", err, untrustedSettingsAdvice)
	}
	if err == nil {
		s.settings.problem.Store(nil)
	} else if s.site.Monitor.IsReachable() && ctx.Err() == nil && s.settings.problem.Swap(new(err.Error())) == nil {
		s.config.Logger.Warn("cannot synchronize the firm's settings", "error", err)
	}
}

// watchSettings follows the bucket, and confirms each version to the other sites ahead of the next regular status.
func (s *Service) watchSettings(ctx context.Context) error {
	if s.config.Settings == nil {
		return nil
	}
	reported := s.config.Settings.GetVersion().Reference
	return repeat(ctx, settingsPollInterval, func() {
		s.SynchronizeSettings(ctx)
		if current := s.config.Settings.GetVersion().Reference; current != reported && s.site.Monitor.IsReachable() {
			reported = current
			s.reportStatus(ctx)
		}
	})
}

// auditSettings records the versions that have been applied since its last call.
func (s *Service) auditSettings() {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	previous, current := s.settings.audited, s.config.Settings.GetVersion()
	if s.settings.audited = current; current.Reference == previous.Reference {
		return
	}
	for _, summary := range slices.Backward(current.History) {
		if !previous.Includes(summary.Reference) {
			_, _ = s.recordAction("change_settings", "", "%s", describeSettingsVersion(summary))
		}
	}
	if oldest := current.History[len(current.History)-1]; previous.Number >= oldest.Number && !current.Includes(previous.Reference) {
		result, _ := s.recordAction("change_settings", "", "Version %d does not build on this one, whose changes may be undone. %s", current.Number, describeSettingsVersion(previous.History[0]))
		s.config.Logger.Error("the history of the firm's settings has diverged", "detail", result.Message)
	}
}

// listSettingsChecks returns no check for a volume that does not follow the firm's settings.
func (s *Service) listSettingsChecks() []api.Check {
	if s.config.Settings == nil {
		return nil
	}
	check := api.Check{Name: "settings", IsHealthy: true, Detail: fmt.Sprintf("version %d of the firm's settings applies", s.config.Settings.GetVersion().Number)}
	if problem := s.settings.problem.Load(); problem != nil {
		check.IsHealthy, check.Detail = false, *problem
	} else if !s.config.Settings.HasVersion() && s.mayHaveSettings() {
		check.IsHealthy, check.Detail = false, "the shares stay closed until the firm's settings have been read from the store"
	}
	return []api.Check{check}
}

func (s *Service) getSettingsStatus() *record.SettingsStatus {
	if s.config.HasSettingsElsewhere {
		return &record.SettingsStatus{IsInOtherVolume: true}
	} else if s.config.Settings == nil {
		return nil
	}
	version := s.config.Settings.GetVersion()
	return &record.SettingsStatus{Number: version.Number, Id: version.ID, KeyId: s.config.Settings.GetKeyID()}
}

// describeSettingsDifference returns an empty string if the site of status has the settings of this one, or need not.
func (s *Service) describeSettingsDifference(status *record.SiteStatus) string {
	own, other := s.getSettingsStatus(), status.Details.GetSettings()
	switch {
	case status.IsRetired, status.Site == s.config.SiteName, own.GetIsInOtherVolume(), other.GetIsInOtherVolume(), own.GetNumber()+other.GetNumber() == 0:
		return ""
	case own == nil:
		return fmt.Sprintf("applies version %d, and this office has no settings.secret", other.Number)
	case other == nil:
		return "has no settings.secret"
	case own.KeyId != other.KeyId:
		return "has another settings.secret"
	case own.Number != other.Number:
		return fmt.Sprintf("applies version %d, and this office version %d", other.Number, own.Number)
	case own.Id != other.Id:
		return fmt.Sprintf("applies another version %d", other.Number)
	}
	return ""
}

func listSettingsWarnings(sites []api.Site) (warnings []string) {
	for _, site := range sites {
		if site.SettingsDifference != "" {
			warnings = append(warnings, fmt.Sprintf("The firm's settings differ: %s %s.", site.Name, site.SettingsDifference))
		}
	}
	return warnings
}
