package gateway

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/portal"
	"sitefs/internal/server/settings"
	"sitefs/internal/server/smb"
	"sitefs/internal/server/smb/files"
)

// appliedSettings is the combination of the configuration file and the firm's settings that the gateway enforces.
type appliedSettings struct {
	// byVolume has an element for each volume's name.
	byVolume atomic.Pointer[map[string]*volumeSettings]

	// sourceMu serializes changes of source, guards isFromFirstVolume, and precedes mu in the lock order.
	sourceMu sync.Mutex
	// source is nil until the gateway knows the firm's settings, or that there are none.
	source atomic.Pointer[settings.LocalCopy]
	// isFromFirstVolume says that the current term of the first volume has provided source.
	isFromFirstVolume bool

	// mu guards openVolumes, and keeps the sites of its elements open.
	mu          sync.RWMutex
	openVolumes map[string]*volume
}

// volumeSettings is immutable. A matcher is nil if it would select no path.
type volumeSettings struct {
	policy                                                  portal.Policy
	sharePaths                                              api.SharePaths
	copiesAmbiguousSaves, sharesOpenModes, blocksRansomware func(path string) bool
}

func (v *volume) getSettings() *volumeSettings {
	return (*v.gateway.settings.byVolume.Load())[v.configuration.VolumeName]
}

func (v *volume) isFirst() bool { return v.supervisor == v.gateway.supervisors[0] }

func (v *volume) copiesAmbiguousSaves(path string) bool {
	isSelected := v.getSettings().copiesAmbiguousSaves
	return isSelected != nil && isSelected(path)
}

func (v *volume) blocksRansomware(path string) bool {
	isSelected := v.getSettings().blocksRansomware
	return isSelected != nil && isSelected(path)
}

func listShares(c *config.Config) (shares []smb.Share) {
	for _, view := range c.ListVolumes() {
		for _, share := range view.SMB.Shares {
			shares = append(shares, smb.Share{
				Name: share.Name, Volume: view.VolumeName, Path: share.Path, ReadOnly: share.ReadOnly, RequireEncryption: share.RequireEncryption, HideUnreadable: share.HideUnreadable,
			})
		}
	}
	return shares
}

// applySettings enforces the shares, accounts and directories of combined in every volume.
func (g *gateway) applySettings(combined *config.Config) error {
	users, byVolume := combined.SMB.ListLocalUsers(), map[string]*volumeSettings{}
	if err := errors.Join(g.smb.SetAccounts(users, combined.SMB.Administrators, combined.SMB.BackupOperators), g.smb.SetShares(listShares(combined))); err != nil {
		return err
	}
	for _, view := range combined.ListVolumes() {
		applied := &volumeSettings{
			policy:               portal.Policy{Users: users, Administrators: view.SMB.Administrators, BackupOperators: view.SMB.BackupOperators},
			sharePaths:           view.SMB.GetSharePaths(),
			copiesAmbiguousSaves: view.Directories.NewMatcher(func(directory config.Directory) bool { return directory.CopyAmbiguousSaves }),
			blocksRansomware:     view.Directories.NewMatcher(func(directory config.Directory) bool { return directory.BlockRansomware }),
			sharesOpenModes:      view.Directories.NewMatcher(func(directory config.Directory) bool { return directory.ShareModesBetweenOffices }),
		}
		for _, share := range view.SMB.Shares {
			applied.policy.Shares = append(applied.policy.Shares, files.Share{Name: share.Name, Path: share.Path, ReadOnly: share.ReadOnly})
		}
		byVolume[view.VolumeName] = applied
	}
	g.settings.byVolume.Store(&byVolume)
	g.settings.mu.RLock()
	defer g.settings.mu.RUnlock()
	for _, v := range g.settings.openVolumes {
		v.addKnownUsers()
	}
	return nil
}

func (v *volume) addKnownUsers() {
	for _, user := range v.getSettings().policy.Users {
		v.blockList.AddKnownUser(&security.Token{Name: user.Name, User: security.DeriveUserSID(user.Name)})
	}
}

// validateSettings is settings.Config.Validate.
func (g *gateway) validateSettings(combined *config.Config, updates []settings.Entry) error {
	err := smb.ValidateShares(listShares(combined))
	for _, entry := range updates {
		if err == nil && entry.Kind == settings.KindShare && !entry.IsRemoved {
			err = g.checkDirectory(entry, entry.Path)
		} else if err == nil && entry.Kind == settings.KindDirectory && !entry.IsRemoved {
			err = g.checkDirectory(entry, entry.Name[1:])
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	return nil
}

// checkDirectory returns an error unless the volume of entry has a directory at path.
func (g *gateway) checkDirectory(entry settings.Entry, path string) error {
	name := g.supervisors[g.configuration.FindVolume(entry.Volume)].configuration.VolumeName
	g.settings.mu.RLock()
	defer g.settings.mu.RUnlock()
	v := g.settings.openVolumes[name]
	if v == nil {
		return fmt.Errorf("volume %q is not running in this office, so the directory of the %s cannot be checked", name, entry.DescribeName())
	}
	return v.site.Replica.Read(func(view *replica.View) error {
		_, node, err := view.LookupPath(path)
		if err == nil && node.Directory == nil {
			err = fmt.Errorf("the path of the %s is %q, expected an existing directory of volume %q", entry.DescribeName(), path, name)
		}
		return err
	})
}
