package gateway

import (
	"context"
	"errors"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/server/portal"
	"sitefs/internal/server/portal/notify"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
)

// runPortal serves the page for staff, tells authors of their conflicts and ends their pins, until ctx ends.
func (g *gateway) runPortal(ctx context.Context) error {
	c := g.configuration
	notifier := notify.New(notify.Config{
		SiteName: c.Site, Site: g.site, Admin: g.admin, Logger: g.logger,
		PortalURL: c.Portal.URL, WebhookURL: c.Portal.WebhookURL, Email: notify.EmailConfig(c.Portal.Email),
	})
	if c.Portal.Listen == "" {
		return platform.RunTasks(ctx, platform.System{}, g.site.Pins.RunExpiry, notifier.Run)
	}
	server, err := portal.Listen(g.getPortalConfig())
	if err != nil {
		return err
	}
	return platform.RunTasks(ctx, platform.System{}, g.site.Pins.RunExpiry, notifier.Run, server.Run)
}

// checkPortalConfig finds, before a member of a pair joins, what would otherwise fail its takeover.
func (g *gateway) checkPortalConfig() error {
	if g.configuration.Portal.Listen == "" {
		return nil
	}
	return portal.CheckConfig(g.getPortalConfig())
}

func (g *gateway) getPortalConfig() portal.Config {
	c, server := g.configuration.Portal, g.getStaticServerConfig()
	portalConfig := portal.Config{
		Listen: c.Listen, CertificateFile: c.CertificateFile, KeyFile: c.KeyFile, MaxPinBytes: int64(c.MaxPinSize), MaxPinDays: c.MaxPinDays,
		Accounts: auth.Config{Users: server.Users, KeytabPath: c.Keytab, Domain: server.Domain, Administrators: server.Administrators, BackupOperators: server.BackupOperators},
		SiteName: g.configuration.Site, Site: g.site, Admin: g.admin, Logger: g.logger,
		IsBlocked: func(token *security.Token) bool { return g.blockList.IsBlocked(token) },
		CheckServing: func(ctx context.Context) error {
			if !g.fileServer.IsServing() {
				return errors.New("the SMB service is closed")
			}
			return g.waitUntilCurrent(ctx)
		},
	}
	for _, share := range server.Shares {
		portalConfig.Shares = append(portalConfig.Shares, files.Share{Name: share.Name, Path: share.Path, ReadOnly: share.ReadOnly})
	}
	return portalConfig
}
