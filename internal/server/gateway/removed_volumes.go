package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"sitefs/internal/server/config"
)

// drainedFileName is in the directory of a volume from a stop without unstored saves until its next start.
// Only a gateway with a [[volumes]] table writes it, since earlier releases would not remove it.
const drainedFileName = "drained"

// checkRemovedVolumes refuses a configuration that would leave unstored saves where no volume uploads them.
func (g *gateway) checkRemovedVolumes() error {
	root := g.configuration.StateDirectory
	entries, err := os.ReadDir(filepath.Join(root, config.VolumesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	errs := []error{g.checkRemovedVolume(config.MainVolumeName, root)}
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			errs = append(errs, g.checkRemovedVolume(entry.Name(), filepath.Join(root, config.VolumesDirectoryName, entry.Name())))
		}
	}
	return errors.Join(errs...)
}

func (g *gateway) checkRemovedVolume(name, directory string) error {
	if slices.ContainsFunc(g.supervisors, func(s *supervisor) bool { return s.configuration.StateDirectory == directory }) {
		return nil
	}
	if found, _, err := readIdentity(directory); found == nil && err == nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, drainedFileName)); err == nil {
		g.logger.Warn("a volume that is no longer configured has left its cache and index, and no unstored save", "volume", name, "directory", directory)
		return nil
	}
	return fmt.Errorf("%w: %q may hold unstored saves of volume %q, which %s does not have. Put the volume back into the file, and run "+
		"`sitefs drain --disconnect` before you remove it. docs/volumes.md tells how to rename a volume or give up its saves", config.ErrInvalid, directory, name, g.configuration.Path)
}

// removeDrainedFile must precede the first write to the journal.
func removeDrainedFile(stateDirectory *os.File) error {
	err := os.Remove(filepath.Join(stateDirectory.Name(), drainedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, stateDirectory.Sync())
}

// writeDrainedFile is for a single gateway whose site has stopped. Open files and cut-off saves count as unstored.
func (v *volume) writeDrainedFile() error {
	mayHaveSaves := v.site.IsRebuilding() || v.site.GetBacklog().PendingCount > 0 || v.site.Cache.HasLocalContent()
	if mayHaveSaves || v.member != nil || len(v.gateway.configuration.Volumes) == 0 {
		return nil
	}
	return renameio.WriteFile(filepath.Join(v.configuration.StateDirectory, drainedFileName), nil, 0o600)
}

// claimVolumeID keeps two tables that reach one volume by different endpoints from acting as two gateways of one site.
// It holds for the life of the process. Any other volume that has joined before has its ID on the disk.
func (v *volume) claimVolumeID(volumeID uint64) error {
	v.supervisor.joinedID.Store(volumeID)
	for _, other := range v.gateway.supervisors {
		if other == v.supervisor {
			continue
		}
		found, _, _ := readIdentity(other.configuration.StateDirectory) // That volume reports the error.
		if other.joinedID.Load() == volumeID || found != nil && found.VolumeID == volumeID {
			v.supervisor.joinedID.Store(0)
			return fmt.Errorf("%w: volumes %q and %q both have the ID %016x, expected different volumes", config.ErrInvalid, v.configuration.VolumeName, other.configuration.VolumeName, volumeID)
		}
	}
	return nil
}
