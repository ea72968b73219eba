//go:build interop

// Package smbtorture runs Samba's SMB2 conformance tests against a gateway process.
package smbtorture

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/server/smb/auth"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
)

const (
	// minimumPassCount is the score of Samba 4.17 on the same tests.
	minimumPassCount = 338
	// parallelCount exceeds the core count because most tests sleep.
	parallelCount = 12
	testTimeout   = 150 * time.Second
	password      = "smbtorture-password"
)

//go:embed expected.tsv
var expectedResults string

var runsAll = flag.Bool("all", false, "also run the tests that are expected to fail or skip, and report changed results")

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// expectation is one row of expected.tsv.
type expectation struct {
	name, result, account, reason string
}

func parseExpectations(t *testing.T) []expectation {
	var expectations []expectation
	for line := range strings.Lines(expectedResults) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := append(strings.Split(strings.TrimSuffix(line, "\n"), "\t"), "")
		if len(fields) < 4 || fields[1] != "pass" && fields[3] == "" {
			t.Fatalf("expected.tsv has the row %q, expected a test, a result, an account and, unless it passes, a reason", line)
		}
		expectations = append(expectations, expectation{fields[0], fields[1], fields[2], fields[3]})
	}
	return expectations
}

// buildGatewayConfig sets only accounts and one share for each test.
func buildGatewayConfig(testCount int) string {
	var config strings.Builder
	config.WriteString("[smb]\nadministrators = ['admin']\n")
	for _, account := range []string{"user", "admin"} {
		fmt.Fprintf(&config, "[[smb.users]]\nname = '%s'\nnt_hash = '%x'\n", account, auth.HashPassword(password))
	}
	for index := range testCount {
		fmt.Fprintf(&config, "[[smb.shares]]\nname = 'test%[1]d'\npath = '/test%[1]d'\n", index)
	}
	return config.String()
}

var resultPattern = regexp.MustCompile(`(?m)^(success|skip|failure|error): `)

// runTest returns "pass", "skip" or "fail", and the output.
func runTest(t *testing.T, address, share string, test expectation) (string, string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	directory := t.TempDir()
	command := exec.CommandContext(ctx, "smbtorture", "--configfile", os.DevNull, "--basedir", directory, "--smb-ports", port,
		"--user", test.account+"%"+password, "--option", "torture:timelimit=1",
		"--option", "torture:user2name=admin", "--option", "torture:user2password="+password, "//"+filepath.Join(host, share), test.name)
	command.Dir = directory
	output, err := command.CombinedOutput()
	match := resultPattern.FindSubmatch(output)
	switch {
	case err != nil || match == nil:
		return "fail", fmt.Sprintf("%s\n%v", output, err)
	case string(match[1]) == "success":
		return "pass", string(output)
	case string(match[1]) == "skip":
		return "skip", string(output)
	}
	return "fail", string(output)
}

func TestSMB2(t *testing.T) {
	if _, err := exec.LookPath("smbtorture"); err != nil {
		t.Fatalf("install the Debian package samba-testsuite: %v", err)
	}
	expectations := parseExpectations(t)
	running := clustertest.Launch(t, cluster.Options{
		BinaryDirectory: binaryDirectory, SiteCount: 1, StoreNodeCount: 1, NoDelay: true,
		GatewayConfig: []string{buildGatewayConfig(len(expectations))},
	})
	var group sync.WaitGroup
	var selectedCount, runCount, passCount atomic.Int64
	slots := make(chan struct{}, parallelCount)
	for index, test := range expectations {
		if test.result == "excluded" || test.result != "pass" && !*runsAll {
			continue
		}
		selectedCount.Add(1)
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			t.Run(test.name, func(t *testing.T) {
				runCount.Add(1)
				result, output := runTest(t, running.Description().Sites[0].SMBAddress, fmt.Sprint("test", index), test)
				if result == "pass" {
					passCount.Add(1)
				}
				if result != test.result {
					t.Errorf("result is %s, expected %s\n%s", result, test.result, output)
				}
			})
		})
	}
	group.Wait()
	t.Logf("%d of %d tests pass", passCount.Load(), len(expectations))
	// With -run, only some tests count.
	if runCount.Load() == selectedCount.Load() && passCount.Load() < minimumPassCount {
		t.Errorf("%d tests pass, expected at least %d", passCount.Load(), minimumPassCount)
	}
}
