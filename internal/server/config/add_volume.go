package config

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"sitefs/internal/filesystem/namespace"
)

// volumeTableNames are the top-level tables that describe the main volume, and the subtables of any other.
var volumeTableNames = []string{"store", "feed", "sequencer", "directories"}

func isSameVolumeName(a, b string) bool { return namespace.FoldName(a) == namespace.FoldName(b) }

func listTables(value any) (tables []map[string]any) {
	items, _ := value.([]any)
	for _, item := range items {
		if table, isTable := item.(map[string]any); isTable {
			tables = append(tables, table)
		}
	}
	return tables
}

func (s Settings) getTable(name string) map[string]any {
	table, _ := s[name].(map[string]any)
	return table
}

// ListVolumeNames returns the names of the volumes that the settings describe, in the order of Config.ListVolumes.
func (s Settings) ListVolumeNames() (names []string) {
	if s.getTable("store")["bucket"] != nil {
		names = append(names, MainVolumeName)
	}
	for _, table := range listTables(s["volumes"]) {
		name, _ := table["name"].(string)
		names = append(names, name)
	}
	return names
}

// GetVolume returns the table that has the "store" and "feed" tables of a volume. It adds an absent volume.
func (s Settings) GetVolume(name string) Settings {
	if isSameVolumeName(name, MainVolumeName) {
		return s
	}
	for _, table := range listTables(s["volumes"]) {
		if tableName, _ := table["name"].(string); isSameVolumeName(tableName, name) {
			return table
		}
	}
	volumes, _ := s["volumes"].([]any)
	table := map[string]any{"name": name}
	s["volumes"] = append(volumes, table)
	return table
}

// KeepOnlyVolume removes every other volume, with its credentials and shares.
func (s Settings) KeepOnlyVolume(name string) error {
	names := s.ListVolumeNames()
	index := slices.IndexFunc(names, func(candidate string) bool { return isSameVolumeName(candidate, name) })
	if index < 0 {
		return fmt.Errorf("%w: the volume is %q, expected one of %q", ErrInvalid, name, names)
	}
	var shares []any
	for _, share := range listTables(s.getTable("smb")["shares"]) {
		if volume, _ := share["volume"].(string); isSameVolumeName(volume, name) || volume == "" && index == 0 {
			share["volume"] = names[index]
			shares = append(shares, share)
		}
	}
	if s.Set("smb.shares", nil); len(shares) > 0 {
		s.Set("smb.shares", shares)
	}
	if index > 0 { // The firm's settings are in the first volume, and their secret opens the password hashes of all users.
		delete(s, "settings")
	}
	if names[index] == MainVolumeName {
		delete(s, "volumes")
		return nil
	}
	s["volumes"] = []any{map[string]any(s.GetVolume(name))}
	limits := s.getTable("store")
	maps.DeleteFunc(s, func(key string, _ any) bool { return slices.Contains(volumeTableNames, key) })
	for _, key := range []string{"upload_limit", "download_limit"} {
		if limit := limits[key]; limit != nil {
			s.Set("store."+key, limit)
		}
	}
	return nil
}

// AddVolume appends the volume with that name, and the shares of the settings, to the gateway's file at path. It
// changes nothing unless the result is valid and check accepts the new volume's view. Other keys are ignored.
func (s Settings) AddVolume(path, name string, check func(*Config) error) error {
	previous, err := Load(path)
	if err != nil {
		return err
	}
	switch {
	case previous.FindVolume(name) >= 0:
		return fmt.Errorf("%w: %s already has volume %q: edit it and leave out the other flags", ErrInvalid, path, name)
	case isSameVolumeName(name, MainVolumeName):
		return fmt.Errorf("%w: the volume %q is a file's top-level [store] and [feed] tables, so copy those into %s", ErrInvalid, MainVolumeName, path)
	}
	content, err := readFile(path)
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	table, err := toml.Marshal(map[string]any{"volumes": []any{map[string]any(s.GetVolume(name))}})
	if err != nil {
		return err
	}
	content = slices.Concat(content, []byte("\n"), table)
	for _, share := range listTables(s.getTable("smb")["shares"]) {
		if table, err = toml.Marshal(share); err != nil {
			return err
		}
		content = slices.Concat(content, []byte("\n[[smb.shares]]\n"), table) // The file may have its [smb] header already.
	}
	next, err := parse(content, filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("%w: %s with volume %q added: %w", ErrInvalid, path, name, err)
	}
	if err := next.ValidateGateway(); err != nil {
		return err
	}
	views := next.ListVolumes()
	if err := check(views[len(views)-1]); err != nil {
		return err
	}
	return replaceFile(path, content)
}
