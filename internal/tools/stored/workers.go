package stored

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// RunWorkers calls process concurrently for the items that produce submits, and returns the first
// error. The workers are long-lived: a new goroutine spends a fifth of a store request growing its stack.
func RunWorkers[T any](ctx context.Context, workerCount int, produce func(ctx context.Context, submit func(T)) error, process func(context.Context, T) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	items := make(chan T, workerCount)
	for range workerCount {
		workers.Go(func() error {
			for item := range items {
				if err := process(workerContext, item); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := produce(workerContext, func(item T) {
		select {
		case items <- item:
		case <-workerContext.Done():
		}
	})
	close(items)
	return cmp.Or(workers.Wait(), err, ctx.Err())
}
