package gateway

import (
	"context"
	"log/slog"
	"net"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/config"
)

// RunSequencer orders the changes of gateways, and relays their content, until ctx ends.
func RunSequencer(ctx context.Context, configuration *config.Config, logger *slog.Logger) error {
	return serveGateways(ctx, configuration, true, logger)
}

// RunRelay relays the content of gateways until ctx ends.
func RunRelay(ctx context.Context, configuration *config.Config, logger *slog.Logger) error {
	return serveGateways(ctx, configuration, false, logger)
}

func serveGateways(ctx context.Context, configuration *config.Config, isSequencer bool, logger *slog.Logger) error {
	if err := configuration.ValidateSequencer(); err != nil {
		return err
	}
	limitMemory(baseMemoryBytes)
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return err
	}
	defer bucket.Close()
	volumeID, err := checkStore(ctx, configuration, bucket, store)
	if err != nil {
		return err
	}
	authenticator, followRevocations, err := openServerAuthenticator(ctx, configuration, store, logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", configuration.Sequencer.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	logger.Info("listening for gateways", "address", listener.Addr().String())
	relayServer := relay.NewServer(relay.ServerConfig{Authenticator: authenticator, Bucket: bucket, Prefix: configuration.Store.Prefix, VolumeID: volumeID, Logger: logger})
	tasks := []func(context.Context) error{followRevocations}
	if isSequencer {
		relayServer.Sequencer = feed.NewSequencer(feed.SequencerConfig{
			Runtime: platform.System{}, Store: store, Bucket: bucket, VolumeID: volumeID, Relays: relayServer, Logger: logger, Tuning: configuration.Feed.Tuning,
		})
		tasks = append(tasks, relayServer.Sequencer.Run)
	}
	tasks = append(tasks, func(ctx context.Context) error { return relayServer.Serve(ctx, listener) })
	if address := configuration.Admin.SequencerListen; address != "" {
		server, err := admin.ListenForSequencer(getHTTPConfig(configuration, address, logger), relayServer)
		if err != nil {
			return err
		}
		tasks = append(tasks, server.Run)
	}
	return platform.RunTasks(ctx, platform.System{}, tasks...)
}
