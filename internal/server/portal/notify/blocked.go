package notify

import (
	"context"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
)

// sendUnlessBlocked discards message if its user is blocked. It reads the bucket's list first, because a gateway
// can find the conflicts of an outage before the blocks that it has missed.
func (c *channel) sendUnlessBlocked(ctx context.Context, message Message) error {
	c.Admin.SynchronizeBlocks(ctx)
	blocks, err := c.Admin.ListBlocks(ctx, api.Empty{})
	if err != nil || isUserBlocked(blocks.Users, message.User) {
		return err
	}
	return c.send(ctx, message)
}

// isUserBlocked matches as a logon does. A version has no SID of its author, so the block of a SID applies by its MatchedUser.
func isUserBlocked(blocks []api.BlockedUser, user string) bool {
	name := namespace.FoldName(user)
	keys := []string{name, name[strings.LastIndexByte(name, '\\')+1:]}
	return slices.ContainsFunc(blocks, func(block api.BlockedUser) bool {
		return slices.Contains(keys, namespace.FoldName(block.User)) || namespace.FoldName(block.MatchedUser) == name
	})
}
