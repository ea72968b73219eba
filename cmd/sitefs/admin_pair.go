package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/platform"
	"sitefs/internal/platform/floating"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/config"
)

const restartTimeout = 2 * time.Minute

func newPairCommand() *cobra.Command {
	command := &cobra.Command{Use: "pair", Short: "Add a second gateway to this office, show the pair, or take over", Args: cobra.NoArgs, RunE: runPairStatus}
	status := &cobra.Command{
		Use:     "status",
		Short:   "Show the members' roles; the exit code is 3 unless the office is protected",
		Example: "  sitefs pair status\n  sitefs pair status --wait 10m",
		Args:    cobra.NoArgs,
		RunE:    runPairStatus,
	}
	status.Flags().Duration("wait", 0, "wait up to this `duration` for the office to be protected")
	command.AddCommand(newPairAddCommand(), status, newTakeoverCommand())
	return command
}

func runPairStatus(command *cobra.Command, _ []string) error {
	timeout, _ := command.Flags().GetDuration("wait") // `sitefs pair` does not have the flag.
	status, err := pollGateway(command, api.GetPairStatus, timeout, func(status api.PairStatus) (bool, error) { return timeout <= 0 || status.IsProtected, nil })
	if err != nil && !errors.Is(err, errProblems) {
		return err
	}
	err = printResult(command, status, func(output *textOutput) {
		output.printLine("The office is %s.", status.Describe())
		if !status.IsProtected && status.LagBytes > 0 {
			output.printLine("Still to copy: %s.", display.FormatBytes(status.LagBytes))
		}
	})
	if err == nil && !status.GetCheck().IsHealthy {
		return errProblems
	}
	return err
}

func newTakeoverCommand() *cobra.Command {
	var request api.TakeoverRequest
	command := &cobra.Command{
		Use:   "takeover",
		Short: "Make this member serve the office",
		Long: `Make this member the primary. If the other member answers, it hands over and nothing is lost.

--force is for a member that does not take over by itself. Make sure that the other one is down:
saves that only it holds stay invisible until it returns, and may then become conflict copies.`,
		Example: "  sitefs pair takeover\n  sitefs pair takeover --force",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runAction(command, api.TakeOver, request) },
	}
	command.Flags().BoolVar(&request.Force, "force", false, "serve although the other member is silent and may hold later saves")
	return command
}

func newPairAddCommand() *cobra.Command {
	var ownAddress, floatingAddress, outputPath string
	command := &cobra.Command{
		Use:   "add HOST[:PORT]",
		Short: "Make the gateway at HOST the second member of this site",
		Long: `Run this on the office's gateway. It adds a [pair] table to the configuration file, writes the second
member's file, and restarts the gateway in place, which disconnects its clients for a moment.`,
		Example: "  sitefs pair add gateway-b.example.com --floating-address 192.0.2.10",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			if configuration.Pair.IsEnabled() {
				return fmt.Errorf("%w: this gateway is already paired with %s; docs/pairs.md says how to replace a member", errUsage, configuration.Pair.Peer)
			}
			first, second, err := planPair(ownAddress, arguments[0], floatingAddress)
			if err != nil {
				return fmt.Errorf("%w: %w", errUsage, err)
			}
			if err := config.AddPair(configuration.Path, first, outputPath, second); err != nil {
				return err
			}
			keyPath, err := copyKeyForMember(configuration, outputPath)
			if err != nil {
				return fmt.Errorf("both configuration files are written, but not the second member's key: %w", err)
			}
			return enablePair(command, outputPath, keyPath, first)
		},
	}
	flags := command.Flags()
	flags.StringVar(&ownAddress, "own-address", "", "`host[:port]` at which HOST reaches this gateway (default: the source address of the route to HOST)")
	flags.StringVar(&floatingAddress, "floating-address", "", "unused IPv4 `address` that the serving member holds")
	flags.StringVar(&outputPath, "output", "second-member.toml", "`file` to create with the second member's configuration")
	return command
}

// splitPairAddress accepts a host with or without a port.
func splitPairAddress(address string) (host, port string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return strings.Trim(address, "[]"), config.DefaultPairPort
	}
	return host, port
}

// planPair returns the [pair] tables of this gateway and of the new one. ownAddress and floatingAddress may be empty.
func planPair(ownAddress, newAddress, floatingAddress string) (first, second config.Pair, err error) {
	ownHost, ownPort := splitPairAddress(ownAddress)
	newHost, newPort := splitPairAddress(newAddress)
	first = config.Pair{Member: "a", Listen: ":" + ownPort, Peer: net.JoinHostPort(newHost, newPort), Secret: rand.Text() + rand.Text(), FloatingAddress: floatingAddress}
	if ownHost == "" {
		route, err := net.Dial("udp", first.Peer) // This sends no packet.
		if err != nil {
			return first, second, fmt.Errorf("find the route to %s, or use --own-address: %w", newAddress, err)
		}
		defer route.Close()
		ownHost, _ = splitPairAddress(route.LocalAddr().String())
		newHost, _ = splitPairAddress(route.RemoteAddr().String())
	}
	if ownHost == newHost && ownPort == newPort {
		return first, second, fmt.Errorf("HOST is %q, expected a machine other than this one", newAddress)
	}
	listener, err := net.Listen("tcp", first.Listen)
	if err != nil { // The gateway would not survive its restart.
		return first, second, fmt.Errorf("choose another port with --own-address: %w", err)
	}
	defer listener.Close()
	if address, parseErr := netip.ParseAddr(floatingAddress); parseErr == nil { // config.AddPair refuses an invalid one.
		_, err = floating.FindInterface(address)
	}
	second = config.Pair{Member: "b", Listen: ":" + newPort, Peer: net.JoinHostPort(ownHost, ownPort), Secret: first.Secret, FloatingAddress: floatingAddress}
	return first, second, err
}

func enablePair(command *cobra.Command, outputPath, keyPath string, pair config.Pair) error {
	result, err := callGateway(command, api.EnablePair, api.Empty{})
	if errors.Is(err, api.ErrUnreachable) {
		result.Message = "The gateway does not answer. It becomes the first member of the pair at its next start."
	} else if err != nil {
		return fmt.Errorf("both configuration files are written, but the gateway needs a restart: %w", err)
	} else if err := waitForRestart(command); err != nil {
		return fmt.Errorf("the gateway has not restarted as a member after %s; see its log: %w", restartTimeout, err)
	}
	result.Path = outputPath
	return printResult(command, result, func(output *textOutput) {
		peerHost, _ := splitPairAddress(pair.Peer)
		output.printLine("%s", result.Message)
		output.printLine("Move %s, which holds secrets, to %s. There, run:", outputPath, peerHost)
		if keyPath != "" {
			output.printLine("  install -m 640 -g sitefs KEY /etc/sitefs/sitefs.key   # KEY is %s, which you move too", keyPath)
		}
		output.printLine("  install -m 640 -g sitefs FILE /etc/sitefs/sitefs.toml && systemctl enable --now sitefs-gateway")
		if pair.FloatingAddress != "" {
			output.printLine("The floating address needs the drop-in floating-address.conf on both machines; see docs/pairs.md.")
		}
	})
}

func waitForRestart(command *cobra.Command) error {
	ctx, cancel := context.WithTimeout(command.Context(), restartTimeout)
	defer cancel()
	for {
		status, err := callGateway(command, api.GetPairStatus, api.Empty{})
		if status.IsServing {
			return nil
		}
		if sleepErr := platform.Sleep(ctx, platform.System{}, minPollInterval); sleepErr != nil {
			return cmp.Or(err, sleepErr)
		}
	}
}
