package gateway

import (
	"context"
	"errors"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/server/portal"
	"sitefs/internal/server/portal/notify"
)

// runPortal serves the page for staff, tells authors of their conflicts and ends their pins, until ctx ends.
func (v *volume) runPortal(ctx context.Context) error {
	c := v.configuration
	notifier := notify.New(notify.Config{
		SiteName: c.Site, Site: v.site, Admin: v.admin, Logger: v.logger,
		PortalURL: v.getPortalURL(), WebhookURL: c.Portal.WebhookURL, Email: notify.EmailConfig(c.Portal.Email),
	})
	if c.Portal.Listen == "" {
		return platform.RunTasks(ctx, platform.System{}, v.site.Pins.RunExpiry, notifier.Run)
	}
	servePages := func(ctx context.Context) error { return v.gateway.portal.Serve(ctx, v.getPortalConfig()) }
	return platform.RunTasks(ctx, platform.System{}, v.site.Pins.RunExpiry, notifier.Run, servePages)
}

// getPortalURL returns the link to this volume's pages, or nothing without portal.url.
func (v *volume) getPortalURL() string {
	address, root := v.configuration.Portal.URL, portal.FormatRoot(v.configuration.VolumeName, v.gateway.listVolumeNames())
	if address == "" || root == "" {
		return address
	}
	return strings.TrimSuffix(address, "/") + root + "/"
}

func (g *gateway) listVolumeNames() (names []string) {
	for _, s := range g.supervisors {
		names = append(names, s.configuration.VolumeName)
	}
	return names
}

// checkPortalConfig finds, before a member of a pair joins, what would otherwise fail its takeover.
func (v *volume) checkPortalConfig() error {
	if v.configuration.Portal.Listen == "" {
		return nil
	}
	return v.gateway.portal.CheckConfig(v.getPortalConfig())
}

func (v *volume) getPortalConfig() portal.Config {
	c, server := v.configuration.Portal, v.gateway.getServerConfig()
	return portal.Config{
		Listen: c.Listen, CertificateFile: c.CertificateFile, KeyFile: c.KeyFile, MaxPinBytes: int64(c.MaxPinSize), MaxPinDays: c.MaxPinDays,
		KeytabPath: c.Keytab, Domain: server.Domain, GetPolicy: func() *portal.Policy { return &v.getSettings().policy },
		VolumeName: v.configuration.VolumeName, VolumeNames: v.gateway.listVolumeNames(),
		SiteName: v.configuration.Site, Site: v.site, Admin: v.admin, Logger: v.logger,
		IsBlocked: func(token *security.Token) bool { return v.blockList.IsBlocked(token) },
		CheckServing: func(ctx context.Context) error {
			if !v.fileServer.IsServing() {
				return errors.New("the SMB service is closed")
			}
			return v.waitUntilCurrent(ctx)
		},
	}
}
