package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// journal/store-throttling.md has the measurements behind these values.
const (
	maxBudgetTokens = 64
	// budgetTokensPerSecond is the rate of attempts while the store rejects all of them.
	budgetTokensPerSecond = 8
	// hedgeCostTokens limits the hedged attempts to a quarter of the accepted ones.
	hedgeCostTokens = 4
	// maxDebtTokens is how far foreground attempts may overdraw the bucket.
	maxDebtTokens = 32
)

// Budget bounds the load that retries, hedges and changes of endpoint add to a store, for one class of requests.
// It is safe for concurrent use.
//
// It is a token bucket. An accepted attempt earns a token, and one that ends with ErrThrottled costs one. Once the bucket
// is empty, every attempt has to pay in advance until it is full again. So the store receives at most twice
// what it accepts, plus budgetTokensPerSecond, and the rate doubles with each round trip once it accepts everything.
// An attempt without a response costs nothing, so that an outage is not followed by a slow start.
//
// A foreground attempt has a deadline, so it is never queued. It overdraws the bucket, which delays the queued attempts,
// or fails with ErrThrottled without being sent.
type Budget struct {
	runtime platform.Runtime
	// The holder of a queue's permit is its only task that waits for earned. Hedged attempts delay no others.
	attemptQueue, hedgeQueue *platform.Semaphore
	earned                   *platform.Signal

	mu sync.Mutex
	// Invariant: -maxDebtTokens <= tokens <= maxBudgetTokens, as of refillTime.
	tokens        float64
	refillTime    time.Time
	isPacing      bool
	acceptedCount uint64
}

// NewBudget returns a full Budget.
func NewBudget(runtime platform.Runtime) *Budget {
	return &Budget{
		runtime: runtime, attemptQueue: platform.NewSemaphore(runtime, 1), hedgeQueue: platform.NewSemaphore(runtime, 1),
		earned: platform.NewSignal(runtime), tokens: maxBudgetTokens, refillTime: runtime.Now(),
	}
}

// RunAttempt calls attempt, which sends operation for key once, when the budget allows that. It returns the error of
// attempt, or that of ctx or ErrThrottled without having called it.
func (b *Budget) RunAttempt(ctx context.Context, operation Operation, key string, attempt func() error) error {
	b.mu.Lock()
	isPacing, acceptedCount := b.isPacing, b.acceptedCount
	b.mu.Unlock()
	var err error
	var depositTokens float64
	switch {
	case GetAttemptIndex(ctx) > 0:
		err = b.withdrawTokens(ctx, b.hedgeQueue, hedgeCostTokens)
	case isPacing:
		depositTokens = 1
		err = b.withdrawTokens(ctx, b.attemptQueue, depositTokens)
		// A command must not give up on a request that has only waited behind successful ones.
		if b.getAcceptedCount() != acceptedCount {
			RecordAttempt(ctx, operation, key, nil)
		}
	}
	if err != nil {
		return err
	}
	err = attempt()
	b.settleAttempt(depositTokens, err)
	return err
}

func (b *Budget) getAcceptedCount() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.acceptedCount
}

func (b *Budget) withdrawTokens(ctx context.Context, queue *platform.Semaphore, tokens float64) error {
	if !IsForeground(ctx) {
		queuedCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		if download := getDownload(ctx); download != nil {
			defer context.AfterFunc(download.promoted, cancel)()
		}
		if b.waitForTokens(queuedCtx, queue, tokens) == nil {
			return nil
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addTokens(0)
	if remaining := b.tokens - tokens; remaining < -maxDebtTokens || remaining < 0 && queue == b.hedgeQueue {
		return fmt.Errorf("%w: the retry budget has %.0f tokens", ErrThrottled, b.tokens)
	}
	b.tokens -= tokens
	return nil
}

func (b *Budget) waitForTokens(ctx context.Context, queue *platform.Semaphore, tokens float64) error {
	defer ReportQueued(ctx)()
	if err := queue.Acquire(ctx); err != nil {
		return err
	}
	defer queue.Release()
	for ctx.Err() == nil {
		earned := b.earned.Next()
		b.mu.Lock()
		b.addTokens(0)
		missingTokens := tokens - b.tokens
		if missingTokens <= 0 {
			b.tokens -= tokens
		}
		b.mu.Unlock()
		if missingTokens <= 0 {
			return nil
		}
		platform.WaitTimeout(ctx, b.runtime, earned, time.Millisecond+time.Duration(missingTokens/budgetTokensPerSecond*float64(time.Second)))
	}
	return ctx.Err()
}

func (b *Budget) settleAttempt(depositTokens float64, err error) {
	defer b.earned.Broadcast()
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case errors.Is(err, ErrThrottled):
		b.addTokens(depositTokens - 1)
		b.isPacing = b.isPacing || b.tokens == 0
	case err == nil || IsClassified(err):
		b.acceptedCount++
		b.addTokens(depositTokens + 1)
		b.isPacing = b.isPacing && b.tokens < maxBudgetTokens
	default:
		b.addTokens(depositTokens)
	}
}

// addTokens adds tokens, which may be negative, and those that time has earned. It adds no debt. The caller holds mu.
func (b *Budget) addTokens(tokens float64) {
	now := b.runtime.Now()
	refilled := min(b.tokens+now.Sub(b.refillTime).Abs().Seconds()*budgetTokensPerSecond, maxBudgetTokens)
	b.tokens, b.refillTime = min(max(refilled+tokens, min(refilled, 0)), maxBudgetTokens), now
}
