package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sitefs/internal/server/config"
	"sitefs/internal/storage/kv"
)

// damagedSuffix marks a store that was replaced by an empty one, until that is reported.
const damagedSuffix = ".damaged"

// storeDamage is the error of a damaged key-value store in the state directory.
type storeDamage struct {
	name  string
	cause error
}

func (d *storeDamage) Error() string {
	return fmt.Sprintf("%s in state_directory: %v", d.name, d.cause)
}

func (v *volume) openKeyValueStore(name string, memory *kv.SharedCache) (kv.Store, error) {
	path := filepath.Join(v.configuration.StateDirectory, name)
	opened, err := kv.OpenPebble(path, kv.Options{SharedCache: memory, Logger: v.logger, SpaceGuard: v.spaceGuard, OnDamage: func(err error) { v.stop(&storeDamage{name, err}) }})
	if errors.Is(err, kv.ErrDamaged) {
		return nil, &storeDamage{name, err}
	} else if err != nil {
		return nil, err
	}
	v.closers = append(v.closers, opened)
	if _, err := os.Stat(path + damagedSuffix); err == nil {
		v.rebuiltNames = append(v.rebuiltNames, name)
	}
	return opened, nil
}

// reportRebuiltFiles makes the reports durable before it removes the evidence.
func (v *volume) reportRebuiltFiles(ctx context.Context) error {
	for _, name := range v.rebuiltNames {
		if err := v.site.ReportDamagedState(ctx, name, "the gateway has rebuilt it, and kept its unstored saves"); err != nil {
			return err
		}
		if err := os.RemoveAll(filepath.Join(v.configuration.StateDirectory, name+damagedSuffix)); err != nil {
			return err
		}
	}
	v.rebuiltNames = nil
	return nil
}

// renameStore appends suffix to the name of a store. A partly deleted store could open with rows missing.
func renameStore(stateDirectory *os.File, name, suffix string) error {
	path := filepath.Join(stateDirectory.Name(), name)
	if err := os.RemoveAll(path + suffix); err != nil {
		return err
	}
	if err := os.Rename(path, path+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return stateDirectory.Sync()
}

// DiscardIndex removes the index of a gateway that is not running.
func DiscardIndex(configuration *config.Config) error {
	root := configuration.StateDirectory
	if found, _, err := readIdentity(root); found == nil {
		return cmp.Or(err, fmt.Errorf("state_directory %q belongs to no gateway", root))
	}
	directory, err := lockStateDirectory(root)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := renameStore(directory, "index", ".discarded"); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(root, "index.discarded"))
}
