// Package desktop runs a matrix of desktop behaviors by application by file format against real
// gateway processes, and counts the edits that are lost and the conflict copies that are needless.
// It uses only SMB and the sitefs command, so it can measure any build.
package desktop

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/internal/server/smb/auth"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// Site indexes. alice works at homeSite and bob at otherSite, unless a behavior says otherwise.
const (
	homeSite = iota
	otherSite
	thirdSite
	siteCount
)

// The users. dave saves each first version.
const (
	alice, bob, carol, dave = "alice", "bob", "carol", "dave"
	password                = "desktop matrix"
)

const runTimeout = 30 * time.Minute

// Options configures Run.
type Options struct {
	// Cluster selects the binaries and their configuration. Each cluster gets a subdirectory of its Directory.
	Cluster cluster.Options
	// Filter selects cells by their name, "behavior/application/format".
	Filter *regexp.Regexp
	// Concurrency is the number of cells that send requests at once. Cells that wait do not count.
	Concurrency int
}

// Run runs the selected cells. It returns an error only if it could not obtain their results.
func Run(ctx context.Context, options Options) (*Report, error) {
	cells := slices.DeleteFunc(listCells(), func(c *cell) bool { return !options.Filter.MatchString(c.name) })
	if len(cells) == 0 {
		return nil, fmt.Errorf("filter %q matches no cell, expected part of a name such as %q", options.Filter, listCells()[0].name)
	}
	if options.Concurrency < 1 {
		return nil, fmt.Errorf("concurrency is %d, expected at least 1", options.Concurrency)
	}
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, options.Concurrency)
	groups := map[environment]*group{}
	for _, c := range cells {
		key := c.behavior.environment
		if groups[key] == nil {
			groups[key] = &group{slots: slots, faultRequests: make(chan *faultRequest, len(cells))}
		}
		c.ctx, c.group = ctx, groups[key]
		c.group.cells = append(c.group.cells, c)
	}
	for key, g := range groups {
		tasks.Go(func() error { return g.run(ctx, key.configure(options.Cluster)) })
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	report := &Report{}
	for _, c := range cells {
		report.Cells = append(report.Cells, c.result)
		report.Total.add(c.result.Counts)
	}
	return report, nil
}

// environment names a cluster. All behaviors of one environment apply the same sequence of faults.
type environment struct{ name, gatewayConfig string }

func (e environment) configure(options cluster.Options) cluster.Options {
	options.Directory = filepath.Join(options.Directory, strings.TrimSuffix("cluster-"+e.name, "-"))
	options.SiteCount, options.StoreNodeCount, options.NoDelay = siteCount, 1, true
	options.GatewayConfig = append([]string{e.gatewayConfig}, options.GatewayConfig...)
	for _, user := range []string{alice, bob, carol, dave} {
		options.GatewayConfig = append(options.GatewayConfig, fmt.Sprintf("smb.users = [{name = %q, nt_hash = '%x'}]", user, auth.HashPassword(password)))
	}
	return options
}

// group is the cells that share one cluster.
type group struct {
	cells   []*cell
	cluster *cluster.Cluster
	// observers has one client for each site.
	observers []*smbclient.Client
	// slots is the semaphore behind Options.Concurrency.
	slots chan struct{}
	// faultRequests gets nil from a cell that has ended.
	faultRequests chan *faultRequest
}

type faultRequest struct {
	actions []cluster.Action
	result  chan error
}

func (g *group) run(ctx context.Context, options cluster.Options) (err error) {
	if g.cluster, err = cluster.Launch(ctx, options); err != nil {
		return err
	}
	defer g.cluster.Stop()
	for siteIndex := range siteCount {
		g.observers = append(g.observers, g.cluster.Description().NewClient(siteIndex))
		defer g.observers[siteIndex].Close()
	}
	for _, c := range g.cells {
		createDirectory := func(share *smb2.Share) error { return share.MkdirAll(path.Dir(c.name), 0o777) }
		if err := g.observers[thirdSite].Run(ctx, workload.OperationTimeout, createDirectory); err != nil {
			return err
		}
	}
	go g.serveFaults(ctx)
	g.executeCells(func(c *cell) {
		defer func() { g.faultRequests <- nil }()
		c.createDocument(c.filePath)
		c.behavior.run(c)
	})
	return errors.Join(g.evaluateCells(ctx), g.cluster.CheckForCrashes())
}

// executeCells runs step for all cells concurrently.
func (g *group) executeCells(step func(*cell)) {
	var running sync.WaitGroup
	for _, c := range g.cells {
		g.slots <- struct{}{}
		running.Go(func() {
			c.execute(step)
			<-g.slots
		})
	}
	running.Wait()
}

func (g *group) runWithoutSlot(wait func()) {
	<-g.slots
	wait()
	g.slots <- struct{}{}
}

func (g *group) requestFaults(actions []cluster.Action) (err error) {
	request := &faultRequest{actions, make(chan error, 1)}
	g.faultRequests <- request
	g.runWithoutSlot(func() { err = <-request.result })
	return err
}

// serveFaults applies the requested faults each time that every running cell waits for them.
func (g *group) serveFaults(ctx context.Context) {
	for runningCount := len(g.cells); ; {
		var requests []*faultRequest
		for range runningCount {
			if request := <-g.faultRequests; request != nil {
				requests = append(requests, request)
			}
		}
		if runningCount = len(requests); runningCount == 0 {
			return
		}
		var err error
		for _, action := range requests[0].actions {
			err = errors.Join(err, g.cluster.ApplyFault(ctx, action, cluster.FormatSiteName(homeSite)))
		}
		for _, request := range requests {
			request.result <- err
		}
	}
}
