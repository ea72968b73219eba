package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const sambaConfigFormat = `[global]
server role = standalone server
interfaces = 127.0.0.1
bind interfaces only = yes
smb ports = %[2]s
disable netbios = yes
multicast dns register = no
load printers = no
disable spoolss = yes
private dir = %[1]s
lock directory = %[1]s
state directory = %[1]s
cache directory = %[1]s
pid directory = %[1]s
ncalrpc dir = %[1]s/ncalrpc
log file = %[1]s/log
[%[3]s]
path = %[4]s
read only = no
%[5]s
`

// sambaTuning spares a FUSE file system the directory scan for each absent name and the extended attribute requests.
const sambaTuning = `case sensitive = yes
store dos attributes = no
ea support = no`

// localSambaTuning gives Samba the request size and the order of signing algorithms that sitefs negotiates.
const localSambaTuning = `[global]
smb2 max read = 1048576
smb2 max write = 1048576
server smb3 signing algorithms = HMAC-SHA256, AES-128-CMAC`

func selectSambaTuning(isTuned bool) string {
	if isTuned {
		return sambaTuning
	}
	return ""
}

// StartSamba serves sharePath as the share of one site. extraConfig follows the share's section.
func (d *Deployment) StartSamba(ctx context.Context, siteIndex int, sharePath, extraConfig string) error {
	site := d.Description.Sites[siteIndex]
	directory, err := d.createDirectory(site.Name, "samba")
	if err != nil {
		return err
	}
	configPath := filepath.Join(directory, "smb.conf")
	config := fmt.Sprintf(sambaConfigFormat, directory, getPort(site.SMBAddress), d.Description.Share, sharePath, extraConfig)
	if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
		return err
	}
	addUser := exec.CommandContext(ctx, "pdbedit", "--configfile", configPath, "--create", "--password-from-stdin", "--user", d.Description.User)
	addUser.Stdin = strings.NewReader(strings.Repeat(d.Description.Password+"\n", 2))
	if output, err := addUser.CombinedOutput(); err != nil {
		return fmt.Errorf("pdbedit: %w: %s", err, output)
	}
	command := exec.Command("smbd", "--foreground", "--no-process-group", "--configfile", configPath, "--log-basename", directory)
	process, err := d.startProcess(ctx, site.Name+"-samba", command, d.Description.NewShareProbe(siteIndex))
	if err == nil && siteIndex == 0 {
		d.serverProcessID = process.ID()
	}
	return err
}
