package main

import (
	"context"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/settings"
)

// fetchAppliedConfig returns file with the shares, administrators and directories that its gateway applies, or file
// itself if that does not answer. The users stay those of file.
func fetchAppliedConfig(command *cobra.Command, file *config.Config) *config.Config {
	if !file.FirmSettings.IsEnabled() {
		return file
	}
	client, err := newGatewayClient(file)
	if err != nil {
		return file
	}
	if views := file.ListVolumes(); len(views) > 1 {
		client = client.SelectVolume(views[0].VolumeName)
	}
	ctx, cancel := context.WithTimeout(command.Context(), optionalQueryTimeout)
	defer cancel()
	current, err := api.GetSettings.Call(ctx, client, api.SettingsRequest{})
	if err != nil {
		return file
	}
	var entries []settings.Entry
	for _, setting := range current.Entries {
		if setting.Version > 0 {
			entries = append(entries, settings.Entry(setting))
		}
	}
	applied := settings.Combine(file, entries)
	applied.SMB.Users = file.SMB.Users
	return applied
}
