package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"sitefs/internal/server/config"
	"sitefs/internal/server/gateway"
)

func newGatewayCommand() *cobra.Command {
	return newServerCommand("gateway", "Serve the volume to this office over SMB", func(ctx context.Context, configuration *config.Config, logger *slog.Logger) error {
		return gateway.Run(ctx, configuration, version, startSocketHolder(logger), logger)
	})
}

func newSequencerCommand() *cobra.Command {
	return newServerCommand("sequencer", "Order and push changes, near the bucket (optional, stateless)", gateway.RunSequencer)
}

func newRelayCommand() *cobra.Command {
	return newServerCommand("relay", "Carry more content for the sequencers, near the bucket (optional, stateless)", gateway.RunRelay)
}

func newServerCommand(name, description string, run func(context.Context, *config.Config, *slog.Logger) error) *cobra.Command {
	return &cobra.Command{
		Use:     name,
		Short:   description,
		Example: "  sitefs " + name + " --config /etc/sitefs/sitefs.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			logger := configuration.NewLogger(command.ErrOrStderr())
			ignoreHangups(logger)
			return run(command.Context(), configuration, logger)
		},
	}
}

// ignoreHangups keeps the process running after SIGHUP, which administrators and logrotate send to reload a service.
// systemd takes an exit by that signal for a clean one, and would not restart it.
func ignoreHangups(logger *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Warn("SIGHUP is ignored: restart the service to apply a changed configuration")
		}
	}()
}
