package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/config"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/rollback"
	"sitefs/internal/tools/stored"
)

// ErrLossUnknown means that the bucket lacks batches that a gateway has applied, and that its index cannot say which changes they held.
var ErrLossUnknown = errors.New("the bucket lacks changes that this gateway has seen, but its index is damaged or already discarded")

// StoppedGateway is the locked state directory of a gateway that is not running.
type StoppedGateway struct {
	configuration *config.Config
	logger        *slog.Logger
	directory     *os.File
	volumeID      uint64
}

// OpenStoppedGateway fails if the state directory is in use or belongs to no gateway.
func OpenStoppedGateway(configuration *config.Config, logger *slog.Logger) (*StoppedGateway, error) {
	root := configuration.StateDirectory
	found, _, err := readIdentity(root)
	if found == nil {
		return nil, cmp.Or(err, fmt.Errorf("state_directory %q belongs to no gateway", root))
	}
	directory, err := lockStateDirectory(root)
	if err != nil {
		return nil, err
	}
	return &StoppedGateway{configuration: configuration, logger: logger, directory: directory, volumeID: found.VolumeID}, nil
}

// Close unlocks the state directory.
func (s *StoppedGateway) Close() error { return s.directory.Close() }

// DiscardIndex removes the index.
func (s *StoppedGateway) DiscardIndex() error {
	if err := renameStore(s.directory, "index", ".discarded"); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(s.directory.Name(), "index.discarded"))
}

// becomeOwner makes a process of root one of the state directory's owner, who must be able to open the files that it creates there.
func (s *StoppedGateway) becomeOwner() error {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(s.directory.Fd()), &status); err != nil || os.Geteuid() != 0 || status.Uid == 0 {
		return err
	}
	return cmp.Or(syscall.Setgroups(nil), syscall.Setgid(int(status.Gid)), syscall.Setuid(int(status.Uid)))
}

// ReportLostChanges runs report if the bucket lacks a batch that the index has applied. It returns the directory of
// the report, which is in parentDirectory. The process keeps only the rights of the state directory's owner.
func (s *StoppedGateway) ReportLostChanges(ctx context.Context, report *rollback.Report, parentDirectory string, onChange func(rollback.Change)) (outputDirectory string, err error) {
	w, err := newWorkspace(ctx, s.configuration, s.logger)
	if err != nil {
		return "", err
	}
	workDirectory := filepath.Join(s.directory.Name(), "index.restored")
	defer func() { err = errors.Join(err, w.Close(), os.RemoveAll(workDirectory)) }()
	if err := w.readVolumeID(ctx); err != nil { // It has loaded the credentials, which only root may be able to read.
		return "", err
	}
	if w.volumeID != s.volumeID {
		return "", fmt.Errorf("%w: bucket %q holds volume %016x, expected %016x", ErrWrongVolume, s.configuration.Store.Bucket, w.volumeID, s.volumeID)
	}
	if err := cmp.Or(s.becomeOwner(), os.RemoveAll(workDirectory)); err != nil {
		return "", err
	}
	w.directory = s.directory.Name()
	disk, err := platform.OpenDirectory(w.directory)
	if err != nil {
		return "", err
	}
	own, cursor := s.openIndex(w), feed.Cursor{Position: site.ReadIndexPosition(disk)}
	if own != nil {
		cursor = feed.Cursor{Position: own.Position(), Hash: own.BatchHash()}
	}
	w.directory = workDirectory
	restored, err := w.openVolume("index", false)
	if w.directory = s.directory.Name(); err != nil {
		return "", err
	}
	if isLost, err := isCursorLost(ctx, restored, cursor); err != nil || !isLost {
		return "", err
	}
	if own == nil {
		return "", ErrLossUnknown
	}
	reportConfig := rollback.Config{Index: own, Restored: restored, OutputDirectory: filepath.Join(parentDirectory, fmt.Sprint("lost-changes-", cursor.Position)), OnChange: onChange}
	if reportConfig.Cache, err = s.openCache(w, disk); errors.Is(err, kv.ErrDamaged) {
		s.logger.Warn("no content is copied from the cache", "error", err)
	} else if err != nil {
		return "", err
	}
	if err := s.loadRestoredVolume(ctx, restored); err != nil {
		return "", err
	}
	return reportConfig.OutputDirectory, report.Run(ctx, reportConfig)
}

// isCursorLost reads the feed of volume from its latest snapshot or, if the manifest of that is damaged, from the floor.
func isCursorLost(ctx context.Context, volume *stored.Volume, cursor feed.Cursor) (bool, error) {
	snapshot, err := volume.Index.ReadLatestSnapshot(ctx)
	if err != nil && !stored.IsDamage(err) {
		return false, err
	}
	return volume.Log.IsCursorLost(ctx, cursor, feed.Cursor{Position: snapshot.Position(), Hash: snapshot.GetCheckpoint().GetBatchHash()})
}

// openIndex returns nil if the index is empty or cannot be read, which is a reason to rebuild it.
func (s *StoppedGateway) openIndex(w *Workspace) *index.Index {
	var opened *index.Index
	store, err := w.openStore("index")
	if err == nil {
		opened, err = index.Open(index.Config{Runtime: platform.System{}, KV: store, Logger: s.logger})
	}
	if err != nil {
		s.logger.Warn("the index cannot be read", "error", err)
		return nil
	}
	if w.closers = append(w.closers, opened.Close); opened.Position() == 0 {
		return nil
	}
	return opened
}

func (s *StoppedGateway) openCache(w *Workspace, disk platform.Disk) (*cache.Cache, error) {
	store, err := w.openStore("cache-index")
	if err != nil {
		return nil, err
	}
	opened, err := cache.Open(cache.Config{Runtime: platform.System{}, Disk: disk, KV: store, Logger: s.logger, MaxCacheBytes: int64(s.configuration.Cache.MaxSize)})
	if err == nil {
		w.closers = append(w.closers, opened.Close)
	}
	return opened, err
}

// loadRestoredVolume gives volume the state that a gateway would load. A damaged feed ends at its last intact batch.
func (s *StoppedGateway) loadRestoredVolume(ctx context.Context, volume *stored.Volume) error {
	s.logger.Info("the bucket lacks batches that this gateway has applied; loading its index to compare the two")
	for _, load := range []func(context.Context) error{volume.LoadSnapshot, volume.CatchUp, volume.ApplyUnpublishedSaves} {
		if err := load(ctx); stored.IsDamage(err) {
			s.logger.Warn("the bucket is damaged, so the list can name changes that it still has", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
