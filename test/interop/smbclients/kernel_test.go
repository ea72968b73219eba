//go:build interop

package smbclients

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/link"
)

var guestModules = []string{"virtio_pci", "virtio_net", "sha512_generic", "cmac", "ecb", "ctr", "ccm", "ghash_generic", "gcm", "nls_utf8", "cifs"}

func copyFile(t *testing.T, source, directory, name string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	writeFile(t, directory, name, string(content))
}

// buildInitramfs packs busybox, git, sqlite3 and the kernel's SMB client with testdata/init.sh as process 1.
func buildInitramfs(t *testing.T, scriptPath, kernelVersion, credentials string) string {
	root := t.TempDir()
	copyFile(t, "testdata/init.sh", root, "init")
	copyFile(t, scriptPath, root, "script")
	writeFile(t, root, "parameters", "credentials='"+credentials+"'\n")
	programsAndLibraries := regexp.MustCompile(`/[^\s:]+`).FindAllString(requireCommand(t, nil, "ldd", "/usr/bin/git", "/usr/bin/sqlite3"), -1)
	for _, path := range append(programsAndLibraries, "/bin/busybox") {
		copyFile(t, path, root, path)
	}
	dependencies := requireCommand(t, nil, "modprobe", append([]string{"--set-version", kernelVersion, "--show-depends", "--all"}, guestModules...)...)
	isCopied := map[string]bool{}
	for index, path := range regexp.MustCompile(`/\S+\.ko\S*`).FindAllString(dependencies, -1) {
		if !isCopied[path] {
			isCopied[path] = true
			copyFile(t, path, root, fmt.Sprintf("modules/%03d-%s", index, filepath.Base(path)))
		}
	}
	archivePath := filepath.Join(t.TempDir(), "initramfs")
	requireCommand(t, nil, "sh", "-c", `cd "$0" && find . | cpio --create --format=newc --owner=0:0 >"$1"`, root, archivePath)
	return archivePath
}

// runGuest runs the script at scriptPath in an emulator that can reach only the guestfwd addresses in forwardingOptions.
func runGuest(t *testing.T, description cluster.Description, scriptPath, forwardingOptions string, arguments ...string) string {
	kernelPaths, _ := filepath.Glob("/boot/vmlinuz-*[0-9]-amd64")
	require.NotEmpty(t, kernelPaths, "install linux-image-amd64")
	kernelPath := kernelPaths[len(kernelPaths)-1]
	initramfsPath := buildInitramfs(t, scriptPath, strings.TrimPrefix(kernelPath, "/boot/vmlinuz-"), "user="+description.User+",pass="+description.Password)
	output := requireCommand(t, nil, "qemu-system-x86_64", append(arguments,
		"-accel", "tcg", "-cpu", "max", "-m", "1024", "-nographic", "-nodefaults", "-no-reboot", "-serial", "stdio",
		"-kernel", kernelPath, "-initrd", initramfsPath, "-append", "console=ttyS0 quiet panic=-1", "-device", "virtio-net-pci,netdev=network,romfile=",
		"-netdev", "user,id=network,restrict=on,ipv6=off"+forwardingOptions,
	)...)
	t.Log(output)
	require.Contains(t, output, "guest exit status 0")
	return output
}

// runGuestWithSites gives the guest one connection to each site, at the addresses from 10.0.2.100.
func runGuestWithSites(t *testing.T, siteCount int, scriptPath string) string {
	description := launchSites(t, siteCount).Description()
	var arguments []string
	var forwardingOptions string
	for index, site := range description.Sites {
		// Without nodelay, Nagle's algorithm adds 40 ms to each large request.
		arguments = append(arguments, "-chardev", fmt.Sprintf("socket,id=%s,host=127.0.0.1,port=%s,nodelay=on", site.Name, getPort(site.SMBAddress)))
		forwardingOptions += fmt.Sprintf(",guestfwd=tcp:10.0.2.%d:445-chardev:%s", 100+index, site.Name)
	}
	return runGuest(t, description, scriptPath, forwardingOptions, arguments...)
}

// TestLinuxKernelClient is not parallel: it asserts that a save is visible within 2 seconds, in an emulator.
func TestLinuxKernelClient(t *testing.T) {
	require.NotContains(t, runGuestWithSites(t, 2, "testdata/guest.sh"), "CIFS: VFS:", "the kernel logged an error")
}

func TestLinuxKernelClientTakesTurns(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"sqlite", "git"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			runGuestWithSites(t, 3, "testdata/"+program+"_in_turns.sh")
		})
	}
}

func TestLinuxKernelClientAfterDiscardedWrites(t *testing.T) {
	sites := launchSites(t, 1)
	site := sites.Description().Sites[0]
	var proxy *link.Link
	proxyAddress := "127.0.0.1:0"
	startProxy := func() (err error) {
		if proxy, err = link.New(link.Config{}); err != nil {
			return err
		}
		route, err := proxy.AddRoute(proxyAddress, site.SMBAddress)
		if err == nil {
			proxyAddress = route.Address()
		}
		return err
	}
	require.NoError(t, startProxy())
	defer func() { proxy.Close() }()
	runDiscardedWrites(t, sites.Description(), proxyAddress, map[string]func() error{
		"disconnect": func() error {
			proxy.Close()
			return startProxy()
		},
		"drain": func() error {
			runCommand := func(arguments ...string) error {
				return exec.Command(filepath.Join(binaryDirectory, "sitefs"), append([]string{"--config", site.ConfigFile}, arguments...)...).Run()
			}
			return errors.Join(runCommand("drain", "--disconnect"), runCommand("resume"))
		},
		"kill": func() error {
			return errors.Join(sites.ApplyFault(t.Context(), cluster.Kill, site.Name), sites.ApplyFault(t.Context(), cluster.Start, site.Name))
		},
	})
}

func TestLinuxKernelClientAcrossTakeovers(t *testing.T) {
	t.Parallel()
	sites := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 1, StoreNodeCount: 1, NoDelay: true, HasPairs: true})
	replacePrimary := func(action cluster.Action) func() error {
		return func() error {
			primary := sites.GetServingGateway(0).Name
			err := sites.ApplyFault(t.Context(), action, primary)
			// A peer that is back with an empty disk before the takeover may have answered writes alone.
			assert.Eventually(t, func() bool { return sites.GetServingGateway(0).Name != primary }, time.Minute, 10*time.Millisecond)
			return errors.Join(err, sites.ApplyFault(t.Context(), cluster.EmptyDisk, primary))
		}
	}
	runDiscardedWrites(t, sites.Description(), sites.Description().Sites[0].SMBAddress, map[string]func() error{
		"handover": replacePrimary(cluster.Stop), "takeover": replacePrimary(cluster.Kill),
	})
}

// runDiscardedWrites lets the guest request each of faults over HTTP, between two writes to an open file.
func runDiscardedWrites(t *testing.T, description cluster.Description, smbAddress string, faults map[string]func() error) {
	control := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if applyFault := faults[request.URL.Path[1:]]; applyFault != nil {
			assert.NoError(t, applyFault())
		} else {
			fmt.Fprintln(response, strings.Join(slices.Sorted(maps.Keys(faults)), " "))
		}
	}))
	defer control.Close()
	const forwardingFormat = ",guestfwd=tcp:10.0.2.100:445-cmd:/bin/busybox nc 127.0.0.1 %s,guestfwd=tcp:10.0.2.101:80-cmd:/bin/busybox nc 127.0.0.1 %s"
	runGuest(t, description, "testdata/discarded_writes.sh", fmt.Sprintf(forwardingFormat, getPort(smbAddress), getPort(control.Listener.Addr().String())))
}
