package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/platform/floating"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/site"
)

// pairMember is a gateway's membership of a pair. It outlives each start of a volume.
type pairMember struct {
	gateway *gateway
	link    *pairLink
	group   *pair.Group
	// volumes has one element for each volume, in the order of the file.
	volumes []*volumeMember
	// floatingAddress is nil unless one is configured.
	floatingAddress      *floating.Address
	floatingAddressError atomic.Pointer[string]
}

// volumeMember is the part of a pairMember that belongs to one volume.
type volumeMember struct {
	pair *pairMember
	name string
	// server is that of the volume's current start.
	server *httpserver.Server
	// fileServer is nil between terms.
	fileServer atomic.Pointer[fileServer]
}

// joinPair accepts the peer's connections until leave is called, which must follow the end of every volume.
func (g *gateway) joinPair() (leave func(), err error) {
	c := g.configuration.Pair
	// A gateway that could not serve would count as protection.
	if err := checkListenAddress(g.configuration.SMB.Listen); err != nil {
		return nil, err
	}
	p := &pairMember{gateway: g}
	if p.link, err = newPairLink(c.Secret, g.logger); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("pair.listen: %w", err)
	}
	if c.FloatingAddress != "" {
		p.floatingAddress = floating.NewAddress(netip.MustParseAddr(c.FloatingAddress))
	}
	groupConfig := pair.GroupConfig{Runtime: platform.System{}, Logger: g.logger, Member: c.Member}
	for _, s := range g.supervisors {
		s.member = &volumeMember{pair: p, name: s.configuration.VolumeName}
		p.volumes, groupConfig.VolumeNames = append(p.volumes, s.member), append(groupConfig.VolumeNames, s.member.name)
	}
	p.group, g.pair = pair.NewGroup(groupConfig), p
	ctx, stopLinks := context.WithCancel(context.Background())
	linksEnded := make(chan struct{})
	go func() {
		defer close(linksEnded)
		p.link.serve(ctx, listener, func(_ context.Context, conn pair.Conn) { p.group.Accept(conn) })
	}()
	return func() {
		stopLinks()
		<-linksEnded
	}, nil
}

// runMember serves the site for as long as this member of its pair is the volume's primary.
func (v *volume) runMember(ctx context.Context, siteConfig site.Config) error {
	c, p := v.configuration.Pair, v.gateway.pair
	if err := v.checkPortalConfig(); err != nil {
		return err
	}
	v.member = v.supervisor.member
	// Clients must see one server.
	sharedGUID := sha256.Sum256(fmt.Appendf(nil, "%016x/%s", v.identity.VolumeID, v.identity.Site))
	v.identity.ServerGUID = sharedGUID[:len(v.identity.ServerGUID)]
	member, err := pair.Open(pair.Config{
		Site: siteConfig, Member: c.Member, Disk: siteConfig.Cache.Disk, OpenState: v.openLocalState,
		Dial:  func(ctx context.Context) (pair.Conn, error) { return p.link.dial(ctx, c.Peer) },
		Serve: v.serve, ProbesDisk: true, IsOutOfSpace: v.spaceGuard.HasStalledWrite, IsShareClosed: v.member.isShareClosed,
	})
	if err != nil {
		return err
	}
	v.openedMember.Store(member)
	if v.member.server, err = admin.ListenForMember(v.getHTTPConfig(), v.identity.Site, v.gateway.release, v.member); err != nil {
		return err
	}
	sendAlerts := func(ctx context.Context) error {
		webhookConfig := webhook.Config{URL: v.configuration.Admin.WebhookURL, Site: v.identity.Site, Logger: v.logger}
		if v.gateway.hasSeveralVolumes() {
			webhookConfig.Volume = v.configuration.VolumeName
		}
		return admin.SendMemberAlerts(ctx, webhookConfig, v.member)
	}
	runMember := func(ctx context.Context) error { return p.group.RunMember(ctx, v.member.name, member) }
	return platform.RunTasks(ctx, platform.System{}, runMember, v.member.server.Run, sendAlerts)
}

// followFileServer holds the floating address, if there is one, from when server is ready until ctx ends.
func (m *volumeMember) followFileServer(ctx context.Context, server *fileServer, term pair.Term) {
	m.fileServer.Store(server)
	defer m.fileServer.Store(nil)
	select {
	case <-server.ready:
	case <-ctx.Done():
	}
	if address := m.pair.floatingAddress; address != nil {
		address.Hold(ctx, floating.Config{
			Disk: server.config.StateDisk, WaitUntilCurrent: term.WaitUntilCurrent, IsIsolated: term.IsIsolated, OnResult: m.pair.setFloatingAddressError,
		})
	}
	<-ctx.Done()
}

func (m *volumeMember) isServing() bool {
	server := m.fileServer.Load()
	return server != nil && server.IsServing()
}

func (m *volumeMember) isShareClosed() bool {
	server := m.fileServer.Load()
	return server != nil && server.isClosed.Load()
}

// mergePeerFile is site.Membership.MergeFile.
func (v *volume) mergePeerFile(name string, content []byte) error {
	if name == site.PartUnflushedWrites {
		return v.fileServer.mergeUnflushedWrites(content)
	}
	err := v.blockList.Merge(content)
	v.fileServer.GetVolume().EndBlockedSessions()
	return err
}
