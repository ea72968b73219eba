package workload

import (
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// OperationTimeout bounds one save, read or listing. It exceeds every injected pause.
const OperationTimeout = 2 * time.Minute

// Write saves content through client.
func Write(ctx context.Context, client *smbclient.Client, filePath string, style SaveStyle, content []byte) error {
	return client.Run(ctx, OperationTimeout, func(share *smb2.Share) error { return SaveFile(share, filePath, style, content) })
}

// writeVersion is Write without the whole content in memory.
func writeVersion(ctx context.Context, client *smbclient.Client, filePath string, style SaveStyle, version Version) error {
	return WriteStream(ctx, client, filePath, style, version)
}

// WriteStream is SaveStream through client.
func WriteStream(ctx context.Context, client *smbclient.Client, filePath string, style SaveStyle, content io.WriterTo) error {
	return client.Run(ctx, OperationTimeout, func(share *smb2.Share) error { return SaveStream(share, filePath, style, content) })
}

// Read opens filePath, reads all of it and closes it.
func Read(ctx context.Context, client *smbclient.Client, filePath string) (content []byte, err error) {
	err = client.Run(ctx, OperationTimeout, func(share *smb2.Share) (err error) {
		content, err = share.ReadFile(filePath)
		return err
	})
	return content, err
}

// ReadVersion reads filePath and checks every byte.
func ReadVersion(ctx context.Context, client *smbclient.Client, filePath string) (Version, error) {
	version, _, err := readPacedVersion(ctx, client, filePath, 0)
	return version, err
}

// readPacedVersion is ReadVersion at up to bytesPerSecond, unless that is 0. It also returns when the first read was answered.
func readPacedVersion(ctx context.Context, client *smbclient.Client, filePath string, bytesPerSecond int64) (version Version, firstByteTime time.Time, err error) {
	err = client.Run(ctx, OperationTimeout, func(share *smb2.Share) error {
		file, err := share.Open(filePath)
		if err != nil {
			return err
		}
		defer file.Close()
		reader := &pacedReader{input: file, lan: newLANLimiter(ctx, bytesPerSecond)}
		version, err = identifyStream(reader)
		firstByteTime = reader.firstByteTime
		return err
	})
	return version, firstByteTime, err
}

// List returns the entries of directory, sorted by name.
func List(ctx context.Context, client *smbclient.Client, directory string) (entries []fs.FileInfo, err error) {
	err = client.Run(ctx, OperationTimeout, func(share *smb2.Share) (err error) {
		entries, err = share.ReadDir(directory)
		return err
	})
	return entries, err
}

// CreateDirectories creates directories, in order, unless they exist.
func CreateDirectories(ctx context.Context, client *smbclient.Client, directories ...string) error {
	for _, directory := range directories {
		if err := client.Run(ctx, OperationTimeout, func(share *smb2.Share) error { return EnsureDirectory(share, directory) }); err != nil {
			return err
		}
	}
	return nil
}

// Sessions holds the SMB sessions of every site, by site index.
type Sessions [][]*smbclient.Client

// ConnectSessions opens sessionCount sessions to each site.
func ConnectSessions(ctx context.Context, description cluster.Description, sessionCount int) (Sessions, error) {
	sessions := make(Sessions, len(description.Sites))
	group, groupContext := errgroup.WithContext(ctx)
	for siteIndex := range sessions {
		group.Go(func() (err error) {
			sessions[siteIndex], err = connectClients(groupContext, description.GetEndpoint(siteIndex), sessionCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		sessions.Close()
		return nil, err
	}
	return sessions, nil
}

// connectClients opens sessionCount sessions. After an error it returns those that it has opened.
func connectClients(ctx context.Context, endpoint smbclient.Endpoint, sessionCount int) (clients []*smbclient.Client, err error) {
	for len(clients) < sessionCount && err == nil {
		client := smbclient.New(endpoint)
		clients, err = append(clients, client), client.Connect(ctx, OperationTimeout)
	}
	return clients, err
}

// PickClient returns a random session of one site.
func (s Sessions) PickClient(siteIndex int) *smbclient.Client { return PickRandom(s[siteIndex]) }

// Close disconnects every session.
func (s Sessions) Close() {
	for _, clients := range s {
		for _, client := range clients {
			client.Close()
		}
	}
}

// PickRandom returns a uniformly chosen element of values.
func PickRandom[T any](values []T) T { return values[rand.IntN(len(values))] }
