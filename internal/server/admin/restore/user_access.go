package restore

import (
	"fmt"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// No earlier descriptor is stored, so a restore cannot undo a user's change of one. It reports each that is still in effect.

// hasAccessChangeOfUser reports whether metadata, which may be nil, has such a change from after the time of the request.
func (j *Job) hasAccessChangeOfUser(metadata *record.Metadata) bool {
	return j.Request.User != "" && merge.HasLastingChange(metadata, j.Request.At.UnixNano(), j.isUser)
}

func (j *Job) describeAccessChange(path string) api.RestoreItem {
	return api.RestoreItem{Action: api.ActionSkip, Path: path, Detail: fmt.Sprintf("a change of its owner or ACL by %s may still be in effect; set those by hand", j.Request.User)}
}
