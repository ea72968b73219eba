package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

const startTimeout = 2 * time.Minute

// Deployment is one running system: its processes, links and SMB shares.
type Deployment struct {
	Description cluster.Description
	directory   string
	ports       cluster.PortAllocator
	links       []link.Carrier
	// adjustLink, if set, changes each site's link.
	adjustLink func(*link.Config)
	// hasTunedTCP is set by tuneTCP.
	hasTunedTCP bool
	// projectCount is the number of the load's directories in loadDirectory.
	projectCount int
	// serverProcessID is the SMB server of the first site.
	serverProcessID int
	// invalidateCaches, if set, makes the sites look at the store again. It stands in for a long cache expiry.
	invalidateCaches func()
	cleanups         []func()
}

// NewDeployment returns an empty deployment that keeps its files in the new directory.
func NewDeployment(directory string) (*Deployment, error) {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	d := &Deployment{directory: directory}
	d.addCleanup(func() { _ = os.RemoveAll(directory) })
	d.addCleanup(d.ports.Close)
	return d, nil
}

func (d *Deployment) addCleanup(cleanup func()) { d.cleanups = append(d.cleanups, cleanup) }

// Stop ends all processes and removes the directory.
func (d *Deployment) Stop() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

// createDirectory creates a directory inside the deployment and returns its path.
func (d *Deployment) createDirectory(elements ...string) (string, error) {
	directory := filepath.Join(d.directory, filepath.Join(elements...))
	return directory, os.MkdirAll(directory, 0o755)
}

// reserveAddresses sets each destination to a free loopback address.
func (d *Deployment) reserveAddresses(destinations ...*string) (err error) {
	for _, destination := range destinations {
		if *destination, err = d.ports.ReserveAddress(""); err != nil {
			return err
		}
	}
	return nil
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// startProcess starts command and waits until probe succeeds.
func (d *Deployment) startProcess(ctx context.Context, name string, command *exec.Cmd, probe func(context.Context) error) (*cluster.Process, error) {
	process, err := cluster.StartProcess(command, filepath.Join(d.directory, name+".log"))
	if err == nil {
		d.addCleanup(process.Stop)
		err = process.WaitUntilReady(ctx, startTimeout, probe)
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return process, nil
}

// startMount runs a FUSE daemon and waits until mountPoint is mounted.
func (d *Deployment) startMount(ctx context.Context, name, mountPoint string, command *exec.Cmd) error {
	d.addCleanup(func() { _ = exec.Command("fusermount3", "-u", "-z", mountPoint).Run() })
	_, err := d.startProcess(ctx, name, command, func(context.Context) error {
		var inner, outer syscall.Stat_t
		if syscall.Stat(mountPoint, &inner) != nil || syscall.Stat(d.directory, &outer) != nil || inner.Dev == outer.Dev {
			return fmt.Errorf("%s is not mounted", mountPoint)
		}
		return nil
	})
	return err
}

// serveHTTP serves handler on a loopback address until Stop.
func (d *Deployment) serveHTTP(handler http.Handler) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	d.addCleanup(func() { server.Close() })
	return listener.Addr().String(), nil
}

// AddSites describes the profile's sites and creates their links. A peer then starts a Samba server for each.
func (d *Deployment) AddSites(profile cluster.Profile) error {
	currentUser, err := user.Current()
	if err != nil {
		return err
	}
	d.Description = cluster.Description{Share: cluster.ShareName, User: currentUser.Username, Password: rand.Text(), Profile: profile.Name}
	for siteIndex := range profile.SiteCount {
		config := profile.ComputeLinkConfig(siteIndex, profile.SiteCount)
		if d.adjustLink != nil {
			d.adjustLink(&config)
		}
		if d.hasTunedTCP {
			config.CongestionControl, config.MaxWindowBytes = "bbr", tunedBufferBytes
		}
		siteLink, err := link.NewCarrier(config)
		if err != nil {
			return err
		}
		d.addCleanup(siteLink.Close)
		d.links = append(d.links, siteLink)
		countersAddress, err := d.serveHTTP(link.NewCountersHandler(siteLink))
		if err != nil {
			return err
		}
		site := cluster.Site{
			Name: cluster.FormatSiteName(siteIndex), LinkCountersURL: "http://" + countersAddress,
			RoundTripMilliseconds: config.RoundTrip.Seconds() * 1000, LinkBitsPerSecond: config.BitsPerSecond,
		}
		if err := d.reserveAddresses(&site.SMBAddress); err != nil {
			return err
		}
		d.Description.Sites = append(d.Description.Sites, site)
	}
	return nil
}

// addRoute returns the address at which a site reaches targetAddress through its link.
func (d *Deployment) addRoute(siteIndex int, targetAddress string) (string, error) {
	route, err := d.links[siteIndex].AddPath(targetAddress, false)
	if err != nil {
		return "", err
	}
	return route.Address(), nil
}

// keepCachesFresh invalidates the caches regularly until stop is called, for the unmeasured parts of a run.
func (d *Deployment) keepCachesFresh(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if d.invalidateCaches != nil {
		go func() {
			for workload.Sleep(ctx, 5*time.Second) {
				d.invalidateCaches()
			}
		}()
	}
	return stop
}
