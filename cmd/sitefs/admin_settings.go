package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/settings"
)

func newSettingsCommand() *cobra.Command {
	command := addSettingsQuery(printSettings, &cobra.Command{
		Use:   "settings",
		Short: "Show or change the shares, users, administrators and directory policies of every office",
		Long: `Show the firm's settings as they combine with this office's configuration file. For each name, the
firm's entry or removal has priority, and the file decides the names that the firm has never set.`,
		Example: "  sitefs settings\n  sitefs settings --version 3",
	})
	history := addSettingsQuery(printSettingsHistory, &cobra.Command{
		Use:     "history",
		Short:   "List the last 50 changes of the settings",
		Example: "  sitefs settings history\n  sitefs settings history --version 50",
	})
	command.AddCommand(history, newSettingsSetCommand(), newSettingsRemoveCommand(), newSettingsImportCommand(), newSettingsRestoreCommand())
	return command
}

func addSettingsQuery(printText func(*textOutput, api.Settings), command *cobra.Command) *cobra.Command {
	version := command.Flags().String("version", "", "`number` of the version to show (default: the one that applies here)")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runQuery(command, api.GetSettings, api.SettingsRequest{Version: *version}, printText)
	}
	return command
}

func printSettings(output *textOutput, current api.Settings) {
	output.printRow("KIND", "NAME", "SET BY", "VALUE")
	for _, setting := range current.Entries {
		source, value := "this office's file", settings.Entry(setting).DescribeValue()
		if setting.Version > 0 {
			source = fmt.Sprint("version ", setting.Version)
		}
		if setting.IsRemoved {
			value = strings.TrimSuffix("removed; "+value, "; ")
		}
		output.printRow(strings.ReplaceAll(setting.Kind, "_", "-"), setting.Name, source, value)
	}
	for _, omission := range current.Omissions {
		output.printLine("%s", omission)
	}
	for _, difference := range current.Differences {
		output.printLine("A restore of version %d would %s.", current.Version, difference)
	}
	printSettingsVersions(output, current)
}

func printSettingsVersions(output *textOutput, current api.Settings) {
	output.printLine("This office applies version %d.", current.AppliedVersion)
	if current.NewestVersion > current.AppliedVersion {
		output.printLine("The bucket has version %d, which `sitefs settings --version %[1]d` shows. `sitefs status` says why it does not apply.", current.NewestVersion)
	}
}

func printSettingsHistory(output *textOutput, current api.Settings) {
	output.printRow("VERSION", "TIME", "SITE", "CHANGES")
	for _, summary := range current.History {
		cells := []any{summary.Version, display.FormatTime(summary.Time), summary.Site}
		if summary.Comment != "" {
			summary.Changes = append(summary.Changes, "comment: "+summary.Comment)
		}
		for _, line := range summary.Changes {
			output.printRow(append(cells, line)...)
			cells = []any{"", "", ""}
		}
	}
	printSettingsVersions(output, current)
}

// addSettingsAction makes command call change with the settings that apply here, and then wait for the other sites.
func addSettingsAction(command *cobra.Command, change func(arguments []string, current api.Settings, comment string) (api.SettingsResult, error)) *cobra.Command {
	comment := command.Flags().String("comment", "", "`text` for the history, such as who asked for the change")
	timeout := command.Flags().Duration("timeout", defaultConfirmationTimeout, "stop waiting for the other sites after this `duration`, with exit code 3")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		current, err := callGateway(command, api.GetSettings, api.SettingsRequest{})
		if err != nil {
			return err
		}
		result, err := change(arguments, current, *comment)
		if err != nil {
			return err
		}
		command.PrintErrln(display.Escape(result.Message))
		outcome := settingsOutcome{SettingsResult: result}
		_, err = pollGateway(command, api.GetStatus, *timeout, func(status api.Status) (bool, error) {
			outcome.UnconfirmedSites = []string{}
			for _, site := range status.Sites {
				if site.SettingsDifference != "" && site.SettingsVersion <= result.Version {
					outcome.UnconfirmedSites = append(outcome.UnconfirmedSites, site.Name)
				}
			}
			return len(outcome.UnconfirmedSites) == 0, nil
		})
		if err != nil && !errors.Is(err, errProblems) {
			return err
		}
		return errors.Join(err, printResult(command, outcome, outcome.print))
	}
	return command
}

type settingsOutcome struct {
	api.SettingsResult
	UnconfirmedSites []string `json:"unconfirmed_sites"`
}

func (o settingsOutcome) print(output *textOutput) {
	if len(o.UnconfirmedSites) == 0 {
		output.printLine("Every site applies version %d.", o.Version)
	} else {
		output.printLine("Version %d is stored, and not confirmed by: %s. A site applies it once it reaches the store with the same settings.secret.",
			o.Version, strings.Join(o.UnconfirmedSites, ", "))
	}
}

func newSettingsRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "restore VERSION",
		Short:   "Give every office the settings of an earlier version, as a new version",
		Long:    "Give every office the settings of VERSION, with the passwords of then. Version 0 leaves everything to the configuration files.",
		Example: "  sitefs settings --version 3\n  sitefs settings restore 3",
		Args:    cobra.ExactArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "accept a bucket whose settings no running office confirms, as after the restore of a backup")
	return addSettingsAction(command, func(arguments []string, current api.Settings, comment string) (api.SettingsResult, error) {
		number, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return api.SettingsResult{}, fmt.Errorf("%w: VERSION is %q, expected a number from `sitefs settings history`", errUsage, arguments[0])
		}
		return callGateway(command, api.RestoreSettings, api.SettingsRestoration{Version: &number, BaseVersion: &current.Version, Force: *isForced, Comment: comment})
	})
}

// findSetting returns what setting would replace, unless that is absent or removed.
func findSetting(current api.Settings, setting api.Setting) (_ api.Setting, exists bool) {
	index := slices.IndexFunc(current.Entries, func(existing api.Setting) bool {
		return !existing.IsRemoved && settings.Entry(setting).Replaces(settings.Entry(existing))
	})
	if index < 0 {
		return setting, false
	}
	return current.Entries[index], true
}
