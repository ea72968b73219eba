package simulation

import (
	"context"
	"errors"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/site"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/quota"
)

// fileServer is the production files.Server of one process or term. With smbConnection it stands in for the
// connection layer of package smb.
type fileServer struct {
	*files.Server
	owner            *process
	waitUntilCurrent func(context.Context) error
	memory           quota.Pool
	// ctx ends the connections, and tasks has their sessions and requests.
	ctx   context.Context
	tasks *platform.Group
}

// newFileServer configures a server as package gateway does. For a single gateway, only started.Site is set.
func newFileServer(owner *process, opened *site.Site, started pair.Term) *fileServer {
	return &fileServer{
		owner: owner, waitUntilCurrent: started.WaitUntilCurrent, memory: quota.Pool{Limit: 1 << 30}, tasks: platform.NewGroup(owner),
		Server: files.NewServer(files.Config{
			FileSystem: opened.Volume, Logger: owner.logger, Runtime: owner, StateDisk: started.Site.Journal.Disk, BootSalt: started.ID,
			MayLackPeerState: started.MayLackPeerWrites,
		}),
	}
}

// serve accepts the clients of serving until ctx ends, and then stops in order.
func (f *fileServer) serve(ctx context.Context, serving *process) {
	f.RestoreOpens(&f.memory)
	var closeConnections context.CancelFunc
	f.ctx, closeConnections = f.owner.WithCancel(serving.ctx)
	serving.fileServer = f
	_ = f.owner.NewEvent().Wait(ctx) // It returns when ctx ends.
	serving.fileServer = nil
	f.Quiesce()
	closeConnections()
	_ = f.tasks.Wait() // No task returns an error.
}

// mayAnswer blocks while the peer of a pair's member may have taken over.
func (f *fileServer) mayAnswer(ctx context.Context) bool {
	return (f.waitUntilCurrent == nil || f.waitUntilCurrent(ctx) == nil) && ctx.Err() == nil
}

// runSiteWithFileServer is runSite for Options.HasSMBClients.
func (g *gatewayMachine) runSiteWithFileServer(owner *process, config site.Config) error {
	opened, err := site.Open(config)
	if err != nil {
		return err
	}
	server := newFileServer(owner, opened, pair.Term{Site: config})
	siteContext, stopSite := owner.WithCancel(owner.ctx)
	err = platform.RunTasks(owner.runContext, owner, func(context.Context) error { return opened.Run(siteContext) }, func(ctx context.Context) error {
		defer stopSite()
		defer server.Suspend()
		if opened.WaitReady(ctx) == nil && !owner.isDead {
			g.trace("ready")
			g.site = opened
			server.serve(ctx, owner)
		}
		return nil
	})
	if owner.isDead {
		return err
	}
	g.site = nil
	return errors.Join(err, opened.Close())
}

// serveWithFileServer is serve for Options.HasSMBClients.
func (m *memberMachine) serveWithFileServer(ctx context.Context, owner *process, started pair.Term) error {
	if !owner.isDead {
		m.observeOpening(true)
	}
	var server *fileServer
	started.Site.Membership.MergeFile = func(name string, content []byte) error {
		if name != site.PartUnflushedWrites {
			return nil
		}
		return server.MergeUnflushedWrites(content)
	}
	opened, err := site.Open(started.Site)
	if err == nil {
		server = newFileServer(owner, opened, started)
		siteContext, stopSite := owner.WithCancel(owner.ctx)
		err = platform.RunTasks(ctx, owner, func(context.Context) error { return opened.Run(siteContext) }, func(ctx context.Context) error {
			defer stopSite()
			defer server.Suspend()
			if opened.WaitReady(ctx) == nil && server.mayAnswer(ctx) && !owner.isDead {
				if server.serve(ctx, m.beginTerm(opened, started).process); !owner.isDead {
					m.endTerm()
				}
			}
			return nil
		})
	}
	if owner.isDead {
		return err
	}
	return errors.Join(err, opened.Close())
}
