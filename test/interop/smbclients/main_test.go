//go:build interop

// Package smbclients tests gateway processes with independent SMB implementations: Samba's clients and
// domain controller, Wireshark's dissector and the Linux kernel client.
package smbclients

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
)

const (
	commandTimeout = 10 * time.Minute
	password       = "Test-passw0rd"
	// serverName is never resolved: every client is given the loopback address.
	serverName = "gateway.corp.test"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// launchSites starts gateways with the shares "files", "secret" (encrypted) and "archive" (read-only).
func launchSites(t testing.TB, siteCount int, extraConfig ...string) *clustertest.Cluster {
	shares := fmt.Sprintf(`[smb]
server_name = %q
shares = [{name = "secret", path = "/", require_encryption = true}, {name = "archive", path = "/", read_only = true}]`, serverName)
	return clustertest.Launch(t, cluster.Options{
		BinaryDirectory: binaryDirectory, SiteCount: siteCount, StoreNodeCount: 1, NoDelay: true, GatewayConfig: append([]string{shares}, extraConfig...),
	})
}

func connectRawClient(t testing.TB, sites *clustertest.Cluster, address string) *smbtest.Client {
	description := sites.Description()
	return smbtest.Connect(t, address, smbtest.Credentials{User: description.User, NTHash: auth.HashPassword(description.Password)}, description.Share)
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

func runCommand(t *testing.T, environment []string, name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	require.NotErrorIs(t, err, exec.ErrNotFound)
	return string(output), err
}

func requireCommand(t *testing.T, environment []string, name string, arguments ...string) string {
	output, err := runCommand(t, environment, name, arguments...)
	require.NoError(t, err, "%s %q:\n%s", name, arguments, output)
	return output
}

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o700))
	return path
}

// sambaClient runs Samba's command-line clients against one address.
type sambaClient struct {
	address     string
	environment []string
	options     []string
}

func newNTLMClient(address, user, password string) sambaClient {
	return sambaClient{address: address, options: []string{"--user", user + "%" + password, "--use-kerberos=off"}}
}

func (c sambaClient) withOptions(options ...string) sambaClient {
	c.options = append(options[:len(options):len(options)], c.options...)
	return c
}

func (c sambaClient) run(t *testing.T, program, target, commands string) (string, error) {
	arguments := []string{target, "--configfile", os.DevNull, "--ip-address", "127.0.0.1", "--port", getPort(c.address), "--command", commands}
	if program == "rpcclient" {
		arguments[3] = "--dest-ip"
	}
	return runCommand(t, c.environment, program, append(arguments, c.options...)...)
}

func (c sambaClient) runOnShare(t *testing.T, share, commands string) (string, error) {
	return c.run(t, "smbclient", "//"+serverName+"/"+share, commands)
}

func (c sambaClient) requireSuccess(t *testing.T, share, commands string) string {
	output, err := c.runOnShare(t, share, commands)
	require.NoError(t, err, output)
	require.NotContains(t, output, "NT_STATUS_")
	return output
}

func (c sambaClient) requireStatus(t *testing.T, share, commands, expected string) {
	output, _ := c.runOnShare(t, share, commands)
	require.Contains(t, output, "NT_STATUS_"+expected)
}

// requireRPCOutput runs each key of expectedOutputs in rpcclient.
func (c sambaClient) requireRPCOutput(t *testing.T, expectedOutputs map[string]string) {
	for commands, expected := range expectedOutputs {
		output, err := c.run(t, "rpcclient", serverName, commands)
		require.NoError(t, err, output)
		require.Contains(t, output, expected)
	}
}

// requireRoundTrip saves new random content of the given size and reads it back.
func (c sambaClient) requireRoundTrip(t *testing.T, share string, size int) {
	directory, name, content := t.TempDir(), rand.Text(), make([]byte, size)
	rand.Read(content)
	source, destination := writeFile(t, directory, "source", string(content)), filepath.Join(directory, "destination")
	c.requireSuccess(t, share, fmt.Sprintf("put %q %s.tmp; rename %[2]s.tmp %[2]s; ls; get %[2]s %q; rm %[2]s", source, name, destination))
	requireCommand(t, nil, "cmp", source, destination)
}

// requireEveryProtection makes a round trip with each dialect, signing algorithm and cipher.
func (c sambaClient) requireEveryProtection(t *testing.T) {
	const signed, encrypted = "--client-protection=sign", "--client-protection=encrypt"
	variants := [][]string{
		{"SMB2_02", signed}, {"SMB2_10", signed}, {"SMB3_00", signed}, {"SMB3_02", signed}, {"SMB3_00", encrypted}, {"SMB3_02", encrypted},
		{"SMB3_11", signed, "--option=client min protocol=NT1"},
	}
	for _, algorithm := range []string{"HMAC-SHA256", "AES-128-CMAC"} { // Samba has removed GMAC.
		variants = append(variants, []string{"SMB3_11", signed, "--option=client smb3 signing algorithms=" + algorithm})
	}
	for _, cipher := range []string{"AES-128-CCM", "AES-128-GCM", "AES-256-CCM", "AES-256-GCM"} {
		variants = append(variants, []string{"SMB3_11", encrypted, "--option=client smb3 encryption algorithms=" + cipher})
	}
	for _, variant := range variants {
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			client := c.withOptions(append([]string{"--max-protocol"}, variant...)...)
			if variant[1] == encrypted {
				client.requireRoundTrip(t, "secret", 9<<20+1)
			} else {
				client.requireRoundTrip(t, "files", 9<<20+1)
			}
		})
	}
}
