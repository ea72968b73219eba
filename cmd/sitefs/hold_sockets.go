package main

import (
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"sitefs/internal/server/smb/linger"
)

const holdSocketsCommandName = "hold-sockets"

// newHoldSocketsCommand is the child process of a gateway.
func newHoldSocketsCommand() *cobra.Command {
	return &cobra.Command{
		Use:    holdSocketsCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// systemd sends SIGTERM to the rest of a service when its main process has died.
			signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			return linger.ServeHolder(os.Stdin)
		},
	}
}

// startSocketHolder returns smb.Config.HoldSocket, or nil if the process cannot start.
func startSocketHolder(logger *slog.Logger) func(net.Conn) func() {
	var holder *linger.Holder
	path, err := os.Executable()
	if err == nil {
		command := exec.Command(path, holdSocketsCommandName)
		command.Dir, command.Env = "/", []string{"GOMAXPROCS=2"} // It needs no credentials.
		holder, err = linger.StartHolder(command, logger)
	}
	if err != nil {
		logger.Warn("a crash of this process will reset its SMB connections", "error", err)
		return nil
	}
	return holder.HoldSocket
}
