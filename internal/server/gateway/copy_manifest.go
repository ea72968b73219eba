package gateway

import (
	"context"
	"errors"

	"github.com/google/renameio/v2"

	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
)

// WriteCopyManifest writes the manifest for a copy of the bucket to outputPath, and returns the number of plain keys.
// It sets the runtime, bucket and prefix of writer.
func WriteCopyManifest(ctx context.Context, configuration *config.Config, outputPath string, writer bucketcopy.ManifestWriter) (keyCount int, err error) {
	output, err := renameio.NewPendingFile(outputPath)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, output.Cleanup()) }()
	err = withVolume(ctx, configuration, func(bucket, _ objectstore.Store) (err error) {
		writer.Runtime, writer.Bucket, writer.Prefix = platform.System{}, objectstore.WithRetries(bucket, platform.System{}), configuration.Store.Prefix
		keyCount, err = writer.Write(ctx, output)
		return err
	})
	if err != nil {
		return 0, err
	}
	return keyCount, output.CloseAtomicallyReplace()
}
