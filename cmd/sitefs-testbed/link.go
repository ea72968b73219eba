package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/link"
)

func newLinkCommand() *cobra.Command {
	var (
		config         link.Config
		megabits       float64
		routes         []string
		controlAddress string
	)
	command := &cobra.Command{
		Use:     "link --route LISTEN=TARGET...",
		Short:   "Run one delayed, rate-limited link",
		Example: "  sitefs-testbed link --round-trip 100ms --route 127.0.0.1:9001=store1:9000 --route 127.0.0.1:7001=sequencer1:7000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.BitsPerSecond = int64(megabits * 1e6)
			return runLink(command.Context(), config, routes, controlAddress)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&config.RoundTrip, "round-trip", 0, "added round-trip time")
	flags.Float64Var(&megabits, "mbit", 500, "rate cap in Mbit/s, each way, shared by all routes; 0 is unlimited")
	flags.StringArrayVar(&routes, "route", nil, "LISTEN=TARGET address pair; repeatable")
	flags.StringVar(&controlAddress, "control", "", "address that serves GET /counters, POST /partition and POST /heal, without authentication")
	_ = command.MarkFlagRequired("route")
	return command
}

func runLink(ctx context.Context, config link.Config, routes []string, controlAddress string) error {
	wan, err := link.New(config)
	if err != nil {
		return err
	}
	defer wan.Close()
	for _, route := range routes {
		listenAddress, targetAddress, found := strings.Cut(route, "=")
		if !found {
			return fmt.Errorf("--route is %q, expected LISTEN=TARGET", route)
		}
		if _, err := wan.AddRoute(listenAddress, targetAddress); err != nil {
			return err
		}
	}
	if controlAddress != "" {
		listener, err := net.Listen("tcp", controlAddress)
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.HandleFunc("GET /counters", link.NewCountersHandler(wan))
		mux.HandleFunc("POST /partition", func(http.ResponseWriter, *http.Request) { wan.SetPartitioned(true) })
		mux.HandleFunc("POST /heal", func(http.ResponseWriter, *http.Request) { wan.SetPartitioned(false) })
		server := &http.Server{Handler: http.NewCrossOriginProtection().Handler(mux), ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
	}
	<-ctx.Done()
	return nil
}
