package feed

import (
	"context"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// groupCompletion is one attempt to make the puts that an object embeds. err is valid once done is set.
type groupCompletion struct {
	done platform.Event
	err  error
}

// findEmbeddingOutcome returns the deferred outcome that waits for the put of intent and embeds it, or nil. intent may be nil.
func findEmbeddingOutcome(intent *record.Intent, getDeferredOutcome func(namespace.Key) *record.Entry) *record.Entry {
	for _, name := range intent.GetSuccessorNames() {
		outcome := getDeferredOutcome(namespace.Key{DirectoryID: intent.DirectoryId, Name: name})
		if namespace.EmbedsPut(outcome, getIntentKey(intent)) {
			return outcome
		}
	}
	return nil
}

func sumEmbeddedBytes(outcome *record.Entry) (sizeBytes int) {
	for _, reference := range outcome.GetVersion().GetPredecessors() {
		sizeBytes += int(reference.ObjectSize)
	}
	return sizeBytes
}

// completeGroup makes the puts that outcome embeds. The tasks of its intents share one attempt, since each
// would otherwise download the whole object and repeat every put.
func (c *Client) completeGroup(ctx context.Context, outcome *record.Entry) error {
	key := namespace.GetEntryKey(outcome)
	c.mu.Lock()
	completion, isRunning := c.groupCompletions[key]
	if !isRunning {
		completion = &groupCompletion{done: c.runtime.NewEvent()}
		c.groupCompletions[key] = completion
	}
	c.mu.Unlock()
	if isRunning {
		if err := completion.done.Wait(ctx); err != nil {
			return err
		}
		return completion.err
	}
	// A put can lose to a tombstone that the collector has emptied, and is then made again.
	for count := 0; count < 2 && completion.err == nil && c.config.Index.GetDeferredOutcome(key) != nil; count++ {
		if err := c.commitEmbeddedPuts(ctx, outcome); !isMissingOrCorrupt(err) { // Damage must not keep the intent open for ever.
			completion.err = err
		}
	}
	c.mu.Lock()
	delete(c.groupCompletions, key)
	c.mu.Unlock()
	completion.done.Set()
	return completion.err
}
