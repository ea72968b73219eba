package main

import (
	"context"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"sitefs/testbed/workload"
)

func newLoadWorkerCommand() *cobra.Command {
	var listenAddress, smbAddress string
	command := &cobra.Command{
		Use:   "load-worker --smb ADDRESS",
		Short: "Hold one site's SMB sessions for a load that runs on another machine",
		Long: `Saves, reads and lists the files of a load at one gateway, so that their contents stay on
this machine. Name it as the site's worker_address in cluster.json. The load sends the SMB
password unencrypted: use it only on a trusted network.`,
		Example: "  sitefs-testbed load-worker --listen 0.0.0.0:8200 --smb 127.0.0.1:445",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return serveWorkers(command.Context(), listenAddress, smbAddress, newLogger(command))
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:8200", "address that the load connects to")
	command.Flags().StringVar(&smbAddress, "smb", "", "address of the site's gateway")
	_ = command.MarkFlagRequired("smb")
	return command
}

// serveWorkers serves each load that connects to listenAddress, until ctx ends.
func serveWorkers(ctx context.Context, listenAddress, smbAddress string, logger *slog.Logger) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			if err := workload.ServeWorker(ctx, connection, smbAddress); err != nil {
				logger.Error("cannot serve a load", "error", err)
			}
		}()
	}
}
