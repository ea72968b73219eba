package migration

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/tools/migration/remote"
)

// checkSharePermissions fails if the descriptor of the source's share limits some users. A gateway has no such descriptor.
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
	if !admitsAllUsersEqually(descriptor.DACL) {
		return errors.New("the share's own permissions keep out users whom the copies admit: move them into the source's ACLs, and open the share to everyone")
	}
	return nil
}

// admitsAllUsersEqually reports whether every user can change the files of a share, or every user can read them and only
// administrators can change them, as during a cut-over.
func admitsAllUsersEqually(dacl *security.ACL) bool {
	var grantedToAll, grantedToSome uint32
	isAfterDenial := false
	for _, entry := range dacl.Entries {
		switch mask := security.MapGenericRights(entry.Mask); {
		case entry.Type != security.ACEAllow:
			isAfterDenial = true // A denial limits the grants that follow it.
		case includesAllUsers(entry.SID) && !isAfterDenial:
			grantedToAll |= mask
		case entry.SID != security.Administrators && entry.SID != security.LocalSystem:
			grantedToSome |= mask
		}
	}
	required := security.FileGenericRead | grantedToSome&security.FileModify
	return required&^grantedToAll == 0
}
