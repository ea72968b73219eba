package settings

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
)

const (
	// confirmInterval is the age at which a gateway that applies the head's version rewrites the head.
	confirmInterval = time.Minute
	// maxHeadAge bounds the time for which a superseded head can be replayed to a gateway that knows no later version.
	maxHeadAge = 5 * time.Minute
)

// ErrUntrusted means that the bucket's version may have been superseded, or is unreadable.
var ErrUntrusted = errors.New("the firm's settings in the bucket are not trusted")

// Config holds the dependencies of a Replica.
type Config struct {
	// File is the valid configuration file, with a secret.
	File     *config.Config
	VolumeID uint64
	// Store is the first volume's. Its responses must have the store's clock.
	Store  objectstore.Store
	Disk   platform.Disk
	Logger *slog.Logger
	// GetReportedNumber returns the highest version number that a site has reported.
	GetReportedNumber func() uint64
	// Apply enforces the result of Combine for File and a version. Calls do not overlap.
	Apply func(*Version) error
	// Validate refuses a combination that Apply could not enforce, or one in which an element of updates names an absent directory.
	Validate func(combined *config.Config, updates []Entry) error
}

// Replica is one gateway's copy of the settings. It is safe for concurrent use.
type Replica struct {
	config  Config
	office  *office
	objects *objects

	// mu serializes changes of version, and guards isSaved.
	mu      sync.Mutex
	isSaved bool
	// version is nil until the disk or the bucket has given one. Invariant: its Reference only increases.
	version atomic.Pointer[Version]
	// offered is the last version that was read as the head's, whether or not it was trusted.
	offered atomic.Pointer[Version]
}

// Open applies the copy on the disk, if there is an intact one.
func Open(replicaConfig Config) (*Replica, error) {
	objects, err := newObjects(replicaConfig.Store, replicaConfig.File.FirmSettings.Secret, replicaConfig.VolumeID)
	if err != nil {
		return nil, err
	}
	r := &Replica{config: replicaConfig, office: newOffice(replicaConfig.File), objects: objects, isSaved: true}
	version, err := ReadLocalCopy(replicaConfig.Disk, replicaConfig.VolumeID, replicaConfig.Logger)
	if version == nil {
		return r, err
	}
	r.version.Store(version)
	return r, r.config.Apply(version)
}

// GetKeyID returns a value that is equal for equal secrets, and reveals nothing else about them.
func (r *Replica) GetKeyID() uint64 { return r.objects.keyID }

// HasVersion reports whether the gateway knows the firm's settings, or that there are none. Until then it must not serve.
func (r *Replica) HasVersion() bool { return r.version.Load() != nil }

// GetVersion returns the version that is enforced, which is version 0 unless HasVersion.
func (r *Replica) GetVersion() *Version {
	if version := r.version.Load(); version != nil {
		return version
	}
	return &Version{}
}

// ListRows returns the entries of version together with those of the file that it does not replace.
func (r *Replica) ListRows(version *Version) []Row { return r.office.listRows(version.Entries) }

// install applies version, unless an equal or later one applies, and saves whichever does. If the disk fails, it still applies.
func (r *Replica) install(version *Version) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	previous := r.GetVersion()
	if !r.HasVersion() || version.isAfter(previous.Reference) {
		if err := r.config.Apply(version); err != nil {
			return fmt.Errorf("apply version %d: %w", version.Number, err)
		}
		defer r.version.Store(version) // Other sites learn of it only after the attempt to save it.
	} else if version = previous; r.isSaved {
		return nil
	}
	err := LocalCopy{r.config.VolumeID, version}.Write(r.config.Disk)
	r.isSaved = err == nil
	return err
}

// Synchronize makes one attempt to apply a later version from the bucket, or to confirm or repair the bucket's with its own.
func (r *Replica) Synchronize(ctx context.Context) error {
	_, _, err := r.synchronize(ctx)
	if errors.Is(err, objectstore.ErrPreconditionFailed) { // Another gateway has written the head.
		return nil
	}
	return err
}

// synchronize returns the head as it was read. isCurrent says that the head names the version that applies.
func (r *Replica) synchronize(ctx context.Context) (stored storedHead, isCurrent bool, err error) {
	// Both precede the read, so that an untouched head is never behind them.
	own, reportedNumber := r.GetVersion(), r.config.GetReportedNumber()
	if stored, err = r.objects.readHead(ctx); err != nil {
		return stored, false, err
	}
	isAhead := stored.isAfter(own.Reference)
	offered := r.offered.Load()
	if isAhead && (offered == nil || offered.Reference != stored.Reference) {
		if offered, err = r.objects.readVersion(ctx, stored.Reference); isLost(err) {
			return stored, false, fmt.Errorf("%w: version %d is missing or damaged, and no office has repaired it yet", ErrUntrusted, stored.Number)
		} else if err != nil {
			return stored, false, err
		}
		r.offered.Store(offered)
	}
	switch {
	case reportedNumber > max(stored.Number, own.Number):
		return stored, false, fmt.Errorf("%w: an office has reported version %d, and with this settings.secret the bucket has version %d", ErrUntrusted, reportedNumber, stored.Number)
	case isAhead && stored.getAge() > maxHeadAge:
		return stored, false, fmt.Errorf("%w: no office has confirmed version %d since %s, so it may be a replay", ErrUntrusted, stored.Number, stored.ConfirmTime.Format(time.RFC3339))
	case isAhead:
		return stored, true, r.install(offered)
	case own.Number == 0 && stored.etag != "":
		return stored, false, fmt.Errorf("%w: their head is damaged or forged", ErrUntrusted)
	case own.Number == 0, stored.Reference == own.Reference && stored.getAge() < confirmInterval:
		return stored, true, r.install(own)
	case stored.Reference != own.Reference:
		r.config.Logger.Warn("replacing the firm's settings in the bucket, which are older, damaged or missing", "stored_version", stored.Number, "version", own.Number)
	}
	return stored, false, errors.Join(r.confirmVersion(ctx, stored, own), r.install(own))
}

// confirmVersion makes the bucket hold own, with a new ConfirmTime.
func (r *Replica) confirmVersion(ctx context.Context, stored storedHead, own *Version) error {
	_, err := r.objects.readVersion(ctx, own.Reference)
	if isLost(err) {
		err = r.objects.writeVersion(ctx, own)
	}
	if err != nil {
		return err
	}
	return r.objects.replaceHead(ctx, stored, own.Reference)
}
