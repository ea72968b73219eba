package cache

import (
	"context"
	"slices"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// Pin fetches content and protects it from eviction, across restarts, until name is unpinned or
// pinned to other content. Local content is protected from its Promote on. Cached items that no pin had are verified.
func (c *Cache) Pin(ctx context.Context, name string, content *record.Content) error {
	c.mu.Lock()
	delete(c.pendingPins, name)
	local := c.contents[content.GetLocalId()]
	isPending := local != nil && local.stored == nil
	if isPending {
		c.pendingPins[name] = local.id
	}
	c.mu.Unlock()
	if content.GetSize() == 0 {
		return c.Unpin(name)
	}
	if !isPending {
		stored, err := c.requireStored(content)
		if err != nil {
			return err
		}
		v, err := c.loadView(ctx, stored)
		if err != nil {
			return err
		}
		keys := listItemKeys(v, content.LocalId)
		unpinnedKeys := c.items.ListUnpinned(keys)
		if err := c.setPin(name, keys); err != nil {
			return err
		}
		c.items.DropUnreadable(ctx, unpinnedKeys) // They are fetched below.
		if !c.items.Contains(v.key) {
			c.cacheItems(v.encodeItem())
		}
		c.requestWork(&c.isSyncNeeded)
	}
	return c.Fetch(priority.AddWork(ctx, priority.BackgroundBytes), content)
}

// Unpin removes the pin name, if it exists.
func (c *Cache) Unpin(name string) error {
	c.mu.Lock()
	delete(c.pendingPins, name)
	c.mu.Unlock()
	return c.setPin(name, nil)
}

// setPin also has Run examine the content that name no longer protects.
func (c *Cache) setPin(name string, keys []slab.Key) error {
	defer c.requestWork(&c.isSyncNeeded)
	defer c.RequestEviction()
	return c.items.SetPin(name, keys)
}

// ListPinNames returns the names that protect cached content, in order.
func (c *Cache) ListPinNames() ([]string, error) { return c.items.ListPinNames() }

// takePendingPins requires c.mu.
func (c *Cache) takePendingPins(localID uint64) (names []string) {
	for name, pinnedID := range c.pendingPins {
		if pinnedID == localID {
			names = append(names, name)
			delete(c.pendingPins, name)
		}
	}
	slices.Sort(names)
	return names
}

// listItemKeys returns the keys of everything that reading the content of v needs.
func listItemKeys(v *view, localID uint64) []slab.Key {
	keys := []slab.Key{v.key}
	if localID != 0 {
		keys = append(keys, makeAliasKey(localID))
	}
	for index := range v.chunks {
		keys = append(keys, v.getChunkKey(index))
	}
	return keys
}
