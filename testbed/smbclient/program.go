package smbclient

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
)

// RunProgram runs commands in Samba's smbclient program, in localDirectory, and returns its output.
func (e Endpoint) RunProgram(ctx context.Context, localDirectory, commands string) (string, error) {
	host, port, err := net.SplitHostPort(e.Address)
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, "smbclient", "//"+host+"/"+e.Share, "--port", port, "--configfile", os.DevNull, "--user", e.User, "--command", commands)
	if e.IsProgramEncrypted {
		command.Args = append(command.Args, "--client-protection=encrypt")
	} else if e.RequireSigning {
		command.Args = append(command.Args, "--client-protection=sign")
	}
	command.Dir = localDirectory
	command.Env = append(command.Environ(), "PASSWD="+e.Password)
	output, err := command.CombinedOutput()
	// The exit status ignores failures inside mput and mget.
	if index := bytes.Index(output, []byte("NT_STATUS_")); err != nil || index >= 0 {
		output = output[max(0, index):]
		return "", fmt.Errorf("smbclient %q failed (%s): %s", commands, command.ProcessState, output[:min(len(output), 2000)])
	}
	return string(output), nil
}
