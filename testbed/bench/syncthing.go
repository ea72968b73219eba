package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"text/template"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// syncthingConfig turns off everything that would leave the machine: discovery,
// relays, NAT traversal, usage and crash reports, and upgrades.
const syncthingConfig = `<configuration version="51">
{{range .Directories}}<folder id="files/{{.}}" path="{{html $.Self.SharePath}}/{{.}}" type="sendreceive" rescanIntervalS="3600" fsWatcherEnabled="true" autoNormalize="true"
  {{if $.IsTuned}}fsWatcherDelayS="0.01" fsWatcherTimeoutS="0.01"{{else}}fsWatcherDelayS="10"{{end}}>
  {{range $.Devices}}<device id="{{.ID}}"/>{{end}}
  <maxConflicts>10</maxConflicts>
  {{if $.IsTuned}}
  <pullerDelayS>0.1</pullerDelayS><pullerPauseS>1</pullerPauseS><scanProgressIntervalS>-1</scanProgressIntervalS>
  <copiers>32</copiers><maxConcurrentWrites>64</maxConcurrentWrites><caseSensitiveFS>true</caseSensitiveFS>
  <hashers>4</hashers><order>smallestFirst</order><pullerMaxPendingKiB>262144</pullerMaxPendingKiB>
  {{else}}
  <pullerDelayS>1</pullerDelayS><maxConcurrentWrites>16</maxConcurrentWrites>
  {{end}}
</folder>{{end}}
{{range .Devices}}<device id="{{.ID}}" compression="metadata"><address>tcp://{{.Address}}</address>
  {{if $.IsTuned}}<numConnections>8</numConnections><maxRequestKiB>262144</maxRequestKiB>{{end}}
</device>{{end}}
<gui enabled="false"/>
<options>
  <listenAddress>tcp://{{.Self.Address}}</listenAddress>
  <globalAnnounceEnabled>false</globalAnnounceEnabled><localAnnounceEnabled>false</localAnnounceEnabled>
  <relaysEnabled>false</relaysEnabled><natEnabled>false</natEnabled><stunKeepaliveStartS>0</stunKeepaliveStartS>
  <urAccepted>-1</urAccepted><crashReportingEnabled>false</crashReportingEnabled><autoUpgradeIntervalH>0</autoUpgradeIntervalH>
  <startBrowser>false</startBrowser><reconnectionIntervalS>5</reconnectionIntervalS><setLowPriority>{{not .IsTuned}}</setLowPriority>
  {{if .IsTuned}}
  <maxFolderConcurrency>-1</maxFolderConcurrency><maxConcurrentIncomingRequestKiB>-1</maxConcurrentIncomingRequestKiB><progressUpdateIntervalS>-1</progressUpdateIntervalS>
  {{end}}
</options>
</configuration>
`

type syncthingDevice struct {
	ID, Address, Home, SharePath string
}

// startSyncthing runs a full mesh. Two sites talk over both of their links.
func startSyncthing(ctx context.Context, d *Deployment, profile cluster.Profile, isTuned bool) error {
	// Syncthing alternates between scanning and pulling within each configured directory, so a large
	// download delays all of its files. The tuned set-up configures each project separately.
	directories := []string{""}
	for index := 0; isTuned && index < d.projectCount; index++ {
		directories = append(directories, workload.FormatProjectDirectory(loadDirectory, index))
	}
	devices := make([]syncthingDevice, len(d.Description.Sites))
	inboundAddresses := make([]string, len(devices))
	for siteIndex, site := range d.Description.Sites {
		if err := d.createSyncthingDevice(ctx, site.Name, &devices[siteIndex], directories, isTuned); err != nil {
			return err
		}
		route, err := d.links[siteIndex].AddPath(devices[siteIndex].Address, true)
		if err != nil {
			return err
		}
		inboundAddresses[siteIndex] = route.Address()
		if profile.HasPacketLinks { // One cannot lead to another.
			if inboundAddresses[siteIndex], err = d.serveTCPProxy(route.Address()); err != nil {
				return err
			}
		}
	}
	for siteIndex, self := range devices {
		var peers []syncthingDevice
		for peerIndex, peer := range devices {
			address, err := d.addRoute(siteIndex, inboundAddresses[peerIndex])
			if err != nil {
				return err
			}
			peers = append(peers, syncthingDevice{ID: peer.ID, Address: address})
		}
		var config strings.Builder
		err := template.Must(template.New("").Parse(syncthingConfig)).Execute(&config, map[string]any{"Self": self, "Devices": peers, "Directories": directories, "IsTuned": isTuned})
		if err == nil {
			err = os.WriteFile(filepath.Join(self.Home, "config.xml"), []byte(config.String()), 0o600)
		}
		if err != nil {
			return err
		}
		command := exec.Command("syncthing", "serve", "--home", self.Home, "--no-browser", "--no-restart", "--no-upgrade", "--no-port-probing")
		command.Env = append(command.Environ(), "STMONITORED=1") // Run without the monitor process, which also uploads crash reports.
		if _, err := d.startProcess(ctx, d.Description.Sites[siteIndex].Name+"-syncthing", command, cluster.NewTCPProbe(self.Address)); err != nil {
			return err
		}
		if err := d.StartSamba(ctx, siteIndex, self.SharePath, "veto files = /.stfolder/.stignore/\n"+selectSambaTuning(isTuned)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployment) createSyncthingDevice(ctx context.Context, siteName string, device *syncthingDevice, directories []string, isTuned bool) (err error) {
	if device.SharePath, err = d.createDirectory(siteName, "share"); err != nil {
		return err
	}
	for _, directory := range directories {
		path, err := d.createDirectory(siteName, "share", directory)
		if err == nil && isTuned {
			err = os.WriteFile(filepath.Join(path, ".stignore"), []byte("*.tmp\n/"+loadDirectory+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
	}
	device.Home = filepath.Join(d.directory, siteName, "syncthing")
	if output, err := exec.CommandContext(ctx, "syncthing", "generate", "--home", device.Home, "--no-port-probing").CombinedOutput(); err != nil {
		return fmt.Errorf("syncthing generate (version 2 is required): %w: %s", err, output)
	}
	output, err := exec.CommandContext(ctx, "syncthing", "device-id", "--home", device.Home).Output()
	if err != nil {
		return fmt.Errorf("syncthing device-id: %w", err)
	}
	device.ID = strings.TrimSpace(string(output))
	return d.reserveAddresses(&device.Address)
}
