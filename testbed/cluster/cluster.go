// Package cluster runs a sitefs deployment, or one machine's part of it: store nodes,
// sequencers and gateways as child processes, joined by emulated links. It
// injects faults into them through a Go API and an HTTP endpoint.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/link"
)

// Options configures Launch. Profile, SiteCount and StoreNodeCount default to the
// values of an existing Directory, and otherwise to trio with three store nodes.
type Options struct {
	Directory      string
	Profile        string
	SiteCount      int
	StoreNodeCount int
	NoSequencer    bool
	// RelayCount is the number of relays beside the sequencers.
	RelayCount int
	// Hosts, if set, are the machines of the cluster, and decide StoreNodeCount and RelayCount. This one has HostIndex.
	// Every host needs the same options and Secret.
	Hosts     []Host
	HostIndex int
	// Secret, if set, decides the passwords and keys of a new Directory.
	Secret string
	// OmitsKeys leaves the enrollment of gateways, sequencers and relays to the caller, as in an upgrade.
	OmitsKeys bool
	// PrepareVolume, if set, is called on one host after sitefs init and before any other node uses the volume.
	PrepareVolume func(context.Context, StoreAccess) error
	// HasPairs gives every site two gateways. An existing Directory keeps its own setting.
	HasPairs bool
	// NoDelay removes the profile's link delays, rate caps and store latency.
	NoDelay bool
	// StoreModel, if s3, gives the store the published latency and request rate of Amazon S3, even with NoDelay.
	StoreModel string
	// AdjustLink, if set, changes each site's link.
	AdjustLink func(*link.Config)
	// IsUDPBlocked starts every packet link with the fault BlockUDP.
	IsUDPBlocked bool
	// HasProxy sends the gateways' connections through a proxy at their end of the packet links.
	HasProxy bool
	// CountsMessages makes the gateways send their messages to authors to the testbed.
	CountsMessages bool
	// RemoteDirectory, if set, replaces Directory for the files of every node but the first gateway.
	RemoteDirectory string
	// BinaryDirectory holds sitefs and sitefs-testbed. It defaults to the directory of the running executable.
	BinaryDirectory string
	// GatewayBinary replaces the sitefs binary of BinaryDirectory, for comparing builds.
	GatewayBinary string
	// GatewayConfig and SequencerConfig are TOML documents merged, in order, into each node's configuration.
	GatewayConfig, SequencerConfig []string
	// ExternalStore replaces the stand-in store.
	ExternalStore *StoreAccess
	Logger        *slog.Logger
}

// StoreAccess locates a versioned bucket on a plain HTTP server.
type StoreAccess struct {
	Addresses                    []string
	Bucket, AccessKey, SecretKey string
}

// Cluster is a running deployment. Its methods are safe for concurrent use.
type Cluster struct {
	options     Options
	state       state
	profile     Profile
	store       StoreAccess
	description Description
	// storeEndpoints are the addresses that nodes use: store.Addresses, or those with TLS.
	storeEndpoints []string

	directoryLock *os.File
	ports         PortAllocator
	controlServer *http.Server
	proxyServer   *http.Server
	messageCount  atomic.Int64
	// localLink carries the traffic among store nodes and sequencers, without delay.
	localLink *link.Link

	// lifetime ends with Stop.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// placement has the host of each central node and site. It is empty on a single machine.
	placement map[string]netip.Addr

	stores, sequencers, relays, gateways []*node
	nodes                                map[string]*node
	pairs                                map[string]*pairedSite
	// siteLinks has nil for a site of another host.
	siteLinks []link.Carrier

	// partitionMutex serializes partitions and heals.
	partitionMutex sync.Mutex
	routes         []nodeRoute
}

// Launch starts or resumes the cluster in options.Directory. It returns when
// every share answers and cluster.json is written. ctx bounds start-up only.
func Launch(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, directoryLock: directoryLock, nodes: map[string]*node{}, pairs: map[string]*pairedSite{}}
	c.lifetime, c.endLifetime = context.WithCancel(context.WithoutCancel(ctx))
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (o *Options) applyDefaults() error {
	if o.Directory == "" {
		return errors.New("cluster directory is empty, expected a path")
	}
	if len(o.Hosts) > 0 {
		if o.HostIndex < 0 || o.HostIndex >= len(o.Hosts) || o.Secret == "" || o.NoSequencer {
			return fmt.Errorf("host index is %d, expected 0 to %d, a secret and sequencers", o.HostIndex, len(o.Hosts)-1)
		}
		o.StoreNodeCount, o.RelayCount = len(listHosts(o.Hosts, roleStore)), len(listHosts(o.Hosts, roleRelay))
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.BinaryDirectory == "" {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		o.BinaryDirectory = filepath.Dir(executable)
	}
	if o.GatewayBinary == "" {
		o.GatewayBinary = filepath.Join(o.BinaryDirectory, "sitefs")
	}
	_, err := exec.LookPath(o.GatewayBinary)
	if err != nil {
		return fmt.Errorf("find the sitefs binary (run make build): %w", err)
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

func (c *Cluster) start(ctx context.Context) (err error) {
	_ = os.Remove(c.DescriptionPath()) // Left by a testbed that was killed.
	if c.state, c.profile, err = loadState(c.options); err != nil {
		return err
	}
	if c.options.CountsMessages {
		if err := c.startMessageServer(); err != nil {
			return err
		}
	}
	if err := c.buildTopology(); err != nil {
		return err
	}
	if err := writeJSONFile(filepath.Join(c.options.Directory, stateFileName), c.state); err != nil {
		return err
	}
	if c.options.HasProxy {
		if err := c.startProxy(); err != nil {
			return err
		}
	}
	if err := startNodes(ctx, c.stores); err != nil {
		return err
	}
	if c.IsRemote("sequencer1") {
		err = c.sequencers[0].start(ctx) // Its host initializes the volume.
	} else {
		err = c.initializeVolume(ctx)
	}
	if err != nil {
		return err
	}
	if err := startNodes(ctx, slices.Concat(c.sequencers, c.relays)); err != nil {
		return err
	}
	if err := c.startFirstMembers(ctx); err != nil {
		return err
	}
	if err := startNodes(ctx, c.gateways); err != nil {
		return err
	}
	if err := c.startControlServer(); err != nil {
		return err
	}
	if err := c.waitForWorkers(ctx); err != nil {
		return err
	}
	return writeJSONFile(c.DescriptionPath(), c.description)
}

func startNodes(ctx context.Context, nodes []*node) error {
	for _, node := range nodes {
		if node.isRemote {
			continue
		}
		if _, err := node.ensureProcess(); err != nil {
			return fmt.Errorf("start %s: %w", node.name, err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.start(ctx) })
	}
	return group.Wait()
}

func (c *Cluster) initializeVolume(ctx context.Context) error {
	directory := filepath.Join(c.options.Directory, initDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(c.AdministratorKeyPath(), c.getAdministrator().Encode(), 0o600); err != nil {
		return err
	}
	config := c.buildGatewayConfig(FormatSiteName(0), c.GetServingGateway(0), filepath.Join(directory, dataDirectoryName), c.storeEndpoints, nil)
	configPath := filepath.Join(directory, configFileName)
	if err := writeConfigFile(configPath, config, c.options.GatewayConfig); err != nil {
		return err
	}
	if output, err := c.NewProductCommand(ctx, "init", "--config", configPath).CombinedOutput(); err != nil {
		return fmt.Errorf("sitefs init: %w\n%s", err, output)
	}
	if c.options.PrepareVolume != nil {
		return c.options.PrepareVolume(ctx, c.store)
	}
	return nil
}

// NewProductCommand returns a command that runs the cluster's sitefs binary.
func (c *Cluster) NewProductCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.options.GatewayBinary, arguments...)
	command.Env = append(command.Environ(), disableInstanceMetadata)
	return command
}

// Description returns the content of cluster.json.
func (c *Cluster) Description() Description { return c.description }

// DescriptionPath returns the path of cluster.json.
func (c *Cluster) DescriptionPath() string {
	return filepath.Join(c.options.Directory, DescriptionFileName)
}

// Store returns direct access to the bucket, without any link.
func (c *Cluster) Store() StoreAccess { return c.store }

// GetProcessID returns the ID of the named node's process, or 0 if it is not running.
func (c *Cluster) GetProcessID(name string) int {
	if node := c.nodes[name]; node != nil {
		if process := node.process.Load(); process != nil && !process.HasExited() {
			return process.ID()
		}
	}
	return 0
}

// CheckForCrashes returns an error for each node that has ended without being killed.
func (c *Cluster) CheckForCrashes() error {
	var crashes []error
	for _, node := range c.nodes {
		crashes = append(crashes, node.checkForCrash())
	}
	return errors.Join(crashes...)
}

// Stop stops every node and link and removes cluster.json. The data stays.
func (c *Cluster) Stop() {
	_ = os.Remove(c.DescriptionPath())
	if c.controlServer != nil {
		c.controlServer.Close()
	}
	for _, nodes := range [][]*node{c.gateways, slices.Concat(c.sequencers, c.relays), c.stores} {
		var group sync.WaitGroup
		for _, node := range nodes {
			group.Go(node.shutDown)
		}
		group.Wait()
	}
	if c.proxyServer != nil {
		c.proxyServer.Close()
	}
	for _, p := range c.pairs {
		if p.failover != nil {
			p.failover.Close()
		}
		if p.link != nil {
			p.link.Close()
		}
	}
	for _, siteLink := range c.siteLinks {
		if siteLink != nil {
			siteLink.Close()
		}
	}
	c.endLifetime()
	if c.localLink != nil {
		c.localLink.Close()
	}
	c.ports.Close()
	c.directoryLock.Close()
}
