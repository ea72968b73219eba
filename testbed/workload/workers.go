package workload

import (
	"context"
	"fmt"
	"net"
	"net/rpc"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
)

// workers holds the connection to each site's Worker, by site index.
type workers []*rpc.Client

// connectWorkers opens the sessions of each site. The connections last until ctx ends.
func connectWorkers(ctx context.Context, description cluster.Description, options Options) (workers, error) {
	connected := make(workers, len(description.Sites))
	var group errgroup.Group
	for siteIndex, site := range description.Sites {
		group.Go(func() error {
			connection, err := dialWorker(ctx, site)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = connection.Close() })
				connected[siteIndex] = rpc.NewClient(connection)
				err = connected[siteIndex].Call("Worker.Connect", ConnectRequest{description.GetEndpoint(siteIndex), options.getSessionCount(siteIndex)}, &Result{})
			}
			if err != nil {
				return fmt.Errorf("open the sessions of %s: %w", site.Name, err)
			}
			return nil
		})
	}
	return connected, group.Wait()
}

// dialWorker starts a worker in this process unless the site has one.
func dialWorker(ctx context.Context, site cluster.Site) (net.Conn, error) {
	if site.WorkerAddress != "" {
		return (&net.Dialer{}).DialContext(ctx, "tcp", site.WorkerAddress)
	}
	clientEnd, workerEnd := net.Pipe()
	go func() { _ = ServeWorker(ctx, workerEnd, site.SMBAddress) }() // A failure closes the pipe.
	return clientEnd, nil
}

// callMethod calls a method of Worker. A call that gets no answer is a failed operation.
func (w workers) callMethod(siteIndex int, method string, request Request) (result Result) {
	if err := w[siteIndex].Call("Worker."+method, request, &result); err != nil {
		return Result{FailureKind: ViolationError, FailureText: fmt.Sprintf("call %s of the load worker: %v", method, err)}
	}
	return result
}
