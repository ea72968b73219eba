package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"

	"sitefs/internal/pair"
	"sitefs/internal/site"
)

// runMember serves the site for as long as this member of its pair is the primary.
func (g *gateway) runMember(ctx context.Context, siteConfig site.Config) error {
	c := g.configuration.Pair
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
	g.member, err = pair.Open(pair.Config{
		Site: siteConfig, Member: c.Member, Disk: siteConfig.Cache.Disk, OpenState: g.openLocalState,
		Dial:  func(ctx context.Context) (pair.Conn, error) { return link.dial(ctx, c.Peer) },
		Serve: g.serve,
	})
	if err != nil {
		return err
	}
	// The links outlive the member, which hands over through them.
	linkContext, stopLinks := context.WithCancel(context.WithoutCancel(ctx))
	linksEnded := make(chan struct{})
	go func() {
		defer close(linksEnded)
		link.serve(linkContext, listener, g.member.Accept)
	}()
	err = g.member.Run(ctx)
	stopLinks()
	<-linksEnded
	return err
}
