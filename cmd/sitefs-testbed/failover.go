package main

import (
	"github.com/spf13/cobra"

	"sitefs/testbed/link"
)

func newFailoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "failover LISTEN FIRST_MEMBER SECOND_MEMBER",
		Short:   "Forward one address to whichever member of a pair serves, in place of a floating address",
		Example: "  sitefs-testbed failover 127.0.0.1:4451 gateway1a:445 gateway1b:445",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			failover, err := link.NewFailover(arguments[0], [2]string(arguments[1:]))
			if err != nil {
				return err
			}
			defer failover.Close()
			<-command.Context().Done()
			return nil
		},
	}
}
