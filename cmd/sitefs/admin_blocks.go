package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

const defaultBlockTimeout = 20 * time.Second

func newBlockCommand() *cobra.Command {
	return addBlockAction(api.BlockUser, &cobra.Command{
		Use:   "block [USER]",
		Short: "End a user's sessions and refuse new ones at every site, or list the blocks",
		Long: `Block a user at every site, and wait until they have confirmed it. A name without a domain blocks
the local user and every domain user of that name. The exit code is 3 if no site knows such a user.
Without USER, list the blocks.`,
		Example: "  sitefs block mallory\n  sitefs block 'CORP\\mallory'\n  sitefs block",
		Args:    cobra.MaximumNArgs(1),
	})
}

func newUnblockCommand() *cobra.Command {
	return addBlockAction(api.UnblockUser, &cobra.Command{
		Use:     "unblock USER",
		Short:   "Let a blocked user log on again at every site",
		Example: "  sitefs unblock mallory",
		Args:    cobra.ExactArgs(1),
	})
}

// addBlockAction makes command call endpoint for its argument, and then print the list.
func addBlockAction(endpoint api.Endpoint[api.UserRequest, api.Result], command *cobra.Command) *cobra.Command {
	timeout := command.Flags().Duration("timeout", defaultBlockTimeout, "stop waiting for the other sites after this `duration`, with exit code 3")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return runQuery(command, api.ListBlocks, api.Empty{}, printBlocks)
		}
		result, err := callGateway(command, endpoint, api.UserRequest{User: arguments[0]})
		if err != nil {
			return err
		}
		command.PrintErrln(escapeLines(result.Message))
		blocks, err := pollGateway(command, api.ListBlocks, *timeout, func(blocks api.Blocks) (bool, error) { return len(blocks.UnconfirmedSites) == 0, nil })
		if err != nil && !errors.Is(err, errProblems) {
			return err
		}
		return errors.Join(err, checkUserIsKnown(blocks, arguments[0]), printResult(command, blocks, func(output *textOutput) { printBlocks(output, blocks) }))
	}
	return command
}

// checkUserIsKnown returns an error if the block of user matches no user that any site knows.
func checkUserIsKnown(blocks api.Blocks, user string) error {
	for _, block := range blocks.Users {
		if block.User == strings.TrimSpace(user) && block.MatchedUser == "" {
			return fmt.Errorf("%w: %s is blocked, but is no local user and has logged on at no confirming gateway since its start; compare the spelling with `sitefs audit`", errProblems, block.User)
		}
	}
	return nil
}

func printBlocks(output *textOutput, blocks api.Blocks) {
	output.printRow("USER", "MATCHES", "BLOCKED", "FROM SITE")
	for _, block := range blocks.Users {
		output.printRow(block.User, cmp.Or(block.MatchedUser, "no known user"), display.FormatTime(block.Time), block.Site)
	}
	if len(blocks.UnconfirmedSites) == 0 {
		output.printLine("Every site has confirmed this list.")
	} else {
		output.printLine("Not confirmed by: %s. A site applies the list once it reaches the store and has been upgraded.", strings.Join(blocks.UnconfirmedSites, ", "))
	}
}
