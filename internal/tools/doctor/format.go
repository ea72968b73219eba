package doctor

import (
	"cmp"
	"context"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/fleet"
)

// checkFormat has no index, so it also names the gateways of retired sites.
func (c bucketChecker) checkFormat(ctx context.Context, volume feed.Volume) Finding {
	if volume.FormatVersion == namespace.FormatVersion {
		return newPass("%016x, format version %d", volume.ID, volume.FormatVersion)
	}
	disks, err := fleet.ListDisks(ctx, platform.System{}, c.store, nil)
	if err != nil {
		return c.newRequestProblem(err)
	}
	outdated := fleet.Fleet{Disks: disks, ReplacedCutoff: time.Now().Add(-fleet.ReplacedDiskTimeout)}.ListOutdated()
	return newProblem(SeverityWarning, "upgrade every gateway, or run `sitefs retire` for a site that is gone, and give the sequencers and relays their key; `sitefs status` names what is awaited",
		"%016x has format version %d, expected %d; gateways with an older release: %s",
		volume.ID, volume.FormatVersion, namespace.FormatVersion, cmp.Or(strings.Join(outdated, "; "), "none"))
}
