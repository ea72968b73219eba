package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
)

// A command is written for one volume, which loadConfig and newAdminClient select. If the file has several, it
// refuses to run until --volume or a path says which, unless forEachVolume repeats it for all.

// optionalQueryTimeout bounds a request of a command that also works without the gateway.
const optionalQueryTimeout = 5 * time.Second

// pathFlagNames are the flags whose value is a path within a volume. So are the arguments that a usage line calls PATH.
var pathFlagNames = []string{"path", "release"}

// volumeKey is the context key of the name of the volume that forEachVolume has reached.
type volumeKey struct{}

// loadConfig returns the view of the one volume that command is about.
func loadConfig(command *cobra.Command) (*config.Config, error) {
	configuration, err := loadGatewayConfig(command)
	if err != nil {
		return nil, err
	}
	return selectVolume(command, configuration)
}

func selectVolume(command *cobra.Command, configuration *config.Config) (*config.Config, error) {
	views, err := selectVolumes(command, configuration)
	if err != nil {
		return nil, err
	}
	if len(views) > 1 {
		return nil, fmt.Errorf("%w: --volume is not set, expected %s", errUsage, configuration.DescribeVolumeNames())
	}
	return views[0], nil
}

// selectVolumes returns the view of the volume that command names, or else those of all.
func selectVolumes(command *cobra.Command, configuration *config.Config) ([]*config.Config, error) {
	name, err := getVolumeFlag(command)
	if current, isRepeated := command.Context().Value(volumeKey{}).(string); isRepeated {
		name = current
	}
	if err != nil {
		return nil, err
	}
	selected := configuration.ListVolumes()
	if name != "" {
		view, err := configuration.SelectVolume(name)
		if err != nil {
			return nil, err
		}
		selected = []*config.Config{view}
	}
	for _, path := range listPathArguments(command) {
		view := findVolumeOfShare(command.Context(), configuration, api.ParseShareName(path))
		if view == nil {
			continue
		}
		if len(selected) == 1 && selected[0].VolumeName != view.VolumeName {
			return nil, fmt.Errorf("%w: %s is in volume %q, expected a path in volume %q", errUsage, path, view.VolumeName, selected[0].VolumeName)
		}
		selected = []*config.Config{view}
		// The command may replace the flag's value with a path that no longer names its share.
		if err := command.Flag("volume").Value.Set(view.VolumeName); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// findVolumeOfShare returns nil unless the file has several volumes, and one has the share. The running gateway's
// answer has priority, since it also has the shares of the firm's settings.
func findVolumeOfShare(ctx context.Context, configuration *config.Config, share string) *config.Config {
	views := configuration.ListVolumes()
	if share == "" || len(views) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, optionalQueryTimeout)
	defer cancel()
	var volumes []api.Volume
	if client, err := newGatewayClient(configuration); err == nil {
		volumes, _ = api.ListVolumes.Call(ctx, client, api.Empty{})
	}
	for _, view := range views {
		volumes = append(volumes, api.Volume{Name: view.VolumeName, Shares: slices.Collect(maps.Keys(view.SMB.GetSharePaths()))})
	}
	for _, volume := range volumes {
		if slices.ContainsFunc(volume.Shares, func(name string) bool { return strings.EqualFold(name, share) }) {
			view, _ := configuration.SelectVolume(volume.Name) // It is nil if the file no longer has the volume.
			return view
		}
	}
	return nil
}

// getVolumeFlag refuses a blank value, which an unset variable in a script would turn into any or every volume.
func getVolumeFlag(command *cobra.Command) (string, error) {
	flag := command.Flag("volume")
	name := strings.TrimSpace(flag.Value.String())
	if flag.Changed && name == "" {
		return "", fmt.Errorf("%w: --volume is empty, expected the name of a volume", errUsage)
	}
	return name, nil
}

// refuseVolumeFlag is for a command that --volume cannot limit.
func refuseVolumeFlag(command *cobra.Command) error {
	if command.Flag("volume").Changed {
		return fmt.Errorf("%w: `%s` does not take --volume", errUsage, command.CommandPath())
	}
	return nil
}

func listPathArguments(command *cobra.Command) (paths []string) {
	parameters := strings.Fields(command.Use)[1:]
	for index, argument := range command.Flags().Args() {
		if index < len(parameters) && strings.Contains(parameters[index], "PATH") {
			paths = append(paths, argument)
		}
	}
	for _, name := range pathFlagNames {
		if flag := command.Flag(name); flag != nil && flag.Changed {
			paths = append(paths, flag.Value.String())
		}
	}
	return paths
}

// forEachVolume calls run for the volume that command names, or else for each. The failure of one does not stop it.
func forEachVolume(command *cobra.Command, run func() error) error {
	configuration, err := loadGatewayConfig(command)
	if err != nil {
		return err
	}
	views, err := selectVolumes(command, configuration)
	if err != nil {
		return err
	}
	if len(configuration.ListVolumes()) == 1 || command.Context().Value(volumeKey{}) != nil {
		return run()
	}
	ctx := command.Context()
	defer command.SetContext(ctx)
	var errs []error
	for _, view := range views {
		command.SetContext(context.WithValue(ctx, volumeKey{}, view.VolumeName))
		if err := run(); err != nil {
			errs = append(errs, fmt.Errorf("volume %s: %w", view.VolumeName, err))
		}
	}
	return errors.Join(errs...)
}

// printEachVolume is forEachVolume with the volume's name before each text output.
func printEachVolume(command *cobra.Command, run func() error) error {
	separator := ""
	return forEachVolume(command, func() error {
		if name := getRepeatedVolume(command); name != "" && !isJSON(command) {
			if _, err := fmt.Fprintf(command.OutOrStdout(), "%sVolume %s:\n", separator, name); err != nil {
				return err
			}
			separator = "\n"
		}
		return run()
	})
}

// applyThenWait calls apply for each volume before it calls wait for any, so that no change waits for another volume's
// confirmation. It skips wait for a volume where apply has failed.
func applyThenWait(command *cobra.Command, apply, wait func() error) error {
	applyErrs := map[string]error{}
	err := forEachVolume(command, func() error {
		applyErrs[getRepeatedVolume(command)] = apply()
		return nil
	})
	if err != nil {
		return err
	}
	return printEachVolume(command, func() error {
		if err := applyErrs[getRepeatedVolume(command)]; err != nil {
			return err
		}
		return wait()
	})
}

// coverAllVolumes makes command, if it has no argument, run for each volume.
func coverAllVolumes(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			return run(command, arguments)
		}
		return printEachVolume(command, func() error { return run(command, arguments) })
	}
	return command
}

// useFirstVolume makes command and its subcommands talk to the file's first volume.
func useFirstVolume(command *cobra.Command) *cobra.Command {
	command.PersistentPreRunE = func(executed *cobra.Command, arguments []string) error {
		executed.Root().PersistentPreRun(executed, arguments)
		if err := refuseVolumeFlag(executed); err != nil {
			return err
		}
		configuration, err := loadGatewayConfig(executed)
		if err != nil {
			return err
		}
		return executed.Flag("volume").Value.Set(configuration.ListVolumes()[0].VolumeName)
	}
	return command
}

// wholeGatewayKey is the context key that useWholeGateway sets.
type wholeGatewayKey struct{}

// useWholeGateway makes command and its subcommands talk to the gateway, and to none of its volumes.
func useWholeGateway(command *cobra.Command) *cobra.Command {
	command.PersistentPreRunE = func(executed *cobra.Command, arguments []string) error {
		executed.Root().PersistentPreRun(executed, arguments)
		executed.SetContext(context.WithValue(executed.Context(), wholeGatewayKey{}, true))
		return refuseVolumeFlag(executed)
	}
	return command
}

// divideTimeout returns a function that gives what is left of timeout, so that one wait for each volume takes no
// longer together. Each gets at least one attempt, and a timeout of 0 stays unlimited.
func divideTimeout(timeout time.Duration) func() time.Duration {
	var deadline time.Time
	return func() time.Duration {
		if deadline.IsZero() || timeout <= 0 {
			deadline = time.Now().Add(timeout)
			return timeout
		}
		return max(time.Until(deadline).Round(time.Millisecond), time.Millisecond)
	}
}

// getRepeatedVolume returns the volume that forEachVolume has reached. It is empty for a file with one volume.
func getRepeatedVolume(command *cobra.Command) string {
	name, _ := command.Context().Value(volumeKey{}).(string)
	return name
}
