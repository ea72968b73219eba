package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"sitefs/testbed/cluster"
)

// System is one product in one configuration.
type System struct {
	Name string
	// IsSitefs systems must keep every promise, or the benchmark fails.
	IsSitefs bool
	// A system runs the suites between sites, the local suite, or both.
	hasSites, hasLocal bool
	programs           []string
	start              func(context.Context, *Deployment, cluster.Profile) error
}

// NewSitefsSystem returns sitefs with the build and configuration in options.
func NewSitefsSystem(name string, options cluster.Options) System {
	start := func(ctx context.Context, d *Deployment, profile cluster.Profile) error {
		options := options
		if parent := options.RemoteDirectory; parent != "" {
			directory, err := os.MkdirTemp(parent, "sitefs-bench")
			if err != nil {
				return err
			}
			d.addCleanup(func() { _ = os.RemoveAll(directory) })
			options.RemoteDirectory = directory
		}
		options.Directory, options.Profile, options.SiteCount = filepath.Join(d.directory, "cluster"), profile.Name, profile.SiteCount
		running, err := cluster.Launch(ctx, options)
		if err != nil {
			return err
		}
		d.addCleanup(running.Stop)
		d.Description, d.serverProcessID = running.Description(), running.GetProcessID(cluster.FormatSiteName(0))
		return nil
	}
	return System{Name: name, IsSitefs: true, hasSites: true, hasLocal: true, start: start}
}

// ListPeerNames returns every name that LookupPeer accepts.
func ListPeerNames() []string {
	return []string{"rclone", "rclone-tuned", "syncthing", "syncthing-tuned", "seaweedfs", "seaweedfs-tuned", "samba", "samba-tuned"}
}

// LookupPeer returns a peer system. "samba" is Samba on the local disk, for the local suite only.
func LookupPeer(name string) (System, error) {
	product, isTuned := strings.CutSuffix(name, "-tuned")
	system := System{Name: name, hasSites: true, programs: []string{"smbd", "pdbedit"}}
	var start func(context.Context, *Deployment, cluster.Profile, bool) error
	switch product {
	case "rclone":
		start, system.programs = startRclone, append(system.programs, "rclone", "minio", "fusermount3")
	case "syncthing":
		start, system.programs = startSyncthing, append(system.programs, "syncthing")
	case "seaweedfs":
		start, system.programs = startSeaweedFS, append(system.programs, "weed", "fusermount3")
	case "samba":
		start, system.hasSites, system.hasLocal = startLocalSamba, false, true
	default:
		return System{}, fmt.Errorf("peer is %q, expected one of %s", name, strings.Join(ListPeerNames(), ", "))
	}
	system.start = func(ctx context.Context, d *Deployment, profile cluster.Profile) error {
		if isTuned && system.hasSites && profile.HasPacketLinks {
			if err := d.tuneTCP(); err != nil {
				return err
			}
		}
		if err := d.AddSites(profile); err != nil {
			return err
		}
		return start(ctx, d, profile, isTuned)
	}
	return system, nil
}

func (s System) checkPrograms() error {
	for _, program := range s.programs {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("system %s: %w", s.Name, err)
		}
	}
	return nil
}

func startLocalSamba(ctx context.Context, d *Deployment, _ cluster.Profile, isTuned bool) error {
	sharePath, err := d.createDirectory("share")
	if err != nil {
		return err
	}
	if isTuned {
		return d.StartSamba(ctx, 0, sharePath, localSambaTuning)
	}
	return d.StartSamba(ctx, 0, sharePath, "")
}
