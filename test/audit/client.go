package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"
)

const (
	// operationTimeout exceeds every pause, so that a request is not abandoned while it can still execute.
	operationTimeout = 90 * time.Second
	flushIdleTime    = 400 * time.Millisecond
	statusDiskFull   = 0xC000007F
)

// client is one SMB session. It keeps its GUID across reconnects, and has one user at a time.
type client struct {
	address    string
	cluster    *clusterDescription
	id         int
	user       string
	guid       [16]byte
	connection net.Conn
	share      *smb2.Share
}

func (c *client) connect(ctx context.Context) error {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 30}
	connection, err := (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext(ctx, "tcp", c.address)
	if err != nil {
		return err
	}
	dialer := smb2.Dialer{
		Negotiator: smb2.Negotiator{RequireMessageSigning: true, ClientGuid: c.guid},
		Initiator:  &smb2.NTLMInitiator{User: c.user, Password: c.cluster.Password},
	}
	session, err := dialer.DialConn(ctx, connection, c.address)
	if err == nil {
		c.share, err = session.WithContext(ctx).Mount(c.cluster.Share)
	}
	if err != nil {
		return errors.Join(err, connection.Close())
	}
	c.connection = connection
	return nil
}

func (c *client) disconnect() {
	if c.connection != nil {
		_ = c.connection.Close()
		c.connection = nil
	}
}

// execute runs requests on a live session, and fills in the times and the result of record.
func (c *client) execute(record *operation, requests func(*smb2.Share) error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	record.Session, record.Start = c.id, time.Now()
	err := c.ensureConnected(ctx)
	if err != nil {
		record.End, record.Result, record.Detail = time.Now(), resultDisconnected, err.Error()
		return
	}
	err = requests(c.share.WithContext(ctx))
	record.End, record.Result = time.Now(), classifyError(err)
	if err != nil {
		record.Detail = err.Error()
	}
	if record.Result == resultDisconnected {
		c.disconnect()
	}
}

// ensureConnected replaces a connection that ended while the session was idle.
func (c *client) ensureConnected(ctx context.Context) error {
	if c.connection != nil {
		if _, err := c.share.WithContext(ctx).Stat(""); classifyError(err) != resultDisconnected {
			return nil
		}
		c.disconnect()
	}
	return c.connect(ctx)
}

func classifyError(err error) string {
	var response *smb2.ResponseError
	switch {
	case err == nil:
		return resultOK
	case errors.Is(err, os.ErrNotExist):
		return resultNotFound
	case errors.Is(err, os.ErrExist):
		return resultExists
	case errors.As(err, &response) && response.Code == statusDiskFull:
		return resultDiskFull
	case response != nil, errors.Is(err, os.ErrPermission):
		return resultError
	}
	return resultDisconnected
}

// readFile reads a file through one handle, which is idle for idleTime after the header.
func readFile(share *smb2.Share, name string, idleTime time.Duration) ([]byte, error) {
	file, err := share.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content strings.Builder
	if idleTime > 0 {
		if _, err := io.Copy(&content, io.LimitReader(file, headerBytes)); err != nil {
			return nil, err
		}
		time.Sleep(idleTime)
	}
	_, err = io.Copy(&content, file)
	return []byte(content.String()), err
}

func writeFile(share *smb2.Share, name string, flags int, content []byte) error {
	file, err := share.OpenFile(name, os.O_WRONLY|os.O_CREATE|flags, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// flushFile overwrites a file and flushes it. The save is acknowledged then, even if the gateway fails before the close.
func flushFile(share *smb2.Share, name string, content []byte) error {
	file, err := share.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	time.Sleep(flushIdleTime)
	if err := file.Close(); classifyError(err) != resultDisconnected {
		return err
	}
	return nil
}

// saveFile sends the requests of one save.
func saveFile(share *smb2.Share, name, style string, version uint64, content []byte) error {
	switch style {
	case styleCreate:
		return writeFile(share, name, os.O_EXCL, content)
	case styleInPlace:
		return writeFile(share, name, os.O_TRUNC, content)
	case styleFlush:
		return flushFile(share, name, content)
	}
	temporaryName := fmt.Sprintf("%s/save%d.tmp", path.Dir(name), version)
	err := writeFile(share, temporaryName, os.O_EXCL, content)
	if err != nil {
		return err
	}
	switch style {
	case styleBackup:
		backupName := strings.TrimSuffix(name, documentExtension) + ".bak"
		if err = share.Remove(backupName); err == nil || errors.Is(err, os.ErrNotExist) {
			err = share.Rename(name, backupName)
		}
	case styleDelete:
		err = share.Remove(name)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return share.Rename(temporaryName, name)
}
