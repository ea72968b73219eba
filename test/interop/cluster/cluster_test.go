//go:build interop

// Package cluster tests whole clusters with external programs: MinIO, smbclient and Samba.
package cluster

import (
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/test/interop/minio"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

func TestScenariosOnMinIO(t *testing.T) {
	for name, noSequencer := range map[string]bool{"WithSequencer": false, "WithoutSequencer": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunScenarios(t, func(t *testing.T) cluster.Options {
				config := minio.Start(t)
				return cluster.Options{BinaryDirectory: binaryDirectory, NoSequencer: noSequencer, ExternalStore: &cluster.StoreAccess{
					Addresses: []string{strings.TrimPrefix(config.Endpoints[0], "http://")},
					Bucket:    config.Bucket, AccessKey: config.AccessKeyID, SecretKey: config.SecretAccessKey,
				}}
			})
		})
	}
}

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output[max(0, len(output)-4000):])
	}
	return string(output)
}

func runSMBClient(t *testing.T, description cluster.Description, siteIndex int, localDirectory, commands string) {
	t.Helper()
	start := time.Now()
	if _, err := description.GetEndpoint(siteIndex).RunProgram(t.Context(), localDirectory, "prompt off; recurse on; "+commands); err != nil {
		t.Fatal(err)
	}
	t.Logf("%q at %s took %s", commands, description.Sites[siteIndex].Name, time.Since(start).Round(time.Millisecond))
}

// listTree returns the size of every file under directory.
func listTree(t *testing.T, client *smbclient.Client, directory string) (sizes map[string]int64, err error) {
	err = client.Run(t.Context(), workload.OperationTimeout, func(share *smb2.Share) error {
		sizes = map[string]int64{}
		return fs.WalkDir(share.DirFS(directory), ".", func(filePath string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			info, err := entry.Info()
			if err == nil {
				sizes[filePath] = info.Size()
			}
			return err
		})
	})
	return sizes, err
}

// copyAcrossSites copies parent/name into one site and out of another, and compares the bytes.
func copyAcrossSites(t *testing.T, parent, name string) {
	// The tree is read cold and one file at a time, so the link delay is left out.
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 2, NoDelay: true})
	runSMBClient(t, running.Description(), 0, filepath.Join(parent, name), "mkdir copy; cd copy; mput *")
	expected, err := listTree(t, running.NewClient(0), "copy")
	if err != nil {
		t.Fatal(err)
	}
	reader, start := running.NewClient(1), time.Now()
	err = workload.WaitUntil(t.Context(), 5*time.Minute, func() error {
		actual, err := listTree(t, reader, "copy")
		if err == nil && !maps.Equal(actual, expected) {
			err = fmt.Errorf("the second site lists %d files, expected %d with equal sizes", len(actual), len(expected))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d files were listed at the second site after %s", len(expected), time.Since(start).Round(time.Millisecond))
	outputDirectory := t.TempDir()
	runSMBClient(t, running.Description(), 1, outputDirectory, "cd copy; mget *")
	runProgram(t, parent, "diff", "--recursive", "--brief", name+"/", outputDirectory)
}

func TestSMBClientCopiesGoSourceTree(t *testing.T) {
	copyAcrossSites(t, strings.TrimSpace(runProgram(t, "", "go", "env", "GOROOT")), "src")
}

func TestSMBClientCopiesGibibyteFile(t *testing.T) {
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "model.rvt"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := io.CopyN(file, rand.Reader, 1<<30); err != nil {
		t.Fatal(err)
	}
	copyAcrossSites(t, directory, ".")
}
