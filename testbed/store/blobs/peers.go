package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"time"
)

const (
	// A push gets transferTimeout, and more at minBytesPerSecond for its size.
	transferTimeout   = 20 * time.Second
	minBytesPerSecond = 4 << 20
	// responseTimeout is how long a fetch waits for a peer before it tries the next.
	responseTimeout = time.Second
)

func getTransferTimeout(sizeBytes int64) time.Duration {
	return transferTimeout + time.Duration(sizeBytes/minBytesPerSecond)*time.Second
}

func getBlobURL(address, id string) string { return "http://" + address + "/v1/blobs/" + id }

// pushToPeer closes file. It outlives the client's request, so that the slower peer gets the blob too.
func (s *Store) pushToPeer(address, id string, file *os.File) error {
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), getTransferTimeout(info.Size()))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, getBlobURL(address, id), file)
	if err != nil {
		return err
	}
	request.ContentLength = info.Size()
	response, err := s.sendRequest(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (s *Store) ensurePresent(ctx context.Context, id string) error {
	_, err := os.Stat(s.getPath(id))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, address := range s.peers {
		fetchErr := s.fetchFromPeer(ctx, address, id)
		if fetchErr == nil {
			return nil
		}
		err = errors.Join(err, fetchErr)
	}
	return fmt.Errorf("fetch blob %s: %w", id, err)
}

func (s *Store) fetchFromPeer(ctx context.Context, address, id string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(responseTimeout, cancel)
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, getBlobURL(address, id), nil)
	if err != nil {
		return err
	}
	response, err := s.sendRequest(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	timer.Reset(getTransferTimeout(response.ContentLength))
	return s.writeFile(id, response.Body, nil)
}

func (s *Store) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := s.client.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s %s: status %d", request.Method, request.URL, response.StatusCode), response.Body.Close())
	}
	return response, err
}

func (s *Store) handlePut(writer http.ResponseWriter, request *http.Request) {
	id := request.PathValue("id")
	if _, isValid := parseID(id); !isValid {
		http.Error(writer, "invalid blob ID", http.StatusBadRequest)
	} else if err := s.writeFile(id, request.Body, nil); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

func (s *Store) handleGet(writer http.ResponseWriter, request *http.Request) {
	id := request.PathValue("id")
	if _, isValid := parseID(id); !isValid {
		http.Error(writer, "invalid blob ID", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFile(writer, request, s.getPath(id))
}
