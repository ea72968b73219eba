package gateway

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/config"
)

func getHTTPConfig(c *config.Config, address string, logger *slog.Logger) httpserver.Config {
	return httpserver.Config{Listen: address, CertificateFile: c.Admin.CertificateFile, KeyFile: c.Admin.KeyFile, TokenDirectory: c.GetGatewayDirectory(), Logger: logger}
}

// listenForVolumes binds the admin address of a gateway with several volumes. An only volume binds it itself.
func (g *gateway) listenForVolumes() (*admin.VolumeSet, error) {
	c := g.configuration
	httpConfig, supervisors := getHTTPConfig(c, c.Admin.Listen, g.logger), map[string]*supervisor{}
	for _, s := range g.supervisors {
		httpConfig.Volumes, supervisors[s.configuration.VolumeName] = append(httpConfig.Volumes, s.configuration.VolumeName), s
	}
	return admin.ListenForVolumes(admin.VolumeSetConfig{
		SiteName: c.Site, WebhookURL: c.Admin.WebhookURL, HTTP: httpConfig,
		DescribeVolume: func(name string) (shares []string, failure error) {
			if stored := supervisors[name].failure.Load(); stored != nil {
				failure = *stored
			}
			return slices.Sorted(maps.Keys((*g.settings.byVolume.Load())[name].sharePaths)), failure
		},
	})
}

// getHTTPConfig returns the settings of the volume's outermost admin server.
func (v *volume) getHTTPConfig() httpserver.Config {
	httpConfig := getHTTPConfig(v.configuration, v.configuration.Admin.Listen, v.logger)
	if httpConfig.Volume = v.configuration.VolumeName; v.gateway.volumeSet != nil {
		httpConfig.Parent = v.gateway.volumeSet.Server()
	}
	return httpConfig
}

func (v *volume) getAdminConfig(release string) admin.Config {
	c := v.configuration
	adminConfig := admin.Config{
		SiteName: c.Site, Release: release, StateDirectory: c.StateDirectory, Site: v.site, FileServer: v.fileServer, Audit: v.audit,
		BlockList: v.blockList, Traffic: v.bucket.Limits().Traffic, StoreRequests: v.requests, Relays: v.relays,
		WebhookURL: c.Admin.WebhookURL, MaxBacklogAge: time.Duration(c.Admin.MaxBacklogAge), HTTP: v.getHTTPConfig(), Logger: v.logger,
		CheckLifecycle: func(ctx context.Context) error { return checkVersionRetention(ctx, v.bucket, c.Store.Prefix) },
		EnablePair:     v.gateway.enablePair,
		Settings:       v.settings, HasSettingsElsewhere: !v.isFirst(), GetSharePaths: func() api.SharePaths { return v.getSettings().sharePaths },
		StateDisk: v.stateDisk, BlocksRansomware: v.blocksRansomware,
		Presence: v.presence,
	}
	if v.gateway.volumeSet != nil {
		adminConfig.Logins = v.gateway.volumeSet.Logins()
	}
	if v.member != nil {
		adminConfig.Pair = v.member
		adminConfig.HTTP.Parent = v.member.server
	}
	return adminConfig
}

func (v *volume) openBlockList() (err error) {
	v.blockList, err = blocklist.Open(v.stateDisk, v.configuration.Site, v.logger)
	return err
}
