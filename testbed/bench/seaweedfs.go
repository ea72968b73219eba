package bench

import (
	"context"
	"os/exec"
	"strings"

	"sitefs/testbed/cluster"
)

const seaweedTuning = "-cacheMetaTtlSec=0 -dirIdleEvictSec=0 -disableXAttr -defaultPermissions=false -cacheCapacityMB=512"

// startSeaweedFS mounts one central filer at every site. The filer is its own
// store, so the profile's added store latency does not apply to it.
func startSeaweedFS(ctx context.Context, d *Deployment, _ cluster.Profile, isTuned bool) error {
	filerHTTP, filerGRPC, err := d.startSeaweedServer(ctx)
	if err != nil {
		return err
	}
	for siteIndex, site := range d.Description.Sites {
		httpAddress, err := d.addRoute(siteIndex, filerHTTP)
		if err != nil {
			return err
		}
		grpcAddress, err := d.addRoute(siteIndex, filerGRPC)
		if err != nil {
			return err
		}
		mountPoint, err := d.createDirectory(site.Name, "share")
		if err != nil {
			return err
		}
		// filerProxy keeps the file data on the link, too.
		command := exec.Command("weed", "-logtostderr", "mount", "-dir="+mountPoint, "-filer="+httpAddress+"."+getPort(grpcAddress), "-volumeServerAccess=filerProxy",
			"-cacheDir="+mountPoint+".cache", "-localSocket="+mountPoint+".socket", "-allowOthers=false")
		if isTuned {
			command.Args = append(command.Args, strings.Fields(seaweedTuning)...)
		}
		if err := d.startMount(ctx, site.Name+"-weed", mountPoint, command); err != nil {
			return err
		}
		if err := d.StartSamba(ctx, siteIndex, mountPoint, selectSambaTuning(isTuned)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployment) startSeaweedServer(ctx context.Context) (filerHTTP, filerGRPC string, err error) {
	directory, err := d.createDirectory("weed")
	if err != nil {
		return "", "", err
	}
	var masterHTTP, masterGRPC, volumeHTTP, volumeGRPC string
	if err := d.reserveAddresses(&masterHTTP, &masterGRPC, &volumeHTTP, &volumeGRPC, &filerHTTP, &filerGRPC); err != nil {
		return "", "", err
	}
	command := exec.Command("weed", "-logtostderr", "server", "-filer", "-dir="+directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=30", "-volume.preStopSeconds=0", "-filer.localSocket="+directory+"/filer.socket",
		"-master.port="+getPort(masterHTTP), "-master.port.grpc="+getPort(masterGRPC),
		"-volume.port="+getPort(volumeHTTP), "-volume.port.grpc="+getPort(volumeGRPC),
		"-filer.port="+getPort(filerHTTP), "-filer.port.grpc="+getPort(filerGRPC))
	command.Dir = directory
	_, err = d.startProcess(ctx, "weed", command, func(ctx context.Context) error {
		if err := cluster.FetchJSON(ctx, "http://"+filerHTTP+"/", nil); err != nil {
			return err
		}
		// Writes fail until the server has volumes.
		return cluster.FetchJSON(ctx, "http://"+masterHTTP+"/vol/grow?count=7", nil)
	})
	return filerHTTP, filerGRPC, err
}
