//go:build interop

// Package minio starts MinIO for interoperability tests. The minio program must be on PATH.
package minio

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"

	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store/storetest"
)

// Start runs MinIO on a loopback port until the test ends, and returns the configuration of an empty,
// versioned bucket.
func Start(t testing.TB) s3store.Config {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	listener.Close()
	config := s3store.Config{
		Endpoints: []string{"http://" + address}, Bucket: storetest.Bucket, PathStyle: true,
		AccessKeyID: storetest.AccessKey, SecretAccessKey: storetest.SecretKey,
	}
	command := exec.Command("minio", "server", "--quiet", "--certs-dir", t.TempDir(), "--address", address, t.TempDir())
	command.Env = append(os.Environ(), "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "AWS_EC2_METADATA_DISABLED=true",
		"MINIO_ROOT_USER="+config.AccessKeyID, "MINIO_ROOT_PASSWORD="+config.SecretAccessKey)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	if err := command.Start(); err != nil {
		t.Fatalf("start MinIO (conda-forge package minio-server): %v", err)
	}
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	client := storetest.NewClient(t, config)
	storetest.WaitUntil(t, func() error {
		return errors.Join(client.CreateBucket(t.Context()), client.EnableVersioning(t.Context()))
	})
	return config
}
