package gateway

import (
	"context"
	"log/slog"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/config"
)

func getHTTPConfig(c *config.Config, address string, logger *slog.Logger) httpserver.Config {
	return httpserver.Config{Listen: address, CertificateFile: c.Admin.CertificateFile, KeyFile: c.Admin.KeyFile, TokenDirectory: c.StateDirectory, Logger: logger}
}

func (g *gateway) getAdminConfig(release string) admin.Config {
	c := g.configuration
	adminConfig := admin.Config{
		SiteName: c.Site, Release: release, StateDirectory: c.StateDirectory, Site: g.site, FileServer: g.fileServer, Audit: g.audit,
		BlockList: g.blockList, SharePaths: c.SMB.GetSharePaths(), Traffic: g.bucket.Limits().Traffic, StoreRequests: g.requests, Relays: g.relays,
		WebhookURL: c.Admin.WebhookURL, MaxBacklogAge: time.Duration(c.Admin.MaxBacklogAge), HTTP: getHTTPConfig(c, c.Admin.Listen, g.logger), Logger: g.logger,
		CheckLifecycle: func(ctx context.Context) error { return checkVersionRetention(ctx, g.bucket, c.Store.Prefix) },
		CheckKey:       g.checkOwnKey,
		EnablePair:     g.enablePair,
		SyncMonitor:    g.syncMonitor,
		Presence:       g.presence,
		LocalUsers:     c.SMB.ListLocalUsers(),
	}
	if g.member != nil {
		adminConfig.Pair = g.member
		adminConfig.HTTP.Parent = g.member.server
	}
	return adminConfig
}

func (g *gateway) openBlockList() (err error) {
	c := g.configuration
	if g.blockList, err = blocklist.Open(g.stateDisk, c.Site, g.logger); err != nil {
		return err
	}
	for _, user := range c.SMB.Users {
		g.blockList.AddKnownUser(&security.Token{Name: user.Name, User: security.DeriveUserSID(user.Name)})
	}
	return nil
}
