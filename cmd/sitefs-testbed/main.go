// Command sitefs-testbed runs sitefs clusters over emulated WAN links, injects
// faults, and measures and checks them through SMB.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "sitefs-testbed:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sitefs-testbed",
		Short:         "Run, fault, load and check sitefs clusters",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newUpCommand(),
		newFaultCommand(),
		newLoadCommand(), newLoadWorkerCommand(), newLargeSaveCommand(),
		newStagesCommand(),
		newCheckCommand(),
		newDesktopCommand(),
		newBenchCommand(), newBenchMergeCommand(),
		newDemoCommand(),
		newLinkCommand(), newFailoverCommand(),
		newStoreCommand(),
		newSimulateCommand(),
		newScaleBacklogCommand(),
		newScaleCacheCommand(),
		newScaleSaveCommand(),
		newScaleLookupCommand(),
		newScaleNamespaceCommand(),
		newScaleCatchUpCommand(),
		newScaleImportCommand(),
		newScaleCommandsCommand(),
		newScaleTreeCommand(),
		newScaleBulkCommand(),
		newPopulateCommand(),
	)
	return root
}
