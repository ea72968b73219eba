package cluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/link"
)

// pairedSite is a site with two gateways.
type pairedSite struct {
	members []*node
	// failover listens on the site's SMB address.
	failover   *link.Failover
	shareProbe func(context.Context) error
	// The paths of link join the members, without delay.
	link  *link.Link
	paths []link.Path
}

// addPair adds the members of site, whose link is siteLink, and completes its description.
func (c *Cluster) addPair(site *Site, siteLink link.Carrier) (err error) {
	p := &pairedSite{}
	c.pairs[site.Name] = p
	if p.link, err = link.New(link.Config{}); err != nil {
		return err
	}
	names := []string{site.Name + "a", site.Name + "b"}
	var listenAddresses []string
	for _, name := range names {
		address, err := c.reserveAddress(name + "/pair")
		if err != nil {
			return err
		}
		path, err := p.link.AddPath(address, false)
		if err != nil {
			return err
		}
		listenAddresses = append(listenAddresses, address)
		p.paths = append(p.paths, path)
	}
	for index, name := range names {
		pairConfig := table{"member": name, "listen": listenAddresses[index], "peer": p.paths[1-index].Address(), "secret": c.state.FeedSecret + site.Name}
		member, err := c.addGateway(site.Name, name, siteLink, table{"pair": pairConfig})
		if err != nil {
			return err
		}
		c.nodes[name].probe = c.newMemberProbe(p, member)
		p.members = append(p.members, c.nodes[name])
		site.Members = append(site.Members, member)
	}
	if site.SMBAddress, err = c.reserveAddress(site.Name + "/service"); err != nil {
		return err
	}
	site.AdminAddress, site.ConfigFile = site.Members[0].AdminAddress, site.Members[0].ConfigFile
	p.shareProbe = c.description.NewShareProbe(len(c.description.Sites) - 1)
	p.failover, err = link.NewFailover(site.SMBAddress, [2]string{site.Members[0].SMBAddress, site.Members[1].SMBAddress})
	return err
}

// newMemberProbe waits until the site is protected and served. That needs both members and the store,
// so while any of them has a fault the probe only waits for the member's admin interface.
func (c *Cluster) newMemberProbe(p *pairedSite, member Gateway) func(context.Context) error {
	return func(ctx context.Context) error {
		if slices.ContainsFunc(slices.Concat(p.members, c.stores), (*node).hasFault) {
			return NewTCPProbe(member.AdminAddress)(ctx)
		}
		if err := FetchJSON(ctx, "http://"+member.AdminAddress+"/healthz", nil); err != nil {
			if words := strings.Fields(err.Error()); words[0] != "failed:" || slices.Contains(words, "pair") {
				return err
			}
		}
		return p.shareProbe(ctx)
	}
}

// startFirstMembers makes member a the primary of each new site.
func (c *Cluster) startFirstMembers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range c.pairs {
		if entries, _ := os.ReadDir(p.members[1].getPath(dataDirectoryName)); len(entries) > 0 {
			continue
		}
		group.Go(func() error {
			process, err := p.members[0].ensureProcess()
			if err != nil {
				return err
			}
			return process.WaitUntilReady(ctx, p.members[0].startTimeout, p.shareProbe)
		})
	}
	return group.Wait()
}

// GetServingGateway returns the gateway that the SMB address of the site with index siteIndex leads to.
func (c *Cluster) GetServingGateway(siteIndex int) Gateway {
	site := c.description.Sites[siteIndex]
	if p := c.pairs[site.Name]; p != nil {
		return site.Members[p.failover.GetActiveIndex()]
	}
	return Gateway{Name: site.Name, SMBAddress: site.SMBAddress, AdminAddress: site.AdminAddress, ConfigFile: site.ConfigFile}
}

// applyPairFault applies action to both members. A partition of the site leaves them joined.
func (c *Cluster) applyPairFault(ctx context.Context, action Action, p *pairedSite) (err error) {
	switch action {
	case Start:
		err = startNodes(ctx, p.members)
	case OldDisk, EmptyDisk:
		err = replaceDisks(ctx, p.members, action == OldDisk)
	default:
		return c.applyMemberFaults(ctx, action, p)
	}
	if process := p.members[0].process.Load(); err == nil && process != nil {
		err = process.WaitUntilReady(ctx, startTimeout, p.shareProbe)
	}
	return err
}

func (c *Cluster) applyMemberFaults(ctx context.Context, action Action, p *pairedSite) (err error) {
	for _, member := range p.members {
		switch action {
		case Partition:
			c.setPartitioned(member, true)
		case Split, Rejoin:
			c.setSplit(member, action == Split)
		default:
			err = errors.Join(err, c.applyNodeFault(ctx, action, member))
		}
	}
	return err
}

// setSplit cuts or restores the link between n and the other member of its pair, if it has one.
func (c *Cluster) setSplit(n *node, isSplit bool) {
	c.partitionMutex.Lock()
	defer c.partitionMutex.Unlock()
	n.isSplit.Store(isSplit)
	for _, p := range c.pairs {
		for _, path := range p.paths {
			path.SetPartitioned(p.members[0].isSplit.Load() || p.members[1].isSplit.Load())
		}
	}
}
