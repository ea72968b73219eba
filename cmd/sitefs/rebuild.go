package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"sitefs/internal/server/gateway"
)

func newRebuildIndexCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rebuild-index",
		Short: "Discard a stopped gateway's index, so that it is loaded from the bucket again",
		Long: `Repairs a gateway whose index is damaged or whose digest differs from the other sites'.
Pending saves and the cache are kept. The next start needs the store.`,
		Example: "  systemctl stop sitefs-gateway && sitefs rebuild-index && systemctl start sitefs-gateway",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command)
			if err == nil {
				err = gateway.DiscardIndex(configuration)
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "The index is discarded. The gateway loads it from the bucket when it starts.")
			}
			return err
		},
	}
}
