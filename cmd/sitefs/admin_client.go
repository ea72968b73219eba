package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
)

// listAdminCommands returns the commands that talk to the running gateway.
func listAdminCommands() []*cobra.Command {
	return []*cobra.Command{
		coverAllVolumes(newStatusCommand()), coverAllVolumes(newTransfersCommand()), coverAllVolumes(newOpenFilesCommand()),
		coverAllVolumes(newAuditCommand()), coverAllVolumes(newConflictsCommand()), coverAllVolumes(newPinCommand()),
		newUnstoredCommand(), newTraceCommand(), newVersionsCommand(), newRestoreCommand(), newSnapshotCommand(),
		newUnpinCommand(), newDrainCommand(), newResumeCommand(), newRetireCommand(), newReinstateCommand(),
		newBlockCommand(), newUnblockCommand(), newRansomwareCommand(), useWholeGateway(newPairCommand()), useFirstVolume(newSettingsCommand()),
	}
}

// newAdminClient returns a client of the volume that command is about, unless useWholeGateway applies.
func newAdminClient(command *cobra.Command) (*api.Client, error) {
	configuration, err := loadGatewayConfig(command)
	if err != nil {
		return nil, err
	}
	if command.Context().Value(wholeGatewayKey{}) != nil {
		return newGatewayClient(configuration)
	}
	view, err := selectVolume(command, configuration)
	if err != nil {
		return nil, err
	}
	client, err := newGatewayClient(configuration)
	if err == nil && len(configuration.ListVolumes()) > 1 {
		client = client.SelectVolume(view.VolumeName)
	}
	return client, err
}

// newGatewayClient returns a client of the endpoints that are about no volume, or about a gateway's only one.
func newGatewayClient(configuration *config.Config) (*api.Client, error) {
	return api.NewClient(configuration.Admin.Listen, filepath.Join(configuration.GetGatewayDirectory(), api.AdminTokenFileName), configuration.Admin.CertificateFile)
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
