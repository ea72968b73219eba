//go:build interop && linux

// Package pairs sets up a pair as the manual says, on machines that are network namespaces on one bridge.
package pairs

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/auth"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/link"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

const (
	timeout  = time.Minute
	password = "test password"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMainInNamespace(m, &binaryDirectory)) }

// machine runs shell scripts in its own directory, network namespace and mount namespace.
type machine struct {
	t         *testing.T
	directory string
	// processID is that of a process in its namespaces.
	processID int
}

func (m machine) newCommand(script string) *exec.Cmd {
	command := exec.Command("sh", "-ec", "cd "+m.directory+"; "+script)
	if m.processID != os.Getpid() {
		command = exec.Command("nsenter", append([]string{"--target", strconv.Itoa(m.processID), "--net", "--mount"}, command.Args...)...)
	}
	command.Env = append(os.Environ(), "PATH="+binaryDirectory+":/usr/sbin:"+os.Getenv("PATH"), "AWS_EC2_METADATA_DISABLED=true", "NO_PROXY=*", "PASSWD="+password)
	return command
}

func (m machine) runScript(format string, arguments ...any) string {
	m.t.Helper()
	output, err := m.newCommand(fmt.Sprintf(format, arguments...)).CombinedOutput()
	require.NoError(m.t, err, "%s: %s", format, output)
	return string(output)
}

func (m machine) repeatUntilSuccess(script string) {
	m.t.Helper()
	require.NoError(m.t, workload.WaitUntil(m.t.Context(), timeout, func() error {
		if output, err := m.newCommand(script).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, output)
		}
		return nil
	}))
}

func (m machine) startProgram(commandLine string) *cluster.Process {
	logPath := filepath.Join(m.directory, "log")
	process, err := cluster.StartProcess(m.newCommand("exec "+commandLine), logPath)
	require.NoError(m.t, err)
	m.t.Cleanup(func() {
		if process.Kill(); m.t.Failed() {
			m.t.Log(cluster.ReadLogTail(logPath))
		}
	})
	return process
}

// addMachine returns a machine at address on the named bridge of m.
func (m machine) addMachine(bridge, address string) machine {
	added := machine{m.t, m.t.TempDir(), m.startProgram("unshare --net --mount sleep infinity").ID()}
	m.repeatUntilSuccess(fmt.Sprintf("grep -x sleep /proc/%d/comm", added.processID))
	m.runScript("ip link add port%[1]d up master %[2]s type veth peer name eth0 netns %[1]d", added.processID, bridge)
	added.runScript("ip link set lo up; ip address add %s/24 dev eth0; ip link set eth0 up", address)
	return added
}

func formatClientScript(commands string) string {
	return "smbclient //files.test/files --configfile /dev/null --user ana --use-kerberos=off --option lockdirectory=$PWD --timeout 2 --command '" + commands + "'"
}

// office has the members SUBNET.2 and SUBNET.3, and a workstation.
type office struct {
	members     [2]machine
	gateways    [2]*cluster.Process
	workstation machine
}

// readServiceCapabilities returns the AmbientCapabilities of the systemd unit and its drop-in, in the syntax of setpriv.
func readServiceCapabilities(t *testing.T) string {
	t.Helper()
	capabilities := "-all"
	for _, name := range []string{"sitefs-gateway.service", "floating-address.conf"} {
		content, err := os.ReadFile(filepath.Join("../../../packaging", name))
		require.NoError(t, err)
		for line := range strings.Lines(string(content)) {
			if value, isFound := strings.CutPrefix(line, "AmbientCapabilities="); isFound {
				for _, capability := range strings.Fields(value) {
					capabilities += ",+" + strings.ToLower(strings.TrimPrefix(capability, "CAP_"))
				}
			}
		}
	}
	return capabilities
}

func (o *office) startGateway(index int) {
	member := o.members[index]
	o.gateways[index] = member.startProgram("setpriv --inh-caps=-all --bounding-set=" + readServiceCapabilities(member.t) + " sitefs gateway --config sitefs.toml")
}

func (o *office) waitUntilProtected() {
	for _, member := range o.members {
		member.repeatUntilSuccess("sitefs pair status --config sitefs.toml")
	}
}

// newOffice returns a protected office, whose workstation has the lines hosts in /etc/hosts.
func newOffice(t *testing.T, subnet, hosts, pairFlags string) *office {
	t.Parallel()
	router, bridge := machine{t, t.TempDir(), os.Getpid()}, "lan"+subnet
	router.runScript("ip link set lo up; ip link add %[1]s address 02:00:00:00:00:01 up type bridge; ip address add %[2]s.1/24 dev %[1]s", bridge, subnet)
	store := storetest.Start(t, storetest.Options{}).Config
	uplink, err := link.New(link.Config{})
	require.NoError(t, err)
	t.Cleanup(uplink.Close)
	route, err := uplink.AddRoute(subnet+".1:0", strings.TrimPrefix(store.Endpoints[0], "http://"))
	require.NoError(t, err)

	first, second := router.addMachine(bridge, subnet+".2"), router.addMachine(bridge, subnet+".3")
	o := &office{members: [2]machine{first, second}, workstation: router.addMachine(bridge, subnet+".4")}
	o.workstation.runScript("echo '%s' >hosts; mount --bind hosts /etc/hosts; head -c 3000000 /dev/urandom >plan", hosts)
	first.runScript(`cat >sitefs.toml <<END
site = "london"
state_directory = "state"
store = {bucket = %q, region = "us-east-1", endpoints = ["http://%s"], path_style = true, allow_http = true, access_key_id = %q, secret_access_key = %q}
smb.users = [{name = "ana", nt_hash = "%x"}]
END
sitefs init --config sitefs.toml`, store.Bucket, route.Address(), store.AccessKeyID, store.SecretAccessKey, auth.HashPassword(password))
	o.startGateway(0)
	o.workstation.repeatUntilSuccess(formatClientScript("put plan") + " --ip-address " + subnet + ".2")
	first.runScript("sitefs pair add %s.3 --config sitefs.toml --output %s/sitefs.toml %s", subnet, second.directory, pairFlags)
	o.startGateway(1)
	o.waitUntilProtected()
	return o
}

// requireShareReturns reads the last save and makes another.
func (o *office) requireShareReturns() {
	o.workstation.t.Helper()
	startTime := time.Now()
	o.workstation.repeatUntilSuccess(formatClientScript("get plan loaded"))
	o.workstation.t.Log("the share returned after", time.Since(startTime))
	o.workstation.runScript("cmp plan loaded; head -c 3000000 /dev/urandom >plan; %s", formatClientScript("put plan"))
}

// losePowerInTurn silences each member in turn, and returns it as the standby.
func (o *office) losePowerInTurn() {
	for index, member := range o.members {
		member.runScript("ip link set eth0 down")
		o.gateways[index].Kill()
		o.requireShareReturns()
		member.repeatUntilSuccess("! ip -4 address show dev eth0 | grep /32")
		member.runScript("ip link set eth0 up")
		o.startGateway(index)
		o.waitUntilProtected()
		o.requireShareReturns()
	}
}

func TestFloatingAddressFollowsThePrimary(t *testing.T) {
	const hasAddress = "ip -4 address show dev eth0 | grep 192.0.2.10/32"
	o := newOffice(t, "192.0.2", "192.0.2.10 files.test", "--floating-address 192.0.2.10")
	o.losePowerInTurn()

	idle, err := net.Dial("tcp", "192.0.2.10:445")
	require.NoError(t, err)
	defer idle.Close()
	require.NoError(t, errors.Join(idle.(*net.TCPConn).SetKeepAlive(false), idle.SetDeadline(time.Now().Add(timeout))))
	o.members[1].repeatUntilSuccess(fmt.Sprintf("find state -name connections -exec od -An -tx1 {} + | tr -d ' \n' | grep 01bd%04x", idle.LocalAddr().(*net.TCPAddr).Port))
	o.gateways[0].SendSignal(syscall.SIGSTOP)
	_, err = idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET, "a client that sends nothing must learn of the takeover")
	o.requireShareReturns()
	o.members[0].repeatUntilSuccess("! " + hasAddress)
	o.gateways[0].SendSignal(syscall.SIGCONT)
	o.waitUntilProtected()
	require.NotContains(t, o.members[0].runScript("ip address"), "192.0.2.10")

	o.members[0].runScript("sitefs pair takeover --config sitefs.toml")
	require.NotContains(t, o.members[1].runScript("ip address"), "192.0.2.10")
	o.requireShareReturns()
}

func TestNameWithBothAddressesReachesThePrimary(t *testing.T) {
	newOffice(t, "198.51.100", "198.51.100.2 files.test\n198.51.100.3 files.test", "").losePowerInTurn()
}
