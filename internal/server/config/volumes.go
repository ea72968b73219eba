package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

const (
	// MainVolumeName is the name of the volume that the top-level [store] table describes.
	MainVolumeName = "main"
	// VolumesDirectoryName is the subdirectory of state_directory that has one directory for each other volume.
	VolumesDirectoryName = "volumes"
	// MaxVolumeCount bounds the volumes of one file.
	MaxVolumeCount = 64

	mainShareName = "files"
)

// Volume is a [[volumes]] table. It inherits no key from the top-level tables of the same names, so that
// the credentials of one volume never reach the endpoint of another.
type Volume struct {
	Name        string      `toml:"name"`
	Store       Store       `toml:"store"`
	Feed        Feed        `toml:"feed"`
	Sequencer   Sequencer   `toml:"sequencer"`
	Directories Directories `toml:"directories"`
}

func (c *Config) hasMainVolume() bool { return c.Store.Bucket != "" || len(c.Volumes) == 0 }

// listVolumeTables returns every volume, of which the first is that of the top-level tables, if any.
func (c *Config) listVolumeTables() []Volume {
	if !c.hasMainVolume() {
		return c.Volumes
	}
	main := Volume{Name: cmp.Or(c.VolumeName, MainVolumeName), Store: c.Store, Feed: c.Feed, Sequencer: c.Sequencer, Directories: c.Directories}
	return slices.Concat([]Volume{main}, c.Volumes)
}

// ListVolumes returns a view of each volume, at least one, in the order of the file. A view is the Config that
// a file with only that volume would have: its Store, Feed, Sequencer, Directories, StateDirectory and SMB.Shares
// are the volume's, and it has no Volumes. The only volume of a view is itself.
func (c *Config) ListVolumes() (views []*Config) {
	for index, volume := range c.listVolumeTables() {
		view := *c
		view.VolumeName, view.Volumes, view.gatewayDirectory = volume.Name, nil, c.GetGatewayDirectory()
		view.Store, view.Feed, view.Sequencer, view.Directories = volume.Store, volume.Feed, volume.Sequencer, volume.Directories
		view.Store.UploadLimit, view.Store.DownloadLimit = c.Store.UploadLimit, c.Store.DownloadLimit
		if index > 0 || !c.hasMainVolume() {
			view.StateDirectory = filepath.Join(c.StateDirectory, VolumesDirectoryName, namespace.FoldName(volume.Name))
		}
		view.SMB.Shares = slices.DeleteFunc(slices.Clone(c.SMB.Shares), func(share Share) bool {
			return share.Volume != volume.Name && (share.Volume != "" || index > 0)
		})
		views = append(views, &view)
	}
	return views
}

// SelectVolume returns the view of the volume with that name, in any case. An empty name selects the first.
func (c *Config) SelectVolume(name string) (*Config, error) {
	index := c.FindVolume(name)
	if index < 0 {
		return nil, fmt.Errorf("%w: the volume is %q, expected %s", ErrInvalid, name, c.DescribeVolumeNames())
	}
	return c.ListVolumes()[index], nil
}

// GetGatewayDirectory returns the file's state_directory, which has the admin tokens, also for a view.
func (c *Config) GetGatewayDirectory() string { return cmp.Or(c.gatewayDirectory, c.StateDirectory) }

// FindVolume returns the index in ListVolumes of the view that SelectVolume would return, or -1.
func (c *Config) FindVolume(name string) int {
	name = namespace.FoldName(strings.TrimSpace(name))
	return slices.IndexFunc(c.listVolumeTables(), func(volume Volume) bool { return name == "" || namespace.FoldName(volume.Name) == name })
}

// DescribeVolumeNames lists the volumes for an error message.
func (c *Config) DescribeVolumeNames() string {
	var names []string
	for _, volume := range c.listVolumeTables() {
		names = append(names, volume.Name)
	}
	return fmt.Sprintf("one of %q", names)
}

// normalizeShares gives each share the exact name of its volume, and each volume at least one share.
func (c *Config) normalizeShares() {
	volumes := c.listVolumeTables()
	for index := range c.SMB.Shares {
		share := &c.SMB.Shares[index]
		share.Path = strings.Trim(strings.ReplaceAll(share.Path, `\`, "/"), "/")
		// The default is not the first volume, or removing a volume would turn its shares into another's.
		share.Volume = cmp.Or(strings.TrimSpace(share.Volume), MainVolumeName)
		if volumeIndex := c.FindVolume(share.Volume); volumeIndex >= 0 {
			share.Volume = volumes[volumeIndex].Name
		}
	}
	for _, volume := range volumes {
		if slices.ContainsFunc(c.SMB.Shares, func(share Share) bool { return share.Volume == volume.Name }) {
			continue
		}
		share := Share{Name: volume.Name, Volume: volume.Name}
		if volume.Name == MainVolumeName {
			share.Name = mainShareName
		}
		c.SMB.Shares = append(c.SMB.Shares, share)
	}
}

// validateVolumes calls validate for the view of each volume, and names the [[volumes]] table in its errors.
func (c *Config) validateVolumes(v *validator, validate func(*Config, *validator)) {
	for _, view := range c.ListVolumes() {
		var own validator
		validate(view, &own)
		for _, err := range own.errs {
			if view.VolumeName != MainVolumeName {
				err = fmt.Errorf("volume %q: %w", view.VolumeName, err)
			}
			v.errs = append(v.errs, err)
		}
	}
}

// validateVolumeTables checks the names, and that no two volumes have objects or a secret in common.
func (c *Config) validateVolumeTables(v *validator) {
	if !c.hasMainVolume() {
		store := newDefaultConfig().Store
		store.UploadLimit, store.DownloadLimit = c.Store.UploadLimit, c.Store.DownloadLimit
		isUnused := reflect.DeepEqual([]any{c.Store, c.Feed, c.Directories}, []any{store, Feed{}, Directories(nil)})
		v.require(isUnused, "store.bucket", "", "a bucket, or no top-level [store], [feed] and [[directories]] keys but the two limits: a [[volumes]] table inherits none")
	}
	names := map[string]bool{MainVolumeName: true}
	for _, volume := range c.Volumes {
		name := namespace.FoldName(volume.Name)
		v.require(sitePattern.MatchString(volume.Name) && !names[name], "volumes.name", volume.Name,
			`1 to 40 letters and digits, with spaces, dots, hyphens or underscores between them, and neither "main" nor the name of another volume`)
		names[name] = true
		v.require(volume.Store.UploadLimit == Rate{} && volume.Store.DownloadLimit == Rate{}, "volumes.name", volume.Name,
			"a volume without upload_limit and download_limit: those of the top-level [store] table apply to all volumes together")
	}
	volumes := c.listVolumeTables()
	for index, volume := range volumes {
		for _, earlier := range volumes[:index] {
			v.require(!volume.Store.overlaps(earlier.Store), fmt.Sprintf("volume %q: store.prefix", volume.Name), volume.Store.Prefix,
				fmt.Sprintf("a prefix that neither contains nor is inside %q, that of volume %q in the same bucket", earlier.Store.Prefix, earlier.Name))
			if volume.Feed.Secret != "" && volume.Feed.Secret == earlier.Feed.Secret {
				v.errs = append(v.errs, fmt.Errorf("volume %q: feed.secret is that of volume %q, expected another, since it gives access to the volume's content", volume.Name, earlier.Name))
			}
		}
	}
}

func (s Store) overlaps(other Store) bool {
	isSameServer := len(s.Endpoints)+len(other.Endpoints) == 0 || slices.ContainsFunc(s.Endpoints, func(endpoint string) bool { return slices.Contains(other.Endpoints, endpoint) })
	return isSameServer && s.Bucket == other.Bucket && (strings.HasPrefix(s.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, s.Prefix))
}
