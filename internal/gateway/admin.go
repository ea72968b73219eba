package gateway

import (
	"context"
	"log/slog"
	"time"

	"sitefs/internal/admin"
	"sitefs/internal/admin/httpserver"
	"sitefs/internal/config"
)

func getHTTPConfig(c *config.Config, address string, logger *slog.Logger) httpserver.Config {
	return httpserver.Config{Listen: address, CertificateFile: c.Admin.CertificateFile, KeyFile: c.Admin.KeyFile, TokenDirectory: c.StateDirectory, Logger: logger}
}

func (g *gateway) getAdminConfig(release string) admin.Config {
	c := g.configuration
	sharePaths := map[string]string{}
	for _, share := range c.SMB.Shares {
		sharePaths[share.Name] = share.Path
	}
	return admin.Config{
		SiteName: c.Site, Release: release, StateDirectory: c.StateDirectory, Site: g.site, FileServer: g.fileServer, Audit: g.audit,
		BlockList: g.blockList, SharePaths: sharePaths, Traffic: g.bucket.Limits().Traffic, StoreRequests: g.requests, Relays: g.relays,
		WebhookURL: c.Admin.WebhookURL, MaxBacklogAge: time.Duration(c.Admin.MaxBacklogAge), HTTP: getHTTPConfig(c, c.Admin.Listen, g.logger), Logger: g.logger,
		CheckLifecycle: func(ctx context.Context) error { return checkLifecycle(ctx, g.bucket, c.Store.Prefix) },
	}
}
