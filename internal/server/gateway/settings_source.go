package gateway

import (
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/settings"
)

// The first volume follows the firm's settings in its bucket. Each other volume keeps a copy of them on its own state
// disk, which applies while the first has no term, so that no volume needs another in order to start or to take over.

const settingsCheckInterval = 20 * time.Millisecond

// openSettings needs v.site and v.blockList. The caller runs closeSettings before it closes the site, also after an error.
func (v *volume) openSettings() (err error) {
	g := v.gateway
	g.settings.mu.Lock()
	g.settings.openVolumes[v.configuration.VolumeName] = v
	g.settings.mu.Unlock()
	v.addKnownUsers()
	if !g.configuration.FirmSettings.IsEnabled() {
		return nil
	} else if !v.isFirst() {
		return v.exchangeSettingsCopy()
	}
	v.settings, err = settings.Open(settings.Config{
		File: g.configuration, VolumeID: v.identity.VolumeID, Store: v.store, Disk: v.stateDisk, Logger: v.logger,
		GetReportedNumber: v.getReportedSettingsNumber, Validate: g.validateSettings, Apply: v.provideSettings,
	})
	return err
}

func (v *volume) closeSettings() {
	applied := &v.gateway.settings
	applied.sourceMu.Lock()
	defer applied.sourceMu.Unlock()
	applied.isFromFirstVolume = applied.isFromFirstVolume && !v.isFirst()
	applied.mu.Lock()
	defer applied.mu.Unlock()
	delete(applied.openVolumes, v.configuration.VolumeName)
}

// provideSettings is the settings.Config.Apply of the first volume.
func (v *volume) provideSettings(version *settings.Version) error {
	applied, source := &v.gateway.settings, &settings.LocalCopy{VolumeID: v.identity.VolumeID, Version: version}
	applied.sourceMu.Lock()
	defer applied.sourceMu.Unlock()
	if err := v.gateway.applySource(source); err != nil {
		return err
	}
	applied.isFromFirstVolume = true
	applied.mu.RLock()
	defer applied.mu.RUnlock()
	for _, other := range applied.openVolumes {
		if other != v {
			other.saveSettingsCopy(source)
		}
	}
	return nil
}

// applySource requires g.settings.sourceMu.
func (g *gateway) applySource(source *settings.LocalCopy) error {
	err := g.applySettings(settings.Combine(g.configuration, source.Version.Entries))
	if err == nil {
		g.settings.source.Store(source)
	}
	return err
}

// exchangeSettingsCopy applies the copy of a volume other than the first if it is the best source, and otherwise replaces it.
func (v *volume) exchangeSettingsCopy() error {
	applied := &v.gateway.settings
	applied.sourceMu.Lock()
	defer applied.sourceMu.Unlock()
	source := applied.source.Load()
	first, _, _ := readIdentity(v.gateway.supervisors[0].configuration.StateDirectory) // The first volume reports its errors.
	if first != nil && !applied.isFromFirstVolume {
		saved, err := settings.ReadLocalCopy(v.stateDisk, first.VolumeID, v.logger)
		if err != nil {
			return err
		} else if saved != nil && (source == nil || saved.Number > source.Version.Number) {
			return v.gateway.applySource(&settings.LocalCopy{VolumeID: first.VolumeID, Version: saved})
		}
	}
	if source != nil {
		v.saveSettingsCopy(source)
	}
	return nil
}

func (v *volume) saveSettingsCopy(source *settings.LocalCopy) {
	if err := source.Write(v.stateDisk); err != nil { // A full disk must not stop the volume or the change.
		v.logger.Error("cannot keep a copy of the firm's settings", "error", err)
	}
}

// getReportedSettingsNumber includes this site's own last report, which outlasts the loss of its disk.
func (v *volume) getReportedSettingsNumber() (number uint64) {
	statuses, _ := v.site.Index.ListSites() // An index that cannot be read stops the volume.
	for _, status := range statuses {
		if reported := status.Details.GetSettings().GetNumber(); !status.IsRetired && reported <= settings.MaxNumber {
			number = max(number, reported)
		}
	}
	return number
}

// waitForSettings keeps a gateway that does not know the firm's settings from admitting a user whom they remove.
func (v *volume) waitForSettings(ctx context.Context) error {
	for v.configuration.FirmSettings.IsEnabled() && v.gateway.settings.source.Load() == nil {
		if v.isFirst() && v.admin.IsTooOldForSettings() {
			return v.provideSettings(&settings.Version{})
		} else if err := platform.Sleep(ctx, platform.System{}, settingsCheckInterval); err != nil {
			return err
		}
	}
	return nil
}
