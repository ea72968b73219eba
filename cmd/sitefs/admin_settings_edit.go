package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/settings"
)

// settingKind describes the subcommands of `settings set` and `settings remove` for one kind.
type settingKind struct {
	name, argument, noun, example string
}

var settingKinds = []settingKind{
	{settings.KindShare, "NAME", "a share", "tower"},
	{settings.KindUser, "NAME", "a local user", "bob"},
	{settings.KindAdministrator, "USER|GROUP|SID", "an administrator", "bob"},
	{settings.KindBackupOperator, "USER|GROUP|SID", "a backup operator", "backup"},
	{settings.KindDirectory, "PATH", "a directory policy", "projects/tower"},
}

// newSettingCommand returns a command that sends the result of edit. That gets the existing setting, if there is one.
func newSettingCommand(verb string, kind settingKind, edit func(command *cobra.Command, setting *api.Setting, exists bool) error) *cobra.Command {
	name := strings.ReplaceAll(kind.name, "_", "-")
	command := &cobra.Command{Use: name + " " + kind.argument, Example: fmt.Sprintf("  sitefs settings %s %s %s", verb, name, kind.example), Args: cobra.ExactArgs(1)}
	var volume string
	if kind.name == settings.KindDirectory || kind.name == settings.KindShare && verb == "set" {
		command.Flags().StringVar(&volume, "in-volume", "", "`name` of the volume that has the directory (default: the first)")
	}
	return addSettingsAction(command, func(arguments []string, current api.Settings, comment string) (api.SettingsResult, error) {
		configuration, err := loadGatewayConfig(command)
		if err != nil {
			return api.SettingsResult{}, err
		}
		if configuration.FindVolume(volume) == 0 {
			volume = ""
		}
		setting, exists := findSetting(current, api.Setting{Kind: kind.name, Name: arguments[0], Volume: volume})
		if command.Flags().Changed("in-volume") {
			setting.Volume = volume
		}
		if err := edit(command, &setting, exists); err != nil {
			return api.SettingsResult{}, err
		}
		return callGateway(command, api.ChangeSettings, api.SettingsChange{BaseVersion: &current.Version, Entries: []api.Setting{setting}, Comment: comment})
	})
}

// newCommandGroup returns a command that only has subcommands, and refuses an unknown one.
func newCommandGroup(command *cobra.Command) *cobra.Command {
	command.Args = func(command *cobra.Command, arguments []string) error {
		return fmt.Errorf("the arguments are %q, expected one of the commands that `%s --help` lists", arguments, command.CommandPath())
	}
	command.Run = func(*cobra.Command, []string) {} // Cobra checks the arguments only of a command that can run.
	return command
}

func newSettingsSetCommand() *cobra.Command {
	group := newCommandGroup(&cobra.Command{
		Use:   "set KIND NAME",
		Short: "Add or change a setting in every office",
		Long:  "Add or change a setting in every office, and wait until they apply it. A flag that is left out keeps its value.",
		Example: "  sitefs settings set share tower --path projects/tower --read-only\n  sitefs settings set user bob --group designers\n" +
			"  sitefs settings set directory projects/tower --share-modes-between-offices",
	})
	for _, kind := range settingKinds {
		command := newSettingCommand("set", kind, applySettingFlags)
		command.Short = "Add or change " + kind.noun + " in every office"
		switch flags := command.Flags(); kind.name {
		case settings.KindShare:
			flags.String("path", "", "`directory` of the volume, or / for all of it; required for a new share")
			flags.Bool("read-only", false, "refuse every change; --read-only=false undoes it")
			flags.Bool("require-encryption", false, "refuse clients that cannot encrypt")
			flags.Bool("hide-unreadable", false, "omit what a user may not read from listings and notifications")
		case settings.KindUser:
			flags.StringSlice("group", nil, "`names` of all the user's local groups, or '' for none")
			flags.Bool("change-password", false, "ask for a password, as for a new user")
		case settings.KindDirectory:
			flags.Bool("share-modes-between-offices", false, `give the "in use" prompt for a document that another office is editing`)
			flags.Bool("copy-ambiguous-saves", false, "make a conflict copy of every ambiguous save")
			flags.Bool("block-ransomware", false, "block an account that encrypts files here, beside the alert")
		}
		group.AddCommand(command)
	}
	return group
}

func applySettingFlags(command *cobra.Command, setting *api.Setting, exists bool) (err error) {
	needsPassword := setting.Kind == settings.KindUser && !exists
	switches := map[string]*bool{
		"read-only": &setting.ReadOnly, "require-encryption": &setting.RequireEncryption, "hide-unreadable": &setting.HideUnreadable, "change-password": new(bool),
		"share-modes-between-offices": &setting.ShareModesBetweenOffices, "copy-ambiguous-saves": &setting.CopyAmbiguousSaves, "block-ransomware": &setting.BlockRansomware,
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		switch value, isSwitch := switches[flag.Name]; {
		case isSwitch:
			*value = flag.Value.String() == "true"
		case flag.Name == "path":
			setting.Path = flag.Value.String()
		case flag.Name == "group":
			setting.Groups = flag.Value.(pflag.SliceValue).GetSlice()
		}
	})
	if setting.Kind == settings.KindShare && !exists && !command.Flags().Changed("path") { // A misspelled name must not export the whole volume.
		return fmt.Errorf("%w: the share %q is new, and needs --path", errUsage, setting.Name)
	}
	if command.Flags().Changed("path") && strings.TrimSpace(setting.Path) == "" { // Nor must a script's unset variable.
		return fmt.Errorf("%w: --path is empty, expected a directory, or / for the whole volume", errUsage)
	}
	if needsPassword || *switches["change-password"] {
		setting.NTHash, err = readPasswordHash(command)
	}
	return err
}

func newSettingsRemoveCommand() *cobra.Command {
	group := newCommandGroup(&cobra.Command{
		Use:   "remove KIND NAME",
		Short: "Remove a setting in every office, also where a configuration file has it",
		Long: `Remove a setting in every office, and wait until they apply that. The open files of a removed share
or user are closed, and their unflushed writes are kept as cut-off saves.`,
		Example: "  sitefs settings remove user bob",
	})
	for _, kind := range settingKinds {
		command := newSettingCommand("remove", kind, func(_ *cobra.Command, setting *api.Setting, _ bool) error {
			setting.IsRemoved = true
			return nil
		})
		command.Short = "Remove " + kind.noun + " in every office"
		group.AddCommand(command)
	}
	return group
}

func newSettingsImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Set every share, user, administrator and directory policy of a file in every office",
		Long: `Set the shares, users, administrators, backup operators and directory policies of FILE in every office,
as one version. FILE is a configuration file, or a part of one. Nothing is removed.`,
		Example: "  sitefs settings import /etc/sitefs/sitefs.toml",
		Args:    cobra.ExactArgs(1),
	}
	return addSettingsAction(command, func(arguments []string, current api.Settings, comment string) (api.SettingsResult, error) {
		fragment, err := config.LoadFragment(arguments[0])
		if err != nil {
			return api.SettingsResult{}, err
		}
		change := api.SettingsChange{BaseVersion: &current.Version, Comment: comment}
		for _, entry := range settings.ListFileEntries(fragment) {
			change.Entries = append(change.Entries, api.Setting(entry))
		}
		return callGateway(command, api.ChangeSettings, change)
	})
}
