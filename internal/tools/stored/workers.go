package stored

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// RunWorkers calls process concurrently for the nodes that produce submits, and returns the first
// error. The workers are long-lived: a new goroutine spends a fifth of a store request growing its stack.
func RunWorkers(ctx context.Context, workerCount int, produce func(ctx context.Context, submit func(Node)) error, process func(context.Context, Node) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	nodes := make(chan Node, workerCount)
	for range workerCount {
		workers.Go(func() error {
			for node := range nodes {
				if err := process(workerContext, node); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := produce(workerContext, func(node Node) {
		select {
		case nodes <- node:
		case <-workerContext.Done():
		}
	})
	close(nodes)
	return cmp.Or(workers.Wait(), err, ctx.Err())
}
