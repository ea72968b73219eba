package cluster

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/testbed/link"
)

// The roles of a Host.
const (
	roleStore     = "store"
	roleSequencer = "sequencer"
	roleRelay     = "relay"
	roleSites     = "sites"
	roleLoad      = "load"
)

const (
	// maxSitesPerHost is the number of packet links whose addresses the store's certificate names.
	maxSitesPerHost = 8
	// hostStartTimeout leaves time to populate the volume, and for each site to download its snapshot.
	hostStartTimeout = time.Hour

	datagramPort, controlPort     = 3003, 3004
	firstSMBPort, firstWorkerPort = 7000, 7500
	// siteWeight is the cost of following the feed, in users.
	siteWeight = 100
)

// centralPorts are the ports of a store node, a sequencer or a relay, which has a host to itself.
var centralPorts = map[string]int{"service": 3000, "peer": 3001, "tls": 3002}

// Host is one machine of a cluster that has several.
type Host struct {
	Address netip.Addr
	Role    string
}

// ReadHosts reads lines of an IPv4 address or name and a role. Text from # on is a comment.
func ReadHosts(ctx context.Context, path string) (hosts []Host, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roles := []string{roleStore, roleSequencer, roleRelay, roleSites, roleLoad}
	for index, line := range strings.Split(strings.TrimPrefix(string(data), "\ufeff"), "\n") {
		text, _, _ := strings.Cut(line, "#")
		fields := strings.Fields(text)
		if len(fields) == 0 {
			continue
		}
		if len(fields) != 2 || !slices.Contains(roles, fields[1]) {
			return nil, fmt.Errorf("%s:%d is %q, expected a host and one of the roles %v", path, index+1, strings.TrimSpace(text), roles)
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", fields[0])
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		address := addresses[0].Unmap()
		if slices.ContainsFunc(hosts, func(host Host) bool { return host.Address == address }) {
			return nil, fmt.Errorf("%s:%d repeats the address %s, expected one role for each host", path, index+1, address)
		}
		hosts = append(hosts, Host{address, fields[1]})
	}
	if len(listHosts(hosts, roleSequencer)) != sequencerCount || len(listHosts(hosts, roleSites)) == 0 || len(listHosts(hosts, roleStore)) == 0 {
		return nil, fmt.Errorf("%s must list 1 or 3 hosts as %s, %d as %s and at least 1 as %s", path, roleStore, sequencerCount, roleSequencer, roleSites)
	}
	return hosts, nil
}

func listHosts(hosts []Host, role string) []Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return host.Role != role })
}

// placeNodes assigns each central node and site to a host. Every host computes the same placement.
func (c *Cluster) placeNodes() error {
	c.placement = map[string]netip.Addr{}
	for _, role := range []string{roleStore, roleSequencer, roleRelay} {
		for index, host := range listHosts(c.options.Hosts, role) {
			c.placement[role+strconv.Itoa(index+1)] = host.Address
		}
	}
	hosts := listHosts(c.options.Hosts, roleSites)
	weights, siteCounts := make([]int, len(hosts)), make([]int, len(hosts))
	for siteIndex := range c.state.SiteCount {
		index := slices.Index(weights, slices.Min(weights))
		weights[index] += siteWeight + c.profile.GetUserCount(siteIndex, c.state.SiteCount)
		if siteCounts[index]++; siteCounts[index] > maxSitesPerHost {
			return fmt.Errorf("%d hosts for %d sites put more than %d sites on %s", len(hosts), c.state.SiteCount, maxSitesPerHost, hosts[index].Address)
		}
		c.placement[FormatSiteName(siteIndex)] = hosts[index].Address
	}
	return nil
}

func (c *Cluster) hasHosts() bool { return len(c.options.Hosts) > 0 }

func (c *Cluster) getLocalAddress() netip.Addr { return c.options.Hosts[c.options.HostIndex].Address }

// IsRemote reports whether another host runs the central node or site called name.
func (c *Cluster) IsRemote(name string) bool {
	address, isPlaced := c.placement[name]
	return isPlaced && address != c.getLocalAddress()
}

func formatAddress(address netip.Addr, port int) string {
	return netip.AddrPortFrom(address, uint16(port)).String()
}

// findPublicAddress returns the address for key, which is "name/purpose", if other hosts connect to it.
func (c *Cluster) findPublicAddress(key string) (address string, isPublic bool) {
	name, purpose, _ := strings.Cut(key, "/")
	host, isPlaced := c.placement[name]
	port, isPublic := centralPorts[purpose]
	if number, isSite := strings.CutPrefix(name, "site"); isSite {
		siteNumber, _ := strconv.Atoi(number) // A member of a pair is not placed.
		port = firstSMBPort + siteNumber - 1
	}
	return formatAddress(host, port), isPlaced && isPublic
}

// describeHostedSite gives a site the addresses at which a load on any host reaches it.
func (c *Cluster) describeHostedSite(site *Site, siteIndex int) {
	host := c.placement[site.Name]
	site.SMBAddress, site.WorkerAddress = formatAddress(host, firstSMBPort+siteIndex), formatAddress(host, firstWorkerPort+siteIndex)
	site.LinkCountersURL = "http://" + formatAddress(host, controlPort) + c.getControlPrefix() + getCountersPath(site.Name)
}

// addBridge returns a loopback address that leads to targetAddress on another host.
func (c *Cluster) addBridge(key, targetAddress string) (string, error) {
	address, err := c.reserveAddress(key)
	if err != nil {
		return "", err
	}
	datagramAddress := formatAddress(netip.MustParseAddrPort(targetAddress).Addr(), datagramPort)
	return address, link.StartBridge(c.lifetime, address, targetAddress, datagramAddress)
}

// waitForWorkers makes a host that drives the load wait for every site's worker, which starts when the site is ready.
func (c *Cluster) waitForWorkers(ctx context.Context) error {
	if !c.hasHosts() || c.options.Hosts[c.options.HostIndex].Role != roleLoad {
		return nil
	}
	for _, site := range c.description.Sites {
		worker := node{name: site.Name, probe: NewTCPProbe(site.WorkerAddress), startTimeout: hostStartTimeout}
		if err := worker.waitForRemoteNode(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForRemoteNode returns when the node answers, which may be long before its host starts.
func (n *node) waitForRemoteNode(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, n.startTimeout)
	defer cancel()
	for {
		err := n.probe(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s on another host does not answer (%w): %w", n.name, ctx.Err(), err)
		case <-time.After(250 * time.Millisecond):
		}
	}
}
