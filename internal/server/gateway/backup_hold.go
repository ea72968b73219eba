package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// The files that BeginBackup writes. docs/backup.md reads all but the first two.
	backupHoldFileName    = "hold"
	backupFloorFileName   = "floor"
	backupTokenFileName   = "token"
	backupInstantFileName = "instant"
	latestSnapshotKey     = index.SnapshotPrefix + "latest"

	// instantDelay puts the instant after a time that the store has rounded down to a second.
	instantDelay = 2 * time.Second
	// instantSettleTime lets the puts that began before the instant complete.
	instantSettleTime = 5 * time.Second
)

// BeginBackup protects the volume's present state from deletion until EndBackup, and returns an instant that is past on the
// store's clock. It writes the hold, its token, that instant and the pointer to the snapshot of that instant into outputDirectory.
func BeginBackup(ctx context.Context, configuration *config.Config, name, outputDirectory string) (instant time.Time, err error) {
	hostName, err := os.Hostname()
	if err != nil {
		return instant, err
	}
	// The script's file lock excludes the other backups of this owner.
	owner := fmt.Sprintf("user %d on %s", os.Getuid(), hostName)
	err = withVolume(ctx, configuration, func(_, store objectstore.Store) error {
		hold, startTime, err := backuphold.Acquire(ctx, platform.System{}, store, name, owner)
		if err != nil {
			return err
		}
		encodedHold, err := json.Marshal(hold)
		if err == nil {
			err = writeBackupFile(outputDirectory, backupHoldFileName, encodedHold)
		}
		if err == nil {
			err = writeBackupFile(outputDirectory, backupTokenFileName, []byte(hold.Token+"\n"))
		}
		if err == nil {
			err = writeFeedFloor(ctx, store, outputDirectory)
		}
		if err == nil {
			instant, err = pickInstant(ctx, objectstore.WithRetries(store, platform.System{}), startTime, outputDirectory)
		}
		if err != nil {
			return err
		}
		return writeBackupFile(outputDirectory, backupInstantFileName, []byte(instant.UTC().Format(time.RFC3339)+"\n"))
	})
	return instant, err
}

// pickInstant returns an instant after startTime, and saves the version of latestSnapshotKey that was current then. No hold keeps that version.
func pickInstant(ctx context.Context, store objectstore.Store, startTime time.Time, outputDirectory string) (time.Time, error) {
	for {
		instant := startTime.Truncate(time.Second).Add(instantDelay)
		if err := platform.Sleep(ctx, platform.System{}, instantDelay+instantSettleTime); err != nil {
			return instant, err
		}
		latest, err := store.Get(ctx, latestSnapshotKey, objectstore.GetOptions{})
		switch {
		case errors.Is(err, objectstore.ErrNotFound):
			return instant, os.MkdirAll(filepath.Join(outputDirectory, index.SnapshotPrefix), 0o700)
		case err != nil:
			return instant, err
		case latest.LastModified.Before(instant):
			return instant, writeBackupFile(outputDirectory, latestSnapshotKey, latest.Body)
		}
		startTime = latest.LastModified
	}
}

func writeBackupFile(outputDirectory, name string, content []byte) error {
	path := filepath.Join(outputDirectory, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// EndBackup releases the hold that BeginBackup has written into directory. It fails unless the hold has lasted until now.
// With keepsHold it only checks that, and that the held snapshot and feed still exist.
func EndBackup(ctx context.Context, configuration *config.Config, directory string, keepsHold bool) error {
	path := filepath.Join(directory, backupHoldFileName)
	var hold backuphold.Hold
	encodedHold, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encodedHold, &hold)
	}
	if err != nil {
		return err
	}
	return withVolume(ctx, configuration, func(_, store objectstore.Store) error {
		if keepsHold {
			if err := hold.Verify(ctx, platform.System{}, store); err != nil {
				return err
			}
			return checkHeldObjectsExist(ctx, store, directory)
		}
		return errors.Join(hold.Release(ctx, platform.System{}, store), os.Remove(path))
	})
}

// writeFeedFloor records the feed's floor. It must precede the backup's instant.
func writeFeedFloor(ctx context.Context, store objectstore.Store, outputDirectory string) error {
	floor, err := feed.NewLog(platform.System{}, store, slog.Default(), feed.Tuning{}).ReadFloor(ctx)
	if err != nil {
		return err
	}
	return writeBackupFile(outputDirectory, backupFloorFileName, strconv.AppendUint(nil, floor.Position, 10))
}

// checkHeldObjectsExist fails if a shard or batch of the backup in directory has been deleted, as a gateway of format
// version 4 does despite the hold. An object that exists now has existed throughout the backup.
func checkHeldObjectsExist(ctx context.Context, store objectstore.Store, directory string) error {
	encodedFloor, err := os.ReadFile(filepath.Join(directory, backupFloorFileName))
	if err != nil {
		return err
	}
	floor, err := strconv.ParseUint(string(encodedFloor), 10, 64)
	if err != nil {
		return err
	}
	manifest, err := os.ReadFile(filepath.Join(directory, latestSnapshotKey))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	err = feed.NewLog(platform.System{}, store, slog.Default(), feed.Tuning{}).CheckTrimmedBatchesExist(ctx, floor)
	// `verify --for-copy` reports a corrupt manifest.
	if snapshot := new(record.Snapshot); err == nil && record.Decode(manifest, snapshot) == nil {
		err = index.CheckSnapshotShardsExist(ctx, platform.System{}, store, snapshot)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("an object that the backup needs has been deleted: upgrade every gateway, run `sitefs verify --repair` and repeat the backup: %w", err)
	}
	return err
}

// withVolume calls use with the whole bucket and its part under the sitefs prefix, once it has found the volume there.
func withVolume(ctx context.Context, configuration *config.Config, use func(bucket, store objectstore.Store) error) error {
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return err
	}
	defer bucket.Close()
	checkContext, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	if _, err := readVolume(checkContext, configuration, store); err != nil {
		return err
	}
	return use(bucket, store)
}
