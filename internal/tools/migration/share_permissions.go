package migration

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/tools/migration/remote"
)

// checkSharePermissions fails unless the descriptor of the source's share lets every user change its files. A gateway has no such descriptor.
func checkSharePermissions(ctx context.Context, source remote.Endpoint) error {
	descriptor, err := queryPipes(ctx, source, func(pipes *remote.Share) (*security.Descriptor, error) {
		return pipes.QuerySharePermissions(source.Share)
	})
	if err != nil {
		return fmt.Errorf("the share's own permissions cannot be read, and may keep out users whom the copies admit: %w", err)
	}
	if descriptor == nil || descriptor.DACL == nil {
		return nil
	}
	var granted uint32
	for _, entry := range descriptor.DACL.Entries {
		if entry.Type != security.ACEAllow {
			break // A denial limits the grants that follow it.
		}
		if includesAllUsers(entry.SID) {
			granted |= security.MapGenericRights(entry.Mask)
		}
	}
	if security.FileModify&^granted != 0 {
		return errors.New("the share's own permissions keep out users whom the copies admit: move them into the source's ACLs, and open the share to everyone")
	}
	return nil
}
