// Command sitefs runs and administers a file gateway that shares one versioned bucket between sites.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"sitefs/internal/server/config"
)

// version is set by the linker.
var version = "development"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	root := newRootCommand()
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "sitefs:", escapeLines(err.Error()))
	switch {
	case ctx.Err() != nil:
		os.Exit(exitInterrupted)
	case !command.SilenceUsage:
		os.Exit(exitUsage)
	}
	os.Exit(getExitCode(err))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sitefs",
		Short:         "Share one versioned bucket between offices as an SMB drive",
		Long:          "Share one versioned bucket between offices as an SMB drive.\n\n" + exitCodeHelp,
		Version:       version,
		SilenceErrors: true,
		// Errors after this point are not usage errors.
		PersistentPreRun: func(command *cobra.Command, _ []string) { command.SilenceUsage = true },
	}
	root.PersistentFlags().String("config", "/etc/sitefs/sitefs.toml", "configuration `file`")
	root.PersistentFlags().Bool("json", false, "print results as JSON, one value a line")
	root.AddCommand(
		newInitCommand(),
		newJoinCommand(),
		newEnrollCommand(),
		newDoctorCommand(),
		newGatewayCommand(), newHoldSocketsCommand(),
		newSequencerCommand(), newRelayCommand(),
		newMigrateCommand(),
		newImportCommand(),
		newExportCommand(),
		newVerifyCommand(),
		newCopyManifestCommand(), newBeginBackupCommand(), newEndBackupCommand(),
		newGCCommand(),
		newRebuildIndexCommand(),
		newHashPasswordCommand(),
	)
	root.AddCommand(listAdminCommands()...)
	return root
}

// loadConfig reads the file that --config names.
func loadConfig(command *cobra.Command) (*config.Config, error) {
	configuration, err := config.Load(command.Flag("config").Value.String())
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; name another with --config, or write it with `sitefs init --site` or `sitefs join`", err)
	}
	return configuration, err
}
