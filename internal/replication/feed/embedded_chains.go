package feed

import (
	"context"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// A gateway makes the puts of a group in parallel, so any of them may be stored when it is cut off. A resolver
// therefore goes on after a put that has lost a race, and leaves out only the puts that required it.

// EmbeddedPut is a put that another entry object embeds.
type EmbeddedPut struct {
	EntryPut
	// RequiredNames are the earlier puts of that object that must have won before this one is made.
	RequiredNames []string
}

func (p EmbeddedPut) requiresAny(puts []EmbeddedPut) bool {
	return slices.ContainsFunc(puts, func(other EmbeddedPut) bool { return slices.Contains(p.RequiredNames, other.Intent.Name) })
}

// listRequiredNames returns the RequiredNames of the put of name in header. Without a condition, as in the objects
// of release 9e351ba, it requires all earlier puts.
func listRequiredNames(header *record.EntryHeader, name string, earlier []EmbeddedPut) (names []string) {
	for _, condition := range header.PutConditions {
		if condition.Name == name {
			return condition.RequiredNames
		}
	}
	for _, put := range earlier {
		names = append(names, put.Intent.Name)
	}
	return names
}

// splitIntoChains partitions puts so that each follows those that it requires in one chain.
func splitIntoChains(puts []EmbeddedPut) (chains [][]EmbeddedPut) {
	for _, put := range puts {
		var merged []EmbeddedPut
		chains = slices.DeleteFunc(chains, func(chain []EmbeddedPut) bool {
			isRequired := put.requiresAny(chain)
			if isRequired {
				merged = append(merged, chain...)
			}
			return isRequired
		})
		chains = append(chains, append(merged, put))
	}
	return chains
}

// omitDependents returns puts without those that require lost, directly or indirectly.
func omitDependents(puts []EmbeddedPut, lost EmbeddedPut) (remaining []EmbeddedPut) {
	unstored := []EmbeddedPut{lost}
	for _, put := range puts {
		if put.requiresAny(unstored) {
			unstored = append(unstored, put)
		} else {
			remaining = append(remaining, put)
		}
	}
	return remaining
}

// commitEmbeddedChains makes each of puts whose required puts win.
func (c *Client) commitEmbeddedChains(ctx context.Context, puts []EmbeddedPut) error {
	chains := splitIntoChains(puts)
	return platform.ForEach(ctx, c.runtime, len(chains), maxChainLength, func(ctx context.Context, index int) error {
		for remaining := chains[index]; len(remaining) > 0; {
			var chain []EntryPut
			for _, put := range remaining {
				chain = append(chain, put.EntryPut)
			}
			decidedCount, err := c.commitChain(ctx, chain, maxDelegations) // A stalled sequencer would use up the resolver's whole timeout.
			if err != nil {
				return err
			}
			remaining = omitDependents(remaining[decidedCount:], remaining[decidedCount-1])
		}
		return nil
	})
}
