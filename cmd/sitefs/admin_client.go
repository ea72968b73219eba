package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
)

// listAdminCommands returns the commands that talk to the running gateway.
func listAdminCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(), newTransfersCommand(), newUnstoredCommand(), newOpenFilesCommand(), newAuditCommand(), newTraceCommand(),
		newConflictsCommand(), newVersionsCommand(), newRestoreCommand(),
		newPinCommand(), newUnpinCommand(), newDrainCommand(), newResumeCommand(), newRetireCommand(), newReinstateCommand(),
		newBlockCommand(), newUnblockCommand(), newPairCommand(),
	}
}

// newAdminClient returns a client of the gateway that --config describes.
func newAdminClient(command *cobra.Command) (*api.Client, error) {
	configuration, err := loadConfig(command)
	if err != nil {
		return nil, err
	}
	return api.NewClient(configuration.Admin.Listen, filepath.Join(configuration.StateDirectory, api.AdminTokenFileName), configuration.Admin.CertificateFile)
}

func callGateway[Request, Response any](command *cobra.Command, endpoint api.Endpoint[Request, Response], request Request) (response Response, err error) {
	client, err := newAdminClient(command)
	if err != nil {
		return response, err
	}
	return endpoint.Call(command.Context(), client, request)
}

// runQuery calls endpoint and prints its response.
func runQuery[Request, Response any](command *cobra.Command, endpoint api.Endpoint[Request, Response], request Request, printText func(*textOutput, Response)) error {
	response, err := callGateway(command, endpoint, request)
	if err != nil {
		return err
	}
	return printResult(command, response, func(output *textOutput) { printText(output, response) })
}

// runAction calls endpoint and prints its message.
func runAction[Request any](command *cobra.Command, endpoint api.Endpoint[Request, api.Result], request Request) error {
	return runQuery(command, endpoint, request, func(output *textOutput, result api.Result) { output.printLine("%s", result.Message) })
}
