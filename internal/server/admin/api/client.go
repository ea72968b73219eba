package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

// responseTimeout exceeds the gateway's own timeouts, so that only a stuck process reaches it.
const responseTimeout = 2 * time.Minute

// ErrUnreachable means that the gateway gave no answer.
var ErrUnreachable = errors.New("the gateway does not answer")

// Client calls the admin interface of a gateway on this machine.
type Client struct {
	baseURL, token string
	http           http.Client
}

// NewClient returns a client of the server that listens on address. If certificateFile is set, it
// speaks HTTPS and accepts only that certificate.
func NewClient(address, tokenFile, certificateFile string) (*Client, error) {
	token, err := ReadToken(tokenFile)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: it has not started yet: %w", ErrUnreachable, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read the admin token, as root or the gateway's user: %w", err)
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		address = net.JoinHostPort("127.0.0.1", port)
	}
	transport := &http.Transport{ResponseHeaderTimeout: responseTimeout}
	client := &Client{baseURL: "http://" + address, token: token, http: http.Client{Transport: transport}}
	if certificateFile != "" {
		client.baseURL = "https://" + address
		transport.TLSClientConfig, err = pinCertificate(certificateFile)
	}
	return client, err
}

// pinCertificate accepts exactly the first certificate of a PEM file, whatever names it has.
func pinCertificate(path string) (*tls.Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, data := pem.Decode(data)
	for block != nil && block.Type != "CERTIFICATE" {
		block, data = pem.Decode(data)
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if block == nil || !bytes.Equal(state.PeerCertificates[0].Raw, block.Bytes) {
			return fmt.Errorf("the server's certificate is not the one in %s", path)
		}
		return nil
	}}, nil
}

// Call sends one request and returns its response.
func (e Endpoint[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	err = e.Stream(ctx, client, request, func(received Response) error {
		response = received
		return nil
	})
	return response, err
}

// Stream sends one request and calls receive for each JSON value of the response.
func (e Endpoint[Request, Response]) Stream(ctx context.Context, client *Client, request Request, receive func(Response) error) error {
	body, err := client.send(ctx, string(e), request)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; {
		var response Response
		if err := decoder.Decode(&response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		if err := receive(response); err != nil {
			return err
		}
	}
}

func (c *Client) send(ctx context.Context, endpoint string, parameters any) (io.ReadCloser, error) {
	method, path, _ := strings.Cut(endpoint, " ")
	body, err := json.Marshal(parameters)
	if err == nil && method == http.MethodGet {
		var query string
		query, err = encodeQuery(body)
		path, body = path+"?"+query, nil
	}
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	failure := &Error{response.StatusCode, fmt.Sprintf("%s answered %s", c.baseURL, response.Status)}
	_ = json.NewDecoder(response.Body).Decode(failure) // Any other body leaves the message above.
	return nil, failure
}
