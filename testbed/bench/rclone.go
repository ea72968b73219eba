package bench

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/store"
)

// rcloneTuning uploads almost at once and lists each directory in use every second.
// Behind Samba a shorter directory cache overloads a distant site; see journal/testbed.md.
const rcloneTuning = "--vfs-write-back=100ms --dir-cache-time=1s --attr-timeout=1s --transfers=32 --checkers=64 " +
	"--use-server-modtime --vfs-fast-fingerprint --s3-no-check-bucket --s3-no-head"

// StartMinIO starts a MinIO server with one unversioned bucket.
func (d *Deployment) StartMinIO(ctx context.Context) (cluster.StoreAccess, error) {
	access := cluster.StoreAccess{Addresses: []string{""}, Bucket: "files", AccessKey: "testbed", SecretKey: rand.Text()}
	directory, err := d.createDirectory("minio")
	if err == nil {
		_, err = d.createDirectory("minio", "data", access.Bucket)
	}
	if err == nil {
		err = d.reserveAddresses(&access.Addresses[0])
	}
	if err != nil {
		return access, err
	}
	command := exec.Command("minio", "server", "--quiet", "--address", access.Addresses[0], "--certs-dir", directory+"/certs", directory+"/data")
	command.Env = append(command.Environ(), "MINIO_ROOT_USER="+access.AccessKey, "MINIO_ROOT_PASSWORD="+access.SecretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off")
	_, err = d.startProcess(ctx, "minio", command, cluster.NewHTTPProbe("http://"+access.Addresses[0]+"/minio/health/cluster"))
	return access, err
}

// startRclone mounts one MinIO bucket at every site. rclone needs more of the S3 API than the stand-in store has.
func startRclone(ctx context.Context, d *Deployment, profile cluster.Profile, isTuned bool) error {
	access, err := d.StartMinIO(ctx)
	if err != nil {
		return err
	}
	storeAddress, err := d.serveHTTP(newCountingProxy(access.Addresses[0], store.Config{Latency: profile.StoreLatency, HasLatencyTail: profile.HasRealisticStore}))
	if err != nil {
		return err
	}
	d.Description.StoreAddresses, d.Description.StoreLatencyMilliseconds = []string{storeAddress}, profile.StoreLatency.Seconds()*1000
	controlAddresses := make([]string, len(d.Description.Sites))
	for siteIndex, site := range d.Description.Sites {
		endpoint, err := d.addRoute(siteIndex, storeAddress)
		if err != nil {
			return err
		}
		mountPoint, err := d.createDirectory(site.Name, "share")
		if err != nil {
			return err
		}
		if err := d.reserveAddresses(&controlAddresses[siteIndex]); err != nil {
			return err
		}
		command := exec.Command("rclone", "mount", ":s3:"+access.Bucket, mountPoint, "--config=", "--cache-dir="+mountPoint+".cache", "--vfs-cache-mode=full",
			"--s3-provider=Minio", "--s3-endpoint=http://"+endpoint, "--rc", "--rc-addr="+controlAddresses[siteIndex],
			"--s3-access-key-id="+access.AccessKey, "--s3-secret-access-key="+access.SecretKey)
		if isTuned {
			command.Args = append(command.Args, strings.Fields(rcloneTuning)...)
		}
		if err := d.startMount(ctx, site.Name+"-rclone", mountPoint, command); err != nil {
			return err
		}
		if err := d.StartSamba(ctx, siteIndex, mountPoint, selectSambaTuning(isTuned)); err != nil {
			return err
		}
	}
	if !isTuned { // The default directory cache lasts five minutes.
		d.invalidateCaches = func() {
			for _, address := range controlAddresses { // SIGHUP does not refresh a directory in which the site has made another.
				_ = exec.CommandContext(ctx, "rclone", "rc", "--config=", "--url=http://"+address, "vfs/refresh", "recursive=true").Run()
			}
		}
	}
	return nil
}

// newCountingProxy gives another S3 server the stand-in store's added latency and request counts.
func newCountingProxy(targetAddress string, config store.Config) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: targetAddress})
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	var mu sync.Mutex
	counts := map[string]int64{}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mu.Lock()
		if request.URL.Path == "/_testbed/counts" {
			defer mu.Unlock()
			var result store.Counts
			for requestType, count := range counts {
				result.Counts = append(result.Counts, store.Count{Type: requestType, RequestCount: count})
			}
			_ = json.NewEncoder(response).Encode(result)
			return
		}
		if request.URL.Query().Has("prefix") {
			counts["list"]++
		} else {
			counts[strings.ToLower(request.Method)]++
		}
		mu.Unlock()
		time.Sleep(config.DrawLatency())
		proxy.ServeHTTP(response, request)
	})
}
