package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/site"
)

// runMember serves the site for as long as this member of its pair is the primary.
func (g *gateway) runMember(ctx context.Context, siteConfig site.Config) error {
	c := g.configuration.Pair
	if err := g.checkServerConfig(); err != nil {
		return err
	}
	link, err := newPairLink(c.Secret, g.logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("pair.listen: %w", err)
	}
	defer listener.Close()
	// Clients must see one server.
	sharedGUID := sha256.Sum256(fmt.Appendf(nil, "%016x/%s", g.identity.VolumeID, g.identity.Site))
	g.identity.ServerGUID = sharedGUID[:len(g.identity.ServerGUID)]
	member, err := pair.Open(pair.Config{
		Site: siteConfig, Member: c.Member, Disk: siteConfig.Cache.Disk, OpenState: g.openLocalState,
		Dial:  func(ctx context.Context) (pair.Conn, error) { return link.dial(ctx, c.Peer) },
		Serve: g.serve, ProbesDisk: true, SyncMonitor: g.syncMonitor,
		IsOutOfSpace: g.spaceGuard.HasStalledWrite,
		IsShareClosed: func() bool {
			server := g.member.fileServer.Load()
			return server != nil && server.isClosed.Load()
		},
	})
	if err != nil {
		return err
	}
	g.openedMember.Store(member)
	g.member = &pairMember{member: member, config: c, logger: g.logger}
	httpConfig := getHTTPConfig(g.configuration, g.configuration.Admin.Listen, g.logger)
	if g.member.server, err = admin.ListenForMember(httpConfig, g.identity.Site, g.release, g.member, g.syncMonitor); err != nil {
		return err
	}
	sendAlerts := func(ctx context.Context) error {
		return admin.SendMemberAlerts(ctx, webhook.Config{URL: g.configuration.Admin.WebhookURL, Site: g.identity.Site, Logger: g.logger}, g.member)
	}
	// The links outlive the member, which hands over through them.
	linkContext, stopLinks := context.WithCancel(context.WithoutCancel(ctx))
	linksEnded := make(chan struct{})
	go func() {
		defer close(linksEnded)
		link.serve(linkContext, listener, member.Accept)
	}()
	err = platform.RunTasks(ctx, platform.System{}, member.Run, g.member.server.Run, sendAlerts)
	stopLinks()
	<-linksEnded
	return err
}

// mergePeerFile is site.Membership.MergeFile.
func (g *gateway) mergePeerFile(name string, content []byte) error {
	if name == site.PartUnflushedWrites {
		return g.fileServer.mergeUnflushedWrites(content)
	}
	err := g.blockList.Merge(content)
	g.fileServer.GetServer().EndBlockedSessions()
	return err
}
