package collector

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"google.golang.org/protobuf/types/known/emptypb"

	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// maxBookkeepingBytes exceeds the size of any status, acknowledgement or batch of load records.
const maxBookkeepingBytes = 64 << 20

// randomKeyPattern matches the keys of packs, probes, alerts and backup holds, whose bodies are no encoded records.
var randomKeyPattern = regexp.MustCompile(`^(packs|probes|alerts|backup-holds)/[0-9a-f]+$`)

// isOwnObject reports whether sitefs wrote a version. Earlier releases accepted a prefix with other objects.
func (c *Collector) isOwnObject(ctx context.Context, version objectstore.ObjectInfo) (bool, error) {
	if strings.HasPrefix(version.Key, probePrefix) || strings.HasPrefix(version.Key, alertPrefix) || strings.HasPrefix(version.Key, backuphold.Prefix) {
		return randomKeyPattern.MatchString(version.Key), nil
	}
	if version.Size > maxBookkeepingBytes {
		return false, nil
	}
	object, err := c.config.Store.Get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil && record.Decode(object.Body, &emptypb.Empty{}) == nil, err
}
