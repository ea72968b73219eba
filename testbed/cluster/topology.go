package cluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/testbed/link"
)

const (
	// ShareName and UserName are the same in every cluster.
	ShareName = "files"
	UserName  = "tester"

	sequencerCount = 2
	probeTimeout   = 10 * time.Second
)

// nodeRoute is partitioned whenever either of its ends is.
type nodeRoute struct {
	route          link.Path
	source, target *node
}

// buildTopology creates the nodes, their configuration files and the routes between them.
func (c *Cluster) buildTopology() (err error) {
	if c.localLink, err = link.New(link.Config{}); err != nil {
		return err
	}
	if c.hasHosts() {
		if err := c.placeNodes(); err != nil {
			return err
		}
	}
	if c.options.NoDelay {
		c.profile.RoundTripsMilliseconds, c.profile.LinkBitsPerSecond, c.profile.StoreLatency = []int{0}, 0, 0
	}
	if err := c.profile.applyStoreModel(c.options.StoreModel); err != nil {
		return err
	}
	c.description = Description{Share: ShareName, User: UserName, Password: c.state.Password, Profile: c.profile.Name}
	if c.options.ExternalStore != nil {
		c.store = *c.options.ExternalStore
		c.storeEndpoints = c.store.Addresses
		c.profile.HasRealisticStore = false
	} else if err := c.addStoreNodes(); err != nil {
		return err
	}
	for index := 0; index < sequencerCount && !c.options.NoSequencer; index++ {
		if err := c.addServer(roleSequencer, &c.sequencers); err != nil {
			return err
		}
		c.description.Sequencers = append(c.description.Sequencers, c.sequencers[index].address)
	}
	for range c.options.RelayCount {
		if err := c.addServer(roleRelay, &c.relays); err != nil {
			return err
		}
	}
	for index := range c.state.SiteCount {
		if err := c.addSite(index); err != nil {
			return err
		}
	}
	if c.profile.HasRealisticStore {
		return c.writeStoreCertificate()
	}
	return nil
}

// FormatSiteName returns the name of the site with the zero-based siteIndex.
func FormatSiteName(siteIndex int) string { return fmt.Sprintf("site%02d", siteIndex+1) }

func (c *Cluster) addNode(name string, group *[]*node) (*node, error) {
	n := &node{name: name, directory: filepath.Join(c.options.Directory, name), logger: c.options.Logger.With("node", name)}
	if n.isRemote, n.startTimeout = c.IsRemote(name), startTimeout; c.hasHosts() {
		n.startTimeout = hostStartTimeout
	}
	if c.options.RemoteDirectory != "" && strings.TrimRight(name, "ab") != FormatSiteName(0) {
		n.directory = filepath.Join(c.options.RemoteDirectory, name)
	}
	c.nodes[name] = n
	*group = append(*group, n)
	err := os.MkdirAll(n.getPath(dataDirectoryName), 0o700)
	if err == nil {
		n.address, err = c.reserveAddress(name + "/service")
	}
	return n, err
}

func (c *Cluster) reserveAddress(key string) (string, error) {
	if address, isPublic := c.findPublicAddress(key); isPublic {
		return address, nil
	}
	address, err := c.ports.ReserveAddress(c.state.Addresses[key])
	c.state.Addresses[key] = address
	return address, err
}

// addRoutes returns the addresses at which source reaches targetAddresses.
// targetNodes[i] owns targetAddresses[i]; an external store has no nodes.
func (c *Cluster) addRoutes(source *node, targetNodes []*node, targetAddresses []string) ([]string, error) {
	var carrier link.Carrier = c.localLink
	if source.siteLink != nil {
		carrier = source.siteLink
	} else if c.hasHosts() {
		return targetAddresses, nil
	}
	var addresses []string
	for index, targetAddress := range targetAddresses {
		target := source
		if targetNodes != nil {
			if target = targetNodes[index]; target == source {
				addresses = append(addresses, targetAddress)
				continue
			}
		}
		if _, hasPackets := carrier.(*link.PacketLink); hasPackets && c.hasHosts() {
			var err error
			if targetAddress, err = c.addBridge(source.name+"/bridge-"+target.name, targetAddress); err != nil {
				return nil, err
			}
		}
		route, err := carrier.AddPath(targetAddress, false)
		if err != nil {
			return nil, err
		}
		c.routes = append(c.routes, nodeRoute{route: route, source: source, target: target})
		addresses = append(addresses, route.Address())
	}
	return addresses, nil
}

func (c *Cluster) addStoreNodes() error {
	c.store = StoreAccess{Bucket: "sitefs", AccessKey: "testbed", SecretKey: c.state.StoreSecretKey}
	var peerAddresses []string
	for index := range c.state.StoreNodeCount {
		n, err := c.addNode(fmt.Sprintf("store%d", index+1), &c.stores)
		if err != nil {
			return err
		}
		peerAddress, err := c.reserveAddress(n.name + "/peer")
		if err != nil {
			return err
		}
		peerAddresses = append(peerAddresses, peerAddress)
		c.store.Addresses = append(c.store.Addresses, n.address)
	}
	for index, n := range c.stores {
		peers, err := c.addRoutes(n, c.stores, peerAddresses)
		if err != nil {
			return err
		}
		n.arguments = []string{
			filepath.Join(c.options.BinaryDirectory, "sitefs-testbed"), "store",
			"--id", strconv.Itoa(index + 1), "--dir", n.getPath(dataDirectoryName),
			"--listen", n.address, "--peers", strings.Join(peers, ","),
			"--bucket", c.store.Bucket, "--access-key", c.store.AccessKey, "--secret-key", c.store.SecretKey,
			"--latency", c.profile.StoreLatency.String(),
		}
		if rate := c.profile.StoreRequestBytesPerSecond; rate != 0 {
			n.arguments = append(n.arguments, "--request-bytes-per-second", strconv.FormatUint(rate, 10))
		}
		n.probe = c.newStoreProbe(n.address)
		endpoint := n.address
		if c.profile.HasRealisticStore {
			if endpoint, err = c.reserveAddress(n.name + "/tls"); err != nil {
				return err
			}
			n.arguments = append(n.arguments, "--latency-tail", "--idle-timeout", "20s", "--tls-listen", endpoint,
				"--tls-certificate", filepath.Join(c.options.Directory, certificateFileName), "--tls-key", filepath.Join(c.options.Directory, keyFileName))
		}
		c.storeEndpoints = append(c.storeEndpoints, endpoint)
	}
	c.description.StoreAddresses = c.store.Addresses
	c.description.StoreLatencyMilliseconds = c.profile.StoreLatency.Seconds() * 1000
	return nil
}

// newStoreProbe waits for a store node to catch up. That needs all of its peers,
// so while any store node has a fault the probe only waits for the open port.
func (c *Cluster) newStoreProbe(address string) func(context.Context) error {
	return func(ctx context.Context) error {
		if slices.ContainsFunc(c.stores, (*node).hasFault) {
			return NewTCPProbe(address)(ctx)
		}
		return FetchJSON(ctx, "http://"+address+"/_testbed/health", nil)
	}
}

// addServer adds a sequencer or a relay to group. role is also its command.
func (c *Cluster) addServer(role string, group *[]*node) error {
	n, err := c.addNode(role+strconv.Itoa(len(*group)+1), group)
	if err != nil {
		return err
	}
	storeAddresses, err := c.addRoutes(n, c.stores, c.storeEndpoints)
	if err != nil {
		return err
	}
	n.arguments = []string{c.options.GatewayBinary, role, "--config", n.getPath(configFileName)}
	n.probe = NewTCPProbe(n.address)
	if c.hasHosts() && !n.isRemote {
		if err := link.StartDatagramServer(c.lifetime, formatAddress(c.getLocalAddress(), datagramPort), n.address); err != nil {
			return err
		}
	}
	if err := c.writeKey(n, ""); err != nil {
		return err
	}
	return writeConfigFile(n.getPath(configFileName), c.buildSequencerConfig(n.address, storeAddresses), c.options.SequencerConfig)
}

func (c *Cluster) addSite(siteIndex int) error {
	linkConfig := c.profile.ComputeLinkConfig(siteIndex, c.state.SiteCount)
	if c.options.AdjustLink != nil {
		c.options.AdjustLink(&linkConfig)
	}
	if !linkConfig.HasPackets && (linkConfig.LossRate != 0 || linkConfig.MaxQueueDelay != 0 || linkConfig.HasPolicer) {
		return fmt.Errorf("profile %q has no packets to lose, queue or police, expected the profile wan", c.profile.Name)
	}
	c.description.Sites = append(c.description.Sites, Site{
		Name: FormatSiteName(siteIndex), RoundTripMilliseconds: linkConfig.RoundTrip.Seconds() * 1000,
		LinkBitsPerSecond: linkConfig.BitsPerSecond, UplinkBitsPerSecond: linkConfig.UplinkBitsPerSecond,
		UserCount: c.profile.GetUserCount(siteIndex, c.state.SiteCount), IsJobSite: c.profile.IsJobSite(siteIndex, c.state.SiteCount),
	})
	site := &c.description.Sites[siteIndex]
	if c.hasHosts() {
		c.describeHostedSite(site, siteIndex)
	}
	if c.IsRemote(site.Name) {
		c.siteLinks = append(c.siteLinks, nil)
		return nil
	}
	siteLink, err := link.NewCarrier(linkConfig)
	if err != nil {
		return err
	}
	c.siteLinks = append(c.siteLinks, siteLink)
	if packetLink, ok := siteLink.(*link.PacketLink); ok {
		packetLink.SetUDPBlocked(c.options.IsUDPBlocked)
	}
	if c.state.HasPairs {
		return c.addPair(site, siteLink)
	}
	gateway, err := c.addGateway(site.Name, site.Name, siteLink, nil)
	site.SMBAddress, site.AdminAddress, site.ConfigFile = gateway.SMBAddress, gateway.AdminAddress, gateway.ConfigFile
	c.nodes[site.Name].probe = c.description.NewShareProbe(siteIndex)
	return err
}

func (c *Cluster) addGateway(siteName, name string, siteLink link.Carrier, extraConfig table) (Gateway, error) {
	n, err := c.addNode(name, &c.gateways)
	if err != nil {
		return Gateway{}, err
	}
	n.siteLink = siteLink
	gateway := Gateway{Name: name, SMBAddress: n.address, ConfigFile: n.getPath(configFileName)}
	if gateway.AdminAddress, err = c.reserveAddress(name + "/admin"); err != nil {
		return Gateway{}, err
	}
	storeAddresses, err := c.addRoutes(n, c.stores, c.storeEndpoints)
	if err != nil {
		return Gateway{}, err
	}
	sequencerAddresses, err := c.addRoutes(n, c.sequencers, c.description.Sequencers)
	if err != nil {
		return Gateway{}, err
	}
	n.arguments = []string{c.options.GatewayBinary, "gateway", "--config", gateway.ConfigFile}
	config := c.buildGatewayConfig(siteName, gateway, n.getPath(dataDirectoryName), storeAddresses, sequencerAddresses)
	if len(c.relays) > 0 {
		var addresses []string
		for _, relay := range c.relays {
			addresses = append(addresses, relay.address)
		}
		if addresses, err = c.addRoutes(n, c.relays, addresses); err != nil {
			return Gateway{}, err
		}
		mergeTables(config, table{"feed": table{"relays": addresses}})
	}
	mergeTables(config, extraConfig)
	if err := c.writeKey(n, siteName); err != nil {
		return Gateway{}, err
	}
	return gateway, writeConfigFile(gateway.ConfigFile, config, c.options.GatewayConfig)
}

// NewShareProbe returns a probe that logs on to a site and mounts its share.
func (d Description) NewShareProbe(siteIndex int) func(context.Context) error {
	client := d.NewClient(siteIndex)
	return func(ctx context.Context) error {
		defer client.Close()
		return client.Connect(ctx, probeTimeout)
	}
}

// NewTCPProbe returns a probe that connects to address.
func NewTCPProbe(address string) func(context.Context) error {
	return func(ctx context.Context) error {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	}
}

// NewHTTPProbe returns a probe that expects status 200 from url.
func NewHTTPProbe(url string) func(context.Context) error {
	return func(ctx context.Context) error { return FetchJSON(ctx, url, nil) }
}

// GetLink returns the link of the site with index siteIndex, for other traffic to share.
func (c *Cluster) GetLink(siteIndex int) link.Carrier { return c.siteLinks[siteIndex] }
