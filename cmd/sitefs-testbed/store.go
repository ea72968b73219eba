package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime"

	"github.com/spf13/cobra"

	"sitefs/testbed/store"
)

func newStoreCommand() *cobra.Command {
	var config store.Config
	var listenAddress, tlsAddress, certificateFile, keyFile string
	command := &cobra.Command{
		Use:   "store",
		Short: "Run one node of the stand-in S3 store",
		Long: `Run one node of a replicated, versioned object store that speaks the S3 subset that sitefs uses.
A node that starts waits for all its peers, because it cannot tell whether its own disk is an old copy.
The peer addresses and /_testbed/ are not authenticated: use them only on a trusted network.`,
		Example: "  sitefs-testbed store --dir data --bucket files --access-key test --secret-key testsecret",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.Validate(); err != nil {
				return err
			}
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)).With("store", config.ID)
			if certificateFile != "" {
				certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
				if err != nil {
					return fmt.Errorf("load the TLS certificate: %w", err)
				}
				config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
				if tlsAddress != "" {
					if config.TLSListener, err = net.Listen("tcp", tlsAddress); err != nil {
						return err
					}
				}
			}
			s3Listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return err
			}
			defer s3Listener.Close()
			var peerListener net.Listener
			if len(config.Peers) > 1 {
				if peerListener, err = net.Listen("tcp", config.Peers[config.ID-1]); err != nil {
					return err
				}
			}
			// Pebble's memory is outside the Go heap, so without this the collector would run almost
			// continuously under load (journal/stand-in-store.md). The pages are never touched.
			heapBallast := make([]byte, 128<<20)
			defer runtime.KeepAlive(heapBallast)
			return store.Serve(command.Context(), config, s3Listener, peerListener)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.ID, "id", 1, "this node's position in --peers, from 1")
	flags.StringVar(&config.Directory, "dir", "", "data directory")
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:9000", "address of the S3 API")
	flags.StringSliceVar(&config.Peers, "peers", nil, "internal addresses of all nodes, in ID order (default: a single node)")
	flags.StringVar(&config.Bucket, "bucket", "sitefs", "versioned bucket to create")
	flags.StringVar(&config.AccessKey, "access-key", "", "access key ID that clients must use")
	flags.StringVar(&config.SecretKey, "secret-key", "", "secret access key that clients must use")
	flags.DurationVar(&config.Latency, "latency", 0, "latency added to every request")
	flags.BoolVar(&config.HasLatencyTail, "latency-tail", false, "make --latency the median, with a p99 of five times that and one request in 1,000 over 1 s")
	flags.Uint64Var(&config.RequestBytesPerSecond, "request-bytes-per-second", 0, "delay each put and get by the time that its body takes at this rate (default: no delay)")
	flags.DurationVar(&config.IdleTimeout, "idle-timeout", 0, "close connections that are idle for this long")
	flags.StringVar(&tlsAddress, "tls-listen", "", "with --tls-certificate, the address of HTTPS; --listen then serves plain HTTP")
	flags.StringVar(&certificateFile, "tls-certificate", "", "PEM certificate; serves HTTPS")
	flags.StringVar(&keyFile, "tls-key", "", "PEM private key of --tls-certificate")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}
