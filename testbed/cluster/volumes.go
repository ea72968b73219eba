package cluster

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/link"
	"sitefs/testbed/smbclient"
)

// VolumeOptions describes a volume beside the main one, on a single machine. Its share has its Name. Its
// nodes are NAME-store, NAME-sequencer1 and so on, and NAME-relay1 and so on.
type VolumeOptions struct {
	Name string
	// SiteIndexes are the sites that join it. Empty means all.
	SiteIndexes []int
	// UsesMainBucket puts it under the prefix NAME/ of the main bucket. Otherwise it has a store, a bucket and credentials of its own.
	UsesMainBucket bool
	// RoundTrip, if not 0, gives each site another link to the volume's nodes, which is otherwise like its first.
	RoundTrip                  time.Duration
	SequencerCount, RelayCount int
	// Prepare is Options.PrepareVolume for this volume.
	Prepare func(context.Context, StoreAccess) error
}

type volume struct {
	VolumeOptions
	store                      StoreAccess
	secret                     string
	stores, sequencers, relays []*node
}

func (v *volume) isJoinedBy(siteIndex int) bool {
	return len(v.SiteIndexes) == 0 || slices.Contains(v.SiteIndexes, siteIndex)
}

func listAddresses(nodes []*node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}

func (c *Cluster) addVolume(options VolumeOptions) error {
	if c.hasHosts() {
		return fmt.Errorf("volume %q needs a cluster on a single machine", options.Name)
	}
	v := &volume{VolumeOptions: options, store: c.store, secret: deriveSecret(c.state.FeedSecret, options.Name)}
	c.volumes = append(c.volumes, v)
	if !v.UsesMainBucket {
		n, err := c.addNode(v.Name+"-store", &v.stores)
		if err != nil {
			return err
		}
		peerAddress, err := c.reserveAddress(n.name + "/peer")
		if err != nil {
			return err
		}
		v.store = StoreAccess{Addresses: []string{n.address}, Bucket: "volume", AccessKey: "volume", SecretKey: deriveSecret(c.state.StoreSecretKey, v.Name)[:26]}
		n.arguments = c.buildStoreArguments(n, 0, []string{peerAddress}, v.store)
		n.probe = NewHTTPProbe("http://" + n.address + "/_testbed/health")
	}
	for index := range v.SequencerCount + v.RelayCount {
		role, group := roleSequencer, &v.sequencers
		if index >= v.SequencerCount {
			role, group = roleRelay, &v.relays
		}
		n, err := c.addNode(v.Name+"-"+role+strconv.Itoa(len(*group)+1), group)
		if err != nil {
			return err
		}
		store, err := c.buildVolumeStoreConfig(v, n, c.localLink, nil)
		if err != nil {
			return err
		}
		n.arguments, n.probe = []string{c.options.GatewayBinary, role, "--config", n.getPath(configFileName)}, NewTCPProbe(n.address)
		config := table{"store": store, "sequencer": table{"listen": n.address, "secret": v.secret}}
		if err := writeConfigFile(n.getPath(configFileName), config, c.options.SequencerConfig); err != nil {
			return err
		}
	}
	return nil
}

// buildVolumeStoreConfig returns the store table of source. mainStore is its table for the main volume, if it has one.
func (c *Cluster) buildVolumeStoreConfig(v *volume, source *node, carrier link.Carrier, mainStore table) (table, error) {
	if v.UsesMainBucket {
		if mainStore == nil {
			mainStore = c.buildStoreConfig(c.storeEndpoints)
		}
		store := maps.Clone(mainStore)
		store["prefix"] = v.Name + "/"
		return store, nil
	}
	addresses, err := c.addRoutesOver(carrier, source, v.stores, v.store.Addresses)
	if err != nil {
		return nil, err
	}
	return table{
		"bucket": v.store.Bucket, "region": "us-east-1", "access_key_id": v.store.AccessKey, "secret_access_key": v.store.SecretKey,
		"path_style": true, "allow_http": true, "endpoints": []string{"http://" + addresses[0]},
	}, nil
}

// addJoinedVolumes completes config, that of gateway, which belongs to the site that was added last.
func (c *Cluster) addJoinedVolumes(gateway *node, config table) error {
	siteIndex := len(c.description.Sites) - 1
	shares := config["smb"].(table)["shares"].(tableArray)
	mainStore := config["store"].(table)
	if slices.Contains(c.options.SitesWithoutMainVolume, siteIndex) {
		delete(config, "store")
		delete(config, "feed")
		shares = nil
	}
	var tables tableArray
	for _, v := range c.volumes {
		if !v.isJoinedBy(siteIndex) {
			continue
		}
		carrier, err := c.getVolumeLink(v, gateway, siteIndex)
		if err != nil {
			return err
		}
		store, err := c.buildVolumeStoreConfig(v, gateway, carrier, mainStore)
		if err != nil {
			return err
		}
		servers := slices.Concat(v.sequencers, v.relays)
		addresses, err := c.addRoutesOver(carrier, gateway, servers, listAddresses(servers))
		if err != nil {
			return err
		}
		feed := table{"sequencers": addresses[:v.SequencerCount], "relays": addresses[v.SequencerCount:], "secret": v.secret}
		tables = append(tables, table{"name": v.Name, "store": store, "feed": feed})
		if shares = append(shares, table{"name": v.Name, "volume": v.Name}); len(shares) == 1 {
			c.description.Sites[siteIndex].Share = v.Name
		}
	}
	if config["smb"].(table)["shares"] = shares; tables != nil { // Earlier releases refuse the key.
		config["volumes"] = tables
	}
	return nil
}

func (c *Cluster) getVolumeLink(v *volume, gateway *node, siteIndex int) (link.Carrier, error) {
	if v.RoundTrip == 0 {
		return gateway.siteLink, nil
	}
	linkConfig := c.computeLinkConfig(siteIndex)
	linkConfig.RoundTrip, linkConfig.Jitter = v.RoundTrip, min(linkConfig.Jitter, v.RoundTrip/50)
	carrier, err := link.NewCarrier(linkConfig)
	if err == nil {
		c.volumeLinks = append(c.volumeLinks, carrier)
	}
	return carrier, err
}

// startVolumes creates the volumes, and starts their nodes.
func (c *Cluster) startVolumes(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, v := range c.volumes {
		store, err := c.buildVolumeStoreConfig(v, &node{}, c.localLink, nil)
		if err != nil {
			return err
		}
		group.Go(func() error {
			if err := startNodes(ctx, v.stores); err != nil {
				return err
			}
			if err := c.runInit(ctx, filepath.Join(c.options.Directory, v.Name+"-init"), table{"store": store}); err != nil {
				return err
			}
			if v.Prepare != nil {
				if err := v.Prepare(ctx, v.store); err != nil {
					return err
				}
			}
			return startNodes(ctx, slices.Concat(v.sequencers, v.relays))
		})
	}
	return group.Wait()
}

// waitForVolumeShares completes the start of the gateways, whose probes try only one share.
func (c *Cluster) waitForVolumeShares(ctx context.Context) error {
	for _, v := range c.volumes {
		for siteIndex, site := range c.description.Sites {
			if !v.isJoinedBy(siteIndex) {
				continue
			}
			client := c.description.NewShareClient(siteIndex, v.Name)
			err := c.nodes[c.GetServingGateway(siteIndex).Name].process.Load().WaitUntilReady(ctx, startTimeout, func(ctx context.Context) error {
				defer client.Close()
				return client.Connect(ctx, probeTimeout)
			})
			if err != nil {
				return fmt.Errorf("connect to share %q of %s: %w", v.Name, site.Name, err)
			}
		}
	}
	return nil
}

// NewShareClient is NewClient for the named share.
func (d Description) NewShareClient(siteIndex int, share string) *smbclient.Client {
	endpoint := d.GetEndpoint(siteIndex)
	endpoint.Share = share
	return smbclient.New(endpoint)
}
