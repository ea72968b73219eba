package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store"
	"sitefs/testbed/store/storetest"
)

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func expectErrorCode(t *testing.T, err error, code string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), code) {
		t.Fatalf("error is %v, expected %s", err, code)
	}
}

func expectBody(t *testing.T, client objectstore.Store, key, versionID string, expected []byte) {
	t.Helper()
	object, err := client.Get(t.Context(), key, objectstore.GetOptions{VersionID: versionID})
	if err != nil || !bytes.Equal(object.Body, expected) {
		t.Fatalf("Get(%q, %q) returned %.20q, %v, expected %.20q", key, versionID, object.Body, err, expected)
	}
}

func putObject(t *testing.T, client objectstore.Store, key string, body []byte) objectstore.Version {
	t.Helper()
	version, err := client.Put(t.Context(), key, body, objectstore.Condition{})
	expectError(t, err, nil)
	return version
}

func waitForBlobCount(t *testing.T, node *storetest.Node, expected int) {
	t.Helper()
	storetest.WaitUntil(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(node.Directory, "blobs", "*-*")); len(files) != expected {
			return fmt.Errorf("the node has %d blobs, expected %d", len(files), expected)
		}
		return nil
	})
}

func TestRequestRateDelaysPutsAndGets(t *testing.T) {
	const minDuration = 200 * time.Millisecond
	client := storetest.NewClient(t, storetest.Start(t, storetest.Options{RequestBytesPerSecond: 5000}).Config)
	body, startTime := make([]byte, 1000), time.Now()
	putObject(t, client, "key", body)
	putTime := time.Now()
	expectBody(t, client, "key", "", body)
	if putDuration, getDuration := putTime.Sub(startTime), time.Since(putTime); min(putDuration, getDuration) < minDuration {
		t.Errorf("the put took %s and the get %s, expected at least %s each", putDuration, getDuration, minDuration)
	}
}

func TestRefusesWrongCredentialsAndBucket(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{})
	for code, change := range map[string]func(*s3store.Config){
		"SignatureDoesNotMatch": func(config *s3store.Config) { config.SecretAccessKey = "wrong" },
		"InvalidAccessKeyId":    func(config *s3store.Config) { config.AccessKeyID = "wrong" },
		"NoSuchBucket":          func(config *s3store.Config) { config.Bucket = "missing" },
	} {
		config := cluster.Config
		change(&config)
		_, err := storetest.NewClient(t, config).Get(t.Context(), "key", objectstore.GetOptions{})
		expectError(t, err, objectstore.ErrAccessDenied)
		expectErrorCode(t, err, code)
	}
}

func TestRefusesWrongChecksum(t *testing.T) {
	client := storetest.NewClient(t, storetest.Start(t, storetest.Options{}).Config)
	for _, size := range []int{10, 1 << 20} {
		_, err := client.Client().PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new(storetest.Bucket), Key: new("key"), Body: bytes.NewReader(conformance.NewBody(1, size)), ChecksumCRC32: new("AAAAAA=="),
		})
		expectErrorCode(t, err, "BadDigest")
		_, err = client.Get(t.Context(), "key", objectstore.GetOptions{})
		expectError(t, err, objectstore.ErrNotFound)
	}
}

func TestKeepsNullVersionAfterEnablingVersioning(t *testing.T) {
	config := storetest.Start(t, storetest.Options{}).Config
	config.Bucket = "adopted"
	client := storetest.NewClient(t, config)
	expectError(t, errors.Join(client.CreateBucket(t.Context()), client.CreateBucket(t.Context())), nil)
	for _, body := range []string{"overwritten", "unversioned"} {
		if version, err := client.Upload(t.Context(), "key", bytes.NewReader([]byte(body)), int64(len(body)), nil, objectstore.Condition{}); err != nil || version.VersionID != "" {
			t.Fatalf("version ID is %q with error %v, expected neither", version.VersionID, err)
		}
	}
	expectError(t, objectstore.VerifyConditions(t.Context(), platform.System{}, client), objectstore.ErrUnsupportedStore)

	expectError(t, client.EnableVersioning(t.Context()), nil)
	if status, err := client.GetVersioningStatus(t.Context()); status != "Enabled" {
		t.Fatalf("versioning status is %q, %v, expected Enabled", status, err)
	}
	putObject(t, client, "key", []byte("versioned"))
	expectBody(t, client, "key", "null", []byte("unversioned"))
	page, err := client.ListVersions(t.Context(), objectstore.ListOptions{})
	if err != nil || len(page.Objects) != 2 || page.Objects[1].VersionID != "null" {
		t.Fatalf("listed %+v, %v, expected one new version and the null version", page.Objects, err)
	}
}

func TestReportsLifecycleStorageClassAndTime(t *testing.T) {
	client := storetest.NewClient(t, storetest.Start(t, storetest.Options{}).Config)
	if rules, err := client.GetLifecycleRules(t.Context()); rules != nil || err != nil {
		t.Fatalf("rules are %+v, %v, expected none", rules, err)
	}
	_, err := client.Client().PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(storetest.Bucket),
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("disabled"), Status: types.ExpirationStatusDisabled, Expiration: &types.LifecycleExpiration{Days: new(int32(1))}},
			{
				ID: new("history"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("old/")},
				NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7))},
			},
		}},
	})
	expectError(t, err, nil)
	expected := []s3store.LifecycleRule{{ID: "history", Prefix: "old/", ExpiresNoncurrent: true, NoncurrentDays: 7}}
	if rules, err := client.GetLifecycleRules(t.Context()); !reflect.DeepEqual(rules, expected) {
		t.Fatalf("rules are %+v, %v, expected %+v", rules, err, expected)
	}

	_, err = client.Client().PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(storetest.Bucket), Key: new("key"), StorageClass: types.StorageClassGlacier})
	expectError(t, err, nil)
	_, err = client.Get(t.Context(), "key", objectstore.GetOptions{})
	expectError(t, err, objectstore.ErrArchived)
	if page, err := client.List(t.Context(), objectstore.ListOptions{}); err != nil || page.Objects[0].StorageClass != "GLACIER" {
		t.Fatalf("listed %+v, %v, expected GLACIER", page.Objects, err)
	}
	if serverTime, err := client.GetServerTime(t.Context()); time.Since(serverTime).Abs() > time.Minute {
		t.Fatalf("server time is %v, %v, expected the present", serverTime, err)
	}
}

func TestInjectsFaults(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{})
	client := storetest.NewClient(t, cluster.Config)
	for _, test := range []struct {
		faults      store.Faults
		code        string
		expectedGet error
	}{
		{store.Faults{ConflictRate: 1}, "ConditionalRequestConflict", objectstore.ErrNotFound},
		{store.Faults{UnavailableRate: 1}, "SlowDown", objectstore.ErrNotFound},
		{store.Faults{LostReplyRate: 1}, "EOF", nil},
	} {
		cluster.Nodes[0].SetFaults(test.faults)
		_, err := client.Put(t.Context(), "key", []byte("body"), objectstore.ExpectETag(""))
		expectErrorCode(t, err, test.code)
		if objectstore.IsClassified(err) {
			t.Fatalf("%v is classified, expected an unknown outcome", err)
		}
		cluster.Nodes[0].SetFaults(store.Faults{})
		_, err = client.Get(t.Context(), "key", objectstore.GetOptions{})
		expectError(t, err, test.expectedGet)
	}
}

func TestCountsRequests(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{UseTLS: true})
	client := storetest.NewClient(t, cluster.Config)
	putObject(t, client, ".sitefs/feed/1", []byte("one"))
	putObject(t, client, ".sitefs/feed/2", []byte("two"))
	expectBody(t, client, ".sitefs/feed/1", "", []byte("one"))
	expected := []store.Count{
		{Type: "get", Prefix: ".sitefs/feed/", RequestCount: 1, ResponseBytes: 3},
		{Type: "put", Prefix: ".sitefs/feed/", RequestCount: 2, RequestBytes: 6},
	}
	if counts := cluster.Nodes[0].GetCounts(); !slices.Equal(counts, expected) {
		t.Fatalf("counts are %+v, expected %+v", counts, expected)
	}
}

func TestReclaimsBlobsOfDeletedAndRefusedPuts(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{})
	client := storetest.NewClient(t, cluster.Config)
	body := conformance.NewBody(1, 1<<20)
	deleted := putObject(t, client, "key", body)
	putObject(t, client, "key", body)
	_, err := client.Put(t.Context(), "key", body, objectstore.ExpectETag(""))
	expectError(t, err, objectstore.ErrPreconditionFailed)
	expectError(t, client.Delete(t.Context(), "key", deleted.VersionID), nil)
	waitForBlobCount(t, cluster.Nodes[0], 1)

	cluster.Nodes[0].Stop()
	orphan := filepath.Join(cluster.Nodes[0].Directory, "blobs", "000000000001-0000000000000001")
	expectError(t, os.WriteFile(orphan, body, 0o600), nil)
	cluster.Nodes[0].Restart()
	cluster.Nodes[0].WaitUntilHealthy()
	waitForBlobCount(t, cluster.Nodes[0], 1)
	expectBody(t, client, "key", "", body)
}
