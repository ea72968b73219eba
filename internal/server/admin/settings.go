package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/settings"
)

func (s *Service) requireSettings() error {
	switch {
	case s.config.HasSettingsElsewhere:
		return api.Errorf(http.StatusNotFound, "the firm's settings are in this gateway's first volume")
	case s.config.Settings == nil:
		return api.Errorf(http.StatusBadRequest, "the configuration file has no settings.secret: give every office the same random one, and restart its gateway")
	}
	return nil
}

// GetSettings returns a version of the firm's settings, without password hashes.
func (s *Service) GetSettings(ctx context.Context, request api.SettingsRequest) (api.Settings, error) {
	if err := s.requireSettings(); err != nil {
		return api.Settings{}, err
	}
	replica := s.config.Settings
	applied := replica.GetVersion()
	version := applied
	if request.Version != "" {
		number, err := strconv.ParseUint(request.Version, 10, 64)
		if err != nil {
			return api.Settings{}, api.Errorf(http.StatusBadRequest, "version is %.40q, expected a number", request.Version)
		}
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if version, err = replica.FindVersion(ctx, number); err != nil {
			return api.Settings{}, convertSettingsError(err)
		}
	}
	response := api.Settings{
		Version: version.Number, AppliedVersion: applied.Number, NewestVersion: replica.GetNewestVersion().Number,
		Entries: []api.Setting{}, Omissions: []string{}, History: []api.SettingsSummary{},
		Differences: append([]string{}, settings.DescribeChanges(applied.Entries, version.Entries)...),
	}
	for _, row := range replica.ListRows(version) {
		row.NTHash = ""
		if response.Entries = append(response.Entries, api.Setting(row.Entry)); row.OmissionReason != "" && !row.IsRemoved {
			response.Omissions = append(response.Omissions, fmt.Sprintf("The %s does not apply here: %s.", row.DescribeName(), row.OmissionReason))
		}
	}
	for _, summary := range version.History {
		response.History = append(response.History, api.SettingsSummary{
			Version: summary.Number, Time: summary.Time, Site: summary.Site, Comment: summary.Comment, Changes: append([]string{}, summary.Changes...),
		})
	}
	return response, nil
}

// ChangeSettings stores a new version and applies it here. The other sites apply it when they next read the bucket.
func (s *Service) ChangeSettings(ctx context.Context, request api.SettingsChange) (api.SettingsResult, error) {
	if request.BaseVersion == nil {
		return api.SettingsResult{}, api.Errorf(http.StatusBadRequest, "base_version is missing, expected the version that the change is based on")
	}
	change := settings.Change{BaseVersion: *request.BaseVersion, Comment: request.Comment}
	for _, entry := range request.Entries {
		change.Entries = append(change.Entries, settings.Entry(entry))
	}
	return s.commitSettings(ctx, func(ctx context.Context) (*settings.Version, bool, error) {
		return s.config.Settings.Commit(ctx, change)
	})
}

// RestoreSettings is ChangeSettings to the content of an earlier version.
func (s *Service) RestoreSettings(ctx context.Context, request api.SettingsRestoration) (api.SettingsResult, error) {
	if request.Version == nil || request.BaseVersion == nil {
		return api.SettingsResult{}, api.Errorf(http.StatusBadRequest, "version or base_version is missing, expected both")
	}
	if request.Force {
		if err := s.checkForcedRestoration(); err != nil {
			return api.SettingsResult{}, err
		}
	}
	restoration := settings.Restoration{Number: *request.Version, BaseVersion: *request.BaseVersion, IsForced: request.Force, Comment: request.Comment}
	return s.commitSettings(ctx, func(ctx context.Context) (*settings.Version, bool, error) {
		return s.config.Settings.Restore(ctx, restoration)
	})
}

// checkForcedRestoration keeps an office with a wrong secret from outranking the version of those that are running.
func (s *Service) checkForcedRestoration() error {
	sites, err := s.listSites()
	if err = cmp.Or(s.requireSettings(), err); err != nil {
		return err
	}
	for _, site := range sites {
		if site.State != api.SiteDisconnected && site.State != api.SiteRetired && site.SettingsVersion > s.config.Settings.GetNewestVersion().Number {
			return api.Errorf(http.StatusConflict, "site %q has version %d, which this gateway cannot read, and is not known to be disconnected: compare settings.secret, or wait a minute if it has stopped",
				site.Name, site.SettingsVersion)
		}
	}
	return nil
}

func (s *Service) commitSettings(ctx context.Context, commit func(context.Context) (*settings.Version, bool, error)) (api.SettingsResult, error) {
	if err := cmp.Or(s.requireSettings(), s.requireStore(), s.requireIndex()); err != nil {
		return api.SettingsResult{}, err
	}
	if s.site.Index.FormatVersion() < namespace.FormatVersion4 { // An older gateway would go on admitting a removed user.
		return api.SettingsResult{}, api.Errorf(http.StatusConflict, "the volume has format version %d, expected 4: upgrade the gateways that `sitefs status` names", s.site.Index.FormatVersion())
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	version, isNew, err := commit(ctx)
	s.auditSettings()
	switch {
	case err != nil:
		return api.SettingsResult{}, convertSettingsError(err)
	case !isNew:
		return api.SettingsResult{Version: version.Number, Message: fmt.Sprintf("Nothing was changed: version %d already has these settings.", version.Number)}, nil
	}
	return api.SettingsResult{Version: version.Number, Message: describeSettingsVersion(version.History[0])}, nil
}

func describeSettingsVersion(summary settings.Summary) string {
	return fmt.Sprintf("Version %d from %s: %s.", summary.Number, summary.Site, cmp.Or(strings.Join(summary.Changes, ". "), "no entry differs"))
}

func convertSettingsError(err error) error {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(err, settings.ErrUntrusted):
		return api.Errorf(http.StatusConflict, "%v; %s", err, untrustedSettingsAdvice)
	case errors.Is(err, config.ErrInvalid):
		status = http.StatusBadRequest
	case errors.Is(err, settings.ErrNotFound):
		status = http.StatusNotFound
	case errors.Is(err, settings.ErrConflict):
		status = http.StatusConflict
	}
	return api.Errorf(status, "%v", err)
}
